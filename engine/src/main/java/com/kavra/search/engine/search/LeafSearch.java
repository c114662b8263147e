package com.kavra.search.engine.search;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.pass.LeafPlan;
import com.kavra.search.scheduler.TimeSlice;
import org.jspecify.annotations.Nullable;

/**
 * Runs one search in one leaf: it loads what the search needs, plans the passes, and runs them.
 * Planning is what finds the values to load, so it is repeated after each load that outlasts a time
 * slice. Not thread-safe.
 */
final class LeafSearch {
  private final LeafContext context;
  private final LeafPlanner planner;
  private @Nullable LeafPlan plan;
  private boolean isFillingCache;

  LeafSearch(SearchState state, LeafContext context) {
    this.context = context;
    this.planner = new LeafPlanner(state, context);
  }

  /** Does one step, and returns whether the leaf is finished. */
  boolean advance(TimeSlice slice, Scratch scratch) {
    if (plan == null) {
      if (!context.resumeLoading(slice, scratch)) {
        return false;
      }
      LeafPlan planned =
          context.callRestartably(
              () -> isFillingCache ? planner.planCachedRanking() : planner.planSearch(scratch));
      if (planned == null || context.isSuspended()) {
        return false;
      }
      plan = planned;
    }
    if (!plan.advance(scratch)) {
      return false;
    }
    plan = null;
    isFillingCache = !isFillingCache && planner.needsCachedRanking();
    return !isFillingCache;
  }
}
