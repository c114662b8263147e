package com.kavra.search.cluster.search.statistics;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Additive counts by the 64-bit hash of a {@link StatisticsKey}, in two sorted arrays. Immutable.
 *
 * <p>The size is bounded by dropping the rarest terms, which then score as if they occurred once.
 * The lowest bit of a hash marks the counts of whole fields, which are never dropped.
 */
final class CountTable {
  /** About 8 MB of heap, and 5 MB on the wire. */
  static final int MAX_TERM_COUNT = 1 << 19;

  static final CountTable EMPTY = new CountTable(new long[0], new long[0]);
  static final Codec<CountTable> CODEC = Codec.of(CountTable::write, CountTable::read);

  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final long FIELD_BIT = 1;

  private final long[] hashes;
  private final long[] counts;

  private CountTable(long[] hashes, long[] counts) {
    this.hashes = hashes;
    this.counts = counts;
  }

  /** Returns the count of {@code key}: by default 1 for a term and 0 for a field. */
  long getCount(StatisticsKey key) {
    long hash = computeHash(key);
    int index = Arrays.binarySearch(hashes, hash);
    if (index >= 0) {
      return counts[index];
    }
    return isField(hash) ? 0 : 1;
  }

  int getSize() {
    return hashes.length;
  }

  /** Returns the sums of this table's counts and those of {@code other}. */
  CountTable add(CountTable other) {
    LongArrayList sumHashes = new LongArrayList(Math.max(getSize(), other.getSize()));
    LongArrayList sumCounts = new LongArrayList(Math.max(getSize(), other.getSize()));
    int left = 0;
    int right = 0;
    while (left < getSize() || right < other.getSize()) {
      boolean takeLeft =
          right == other.getSize() || (left < getSize() && hashes[left] <= other.hashes[right]);
      boolean takeRight =
          left == getSize() || (right < other.getSize() && other.hashes[right] <= hashes[left]);
      sumHashes.add(takeLeft ? hashes[left] : other.hashes[right]);
      sumCounts.add((takeLeft ? counts[left++] : 0) + (takeRight ? other.counts[right++] : 0));
    }
    return new CountTable(sumHashes.toLongArray(), sumCounts.toLongArray());
  }

  /** Drops the terms rarer than {@code minCount}, and more until {@code maxTermCount} remain. */
  CountTable dropRareTerms(long minCount, int maxTermCount) {
    long threshold = minCount;
    if (getSize() > maxTermCount) {
      long[] sortedCounts = counts.clone();
      Arrays.sort(sortedCounts);
      threshold = Math.max(minCount, sortedCounts[getSize() - maxTermCount - 1] + 1);
    }
    LongArrayList keptHashes = new LongArrayList();
    LongArrayList keptCounts = new LongArrayList();
    for (int i = 0; i < getSize(); i++) {
      if (counts[i] >= threshold || isField(hashes[i])) {
        keptHashes.add(hashes[i]);
        keptCounts.add(counts[i]);
      }
    }
    return new CountTable(keptHashes.toLongArray(), keptCounts.toLongArray());
  }

  private static long computeHash(StatisticsKey key) {
    long fieldHash = HASHER.hashCharsToLong(key.field()) + key.kind().ordinal();
    long hash = HASHER.hashLongLongToLong(fieldHash, HASHER.hashCharsToLong(key.term()));
    return key.kind() == StatisticsKey.Kind.DOCUMENT_FREQUENCY
        ? hash & ~FIELD_BIT
        : hash | FIELD_BIT;
  }

  private static boolean isField(long hash) {
    return (hash & FIELD_BIT) != 0;
  }

  private static void write(BinaryWriter writer, CountTable table) {
    writer.writeVarInt(table.getSize());
    for (int i = 0; i < table.getSize(); i++) {
      writer.writeLong(table.hashes[i]).writeVarLong(table.counts[i]);
    }
  }

  private static CountTable read(BinaryReader reader) {
    long[] hashes = new long[reader.readVarInt()];
    long[] counts = new long[hashes.length];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = reader.readLong();
      counts[i] = reader.readVarLong();
    }
    return new CountTable(hashes, counts);
  }

  /** Collects the counts of distinct keys in bounded memory. Confined to one thread. */
  static final class Builder {
    private final int maxTermCount;
    private final LongArrayList pendingHashes = new LongArrayList();
    private final LongArrayList pendingCounts = new LongArrayList();
    private CountTable table = EMPTY;

    Builder(int maxTermCount) {
      this.maxTermCount = maxTermCount;
    }

    void addCount(StatisticsKey key, long count) {
      if (count > 0) {
        pendingHashes.add(computeHash(key));
        pendingCounts.add(count);
      }
      if (pendingHashes.size() >= maxTermCount) {
        build();
      }
    }

    CountTable build() {
      long[] hashes = pendingHashes.toLongArray();
      long[] counts = pendingCounts.toLongArray();
      pendingHashes.clear();
      pendingCounts.clear();
      LongArrays.radixSort(hashes, counts);
      table = table.add(new CountTable(hashes, counts)).dropRareTerms(1, maxTermCount);
      return table;
    }
  }
}
