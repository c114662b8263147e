package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ParentMatcher;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.NumericSortColumn;
import org.jspecify.annotations.Nullable;

/**
 * Prunes an order that is led by the lowest or highest value in a nested level. A document can
 * compete only if one of its elements passes the threshold.
 *
 * @param column the values by element
 * @param scorer null if the order needs no scores
 */
public record ElementValuePruning(
    NumericColumn column,
    ElementJoin join,
    NumericSortColumn order,
    @Nullable Scorer scorer,
    HitCollector collector)
    implements Pruning {
  @Override
  public Candidates selectCandidates() {
    Matcher matches = scorer == null ? Matcher.ALL : scorer.getMatcher();
    long threshold = collector.getThreshold();
    if (!column.isMultiValued() && order.getMissingKey() > threshold) {
      Matcher elements = ValuePruning.matchKeysUpTo(column, order, threshold);
      matches = Conjunction.intersect(matches, ParentMatcher.matchParentsLazily(elements, join));
    }
    return new Candidates(matches, scorer);
  }
}
