package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.nested.ElementLeaf;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.BucketLimits;
import com.kavra.search.engine.search.result.MissingBuckets;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.BucketOrder;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keys a value by itself. A root aggregator stops collecting when it has too many buckets. */
final class TermsAggregator extends KeyedAggregator {
  private static final int IDS_PER_STEP = 1024;

  /** By chance alone, a key with this count on one shard hardly has a quarter of it on another. */
  private static final int MIN_RELIABLE_DOC_COUNT = 24;

  private static final int NEGLIGIBLE_COUNT_DIVISOR = 4;

  private final Aggregation.Terms definition;
  private final TermKeys keys;
  private final BucketBudget budget;

  /** Null unless this is a root terms aggregation. */
  private final @Nullable TermsSelection selection;

  /** By term id of the current leaf, the documents of parent 0 that are not yet in a bucket. */
  private int[] leafCounts = new int[0];

  private int keyedIdCount;

  /** From the documents of the current leaf to this aggregation's level. */
  private ElementJoin documentJoin = ElementJoin.createEmpty();

  /** The key ids of the terms of all live documents, if empty buckets are shown. */
  private final BitSet liveKeyIds = new BitSet(0);

  TermsAggregator(
      AggregationPlan plan,
      Aggregation.Terms definition,
      IncludedValues selector,
      BucketBudget budget,
      @Nullable TermsSelection selection) {
    super(plan, budget);
    this.budget = budget;
    this.selection = selection;
    this.definition = definition;
    this.keys =
        TermKeys.create(
            plan.values(), selector, selection == null ? TermsSelection.ALL : selection);
  }

  @Override
  void startLeaf(LeafBinder binder) {
    super.startLeaf(binder);
    keys.startLeaf(reader);
    documentJoin = ElementLeaf.joinFrom(NestedLevels.ROOT, binder.getContext().getLeaf());
  }

  /** A plain facet is counted by the leaf's term ids, and keyed once for each term that occurs. */
  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    if (hasOverflowed()) {
      return;
    }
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
    if (end < leafCounts.length && !hasOverflowed()) {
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
  void collectLiveDocuments(int[] documents, int count, Scratch scratch) {
    if (definition.minDocCount() == 0) {
      documentJoin.visitElements(
          documents, count, scratch, (elements, _, size) -> addLiveKeys(elements, size, scratch));
    }
  }

  private void addLiveKeys(int[] documents, int count, Scratch scratch) {
    if (hasOverflowed()) {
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
              if (selection == null) {
                BucketLimits.checkCollectedCount(keyId);
              } else {
                getOrCreateBucket(0, keyId);
              }
              liveKeyIds.set(keyId);
            }
          }
        });
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    if (hasOverflowed()) {
      return buildWithoutBuckets(budget.getBucketCount());
    }
    liveKeyIds.stream().forEach(keyId -> getOrCreateBucket(parent, keyId));
    IntArrayList buckets = listBuckets(parent);
    boolean isOrderKnown =
        definition.order().stream().noneMatch(order -> order instanceof BucketOrder.Metric);
    if (isOnlyResult && isOrderKnown && buckets.size() > definition.size()) {
      return buildFirstBuckets(buckets, definition.size(), definition.minDocCount(), isOnlyResult);
    }
    int limit = selection == null ? Integer.MAX_VALUE : selection.bucketLimit();
    BucketOrder criterion = definition.order().getFirst();
    if (selection != null && criterion instanceof BucketOrder.Count && criterion.descending()) {
      return buildFrequentBuckets(buckets, selection, isOnlyResult);
    }
    return buckets.size() > (long) TermsSelection.UNRANKED_LIMIT_FACTOR * limit
        ? buildWithoutBuckets(buckets.size() / TermsSelection.UNRANKED_LIMIT_FACTOR)
        : buildBuckets(buckets, 0, isOnlyResult);
  }

  private PartialAggregation buildFrequentBuckets(
      IntArrayList buckets, TermsSelection rootSelection, boolean isOnlyResult) {
    int bucketCount = buckets.size();
    // Only the first pass guesses, since a later one follows a guess that failed.
    long maxMissingDocCount =
        rootSelection.path().isEmpty() ? computeNegligibleDocCount(buckets) : 0;
    if (maxMissingDocCount == 0 && bucketCount <= rootSelection.bucketLimit()) {
      return buildBuckets(buckets, 0, isOnlyResult);
    }
    PartialAggregation.Buckets first =
        buildFirstBuckets(buckets, rootSelection.bucketLimit(), maxMissingDocCount, isOnlyResult);
    if (first.buckets().size() == rootSelection.bucketLimit()) {
      maxMissingDocCount =
          first.buckets().stream()
              .mapToLong(PartialAggregation.PartialBucket::docCount)
              .min()
              .orElseThrow();
    }
    int missingCount = bucketCount - first.buckets().size();
    return new PartialAggregation.Buckets(
        first.format(),
        first.omittedDocCount(),
        first.buckets(),
        missingCount == 0
            ? MissingBuckets.NONE
            : new MissingBuckets(missingCount, maxMissingDocCount));
  }

  /** Returns a count below which a bucket is very unlikely to be in the response, or 0. */
  private long computeNegligibleDocCount(IntArrayList buckets) {
    if (buckets.size() <= definition.size()) {
      return 0;
    }
    LongHeapPriorityQueue highestCounts = new LongHeapPriorityQueue();
    for (int i = 0; i < buckets.size(); i++) {
      long docCount = getDocCount(buckets.getInt(i));
      if (highestCounts.size() < definition.size()) {
        highestCounts.enqueue(docCount);
      } else if (docCount > highestCounts.firstLong()) {
        highestCounts.dequeueLong();
        highestCounts.enqueue(docCount);
      }
    }
    return highestCounts.firstLong() < MIN_RELIABLE_DOC_COUNT
        ? 0
        : highestCounts.firstLong() / NEGLIGIBLE_COUNT_DIVISOR;
  }

  private boolean hasOverflowed() {
    return selection != null && budget.isPastLimit();
  }

  private PartialAggregation buildWithoutBuckets(long missingCount) {
    return new PartialAggregation.Buckets(
        plan.values().format(),
        0,
        List.of(),
        new MissingBuckets(missingCount, MissingBuckets.UNBOUNDED));
  }

  private PartialAggregation.Buckets buildFirstBuckets(
      IntArrayList buckets, int size, long minDocCount, boolean isOnlyResult) {
    IntComparator order = this::compareBuckets;
    IntHeapPriorityQueue first = new IntHeapPriorityQueue(order.reversed());
    long omittedDocCount = 0;
    for (int i = 0; i < buckets.size(); i++) {
      int bucket = buckets.getInt(i);
      omittedDocCount += getDocCount(bucket);
      if (getDocCount(bucket) >= minDocCount
          && (first.size() < size || order.compare(bucket, first.firstInt()) < 0)) {
        first.enqueue(bucket);
        if (first.size() > size) {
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
