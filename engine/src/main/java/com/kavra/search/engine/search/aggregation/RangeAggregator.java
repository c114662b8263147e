package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.scheduler.CurrentTask;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/** Has one bucket for each range and parent bucket. */
final class RangeAggregator extends BucketAggregator {
  private final double[] lowerBounds;
  private final double[] upperBounds;
  private ValueReader reader = ValueReader.createEmpty();

  /** For each range, the document and parent of its last row, so that it counts a document once. */
  private final long[] lastRows;

  RangeAggregator(AggregationPlan plan, Aggregation.Range definition, BucketBudget budget) {
    super(plan, budget);
    // Rounded like the bounds of a range query, so that a bucket counts what that query matches.
    DoubleUnaryOperator rounding = plan.values().storedField()::roundToPrecision;
    lowerBounds =
        definition.ranges().stream()
            .map(Aggregation.Interval::from)
            .mapToDouble(plan.values().format()::parseBound)
            .map(rounding)
            .toArray();
    upperBounds =
        definition.ranges().stream()
            .map(Aggregation.Interval::to)
            .mapToDouble(plan.values().format()::parseBound)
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
    long[] doubleBits = scratch.borrowLongs();
    FieldMapping field = plan.values().field();
    for (int i = 0; i < count; i++) {
      doubleBits[i] = Double.doubleToRawLongBits(field.decodeValue(values[i]));
    }
    for (int range = 0; range < lowerBounds.length; range++) {
      CurrentTask.pollPreemption();
      long inRangeCount =
          countBelow(doubleBits, count, upperBounds[range])
              - countBelow(doubleBits, count, lowerBounds[range]);
      addDocCount(range, Math.max(0, inRangeCount));
    }
    scratch.release(doubleBits);
  }

  private static long countBelow(long[] doubleBits, int count, double bound) {
    long belowCount = 0;
    for (int i = 0; i < count; i++) {
      // Adding 0 turns -0 into 0, so the sign bit is set exactly if the value is below the bound.
      belowCount +=
          Double.doubleToRawLongBits(Double.longBitsToDouble(doubleBits[i]) - bound + 0.0) >>> 63;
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
