package com.kavra.search.engine.counts;

import static com.kavra.search.engine.counts.CountView.UNKNOWN;

import com.kavra.search.engine.io.ArraySizes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The counts of one field over some partitions, by entry index. A count is a base plus a
 * difference. The writer adds every change to the difference from the entry's first version on, and
 * a reader that has scanned any later snapshot supplies the base. So no change is lost during a
 * scan.
 *
 * <p>Changed under the lock of {@link LiveCounts}. Any thread may call {@link #getCount}. The
 * writer stores the log record, then the head, then the difference; a reader loads the difference
 * before the head.
 */
final class CountColumn {
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  // The words of an entry. A base is stored XOR UNKNOWN, so that a new entry has none.
  private static final int HEAD = 0;
  private static final int DIFFERENCE = 1;
  private static final int BASE = 2;
  private static final int FIRST_VERSION = 3;
  private static final int ENTRY_WORD_COUNT = 4;

  private final CountLog log;
  private final long firstVersion;
  private volatile long[] words;

  /** The entries below this have been offered to a fill. Guarded by the claim of the fill. */
  private int nextFilledEntry;

  /** Creates a column whose counts are unknown, for the snapshots from the log's position on. */
  CountColumn(CountLog log, int entryCount) {
    this.log = log;
    firstVersion = log.getPosition();
    words = new long[entryCount * ENTRY_WORD_COUNT];
  }

  /** Returns the count as of {@code version}, or {@link CountView#UNKNOWN}. */
  long getCount(int entry, long version) {
    long[] current = words;
    int offset = entry * ENTRY_WORD_COUNT;
    // A replaced column does not grow with the dictionary that it shares with its successor.
    if (offset >= current.length) {
      return UNKNOWN;
    }
    long base = (long) WORD.getOpaque(current, offset + BASE) ^ UNKNOWN;
    long difference = getDifference(current, offset, version);
    return base == UNKNOWN || difference == UNKNOWN ? UNKNOWN : base + difference;
  }

  /** Loads an entry into the cache. The result has no meaning. */
  long touchEntry(int entry) {
    long[] current = words;
    int offset = entry * ENTRY_WORD_COUNT;
    return offset < current.length ? current[offset] + current[offset + ENTRY_WORD_COUNT - 1] : 0;
  }

  /** Returns the count after every recorded change, or {@link CountView#UNKNOWN}. */
  long getLatestCount(int entry) {
    return getCount(entry, Long.MAX_VALUE);
  }

  boolean isNewerThan(long version) {
    return version < firstVersion;
  }

  /**
   * Returns the next entry below {@code entryCount} whose count a scan of {@code version} would
   * supply, or {@link FieldCounts#NO_ENTRY}. Each entry is returned at most once.
   */
  int takeUnfilledEntry(int entryCount, long version) {
    long[] current = words;
    while (nextFilledEntry < Math.min(entryCount, current.length / ENTRY_WORD_COUNT)
        && getDifference(current, nextFilledEntry * ENTRY_WORD_COUNT, version) != UNKNOWN) {
      int entry = nextFilledEntry++;
      if (getCount(entry, version) == UNKNOWN) {
        return entry;
      }
    }
    return FieldCounts.NO_ENTRY;
  }

  /** Records that a scan of the snapshot with {@code version} has found {@code count}. */
  void setCount(int entry, long version, long count) {
    int offset = entry * ENTRY_WORD_COUNT;
    long difference = getDifference(words, offset, version);
    if (difference != UNKNOWN && count != UNKNOWN) {
      WORD.setOpaque(words, offset + BASE, (count - difference) ^ UNKNOWN);
    }
  }

  /** Prepares the entry after the last one. Call it before a reader can find its index. */
  void appendEntry(int entry) {
    int offset = entry * ENTRY_WORD_COUNT;
    if (offset >= words.length) {
      words = Arrays.copyOf(words, (entry + entry / 2 + 1) * ENTRY_WORD_COUNT);
    }
    words[offset + FIRST_VERSION] = log.getPosition();
  }

  void addToCount(int entry, long change) {
    long[] current = words;
    int offset = entry * ENTRY_WORD_COUNT;
    long head = current[offset + HEAD];
    long difference = current[offset + DIFFERENCE];
    if (log.isPublished(head)) {
      WORD.setRelease(current, offset + HEAD, log.appendRecord(head, difference));
    }
    WORD.setRelease(current, offset + DIFFERENCE, difference + change);
  }

  long getMemoryBytes() {
    return ArraySizes.estimateHeapBytes((long) words.length * Long.BYTES);
  }

  private long getDifference(long[] current, int offset, long version) {
    if (version < Math.max(firstVersion, current[offset + FIRST_VERSION])) {
      return UNKNOWN;
    }
    long difference = (long) WORD.getAcquire(current, offset + DIFFERENCE);
    long head = (long) WORD.getAcquire(current, offset + HEAD);
    return head < version ? difference : log.revertDifference(head, version);
  }
}
