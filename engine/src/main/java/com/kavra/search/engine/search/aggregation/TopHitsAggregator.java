package com.kavra.search.engine.search.aggregation;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.result.BucketHits;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.score.ConstantScorer;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.HitReader;
import com.kavra.search.engine.search.sort.SortPlan;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the first hits of each parent bucket. */
final class TopHitsAggregator extends Aggregator {
  private final Aggregation.TopHits definition;
  private final SortPlan sort;
  private final QueryPlan query;
  private final IndexId indexId;
  private final int limit;
  private final BucketBudget budget;
  private final List<Selection> selections = new ArrayList<>();
  private Scorer scorer = ConstantScorer.EMPTY;
  private @Nullable HitReader reader;

  /** The hits of one parent bucket. */
  private static final class Selection {
    final List<RankedHit> hits = new ArrayList<>(0);
    long hitCount;
    float maxScore = Float.NEGATIVE_INFINITY;

    /** The key of the last of a full list of hits, in the leaf of {@link #thresholdReader}. */
    long threshold;

    @Nullable HitReader thresholdReader;
  }

  /**
   * @param query gives the scores, if {@code sort} needs any
   */
  TopHitsAggregator(
      AggregationPlan plan, SortPlan sort, QueryPlan query, IndexId indexId, BucketBudget budget) {
    super(plan);
    this.definition = (Aggregation.TopHits) plan.definition();
    this.sort = sort;
    this.query = query;
    this.indexId = indexId;
    this.limit = definition.options().from() + definition.options().size();
    this.budget = budget;
  }

  @Override
  void startLeaf(LeafBinder binder) {
    scorer = binder.bindScorer(query, Matcher.ALL);
    reader = new HitReader(sort, indexId, definition.number(), binder.getContext());
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    HitReader leafReader = requireNonNull(reader);
    float[] scores = scratch.borrowFloats();
    long[] keys = scratch.borrowLongs();
    scorer.score(documents, count, scores, scratch);
    leafReader.computeKeys(documents, count, scores, keys);
    for (int i = 0; i < count; i++) {
      Selection selection = getSelection(parents[i]);
      selection.hitCount++;
      selection.maxScore = Math.max(selection.maxScore, scores[i]);
      if (selection.hits.size() < limit
          || (limit > 0
              && ranksBeforeLast(selection, leafReader, documents[i], keys[i], scores[i]))) {
        insertHit(selection, leafReader.createHit(documents[i], scores[i]));
      }
    }
    scratch.release(keys);
    scratch.release(scores);
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    Selection selection = getSelection(parent);
    boolean hasMaxScore =
        !selection.hits.isEmpty() && (sort.isLedByRelevance() || sort.tracksScores());
    return new BucketHits(
        definition.options().sort(),
        limit,
        selection.hitCount,
        hasMaxScore ? selection.maxScore : Float.NaN,
        selection.hits);
  }

  private static boolean ranksBeforeLast(
      Selection selection, HitReader reader, int document, long key, float score) {
    if (selection.thresholdReader != reader) {
      selection.thresholdReader = reader;
      selection.threshold = reader.computeKey(selection.hits.getLast());
    }
    return key == selection.threshold
        ? reader.winsTie(document, score, selection.hits.getLast())
        : key < selection.threshold;
  }

  private void insertHit(Selection selection, RankedHit hit) {
    int index = Collections.binarySearch(selection.hits, hit, sort::compareHits);
    selection.hits.add(index < 0 ? ~index : index, hit);
    selection.thresholdReader = null;
    if (selection.hits.size() > limit) {
      CurrentTask.releaseMemory(selection.hits.removeLast().estimateMemoryBytes());
    }
  }

  private Selection getSelection(int parent) {
    while (selections.size() <= parent) {
      budget.addBuckets(1);
      selections.add(new Selection());
    }
    return selections.get(parent);
  }
}
