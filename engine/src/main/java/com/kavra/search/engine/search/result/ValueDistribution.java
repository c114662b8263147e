package com.kavra.search.engine.search.result;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts each distinct number, for percentiles. Past {@link #MAX_KEY_COUNT} of them it drops the
 * fewest low bits that leave that many. So its state depends only on the numbers, and not on their
 * order or shards. That bounds the error of a value but not of its rank, so an optional {@link
 * ValueSample} locates the percentiles within a dense key. Not thread-safe.
 */
public final class ValueDistribution implements PartialAggregation {
  static final Codec<ValueDistribution> CODEC =
      Codec.of(ValueDistribution::writeDistribution, ValueDistribution::readDistribution);

  private static final int MAX_KEY_COUNT = 8192;

  /** A key is dense if it is rounded and has more than one in this many of the numbers. */
  private static final int DENSE_KEY_DIVISOR = 200;

  /** Set beside {@link #droppedBitCount} if a sample follows the keys. */
  private static final int SAMPLE_FLAG = 0x80;

  private static final long EMPTY_BYTES = 160;
  private static final long KEY_BYTES = 40;

  private final ValueFormat format;

  /** A key is an encoded double without its {@link #droppedBitCount} lowest bits. */
  private Long2LongOpenHashMap countsByKey = new Long2LongOpenHashMap(0);

  private @Nullable ValueSample sample;
  private int droppedBitCount;
  private double minimum = Double.POSITIVE_INFINITY;
  private double maximum = Double.NEGATIVE_INFINITY;

  public ValueDistribution(ValueFormat format) {
    this.format = format;
  }

  @Override
  public ValueFormat format() {
    return format;
  }

  public void addValue(double value) {
    minimum = Math.min(minimum, value);
    maximum = Math.max(maximum, value);
    addCount(FieldMapping.encodeDouble(value), 1);
  }

  /** Offers a value that was added to the sample. Call it for all values or for none. */
  public void sampleValue(long documentKey, double value) {
    getOrCreateSample().addValue(documentKey, FieldMapping.encodeDouble(value));
  }

  public long getMemoryBytes() {
    return EMPTY_BYTES
        + KEY_BYTES * countsByKey.size()
        + (sample == null ? 0 : EMPTY_BYTES + sample.getMemoryBytes());
  }

  /** Returns whether a distribution in {@code aggregations}, at any depth, has a dense key. */
  public static boolean needsSamples(List<PartialAggregation> aggregations) {
    for (PartialAggregation aggregation : aggregations) {
      if (aggregation instanceof ValueDistribution values && values.hasDenseKey()) {
        return true;
      }
      if (aggregation instanceof Buckets parent
          && parent.buckets().stream().anyMatch(bucket -> needsSamples(bucket.subAggregations()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the number at each of {@code ascendingPercents}, or NaN if there is none.
   *
   * @param usesNearestRank whether a percent exactly between two numbers gives the lower one
   */
  List<Double> computePercentiles(List<Double> ascendingPercents, boolean usesNearestRank) {
    long[] keys = listSortedKeys();
    long totalCount = countsByKey.values().longStream().sum();
    long[] sampledValues =
        sample == null || !hasDenseKey() ? new long[0] : sample.listSortedValues();
    List<Double> values = new ArrayList<>();
    int keyCount = 0;
    long passedCount = 0;
    for (double percent : ascendingPercents) {
      double position = percent * (double) totalCount / 100;
      long rank =
          Math.min(totalCount - 1, (long) (usesNearestRank ? Math.nextDown(position) : position));
      while (passedCount <= rank) {
        passedCount += countsByKey.get(keys[keyCount++]);
      }
      if (totalCount == 0) {
        values.add(Double.NaN);
      } else if (rank == 0 || rank == totalCount - 1) {
        values.add(rank == 0 ? minimum : maximum);
      } else {
        long key = keys[keyCount - 1];
        long count = countsByKey.get(key);
        double fraction = ((double) (rank - (passedCount - count)) + 0.5) / (double) count;
        long encoded =
            isDense(count, totalCount)
                ? estimateWithinKey(key, fraction, sampledValues)
                : computeMidpoint(key);
        values.add(Math.clamp(FieldMapping.decodeDouble(encoded), minimum, maximum));
      }
    }
    return values;
  }

  /** Returns the sampled value at {@code fraction} of those with {@code key}, if there is any. */
  private long estimateWithinKey(long key, double fraction, long[] sortedValues) {
    int startIndex = countValuesBefore(sortedValues, value -> value >> droppedBitCount >= key);
    int endIndex = countValuesBefore(sortedValues, value -> value >> droppedBitCount > key);
    return startIndex == endIndex
        ? computeMidpoint(key)
        : sortedValues[startIndex + (int) (fraction * (endIndex - startIndex))];
  }

  /** Searches for the first of {@code sortedValues} from which on {@code isPast} holds. */
  private static int countValuesBefore(long[] sortedValues, LongPredicate isPast) {
    return -LongArrays.binarySearch(sortedValues, 0L, (value, _) -> isPast.test(value) ? 1 : -1)
        - 1;
  }

  private long computeMidpoint(long key) {
    return (key << droppedBitCount) + (1L << droppedBitCount) / 2;
  }

  private boolean hasDenseKey() {
    if (droppedBitCount == 0) {
      return false;
    }
    LongSummaryStatistics counts = countsByKey.values().longStream().summaryStatistics();
    return isDense(counts.getMax(), counts.getSum());
  }

  private boolean isDense(long count, long totalCount) {
    return droppedBitCount > 0 && count > totalCount / DENSE_KEY_DIVISOR;
  }

  private ValueSample getOrCreateSample() {
    if (sample == null) {
      sample = new ValueSample();
    }
    return sample;
  }

  ValueDistribution mergeDistribution(ValueDistribution other) {
    ValueDistribution merged = new ValueDistribution(format.merge(other.format));
    merged.droppedBitCount = Math.max(droppedBitCount, other.droppedBitCount);
    merged.minimum = Math.min(minimum, other.minimum);
    merged.maximum = Math.max(maximum, other.maximum);
    merged.addCounts(countsByKey, droppedBitCount);
    merged.addCounts(other.countsByKey, other.droppedBitCount);
    for (ValueDistribution part : List.of(this, other)) {
      if (part.sample != null) {
        merged.getOrCreateSample().addSample(part.sample);
      }
    }
    return merged;
  }

  private void addCounts(Long2LongOpenHashMap counts, int shift) {
    CurrentTask.pollPreemption();
    counts
        .long2LongEntrySet()
        .fastForEach(entry -> addCount(entry.getLongKey() << shift, entry.getLongValue()));
  }

  private void addCount(long encoded, long count) {
    countsByKey.addTo(encoded >> droppedBitCount, count);
    if (countsByKey.size() > MAX_KEY_COUNT) {
      dropBits();
    }
  }

  /** Drops as many bits as make the two closest keys equal. */
  private void dropBits() {
    long[] keys = listSortedKeys();
    int bitCount = Long.SIZE;
    for (int i = 1; i < keys.length; i++) {
      bitCount = Math.min(bitCount, Long.SIZE - Long.numberOfLeadingZeros(keys[i - 1] ^ keys[i]));
    }
    Long2LongOpenHashMap coarseCounts = new Long2LongOpenHashMap(MAX_KEY_COUNT);
    for (long key : keys) {
      coarseCounts.addTo(key >> bitCount, countsByKey.get(key));
    }
    countsByKey = coarseCounts;
    droppedBitCount += bitCount;
  }

  private long[] listSortedKeys() {
    long[] keys = countsByKey.keySet().toLongArray();
    Arrays.sort(keys);
    return keys;
  }

  private static void writeDistribution(BinaryWriter writer, ValueDistribution distribution) {
    ValueFormat.CODEC.write(writer, distribution.format);
    writer
        .writeByte(distribution.droppedBitCount | (distribution.sample == null ? 0 : SAMPLE_FLAG))
        .writeDouble(distribution.minimum)
        .writeDouble(distribution.maximum)
        .writeVarInt(distribution.countsByKey.size());
    long previousKey = 0;
    for (long key : distribution.listSortedKeys()) {
      writer.writeSignedVarLong(key - previousKey).writeVarLong(distribution.countsByKey.get(key));
      previousKey = key;
    }
    if (distribution.sample != null) {
      distribution.sample.writeTo(writer);
    }
  }

  private static ValueDistribution readDistribution(BinaryReader reader) {
    ValueDistribution distribution = new ValueDistribution(ValueFormat.CODEC.read(reader));
    int header = reader.readByte();
    distribution.droppedBitCount = header & ~SAMPLE_FLAG;
    distribution.minimum = reader.readDouble();
    distribution.maximum = reader.readDouble();
    long key = 0;
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      key += reader.readSignedVarLong();
      distribution.countsByKey.put(key, reader.readVarLong());
    }
    if ((header & SAMPLE_FLAG) != 0) {
      distribution.getOrCreateSample().readFrom(reader);
    }
    return distribution;
  }
}
