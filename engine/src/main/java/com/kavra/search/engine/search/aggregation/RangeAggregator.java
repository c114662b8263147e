package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.scheduler.CurrentTask;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;

/** Has one bucket for each range and parent bucket. */
final class RangeAggregator extends BucketAggregator {
  private final double[] lowerBounds;
  private final double[] upperBounds;
  private ValueReader reader = ValueReader.createEmpty();

  /** For each range, the document and parent of its last row, so that it counts a document once. */
  private final long[] lastRows;

  RangeAggregator(
      AggregationPlan plan, Aggregation.Range definition, long nowMillis, BucketBudget budget) {
    super(plan, budget);
    // Rounded like the bounds of a range query, so that a bucket counts what that query matches.
    DoubleUnaryOperator rounding = plan.values().storedField()::roundToPrecision;
    ToDoubleFunction<Aggregation.Bound> parser =
        bound -> plan.values().format().parseBound(definition, bound, nowMillis);
    lowerBounds =
        definition.ranges().stream()
            .map(Aggregation.Interval::from)
            .mapToDouble(parser)
            .map(rounding)
            .toArray();
    upperBounds =
        definition.ranges().stream()
            .map(Aggregation.Interval::to)
            .mapToDouble(parser)
            .map(rounding)
            .toArray();
    lastRows = new long[lowerBounds.length];
  }

  @Override
  void startLeaf(LeafBinder binder) {
    reader = plan.values().openReader(binder.getContext());
    Arrays.fill(lastRows, -1);
    children.startLeaf(binder);
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    if (parents == AggregationSet.ROOT_PARENTS && children.isEmpty() && reader.isSingleValued()) {
      reader.readValues(
          documents,
          parents,
          count,
          scratch,
          (_, _, values, valueCount) -> countValues(values, valueCount, scratch));
      return;
    }
    RowBatch rows = openBucketRows(scratch);
    reader.readValues(
        documents,
        parents,
        count,
        scratch,
        (valueDocuments, valueParents, values, valueCount) -> {
          for (int i = 0; i < valueCount; i++) {
            addValue(valueDocuments[i], valueParents[i], values[i], rows);
          }
        });
    rows.finish();
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    return buildIndexedBuckets(parent, lowerBounds.length, isOnlyResult);
  }

  /** Counts the values of distinct documents, without a branch for each. */
  private void countValues(long[] values, int count, Scratch scratch) {
    ensureBucketCount(lowerBounds.length);
    long[] doubles = scratch.borrowLongs();
    FieldMapping field = plan.values().field();
    if (field.type() == FieldType.DOUBLE) {
      System.arraycopy(values, 0, doubles, 0, count);
    } else {
      for (int i = 0; i < count; i++) {
        doubles[i] = FieldMapping.encodeDouble(field.decodeValue(values[i]));
      }
    }
    long belowUpperCount = 0;
    for (int range = 0; range < lowerBounds.length; range++) {
      CurrentTask.pollPreemption();
      boolean isAdjacent = range > 0 && lowerBounds[range] == upperBounds[range - 1];
      long belowLowerCount =
          isAdjacent ? belowUpperCount : countBelow(doubles, count, lowerBounds[range]);
      belowUpperCount = countBelow(doubles, count, upperBounds[range]);
      addDocCount(range, Math.max(0, belowUpperCount - belowLowerCount));
    }
    scratch.release(doubles);
  }

  private static long countBelow(long[] encodedDoubles, int count, double bound) {
    if (Double.isInfinite(bound)) {
      return bound < 0 ? 0 : count;
    }
    // Only the encoding of -0 is below that of 0.
    long limit = FieldMapping.encodeDouble(bound == 0 ? -0.0 : bound);
    long belowCount = 0;
    for (int i = 0; i < count; i++) {
      // The sign of half the difference, which cannot overflow.
      long value = encodedDoubles[i];
      belowCount += ((value >> 1) - (limit >> 1) - (~value & limit & 1)) >>> 63;
    }
    return belowCount;
  }

  private void addValue(int document, int parent, long encodedValue, RowBatch rows) {
    ensureBucketCount((parent + 1L) * lowerBounds.length);
    CurrentTask.pollPreemption();
    double value = plan.values().field().decodeValue(encodedValue);
    long row = (long) parent << Integer.SIZE | document;
    for (int range = 0; range < lowerBounds.length; range++) {
      if (lowerBounds[range] <= value && value < upperBounds[range] && lastRows[range] != row) {
        lastRows[range] = row;
        rows.addRow(document, parent * lowerBounds.length + range, 0);
      }
    }
  }
}
