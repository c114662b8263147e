package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.BucketLimits;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/**
 * An aggregator that derives a key from each value, and creates a bucket for each pair of parent
 * bucket and key that occurs. Subclasses number the distinct keys from 0.
 */
abstract class KeyedAggregator extends BucketAggregator {
  /** The key id of a value that belongs to no bucket. */
  static final int EXCLUDED = -1;

  ValueReader reader = ValueReader.createEmpty();

  /** The buckets of parent 0 by key id, plus 1. At the top level, no other structure is used. */
  private int[] rootBuckets = new int[0];

  private final Long2IntOpenHashMap otherBuckets = new Long2IntOpenHashMap(0);
  private final IntArrayList keyIdsByBucket = new IntArrayList();

  /** Lists each parent's buckets: the newest by parent, and the next older by bucket; or -1. */
  private final IntArrayList newestBuckets = new IntArrayList();

  private final IntArrayList olderBuckets = new IntArrayList();

  /** The last row, so that a document with several values in one bucket counts once. */
  private int lastDocument;

  private int lastBucket;

  KeyedAggregator(AggregationPlan plan, BucketBudget budget) {
    super(plan, budget);
  }

  /** Returns the id of the key of a value in the current leaf, or {@link #EXCLUDED}. */
  abstract int getKeyId(long value);

  abstract SortValue getKey(int keyId);

  @Override
  void startLeaf(LeafBinder binder) {
    reader = plan.values().openReader(binder.getContext());
    lastDocument = -1;
    children.startLeaf(binder);
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    RowBatch rows = openBucketRows(scratch);
    boolean countsOnly = children.isEmpty() && reader.isSingleValued();
    reader.readValues(
        documents,
        parents,
        count,
        scratch,
        (valueDocuments, valueParents, values, valueCount) -> {
          for (int i = 0; i < valueCount; i++) {
            int keyId = getKeyId(values[i]);
            if (keyId == EXCLUDED) {
              continue;
            }
            int bucket = getOrCreateBucket(valueParents[i], keyId);
            if (countsOnly) {
              addDocCount(bucket, 1);
            } else {
              addRow(valueDocuments[i], bucket, rows);
            }
          }
        });
    rows.finish();
  }

  final int getOrCreateBucket(int parent, int keyId) {
    if (parent == 0) {
      if (keyId >= rootBuckets.length || rootBuckets[keyId] == 0) {
        rootBuckets = ArrayUtil.grow(rootBuckets, keyId + 1);
        rootBuckets[keyId] = createBucket(parent, keyId) + 1;
      }
      return rootBuckets[keyId] - 1;
    }
    long pair = (long) parent << Integer.SIZE | keyId;
    int bucket = otherBuckets.getOrDefault(pair, -1);
    if (bucket < 0) {
      bucket = createBucket(parent, keyId);
      otherBuckets.put(pair, bucket);
    }
    return bucket;
  }

  final int getKeyIdOfBucket(int bucket) {
    return keyIdsByBucket.getInt(bucket);
  }

  final IntArrayList listBuckets(int parent) {
    IntArrayList buckets = new IntArrayList();
    int bucket = parent < newestBuckets.size() ? newestBuckets.getInt(parent) : -1;
    for (; bucket >= 0; bucket = olderBuckets.getInt(bucket)) {
      buckets.add(bucket);
    }
    return buckets;
  }

  final PartialAggregation.Buckets buildBuckets(
      IntArrayList buckets, long omittedDocCount, boolean isOnlyResult) {
    BucketLimits.reserveResultBuckets(plan.definition(), buckets.size());
    List<PartialAggregation.PartialBucket> results = new ArrayList<>(buckets.size());
    for (int i = 0; i < buckets.size(); i++) {
      int bucket = buckets.getInt(i);
      SortValue key = getKey(getKeyIdOfBucket(bucket));
      CurrentTask.reserveMemory(key.estimateMemoryBytes());
      results.add(buildBucket(key, bucket, isOnlyResult));
    }
    results.sort(Comparator.comparing(PartialAggregation.PartialBucket::key));
    return new PartialAggregation.Buckets(plan.values().format(), omittedDocCount, results);
  }

  /** Builds a histogram, with a template for its empty buckets if it shows any with children. */
  final PartialAggregation buildHistogram(int parent, long minDocCount, boolean isOnlyResult) {
    PartialAggregation.Buckets result = buildBuckets(listBuckets(parent), 0, isOnlyResult);
    if (minDocCount == 0 && !children.isEmpty()) {
      BucketLimits.reserveResultBuckets(plan.definition(), 1);
      result
          .buckets()
          .add(buildBucket(new SortValue.Missing(), createBucket(parent, EXCLUDED), isOnlyResult));
    }
    return result;
  }

  private void addRow(int document, int bucket, RowBatch rows) {
    if (document != lastDocument || bucket != lastBucket) {
      lastDocument = document;
      lastBucket = bucket;
      rows.addRow(document, bucket, 0);
    }
  }

  private int createBucket(int parent, int keyId) {
    int bucket = getBucketCount();
    ensureBucketCount(bucket + 1L);
    while (newestBuckets.size() <= parent) {
      newestBuckets.add(-1);
    }
    keyIdsByBucket.add(keyId);
    olderBuckets.add(newestBuckets.set(parent, bucket));
    return bucket;
  }
}
