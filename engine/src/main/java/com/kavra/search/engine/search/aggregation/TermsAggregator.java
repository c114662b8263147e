package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.BucketLimits;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.BucketOrder;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.BitSet;

/** Keys a value by itself. */
final class TermsAggregator extends KeyedAggregator {
  private static final int IDS_PER_STEP = 1024;

  private final Aggregation.Terms definition;
  private final TermKeys keys;

  /** By term id of the current leaf, the documents of parent 0 that are not yet in a bucket. */
  private int[] leafCounts = new int[0];

  private int keyedIdCount;

  /** The key ids of the terms of all live documents, if empty buckets are shown. */
  private final BitSet liveKeyIds = new BitSet(0);

  TermsAggregator(AggregationPlan plan, Aggregation.Terms definition, BucketBudget budget) {
    super(plan, budget);
    this.definition = definition;
    this.keys = TermKeys.create(plan.values(), definition);
  }

  @Override
  void startLeaf(LeafBinder binder) {
    super.startLeaf(binder);
    keys.startLeaf(reader);
  }

  /** A plain facet is counted by the leaf's term ids, and keyed once for each term that occurs. */
  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    if (parents != AggregationSet.ROOT_PARENTS
        || !children.isEmpty()
        || !(reader instanceof ValueReader.OfKeywords keywords)) {
      super.collect(documents, parents, count, scratch);
      return;
    }
    if (leafCounts.length == 0) {
      CurrentTask.reserveMemory((long) keywords.getIdCount() * Integer.BYTES);
      leafCounts = new int[keywords.getIdCount()];
    }
    int[] counts = leafCounts;
    reader.readValues(
        documents,
        parents,
        count,
        scratch,
        (_, _, ids, idCount) -> {
          for (int i = 0; i < idCount; i++) {
            counts[(int) ids[i]]++;
          }
        });
  }

  @Override
  boolean finishLeaf() {
    int end = Math.min(leafCounts.length, keyedIdCount + IDS_PER_STEP);
    for (int id = keyedIdCount; id < end; id++) {
      int keyId = leafCounts[id] == 0 ? EXCLUDED : keys.lookUpKeyId(id);
      if (keyId != EXCLUDED) {
        addDocCount(getOrCreateBucket(0, keyId), leafCounts[id]);
      }
    }
    keyedIdCount = end;
    if (end < leafCounts.length) {
      return false;
    }
    CurrentTask.releaseMemory((long) leafCounts.length * Integer.BYTES);
    leafCounts = new int[0];
    keyedIdCount = 0;
    return true;
  }

  @Override
  int getKeyId(long value) {
    return keys.getKeyId(value);
  }

  @Override
  SortValue getKey(int keyId) {
    return keys.getKey(keyId);
  }

  @Override
  void collectEmptyTerms(int[] documents, int count, Scratch scratch) {
    if (definition.minDocCount() > 0) {
      return;
    }
    reader.readValues(
        documents,
        AggregationSet.ROOT_PARENTS,
        count,
        scratch,
        (_, _, values, valueCount) -> {
          for (int i = 0; i < valueCount; i++) {
            int keyId = getKeyId(values[i]);
            if (keyId != EXCLUDED) {
              BucketLimits.checkCollectedCount(keyId);
              liveKeyIds.set(keyId);
            }
          }
        });
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    liveKeyIds.stream().forEach(keyId -> getOrCreateBucket(parent, keyId));
    IntArrayList buckets = listBuckets(parent);
    boolean isOrderKnown =
        definition.order().stream().noneMatch(order -> order instanceof BucketOrder.Metric);
    if (!isOnlyResult || !isOrderKnown || buckets.size() <= definition.size()) {
      return buildBuckets(buckets, 0, isOnlyResult);
    }
    IntComparator order = this::compareBuckets;
    IntHeapPriorityQueue first = new IntHeapPriorityQueue(order.reversed());
    long omittedDocCount = 0;
    for (int i = 0; i < buckets.size(); i++) {
      int bucket = buckets.getInt(i);
      omittedDocCount += getDocCount(bucket);
      if (getDocCount(bucket) >= definition.minDocCount()
          && (first.size() < definition.size() || order.compare(bucket, first.firstInt()) < 0)) {
        first.enqueue(bucket);
        if (first.size() > definition.size()) {
          first.dequeueInt();
        }
      }
    }
    buckets.clear();
    while (!first.isEmpty()) {
      omittedDocCount -= getDocCount(first.firstInt());
      buckets.add(first.dequeueInt());
    }
    return buildBuckets(buckets, omittedDocCount, isOnlyResult);
  }

  /** Compares by an order that has only count and key criteria. */
  private int compareBuckets(int left, int right) {
    int order = 0;
    for (int i = 0; order == 0 && i < definition.order().size(); i++) {
      BucketOrder criterion = definition.order().get(i);
      int first = criterion.descending() ? right : left;
      int second = criterion.descending() ? left : right;
      order =
          criterion instanceof BucketOrder.Count
              ? Long.compare(getDocCount(first), getDocCount(second))
              : keys.compareKeys(getKeyIdOfBucket(first), getKeyIdOfBucket(second));
    }
    return order;
  }
}
