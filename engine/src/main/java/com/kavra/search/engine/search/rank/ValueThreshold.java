package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.RangeIndex;
import com.kavra.search.engine.search.match.ColumnMatcher;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.sort.NumericSortColumn;
import org.jspecify.annotations.Nullable;

/**
 * Turns the threshold of a sort by a column into a range filter, which skips 64 documents at a time
 * where the sort would read the value of each. Not thread-safe.
 */
final class ValueThreshold {
  /** Sparser candidates are cheaper to read in the column than the bitmaps of its index are. */
  private static final float MIN_CANDIDATE_DENSITY = 0.004f;

  private final Leaf leaf;
  private final NumericColumn column;
  private final NumericSortColumn order;
  private boolean hasLookedUpIndex;
  private @Nullable RangeIndex index;

  ValueThreshold(Leaf leaf, NumericColumn column, NumericSortColumn order) {
    this.leaf = leaf;
    this.column = column;
    this.order = order;
  }

  /** Returns at least those of {@code candidates} whose sort key is at most {@code threshold}. */
  Matcher restrictCandidates(Matcher candidates, long threshold) {
    if (threshold == Long.MAX_VALUE
        || candidates.getDensity() < MIN_CANDIDATE_DENSITY
        || (!column.isDense() && order.getMissingKey() <= threshold)) {
      return candidates;
    }
    if (!hasLookedUpIndex) {
      hasLookedUpIndex = true;
      index = ColumnMatcher.findIndex(leaf, column);
    }
    if (index == null) {
      return candidates;
    }
    long lastValue = order.toKey(threshold);
    return Conjunction.intersect(
        candidates,
        order.isDescending()
            ? ColumnMatcher.matchRange(column, lastValue, Long.MAX_VALUE, index)
            : ColumnMatcher.matchRange(column, Long.MIN_VALUE, lastValue, index));
  }
}
