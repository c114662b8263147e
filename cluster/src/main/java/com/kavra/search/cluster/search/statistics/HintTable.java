package com.kavra.search.cluster.search.statistics;

import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.IndexId;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The last known values of statistics keys, and their ages, for all indices. It stores hashes and
 * no keys, so that a lookup reads one cache line. A hash collision or a race between threads can
 * give another key's value, which costs a repeated search and decides no score.
 */
final class HintTable {
  /** Stands for a key without a hint. */
  static final long NO_HINT = -1;

  /** The unit of times and ages. */
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  // A slot has two words: the key's hash above the time of its last confirmation, then the value.
  private static final int SLOT_WORD_COUNT = 2;
  private static final int BUCKET_WORD_COUNT = 4 * SLOT_WORD_COUNT;
  private static final int TIME_BITS = 24;
  private static final long TIME_MASK = (1L << TIME_BITS) - 1;
  private static final int MIN_WORD_COUNT = 1 << 10;

  /** A hint has its value above its age, which is cut off at about nine minutes. */
  private static final int AGE_BITS = 16;

  private static final int MAX_AGE_TICKS = (1 << AGE_BITS) - 1;

  /** A younger hint is not confirmed again, since a store takes its line from all other cores. */
  private static final int MIN_CONFIRMED_AGE_TICKS = 2;

  /** The table doubles once it has evicted a hint for this many words. */
  private static final int WORDS_PER_TOLERATED_EVICTION = 256;

  private final int maxWordCount;
  private final AtomicBoolean isGrowing = new AtomicBoolean();
  private volatile long[] words = new long[MIN_WORD_COUNT];
  private int evictionCount;

  HintTable(long maxBytes) {
    maxWordCount =
        Integer.highestOneBit(Math.clamp(maxBytes / Long.BYTES, MIN_WORD_COUNT, 1 << 30));
  }

  /** Returns the identity of a key in this table, which is never 0. */
  static long hashKey(IndexId indexId, StatisticsKey key) {
    long hash = HashCommon.mix(indexId.value()) + key.kind().ordinal();
    hash = HashCommon.mix(hash) + key.field().hashCode();
    hash = HashCommon.mix(hash) + key.term().hashCode() + Objects.hashCode(key.fuzzyPattern());
    return HashCommon.murmurHash3(hash) >>> TIME_BITS | 1;
  }

  static long getValue(long hint) {
    return hint >>> AGE_BITS;
  }

  static int getAgeTicks(long hint) {
    return (int) (hint & MAX_AGE_TICKS);
  }

  /** Returns the value and the age of a key, for the static getters, or {@link #NO_HINT}. */
  long findHint(long keyHash, long nowTicks) {
    long[] table = words;
    int start = getBucketStart(table, keyHash);
    for (int slot = start; slot < start + BUCKET_WORD_COUNT; slot += SLOT_WORD_COUNT) {
      if (table[slot] >>> TIME_BITS == keyHash) {
        return table[slot + 1] << AGE_BITS
            | Math.min(computeAgeTicks(table[slot], nowTicks), MAX_AGE_TICKS);
      }
    }
    return NO_HINT;
  }

  /** Records that a key has {@code value} now. In a full bucket it evicts the oldest hint. */
  void putHint(long keyHash, long value, long nowTicks) {
    long[] table = words;
    int slot = selectSlot(table, keyHash, nowTicks);
    long header = table[slot];
    boolean hasKey = header >>> TIME_BITS == keyHash;
    if (hasKey
        && table[slot + 1] == value
        && computeAgeTicks(header, nowTicks) < MIN_CONFIRMED_AGE_TICKS) {
      return;
    }
    table[slot + 1] = value;
    table[slot] = keyHash << TIME_BITS | (nowTicks & TIME_MASK);
    if (!hasKey
        && header != 0
        && table.length < maxWordCount
        && ++evictionCount > table.length / WORDS_PER_TOLERATED_EVICTION) {
      growTable(table);
    }
  }

  long getMemoryBytes() {
    return (long) words.length * Long.BYTES;
  }

  /** Returns the slot that has the key, or else an empty one, or else the oldest. */
  private static int selectSlot(long[] table, long keyHash, long nowTicks) {
    int start = getBucketStart(table, keyHash);
    int oldestSlot = start;
    for (int slot = start; slot < start + BUCKET_WORD_COUNT; slot += SLOT_WORD_COUNT) {
      if (table[slot] == 0 || table[slot] >>> TIME_BITS == keyHash) {
        return slot;
      }
      if (computeAgeTicks(table[slot], nowTicks) > computeAgeTicks(table[oldestSlot], nowTicks)) {
        oldestSlot = slot;
      }
    }
    return oldestSlot;
  }

  /** What other threads store during the copy is lost. */
  private void growTable(long[] table) {
    if (table != words || !isGrowing.compareAndSet(false, true)) {
      return;
    }
    try {
      long[] larger = new long[2 * table.length];
      for (int slot = 0; slot < table.length; slot += SLOT_WORD_COUNT) {
        long header = table[slot];
        if (header != 0) {
          int target = selectSlot(larger, header >>> TIME_BITS, /* nowTicks= */ 0);
          larger[target] = header;
          larger[target + 1] = table[slot + 1];
        }
      }
      evictionCount = 0;
      words = larger;
    } finally {
      isGrowing.set(false);
    }
  }

  private static int getBucketStart(long[] table, long keyHash) {
    return (int) (keyHash >>> 1) * BUCKET_WORD_COUNT & (table.length - 1);
  }

  /** Another thread may have stored a time just after {@code nowTicks}, which gives the age 0. */
  private static long computeAgeTicks(long header, long nowTicks) {
    long ageTicks = (nowTicks - header) & TIME_MASK;
    return ageTicks > TIME_MASK - MAX_AGE_TICKS ? 0 : ageTicks;
  }
}
