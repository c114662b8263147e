package com.kavra.search.engine.column;

import com.kavra.search.engine.io.ArraySizes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A growable flat array of longs that one thread overwrites in place while other threads read it as
 * of an earlier {@link UndoLog} position. Entries take 4 bytes until a value needs 8.
 *
 * <p>Entries are grouped in blocks, and each block has the position of its newest undo record (its
 * head). The writer stores the undo record, then the head, then the value. A reader loads the
 * value, then the head. So a reader that saw a value newer than its snapshot also sees a head at or
 * past the snapshot's position, and reverts the block from the log. See journal/columns.md.
 */
public final class VersionedArray {
  /** An entry value that fits the 4-byte form, for callers to mark a missing value with. */
  public static final long ABSENT = Long.MIN_VALUE;

  /** The version at which a {@link Reader} sees every change. */
  public static final long LATEST = Long.MAX_VALUE;

  private static final VarHandle HEAD = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int[] NO_INTS = {};
  private static final long[] NO_LONGS = {};

  /** A snapshot is seldom behind by more than a tenth of this many changes. */
  private static final int MAX_RECENT_HEAD_COUNT = 512;

  /**
   * Replaced as a whole to grow or widen. A replaced instance is never written again.
   *
   * @param recentHeads by the low bits of a block's number, the newest head of those blocks. It
   *     stays in the processor's cache, and spares a gather the cache miss of most heads.
   */
  private record Storage(
      boolean isWide, int[] narrow, long[] wide, long[] heads, long[] recentHeads) {
    int getCapacity() {
      return isWide ? wide.length : narrow.length;
    }

    long get(int index) {
      return isWide ? wide[index] : widen(narrow[index]);
    }
  }

  private final UndoLog undoLog;
  private final int blockShift;
  private final long defaultValue;

  /** The position of the newest undo record of any block. Stored before the value, like a head. */
  private final AtomicLong lastChange = new AtomicLong();

  private volatile Storage storage = new Storage(false, NO_INTS, NO_LONGS, NO_LONGS, new long[1]);

  /**
   * Creates an array whose entries are all {@code defaultValue}, which is 0 or {@link #ABSENT}.
   *
   * @param blockShift the base 2 logarithm of the entries in a block, at most 6
   */
  public VersionedArray(UndoLog undoLog, int blockShift, long defaultValue) {
    this.undoLog = undoLog;
    this.blockShift = blockShift;
    this.defaultValue = defaultValue;
  }

  /**
   * Returns the latest value. On another thread than the writer, the result is unspecified for an
   * entry that is being changed.
   */
  public long get(int index) {
    Storage current = storage;
    return index < current.getCapacity() ? current.get(index) : defaultValue;
  }

  /** Returns one value as of log position {@code version}. A {@link Reader} is faster for many. */
  public long get(int index, long version) {
    Storage current = storage;
    if (index >= current.getCapacity()) {
      return defaultValue;
    }
    long value = current.get(index);
    if (version == LATEST) {
      return value;
    }
    VarHandle.loadLoadFence();
    return current.heads[index >>> blockShift] < version ? value : openReader(version).get(index);
  }

  /** Returns a number from which all entries have the default value. */
  int getCapacity() {
    return storage.getCapacity();
  }

  /** Loads an entry and its head into the processor's cache. The result has no meaning. */
  public long touch(int index) {
    Storage current = storage;
    return index < current.getCapacity()
        ? current.get(index) + current.heads[index >>> blockShift]
        : 0;
  }

  /** Changes an entry that snapshots may read. */
  public void set(int index, long value) {
    Storage current = reserve(index, value);
    long oldValue = current.get(index);
    if (oldValue != value) {
      int block = index >>> blockShift;
      int offset = index - (block << blockShift);
      long position = undoLog.append(current.heads[block], offset, oldValue);
      HEAD.setRelease(current.heads, block, position);
      HEAD.setRelease(current.recentHeads, block & (current.recentHeads.length - 1), position);
      lastChange.setRelease(position);
      VarHandle.storeStoreFence();
      store(current, index, value);
    }
  }

