package com.kavra.search.engine.search.plan;

/**
 * The product of the boosts above a query node.
 *
 * @param isScoring false below a filter, where scores have no effect and need no statistics
 */
record Boost(boolean isScoring, float factor) {
  static final Boost ONE = new Boost(true, 1);
  static final Boost FILTER = new Boost(false, 1);

  /** Keeps sums of constant scores finite. */
  private static final float MAX_FACTOR = 1e30f;

  Boost multiply(float nodeBoost) {
    // The absolute value turns -0 into 0.
    return nodeBoost == 1
        ? this
        : new Boost(
            isScoring, Math.min(Math.abs(factor * Math.min(nodeBoost, MAX_FACTOR)), MAX_FACTOR));
  }

  /** Keeps the factor, on which the matches of an inner {@code min_score} depend. */
  Boost withoutScoring() {
    return new Boost(/* isScoring= */ false, factor);
  }

  /** Returns {@code filter} with this boost as the score of its matches. */
  QueryPlan scoreConstantly(QueryPlan filter) {
    return isScoring ? new QueryPlan.Constant(filter, factor) : filter;
  }
}
