package com.kavra.search.engine.search.aggregation;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.result.BucketHits;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.score.ConstantScorer;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.HitReader;
import com.kavra.search.engine.search.sort.HitSelection;
import com.kavra.search.engine.search.sort.SortPlan;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.search.Aggregation;
import java.util.ArrayList;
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
  private final List<HitSelection> selections = new ArrayList<>();
  private Scorer scorer = ConstantScorer.EMPTY;
  private @Nullable HitReader reader;

  /** From the documents, whose scores their elements have. */
  private ElementJoin documentJoin = ElementJoin.createEmpty();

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
    scorer = binder.bindSharedScorer(query);
    documentJoin = binder.joinFrom(binder.openLevel(NestedLevels.ROOT));
    reader = new HitReader(sort, indexId, definition.number(), binder.getContext());
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    HitReader leafReader = requireNonNull(reader);
    float[] scores = scratch.borrowFloats();
    long[] keys = scratch.borrowLongs();
    int[] scoredDocuments = scratch.borrowInts();
    documentJoin.gatherParents(documents, count, scoredDocuments);
    scorer.score(scoredDocuments, count, scores, scratch);
    scratch.release(scoredDocuments);
    leafReader.computeKeys(documents, count, scores, keys);
    for (int i = 0; i < count; i++) {
      getSelection(parents[i]).addHit(leafReader, documents[i], keys[i], scores[i]);
    }
    scratch.release(keys);
    scratch.release(scores);
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    HitSelection selection = getSelection(parent);
    return new BucketHits(
        definition.options().sort(),
        limit,
        selection.getHitCount(),
        selection.getMaxScore(),
        selection.getHits());
  }

  private HitSelection getSelection(int parent) {
    while (selections.size() <= parent) {
      budget.addBuckets(1);
      selections.add(new HitSelection(sort, limit));
    }
    return selections.get(parent);
  }
}
