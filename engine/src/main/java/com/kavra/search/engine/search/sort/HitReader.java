package com.kavra.search.engine.search.sort;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.IndexId;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the sort keys and hits of one leaf, for collectors that hold their hits as objects. Not
 * thread-safe.
 */
public final class HitReader {
  private final SortPlan plan;
  private final IndexId indexId;
  private final Leaf leaf;
  private final long addressPrefix;
  private final SortColumn.Reader keyReader;
  private final List<SortColumn.Values> columns = new ArrayList<>();

  /**
   * Opens the leaf of {@code context}; see {@link LeafContext} for suspension.
   *
   * @param contentNumber 0, or the number of the {@code top_hits} aggregation that shows the hits
   */
  public HitReader(SortPlan plan, IndexId indexId, int contentNumber, LeafContext context) {
    this.plan = plan;
    this.indexId = indexId;
    this.leaf = context.getLeaf();
    this.addressPrefix = TopHits.createAddress(contentNumber, context.getLeafIndex(), 0);
    this.keyReader = plan.columns().getFirst().openReader(context);
    for (int i = 0; plan.showsValues() && i < plan.columns().size(); i++) {
      columns.add(i == 0 ? keyReader : plan.columns().get(i).openValues(context));
    }
  }

  /** See {@link SortColumn.Reader#computeKeys}. */
  public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
    keyReader.computeKeys(documents, count, scores, keys);
  }

  /** Returns the key in this leaf of a hit from any leaf. */
  public long computeKey(RankedHit hit) {
    return computeKey(
        plan.showsValues() ? hit.sortValues().getFirst() : new SortValue.OfFloat(hit.score()));
  }

  long computeKey(SortValue firstValue) {
    return keyReader.encodeValue(firstValue);
  }

  /** Returns whether a document that has the key of {@code firstValue} ranks after that value. */
  boolean isAfter(int document, float score, SortValue firstValue) {
    return ResultMerger.compareSortValues(
            plan.keys().getFirst(), keyReader.getValue(document, score), firstValue)
        > 0;
  }

  /** Returns whether a document that has the key of {@code hit} ranks before it. */
  public boolean winsTie(int document, float score, RankedHit hit) {
    for (int i = plan.columns().getFirst().hasExactKeys() ? 1 : 0; i < columns.size(); i++) {
      int order =
          ResultMerger.compareSortValues(
              plan.keys().get(i),
              columns.get(i).getValue(document, score),
              hit.sortValues().get(i));
      if (order != 0) {
        return order < 0;
      }
    }
    return leaf.getTieKey(document) < hit.tieKey();
  }

  /** Returns the hit, and reserves its memory. */
  public RankedHit createHit(int document, float score) {
    List<SortValue> values = new ArrayList<>(columns.size());
    for (SortColumn.Values column : columns) {
      values.add(column.getValue(document, score));
    }
    RankedHit hit =
        new RankedHit(
            0,
            addressPrefix | document,
            plan.needsScores() ? score : Float.NaN,
            leaf.getTieKey(document),
            indexId,
            values);
    CurrentTask.reserveMemory(hit.estimateMemoryBytes());
    return hit;
  }
}
