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
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Keys a value by itself. A root aggregator stops collecting when it has too many buckets. */
final class TermsAggregator extends KeyedAggregator {
  private static final int SLOTS_PER_STEP = 1024;

  /** By chance alone, a key with this count on one shard hardly has a quarter of it on another. */
  private static final int MIN_RELIABLE_DOC_COUNT = 24;

  private static final int NEGLIGIBLE_COUNT_DIVISOR = 4;

  private final Aggregation.Terms definition;
  private final TermKeys keys;
  private final BucketBudget budget;

  /** Null unless this is a root terms aggregation. */
  private final @Nullable TermsSelection selection;

  /** The counts of parent 0 in the current leaf. */
  private @Nullable LeafTermCounts leafCounts;

  /** The finished leaves with many terms, of which only the frequent ones get a bucket. */
  private final List<LeafTermCounts> deferredLeaves = new ArrayList<>();

  private int keyedSlotCount;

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
    reader.readsLowestValue = definition.readsLowestValue();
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
    if (leafCounts == null) {
      leafCounts = new LeafTermCounts(keywords);
    }
    leafCounts.addDocuments(documents, count, scratch);
  }

  @Override
  boolean finishLeaf() {
    LeafTermCounts counts = leafCounts;
    if (counts == null) {
      return true;
    }
    counts.finishCounting();
    if (canOmitRareTerms(counts)) {
      deferredLeaves.add(counts);
    } else {
      int end = Math.min(counts.getSlotCount(), keyedSlotCount + SLOTS_PER_STEP);
      counts.drainCounts(keyedSlotCount, end, 0, this::addToBucket);
      keyedSlotCount = end;
      if (end < counts.getSlotCount() && !hasOverflowed()) {
        return false;
      }
      counts.releaseMemory();
    }
    leafCounts = null;
    keyedSlotCount = 0;
    return true;
  }

  private boolean canOmitRareTerms(LeafTermCounts counts) {
    return selection != null
        && selection.path().isEmpty()
        && counts.getSlotCount() > Math.min(SLOTS_PER_STEP, selection.bucketLimit())
        && isOrderedByFrequency()
        && definition.minDocCount() > 0
        && definition.missing() == null
        && definition.include() == null
        && definition.exclude() == null;
  }

  private boolean isOrderedByFrequency() {
    return definition.order().getFirst() instanceof BucketOrder.Count order && order.descending();
  }

  private boolean addToBucket(BytesRef term, int docCount) {
    return !hasOverflowed() && addKeyCount(((TermKeys.OfKeywords) keys).addTerm(term), docCount);
  }

  private boolean addToExistingBucket(BytesRef term, int docCount) {
    return addKeyCount(((TermKeys.OfKeywords) keys).findKeyId(term), docCount);
  }

  private boolean addKeyCount(int keyId, int docCount) {
    if (keyId != EXCLUDED) {
      addDocCount(getOrCreateBucket(0, keyId), docCount);
    }
    return keyId != EXCLUDED;
  }

  /**
   * Gives an exact bucket to each term of the deferred leaves that may be in the response, and
   * returns a count that no other term reaches.
   */
  private long addFrequentTerms(boolean isOnlyResult) {
    long lastDocCount = 0;
    long totalCount = 0;
    for (LeafTermCounts leaf : deferredLeaves) {
      lastDocCount = Math.max(lastDocCount, leaf.findCountAtRank(definition.size()));
      totalCount += leaf.getTotalCount();
    }
    long minDocCount =
        Math.max(1, isOnlyResult ? lastDocCount : computeNegligibleDocCount(lastDocCount));
    // The thresholds sum to less than minDocCount, so a term that reaches it exceeds one of them.
    for (LeafTermCounts leaf : deferredLeaves) {
      long threshold = (minDocCount - 1) * leaf.getTotalCount() / totalCount;
      leaf.drainCounts(0, leaf.getSlotCount(), threshold, this::addToBucket);
    }
    for (LeafTermCounts leaf : deferredLeaves) {
      leaf.drainCounts(0, hasOverflowed() ? 0 : leaf.getSlotCount(), 0, this::addToExistingBucket);
    }
    return minDocCount;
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
    if (deferredLeaves.isEmpty()) {
      return buildFromBuckets(parent, isOnlyResult);
    }
    long minDocCount = addFrequentTerms(isOnlyResult);
    long rareDocCount = 0;
    long rareTermCount = 0;
    for (LeafTermCounts leaf : deferredLeaves) {
      rareDocCount += leaf.getTotalCount();
      rareTermCount = isOnlyResult ? 0 : Math.max(rareTermCount, leaf.countRemainingTerms());
      leaf.releaseMemory();
    }
    deferredLeaves.clear();
    PartialAggregation.Buckets frequent = buildFromBuckets(parent, isOnlyResult);
    MissingBuckets missing = frequent.missing();
    return new PartialAggregation.Buckets(
        frequent.format(),
        frequent.omittedDocCount() + rareDocCount,
        frequent.buckets(),
        rareTermCount == 0
            ? missing
            : new MissingBuckets(
                missing.bucketCount() + rareTermCount,
                Math.max(missing.maxDocCount(), minDocCount - 1)));
  }

  private PartialAggregation.Buckets buildFromBuckets(int parent, boolean isOnlyResult) {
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
    if (selection != null && isOrderedByFrequency()) {
      return buildFrequentBuckets(buckets, selection, isOnlyResult);
    }
    return buckets.size() > (long) TermsSelection.UNRANKED_LIMIT_FACTOR * limit
        ? buildWithoutBuckets(buckets.size() / TermsSelection.UNRANKED_LIMIT_FACTOR)
        : buildBuckets(buckets, 0, isOnlyResult);
  }

  private PartialAggregation.Buckets buildFrequentBuckets(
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
    return computeNegligibleDocCount(highestCounts.firstLong());
  }

  private static long computeNegligibleDocCount(long lastDocCount) {
    return lastDocCount < MIN_RELIABLE_DOC_COUNT ? 0 : lastDocCount / NEGLIGIBLE_COUNT_DIVISOR;
  }

  private boolean hasOverflowed() {
    return selection != null && budget.isPastLimit();
  }

  private PartialAggregation.Buckets buildWithoutBuckets(long missingCount) {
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
