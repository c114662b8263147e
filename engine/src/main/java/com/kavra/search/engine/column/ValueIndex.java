package com.kavra.search.engine.column;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a column in buckets of ascending value, so that a sorted search can start from
 * the best values. See journal/sorting.md.
 *
 * <p>Nothing is ever removed: an update adds the document to the bucket of its new value. So for
 * every snapshot, a bucket lists a superset of the documents whose value lies in it, and a reader
 * checks the column. The column discards the index when too many entries are obsolete.
 *
 * <p>Searches build the index, a part each, from the latest values. The writer thread records every
 * update from the moment that the index is published, which is before any value is read.
 */
public final class ValueIndex {
  private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int MIN_BUCKET_SIZE = 128;
  private static final int MAX_BUCKET_COUNT = 4096;
  private static final int SAMPLES_PER_BUCKET = 2;
  private static final char NO_BUCKET = Character.MAX_VALUE;

  private final VersionedArray values;
  private final int documentCount;

  /** The lowest value of each bucket, strictly ascending from {@link Long#MIN_VALUE}. */
  private final long[] lowestValues;

  /** By bucket, the number of updated documents and then those documents; or null. */
  private final AtomicReferenceArray<int @Nullable []> updatedDocuments;

  /** Confined to the writer thread. */
  private int updateCount;

  // Guarded by buildLock until usableVersion is set, and immutable afterwards.
  private final ReentrantLock buildLock = new ReentrantLock();
  private final int[] bucketStarts;
  private int[] documents = new int[0];
  private char[] bucketsByDocument = new char[0];
  private int countedCount;
  private int placedCount;

  private volatile long usableVersion = Long.MAX_VALUE;

  ValueIndex(VersionedArray values, int documentCount) {
    this.values = values;
    this.documentCount = documentCount;
    this.lowestValues = sampleLowestValues(values, documentCount);
    this.updatedDocuments = new AtomicReferenceArray<>(lowestValues.length);
    this.bucketStarts = new int[lowestValues.length + 1];
  }

  public int getBucketCount() {
    return lowestValues.length;
  }

  /** Returns the bucket that {@code value} belongs to. */
  public int findBucket(long value) {
    int bucket = 0;
    for (int length = lowestValues.length; length > 1; length -= length >>> 1) {
      int middle = bucket + (length >>> 1);
      // An arithmetic comparison: a branch here would be mispredicted half of the time.
      bucket =
          middle
              - ((length >>> 1)
                  & (Long.compareUnsigned(
                          value ^ Long.MIN_VALUE, lowestValues[middle] ^ Long.MIN_VALUE)
                      >> 31));
    }
    return bucket;
  }

  /** Returns the documents that were in {@code bucket} when the index was built. */
  public IntBuffer getInitialDocuments(int bucket) {
    return IntBuffer.wrap(documents, bucketStarts[bucket], countInitialDocuments(bucket, bucket));
  }

  /** Returns the documents that updates added to {@code bucket}, possibly more than once. */
  public IntBuffer getUpdatedDocuments(int bucket) {
    int[] list = updatedDocuments.getAcquire(bucket);
    return list == null
        ? IntBuffer.allocate(0)
        : IntBuffer.wrap(list, 1, (int) ELEMENT.getAcquire(list, 0));
  }

  /** Returns the number of initial documents in an inclusive range of buckets. */
  public int countInitialDocuments(int firstBucket, int lastBucket) {
    return bucketStarts[lastBucket + 1] - bucketStarts[firstBucket];
  }

  /** Returns whether the index is built, and lists the values of a snapshot of {@code version}. */
  boolean isUsable(long version) {
    return version >= usableVersion;
  }

  /** Visits up to {@code documentBudget} documents, unless another thread is building. */
  void continueBuild(int documentBudget) {
    if (usableVersion != Long.MAX_VALUE || !buildLock.tryLock()) {
      return;
    }
    try {
      if (countedCount < documentCount) {
        countDocuments(Math.min(documentCount - countedCount, documentBudget));
      } else if (placedCount < documentCount) {
        placeDocuments(Math.min(documentCount - placedCount, documentBudget));
      }
    } finally {
      buildLock.unlock();
    }
  }

  /**
   * Records an update, and returns whether the index is still worth keeping. Writer thread only.
   */
  boolean recordUpdate(int document, long value) {
    int bucket = findBucket(value);
    int[] list = updatedDocuments.getPlain(bucket);
    if (list == null || list[0] + 1 == list.length) {
      list = list == null ? new int[8] : Arrays.copyOf(list, list.length * 3 / 2);
      updatedDocuments.setRelease(bucket, list);
    }
    list[list[0] + 1] = document;
    ELEMENT.setRelease(list, 0, list[0] + 1);
    return ++updateCount < documentCount;
  }

  /** Returns the size at half of the index's life. */
  long getMemoryBytes() {
    return 7L * documentCount;
  }

  private void countDocuments(int count) {
    if (countedCount == 0) {
      bucketsByDocument = new char[documentCount];
    }
    for (int document = countedCount; document < countedCount + count; document++) {
      long value = values.get(document);
      int bucket = value == VersionedArray.ABSENT ? NO_BUCKET : findBucket(value);
      bucketsByDocument[document] = (char) bucket;
      if (bucket != NO_BUCKET) {
        bucketStarts[bucket]++;
      }
    }
    countedCount += count;
    if (countedCount == documentCount) {
      // Each start is now the end of its bucket, and moves down as documents are placed.
      for (int bucket = 1; bucket < bucketStarts.length; bucket++) {
        bucketStarts[bucket] += bucketStarts[bucket - 1];
      }
      documents = new int[bucketStarts[bucketStarts.length - 1]];
    }
  }

  private void placeDocuments(int count) {
    for (int i = placedCount; i < placedCount + count; i++) {
      int document = documentCount - 1 - i;
      if (bucketsByDocument[document] != NO_BUCKET) {
        documents[--bucketStarts[bucketsByDocument[document]]] = document;
      }
    }
    placedCount += count;
    if (placedCount == documentCount) {
      bucketsByDocument = new char[0];
      usableVersion = values.getSettledVersion();
    }
  }

  private static long[] sampleLowestValues(VersionedArray values, int documentCount) {
    int bucketCount = Math.clamp(documentCount / MIN_BUCKET_SIZE, 1, MAX_BUCKET_COUNT);
    long[] samples = new long[bucketCount * SAMPLES_PER_BUCKET];
    for (int i = 1; i < samples.length; i++) {
      samples[i] = values.get((int) ((long) i * documentCount / samples.length));
    }
    samples[0] = Long.MIN_VALUE;
    Arrays.sort(samples);
    LongArrayList lowestValues = new LongArrayList(bucketCount);
    for (int i = 0; i < samples.length; i += SAMPLES_PER_BUCKET) {
      if (i == 0 || samples[i] != samples[i - SAMPLES_PER_BUCKET]) {
        lowestValues.add(samples[i]);
      }
    }
    return lowestValues.toLongArray();
  }
}
