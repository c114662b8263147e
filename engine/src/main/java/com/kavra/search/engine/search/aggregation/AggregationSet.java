package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Disjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The aggregators of sibling aggregations. Not thread-safe. */
public final class AggregationSet {
  /** The parent buckets of a batch at the top level. Never written. */
  static final int[] ROOT_PARENTS = new int[Scratch.BATCH_SIZE];

  private final Aggregator[] aggregators;
  private final boolean readsLiveDocuments;

  /** Creates the top-level aggregators of one search. */
  public AggregationSet(
      List<AggregationPlan> plans, TermsSelection selection, boolean samplesValues) {
    this(plans, new BucketBudget(/* throwsPastLimit= */ true, samplesValues), selection);
  }

  /** {@code selection} is null below any aggregation with several buckets. */
  AggregationSet(
      List<AggregationPlan> allPlans, BucketBudget budget, @Nullable TermsSelection selection) {
    List<AggregationPlan> plans =
        selection == null || selection.path().isEmpty()
            ? allPlans
            : List.of(allPlans.get(selection.path().getFirst()));
    aggregators = new Aggregator[plans.size()];
    boolean hasLiveReader = false;
    for (int i = 0; i < aggregators.length; i++) {
      AggregationPlan plan = plans.get(i);
      hasLiveReader |= plan.readsLiveDocuments();
      aggregators[i] = plan.factory().createAggregator(plan, budget, selection);
    }
    readsLiveDocuments = hasLiveReader;
  }

  public boolean isEmpty() {
    return aggregators.length == 0;
  }

  public int getSize() {
    return aggregators.length;
  }

  /** Returns whether {@link #collectLiveDocuments} must be called. */
  public boolean readsLiveDocuments() {
    return readsLiveDocuments;
  }

  /** Directs later calls to a leaf. It may be repeated after the leaf's context was suspended. */
  public void startLeaf(LeafBinder binder) {
    for (Aggregator aggregator : aggregators) {
      aggregator.startLeaf(binder);
    }
  }

  /** Adds a batch of matching documents at the top level. */
  public void collect(int[] documents, int count, Scratch scratch) {
    collect(documents, ROOT_PARENTS, count, scratch);
  }

  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    for (Aggregator aggregator : aggregators) {
      CurrentTask.pollPreemption();
      aggregator.collect(documents, parents, count, scratch);
    }
  }

  /**
   * Returns the documents of the current leaf to pass to {@link #collectLiveDocuments}. Call it
   * once.
   */
  public Matcher selectLiveDocuments(Matcher live, int maxDocument) {
    return Disjunction.unite(
        Stream.of(aggregators)
            .map(aggregator -> aggregator.selectLiveDocuments(live, maxDocument))
            .distinct()
            .toArray(Matcher[]::new));
  }

  /** Returns the documents of the current leaf that can change a result. */
  Matcher matchRelevantDocuments() {
    return Disjunction.unite(
        Stream.of(aggregators)
            .map(
                aggregator ->
                    readsLiveDocuments ? Matcher.ALL : aggregator.matchRelevantDocuments())
            .toArray(Matcher[]::new));
  }

  /** Adds a batch of live documents, whether or not they match the query. */
  public void collectLiveDocuments(int[] documents, int count, Scratch scratch) {
    for (Aggregator aggregator : aggregators) {
      aggregator.collectLiveDocuments(documents, count, scratch);
    }
  }

  /**
   * Does one step of completing the current leaf at the top level; returns whether it is complete.
   */
  public boolean finishLeaf() {
    for (Aggregator aggregator : aggregators) {
      if (!aggregator.finishLeaf()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the top-level results. */
  public List<PartialAggregation> build(boolean isOnlyResult) {
    return build(0, isOnlyResult);
  }

  List<PartialAggregation> build(int parent, boolean isOnlyResult) {
    if (isEmpty()) {
      return List.of();
    }
    List<PartialAggregation> results = new ArrayList<>(aggregators.length);
    for (Aggregator aggregator : aggregators) {
      results.add(aggregator.build(parent, isOnlyResult));
    }
    return results;
  }
}
