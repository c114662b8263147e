package com.kavra.search.engine.search.result;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A uniform sample of encoded values: the {@link #MAX_SIZE} with the lowest hashes of value and
 * document. It therefore depends neither on their order nor on their shards. Not thread-safe.
 */
final class ValueSample {
  /** The standard error of a rank is then at most 0.4% of the count. */
  private static final int MAX_SIZE = 16_384;

  /** Spreads the cost of a sort over this many additions. */
  private static final int MAX_EXCESS_COUNT = MAX_SIZE / 4;

  /** A hash and a value, and the spare capacity of their lists. */
  private static final long ENTRY_BYTES = 24;

  private final LongArrayList hashes = new LongArrayList();
  private final LongArrayList values = new LongArrayList();
  private long maxHash = Long.MAX_VALUE;

  /** {@code documentKey} must be the same on every shard that may hold the document. */
  void addValue(long documentKey, long value) {
    addEntry(HashCommon.murmurHash3(HashCommon.murmurHash3(documentKey) + value), value);
  }

  void addSample(ValueSample other) {
    for (int i = 0; i < other.hashes.size(); i++) {
      addEntry(other.hashes.getLong(i), other.values.getLong(i));
    }
  }

  long getMemoryBytes() {
    return ENTRY_BYTES * hashes.size();
  }

  long[] listSortedValues() {
    dropExcessEntries();
    long[] sortedValues = values.toLongArray();
    Arrays.sort(sortedValues);
    return sortedValues;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarInt(hashes.size());
    for (int i = 0; i < hashes.size(); i++) {
      writer.writeLong(hashes.getLong(i)).writeLong(values.getLong(i));
    }
  }

  void readFrom(BinaryReader reader) {
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      addEntry(reader.readLong(), reader.readLong());
    }
  }

  private void addEntry(long hash, long value) {
    if (hash <= maxHash) {
      hashes.add(hash);
      values.add(value);
      if (hashes.size() > MAX_SIZE + MAX_EXCESS_COUNT) {
        dropExcessEntries();
      }
    }
  }

  private void dropExcessEntries() {
    if (hashes.size() > MAX_SIZE) {
      CurrentTask.pollPreemption();
      LongArrays.radixSort(hashes.elements(), values.elements(), 0, hashes.size());
      hashes.size(MAX_SIZE);
      values.size(MAX_SIZE);
      maxHash = hashes.getLong(MAX_SIZE - 1);
    }
  }
}
