package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.result.BucketLimits;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TermsSelection;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** An aggregator that numbers its own buckets from 0, counts their documents, and has children. */
abstract class BucketAggregator extends Aggregator {
  final AggregationSet children;
  private final BucketBudget budget;
  private long[] docCounts = new long[0];
  private int bucketCount;

  BucketAggregator(AggregationPlan plan, BucketBudget budget) {
    this(plan, budget, null);
  }

  BucketAggregator(
      AggregationPlan plan, BucketBudget budget, @Nullable TermsSelection childSelection) {
    super(plan);
    this.budget = budget;
    this.children = new AggregationSet(plan.children(), budget, childSelection);
  }

  @Override
  void collectLiveDocuments(int[] documents, int count, Scratch scratch) {
    children.collectLiveDocuments(documents, count, scratch);
  }

  final int getBucketCount() {
    return bucketCount;
  }

  /** Creates empty buckets until there are at least {@code count}. */
  final void ensureBucketCount(long count) {
    if (count > bucketCount) {
      budget.addBuckets(count - bucketCount);
      bucketCount = (int) count;
      docCounts = ArrayUtil.grow(docCounts, bucketCount);
    }
  }

  final long getDocCount(int bucket) {
    return bucket < bucketCount ? docCounts[bucket] : 0;
  }

  final void addDocCount(int bucket, long docCount) {
    docCounts[bucket] += docCount;
  }

  /** Returns a batch whose rows are counted in their buckets and passed to the children. */
  final RowBatch openBucketRows(Scratch scratch) {
    return new RowBatch(
        scratch,
        (documents, buckets, _, count) -> {
          for (int i = 0; i < count; i++) {
            docCounts[buckets[i]]++;
          }
          children.collect(documents, buckets, count, scratch);
        });
  }

  final PartialAggregation.PartialBucket buildBucket(
      SortValue key, int bucket, boolean isOnlyResult) {
    return new PartialAggregation.PartialBucket(
        key, getDocCount(bucket), children.build(bucket, isOnlyResult));
  }

  /** Builds the buckets of a parent, for an aggregator that has {@code count} for each parent. */
  final PartialAggregation buildIndexedBuckets(int parent, int count, boolean isOnlyResult) {
    BucketLimits.reserveResultBuckets(plan.definition(), count);
    ensureBucketCount((parent + 1L) * count);
    List<PartialAggregation.PartialBucket> buckets = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      buckets.add(buildBucket(new SortValue.OfLong(index), parent * count + index, isOnlyResult));
    }
    return new PartialAggregation.Buckets(plan.values().format(), 0, buckets);
  }
}