  /** Sets an entry that no snapshot reads yet, with no undo record. */
  public void initialize(int index, long value) {
    store(reserve(index, value), index, value);
  }

  /** Allocates {@code capacity} entries at once, so that setting them does not over-allocate. */
  public void ensureCapacity(int capacity) {
    Storage current = storage;
    if (capacity > current.getCapacity()) {
      storage = copy(current, capacity, current.isWide);
    }
  }

  /** Counts the next change in the undo log, which is made elsewhere, as one of this array. */
  void announceChange() {
    lastChange.setRelease(undoLog.getPosition());
    VarHandle.storeStoreFence();
  }

  /** Returns a version from which snapshots see every value that this thread has read so far. */
  long getSettledVersion() {
    VarHandle.loadLoadFence();
    return lastChange.getAcquire() + 1;
  }

  /** Returns whether the block of an existing entry was changed at or after {@code version}. */
  boolean hasBlockChangedSince(int index, long version) {
    return storage.heads[index >>> blockShift] >= version;
  }

  /** Returns a reader of the values as of log position {@code version}. */
  public Reader openReader(long version) {
    return new Reader(this, version);
  }

  public long getMemoryBytes() {
    Storage current = storage;
    return ArraySizes.estimateHeapBytes((long) current.narrow.length * Integer.BYTES)
        + ArraySizes.estimateHeapBytes((long) current.wide.length * Long.BYTES)
        + ((long) current.heads.length + current.recentHeads.length) * Long.BYTES;
  }

  /** Returns the heap that the first value of 8 bytes would add. */
  long getWideningBytes() {
    long entryCount = storage.narrow.length;
    return ArraySizes.estimateHeapBytes(entryCount * Long.BYTES)
        - ArraySizes.estimateHeapBytes(entryCount * Integer.BYTES);
  }

  private Storage reserve(int index, long value) {
    Storage current = storage;
    int capacity = current.getCapacity();
    boolean isWide = current.isWide || isWide(value);
    if (index < capacity && isWide == current.isWide) {
      return current;
    }
    Storage replacement =
        copy(current, index < capacity ? capacity : Math.max(index + 1, capacity * 2), isWide);
    storage = replacement;
    return replacement;
  }

  private Storage copy(Storage source, int minimumCapacity, boolean isWide) {
    int blockCount = Math.ceilDiv(minimumCapacity, 1 << blockShift);
    int capacity = blockCount << blockShift;
    int oldCapacity = source.getCapacity();
    long[] heads = Arrays.copyOf(source.heads, blockCount);
    long[] recentHeads =
        new long[Math.clamp(Integer.highestOneBit(blockCount / 64), 1, MAX_RECENT_HEAD_COUNT)];
    Arrays.fill(recentHeads, lastChange.getPlain());
    if (!isWide) {
      int[] narrow = Arrays.copyOf(source.narrow, capacity);
      Arrays.fill(narrow, oldCapacity, capacity, narrow(defaultValue));
      return new Storage(false, narrow, NO_LONGS, heads, recentHeads);
    }
    long[] wide = new long[capacity];
    for (int i = 0; i < oldCapacity; i++) {
      wide[i] = source.get(i);
    }
    Arrays.fill(wide, oldCapacity, capacity, defaultValue);
    return new Storage(true, NO_INTS, wide, heads, recentHeads);
  }

  private static void store(Storage target, int index, long value) {
    if (target.isWide) {
      target.wide[index] = value;
    } else {
      target.narrow[index] = narrow(value);
    }
  }

  static boolean isWide(long value) {
    return widen(narrow(value)) != value;
  }

  private static int narrow(long value) {
    return value == ABSENT ? Integer.MIN_VALUE : (int) value;
  }

  private static long widen(int value) {
    return value == Integer.MIN_VALUE ? ABSENT : value;
  }

  /** Reads one version of the array. Not thread-safe: it caches the last block that it reverted. */
  public static final class Reader {
    private final VersionedArray array;
    private final UndoLog undoLog;
    private final int blockShift;
    private final long defaultValue;
    private final long version;
    private final boolean isWide;
    private final int[] narrow;
    private final long[] wide;
    private final long[] heads;
    private final long[] recentHeads;
    private final int capacity;
    private long[] revertedValues = NO_LONGS;
    private int revertedBlock = -1;

