package com.kavra.search.engine.search.result;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Counts each distinct number, for percentiles. Past {@link #MAX_KEY_COUNT} of them it drops the
 * fewest low bits that leave that many. So its state depends only on the numbers, and not on their
 * order or shards. Not thread-safe.
 */
public final class ValueDistribution implements PartialAggregation {
  static final Codec<ValueDistribution> CODEC =
      Codec.of(ValueDistribution::writeDistribution, ValueDistribution::readDistribution);

  private static final int MAX_KEY_COUNT = 8192;
  private static final long EMPTY_BYTES = 160;
  private static final long KEY_BYTES = 40;

  private final ValueFormat format;

  /** A key is an encoded double without its {@link #droppedBitCount} lowest bits. */
  private Long2LongOpenHashMap countsByKey = new Long2LongOpenHashMap(0);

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

  public long getMemoryBytes() {
    return EMPTY_BYTES + KEY_BYTES * countsByKey.size();
  }

  /**
   * Returns the number at each of {@code ascendingPercents}, or NaN if there is none.
   *
   * @param usesNearestRank whether a percent exactly between two numbers gives the lower one
   */
  List<Double> computePercentiles(List<Double> ascendingPercents, boolean usesNearestRank) {
    long[] keys = listSortedKeys();
    long totalCount = countsByKey.values().longStream().sum();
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
        values.add(
            Math.clamp(
                FieldMapping.decodeDouble(
                    (keys[keyCount - 1] << droppedBitCount) + (1L << droppedBitCount) / 2),
                minimum,
                maximum));
      }
    }
    return values;
  }

  ValueDistribution mergeDistribution(ValueDistribution other) {
    ValueDistribution merged = new ValueDistribution(format.merge(other.format));
    merged.droppedBitCount = Math.max(droppedBitCount, other.droppedBitCount);
    merged.minimum = Math.min(minimum, other.minimum);
    merged.maximum = Math.max(maximum, other.maximum);
    merged.addCounts(countsByKey, droppedBitCount);
    merged.addCounts(other.countsByKey, other.droppedBitCount);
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
        .writeByte(distribution.droppedBitCount)
        .writeDouble(distribution.minimum)
        .writeDouble(distribution.maximum)
        .writeVarInt(distribution.countsByKey.size());
    long previousKey = 0;
    for (long key : distribution.listSortedKeys()) {
      writer.writeSignedVarLong(key - previousKey).writeVarLong(distribution.countsByKey.get(key));
      previousKey = key;
    }
  }

  private static ValueDistribution readDistribution(BinaryReader reader) {
    ValueDistribution distribution = new ValueDistribution(ValueFormat.CODEC.read(reader));
    distribution.droppedBitCount = reader.readByte();
    distribution.minimum = reader.readDouble();
    distribution.maximum = reader.readDouble();
    long key = 0;
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      key += reader.readSignedVarLong();
      distribution.countsByKey.put(key, reader.readVarLong());
    }
    return distribution;
  }
}
