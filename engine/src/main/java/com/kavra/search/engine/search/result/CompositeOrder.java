package com.kavra.search.engine.search.result;

import com.kavra.search.model.search.CompositeSource;
import java.util.Comparator;
import java.util.List;

/** The order of the buckets of a composite aggregation, by their {@link SortValue.OfTuple} keys. */
public record CompositeOrder(List<CompositeSource> sources) implements Comparator<SortValue> {
  @Override
  public int compare(SortValue left, SortValue right) {
    int order = 0;
    for (int i = 0; order == 0 && i < sources.size(); i++) {
      order =
          compareValues(
              sources.get(i),
              ((SortValue.OfTuple) left).values().get(i),
              ((SortValue.OfTuple) right).values().get(i));
    }
    return order;
  }

  private static int compareValues(CompositeSource source, SortValue left, SortValue right) {
    boolean hasMissing = left instanceof SortValue.Missing || right instanceof SortValue.Missing;
    return (hasMissing ? source.missingFirst() : source.descending())
        ? right.compareTo(left)
        : left.compareTo(right);
  }
}
