package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.PartialAggregation;

/**
 * The state of one requested aggregation in one search, for all buckets of its parent. Parent
 * buckets are numbered from 0; at the top level there is only bucket 0. Not thread-safe.
 */
abstract class Aggregator {
  final AggregationPlan plan;

  Aggregator(AggregationPlan plan) {
    this.plan = plan;
  }

  /** Directs later calls to a leaf. It may be repeated after the leaf's context was suspended. */
  abstract void startLeaf(LeafBinder binder);

  /** Adds {@code documents[i]} to parent bucket {@code parents[i]}. It changes neither array. */
  abstract void collect(int[] documents, int[] parents, int count, Scratch scratch);

  /**
   * Returns those of a leaf's {@code live} documents that it reads besides the matches. Called once
   * a leaf.
   */
  Matcher selectLiveDocuments(Matcher live, int maxDocument) {
    return plan.readsLiveDocuments() ? live : Matcher.NONE;
  }

  /**
   * Adds live documents, whether or not they match the query. They include all that it selected,
   * and are never nested elements.
   */
  void collectLiveDocuments(int[] documents, int count, Scratch scratch) {}

  /** Returns the documents of the current leaf that can change the result. */
  Matcher matchRelevantDocuments() {
    return Matcher.ALL;
  }

  /** Does one step of completing the current leaf, and returns whether it is complete. */
  boolean finishLeaf() {
    return true;
  }

  /**
   * Returns the state of one parent bucket. No document is collected afterwards.
   *
   * @param isOnlyResult whether buckets that cannot be in the response may be left out
   */
  abstract PartialAggregation build(int parent, boolean isOnlyResult);
}
