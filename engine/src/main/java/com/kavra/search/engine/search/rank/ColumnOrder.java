package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.NumericSortColumn;
import com.kavra.search.model.mapping.EncodedRange;
import org.jspecify.annotations.Nullable;

/**
 * An order that is led by a numeric column of one leaf.
 *
 * @param requiredRange the values that a hit can have. A document without a value is no hit unless
 *     this is null.
 */
public record ColumnOrder(
    NumericColumn column, NumericSortColumn sort, @Nullable EncodedRange requiredRange) {
  /** Returns the lowest key that a hit with a value can have. */
  public long getFirstKey(HitCollector collector) {
    return requiredRange == null
        ? collector.getLowestKey()
        : Math.max(
            collector.getLowestKey(),
            sort.toKey(sort.isDescending() ? requiredRange.max() : requiredRange.min()));
  }

  /** Returns whether no value of the column precedes the first key. */
  public boolean startsAtExtreme(HitCollector collector) {
    return getFirstKey(collector)
        <= sort.toKey(sort.isDescending() ? column.getMaximum() : column.getMinimum());
  }

  /** Returns the highest key with which a document that has a value can still be collected. */
  public long getLastKey(HitCollector collector) {
    return requiredRange == null
        ? collector.getThreshold()
        : Math.min(
            collector.getThreshold(),
            sort.toKey(sort.isDescending() ? requiredRange.min() : requiredRange.max()));
  }

  /** Returns whether a document without a value can still be collected. */
  public boolean canMissingValueCompete(HitCollector collector) {
    return !column.isDense()
        && requiredRange == null
        && sort.getMissingKey() <= collector.getThreshold();
  }
}
