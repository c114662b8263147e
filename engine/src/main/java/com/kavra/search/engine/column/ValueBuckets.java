package com.kavra.search.engine.column;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Divides the values of a column into ranges with about equal numbers of documents. Immutable. */
final class ValueBuckets {
  /** The lowest value of each bucket, strictly ascending from {@link VersionedArray#ABSENT}. */
  private final long[] lowestValues;

  private final long lowestSample;
  private final long highestSample;

  /**
   * Samples the latest {@code values}. Documents without a value have bucket 0 to themselves, and a
   * value that fills a bucket alone gets one.
   */
  ValueBuckets(IntToLongFunction values, int valueCount, int bucketCount, int samplesPerBucket) {
    long[] samples = new long[bucketCount * samplesPerBucket];
    Arrays.setAll(samples, i -> values.applyAsLong((int) ((long) i * valueCount / samples.length)));
    Arrays.sort(samples);
    LongArrayList bounds = LongArrayList.of(VersionedArray.ABSENT, VersionedArray.ABSENT + 1);
    for (int i = samplesPerBucket; i < samples.length; i += samplesPerBucket) {
      boolean isFrequent =
          samples[i] == samples[i - samplesPerBucket] && samples[i] < Long.MAX_VALUE;
      long bound = isFrequent ? samples[i] + 1 : samples[i];
      if (bound > bounds.getLong(bounds.size() - 1)) {
        bounds.add(bound);
      }
    }
    lowestValues = bounds.toLongArray();
    highestSample = samples[samples.length - 1];
    lowestSample =
        Arrays.stream(samples)
            .filter(value -> value != VersionedArray.ABSENT)
            .findFirst()
            .orElse(0);
  }

  int getCount() {
    return lowestValues.length;
  }

  long getLowestValue(int bucket) {
    return lowestValues[bucket];
  }

  /**
   * Returns which of at most 256 equally wide cells of {@code bucket} holds {@code value}, or the
   * nearest one. The first and the last bucket are divided only as far as the samples reach.
   */
  int findCell(int bucket, long value) {
    long lowest = Math.max(lowestValues[bucket], lowestSample);
    long highest = bucket + 1 < lowestValues.length ? lowestValues[bucket + 1] - 1 : highestSample;
    if (highest <= lowest) {
      return 0;
    }
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(highest - lowest) - Byte.SIZE);
    return (int) ((Math.clamp(value, lowest, highest) - lowest) >>> shift);
  }

  /** Returns the bucket that {@code value} belongs to. */
  int findBucket(long value) {
    int bucket = 0;
    for (int length = lowestValues.length; length > 1; length -= length >>> 1) {
      bucket = advanceSearch(bucket, length >>> 1, value);
    }
    return bucket;
  }

  /** Like {@link #findBucket} for each value, with the loads of all searches overlapped. */
  void findBuckets(long[] values, int count, int[] buckets) {
    Arrays.fill(buckets, 0, count, 0);
    for (int length = lowestValues.length; length > 1; length -= length >>> 1) {
      for (int i = 0; i < count; i++) {
        buckets[i] = advanceSearch(buckets[i], length >>> 1, values[i]);
      }
    }
  }

  /** Returns {@code bucket + step}, or {@code bucket} if the former starts above {@code value}. */
  private int advanceSearch(int bucket, int step, long value) {
    long lowest = lowestValues[bucket + step];
    // The sign of value - lowest, despite overflow. A branch would be mispredicted half of the
    // time.
    long difference = value - lowest;
    long belowMask = (difference ^ ((value ^ lowest) & (difference ^ value))) >> (Long.SIZE - 1);
    return bucket + (step & ~(int) belowMask);
  }
}
