package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.match.Scratch;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.search.Aggregation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Has one bucket for each range and parent bucket. */
final class RangeAggregator extends BucketAggregator {
  private final double[] lowerBounds;
  private final double[] upperBounds;
  private ValueReader reader = ValueReader.createEmpty();

  /** For each range, the document and parent of its last row, so that it counts a document once. */
  private final long[] lastRows;

  RangeAggregator(AggregationPlan plan, Aggregation.Range definition, BucketBudget budget) {
    super(plan, budget);
    lowerBounds = definition.ranges().stream().mapToDouble(Aggregation.Interval::from).toArray();
    upperBounds = definition.ranges().stream().mapToDouble(Aggregation.Interval::to).toArray();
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
    List<PartialAggregation.PartialBucket> buckets = new ArrayList<>(lowerBounds.length);
    ensureBucketCount((parent + 1L) * lowerBounds.length);
    for (int range = 0; range < lowerBounds.length; range++) {
      buckets.add(
          buildBucket(
              new SortValue.OfLong(range), parent * lowerBounds.length + range, isOnlyResult));
    }
    return new PartialAggregation.Buckets(plan.values().format(), 0, buckets);
  }

  private void addValue(int document, int parent, long encodedValue, RowBatch rows) {
    ensureBucketCount((parent + 1L) * lowerBounds.length);
    double value = plan.values().field().decodeValue(encodedValue);
    long row = (long) parent << Integer.SIZE | document;
    for (int range = 0; range < lowerBounds.length && lowerBounds[range] <= value; range++) {
      if (value < upperBounds[range] && lastRows[range] != row) {
        lastRows[range] = row;
        rows.addRow(document, parent * lowerBounds.length + range, 0);
      }
    }
  }
}
