package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.match.ColumnMatcher;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.NumericSortColumn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prunes an order that is led by a numeric column. It takes the best values of the query's terms or
 * of the whole column, and turns the threshold into a range filter, which skips 64 documents at a
 * time by their bounds.
 *
 * @param scorer null if the order needs no scores
 * @param tiers empty if the leaf can have no index
 */
public record ValuePruning(
    NumericColumn column,
    NumericSortColumn order,
    @Nullable Scorer scorer,
    HitCollector collector,
    List<TierSource> tiers)
    implements Pruning {
  /**
   * Returns the pruning for the hits of {@code leaf} that match {@code scorer} and {@code filter}.
   */
  public static Pruning create(
      Leaf leaf,
      ColumnOrder order,
      @Nullable Scorer scorer,
      Matcher filter,
      HitCollector collector,
      boolean usesSortedPrefixes) {
    Matcher hits = scorer == null ? filter : Conjunction.intersect(scorer.getMatcher(), filter);
    List<TierSource> tiers = new ArrayList<>(2);
    if (!leaf.isGrowing()) {
      if (usesSortedPrefixes) {
        tiers.add(new PrefixTierSource(order, collector, hits));
      }
      tiers.add(new ValueTierSource(order, collector, leaf.getMaxDocument(), hits));
    }
    return new ValuePruning(order.column(), order.sort(), scorer, collector, tiers);
  }

  @Override
  public Candidates selectCandidates() {
    Matcher matches = scorer == null ? Matcher.ALL : scorer.getMatcher();
    return new Candidates(Conjunction.intersect(matches, matchThreshold()), scorer);
  }

  @Override
  public List<TierSource> createTierSources() {
    return tiers;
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