    private Reader(VersionedArray array, long version) {
      Storage storage = array.storage;
      this.array = array;
      this.undoLog = array.undoLog;
      this.blockShift = array.blockShift;
      this.defaultValue = array.defaultValue;
      this.version = version;
      this.isWide = storage.isWide;
      this.narrow = storage.narrow;
      this.wide = storage.wide;
      this.heads = storage.heads;
      this.recentHeads = storage.recentHeads;
      this.capacity = storage.getCapacity();
    }

    public long get(int index) {
      long value = loadLatest(index);
      // Orders the load of the value before the load of the head.
      VarHandle.loadLoadFence();
      return isChanged(index) ? getReverted(index) : value;
    }

    /** Sets {@code values[i]} to the entry at {@code indexes[i]}, for i below {@code count}. */
    public void gather(int[] indexes, int count, long[] values) {
      // Few instructions an entry and one fence for the batch, so that the cache misses overlap.
      if (isWide) {
        for (int i = 0; i < count; i++) {
          values[i] = indexes[i] < wide.length ? wide[indexes[i]] : defaultValue;
        }
      } else {
        for (int i = 0; i < count; i++) {
          values[i] = indexes[i] < narrow.length ? widen(narrow[indexes[i]]) : defaultValue;
        }
      }
      if (array.getSettledVersion() <= version) {
        return;
      }
      for (int i = 0; i < count; i++) {
        if (recentHeads[indexes[i] >>> blockShift & (recentHeads.length - 1)] >= version
            && isChanged(indexes[i])) {
          values[i] = getReverted(indexes[i]);
        }
      }
    }

    /** Copies {@code count} entries from {@code start} to {@code values} at {@code offset}. */
    public void readRange(int start, int count, long[] values, int offset) {
      if (isWide && start + count <= capacity) {
        System.arraycopy(wide, start, values, offset, count);
      } else {
        for (int i = 0; i < count; i++) {
          values[offset + i] = loadLatest(start + i);
        }
      }
      if (array.getSettledVersion() <= version) {
        return;
      }
      int end = Math.min(start + count, capacity);
      for (int block = start >>> blockShift; block << blockShift < end; block++) {
        if (heads[block] >= version) {
          int blockEnd = Math.min(end, (block + 1) << blockShift);
          for (int index = Math.max(start, block << blockShift); index < blockEnd; index++) {
            values[offset + index - start] = getReverted(index);
          }
        }
      }
    }

    /** Copies the entries of block number {@code block} to the start of {@code values}. */
    public void readBlock(int block, long[] values) {
      int blockSize = 1 << blockShift;
      int start = block << blockShift;
      if (start >= capacity) {
        Arrays.fill(values, 0, blockSize, defaultValue);
        return;
      }
      if (isWide) {
        System.arraycopy(wide, start, values, 0, blockSize);
      } else {
        for (int i = 0; i < blockSize; i++) {
          values[i] = widen(narrow[start + i]);
        }
      }
      VarHandle.loadLoadFence();
      long head = (long) HEAD.getAcquire(heads, block);
      if (head >= version) {
        undoLog.revertBlock(head, version, values);
      }
    }

    /** Returns a number from which all entries have the default value. */
    int getCapacity() {
      return capacity;
    }

    private long loadLatest(int index) {
      if (index >= capacity) {
        return defaultValue;
      }
      return isWide ? wide[index] : widen(narrow[index]);
    }

    private boolean isChanged(int index) {
      int block = index >>> blockShift;
      return block < heads.length && heads[block] >= version;
    }

    private long getReverted(int index) {
      int block = index >>> blockShift;
      if (block != revertedBlock) {
        if (revertedValues.length == 0) {
          revertedValues = new long[1 << blockShift];
        }
        // A poll can end the read.
        revertedBlock = -1;
        readBlock(block, revertedValues);
        revertedBlock = block;
      }
      return revertedValues[index - (block << blockShift)];
    }
  }
}
