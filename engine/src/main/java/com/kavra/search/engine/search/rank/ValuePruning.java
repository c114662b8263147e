package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.match.ColumnMatcher;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.NumericSortColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prunes an order that is led by a numeric column. It takes the best values from the column's
 * index, and turns the threshold into a range filter, which skips 64 documents at a time by their
 * bounds.
 *
 * @param scorer null if the order needs no scores
 * @param tiers null if the leaf can have no index
 */
public record ValuePruning(
    NumericColumn column,
    NumericSortColumn order,
    @Nullable Scorer scorer,
    HitCollector collector,
    @Nullable ValueTierSource tiers)
    implements Pruning {
  @Override
  public Candidates selectCandidates() {
    Matcher matches = scorer == null ? Matcher.ALL : scorer.getMatcher();
    return new Candidates(Conjunction.intersect(matches, matchThreshold()), scorer);
  }

  @Override
  public List<TierSource> createTierSources() {
    return tiers == null ? List.of() : List.of(tiers);
  }

  private Matcher matchThreshold() {
    long threshold = collector.getThreshold();
    if (threshold == Long.MAX_VALUE
        || column.isMultiValued()
        || (!column.isDense() && order.getMissingKey() <= threshold)) {
      return Matcher.ALL;
    }
    return matchKeysUpTo(column, order, threshold);
  }

  static Matcher matchKeysUpTo(NumericColumn column, NumericSortColumn order, long threshold) {
    long lastValue = order.toKey(threshold);
    return order.isDescending()
        ? ColumnMatcher.matchExtremeRange(column, lastValue, Long.MAX_VALUE)
        : ColumnMatcher.matchExtremeRange(column, Long.MIN_VALUE, lastValue);
  }
}
