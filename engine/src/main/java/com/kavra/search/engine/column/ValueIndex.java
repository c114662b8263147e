package com.kavra.search.engine.column;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a column in buckets of ascending value, so that a sorted search can start from
 * the best values. See journal/sorting.md.
 *
 * <p>Nothing is ever removed: an update adds the document to the bucket of its new value. So for
 * every snapshot, a bucket lists a superset of the documents whose value lies in it.
 */
public final class ValueIndex extends ColumnIndex {
  private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int MIN_BUCKET_SIZE = 128;
  private static final int MAX_BUCKET_COUNT = 16_384;
  private static final int SAMPLES_PER_BUCKET = 2;
  private static final int ABSENT_BUCKET = 0;

  private final ValueBuckets buckets;

  /** By bucket, the number of updated documents and then those documents; or null. */
  private final AtomicReferenceArray<int @Nullable []> updatedDocuments;

  private final int[] bucketStarts;
  private int[] documents = new int[0];
  private char[] bucketsByDocument = new char[0];
  private int countedCount;
  private int placedCount;

  ValueIndex(VersionedArray values, int documentCount) {
    super(values, documentCount, documentCount / 2);
    int bucketCount = Math.clamp(documentCount / MIN_BUCKET_SIZE, 1, MAX_BUCKET_COUNT);
    this.buckets = new ValueBuckets(values, documentCount, bucketCount, SAMPLES_PER_BUCKET);
    this.updatedDocuments = new AtomicReferenceArray<>(buckets.getCount());
    this.bucketStarts = new int[buckets.getCount() + 1];
  }

  public int getBucketCount() {
    return buckets.getCount();
  }

  /** Returns the bucket that {@code value} belongs to. */
  public int findBucket(long value) {
    return buckets.findBucket(value);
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

  @Override
  boolean buildPart(int documentBudget) {
    if (countedCount < documentCount) {
      countDocuments(Math.min(documentCount - countedCount, documentBudget));
    } else {
      placeDocuments(Math.min(documentCount - placedCount, documentBudget));
    }
    return placedCount == documentCount;
  }

  @Override
  boolean addUpdate(int document, long value) {
    int bucket = findBucket(value);
    int[] list = updatedDocuments.getPlain(bucket);
    if (list == null || list[0] + 1 == list.length) {
      list = list == null ? new int[8] : Arrays.copyOf(list, list.length * 3 / 2);
      updatedDocuments.setRelease(bucket, list);
    }
    list[list[0] + 1] = document;
    ELEMENT.setRelease(list, 0, list[0] + 1);
    return true;
  }

  /** Returns the size at half of the index's life. */
  @Override
  long getMemoryBytes() {
    return 6L * documentCount;
  }

  private void countDocuments(int count) {
    if (countedCount == 0) {
      bucketsByDocument = new char[documentCount];
    }
    for (int document = countedCount; document < countedCount + count; document++) {
      int bucket = findBucket(values.get(document));
      bucketsByDocument[document] = (char) bucket;
      if (bucket != ABSENT_BUCKET) {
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
      if (bucketsByDocument[document] != ABSENT_BUCKET) {
        documents[--bucketStarts[bucketsByDocument[document]]] = document;
      }
    }
    placedCount += count;
    if (placedCount == documentCount) {
      bucketsByDocument = new char[0];
    }
  }
}
