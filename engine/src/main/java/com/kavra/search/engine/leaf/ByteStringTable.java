package com.kavra.search.engine.leaf;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.engine.io.ArraySizes;
import com.kavra.search.engine.io.Prefetch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Numbers byte strings from 0 in the order of their first appearance. One thread adds, and any
 * thread may look up at the same time, which Lucene's {@code BytesRefHash} does not allow.
 *
 * <p>A slot is two words. The head is the string's first 8 bytes. The other word has the tag above
 * the id plus 1, is stored last, and is 0 in an empty slot. The tag is the length and the next 4
 * bytes, so a string of up to 12 bytes costs one cache line to find; for a longer one it is a hash.
 */
public final class ByteStringTable {
  /** The id of a string that was not added. */
  public static final int NOT_FOUND = -1;

  /** The length of the longest string that fits a slot. */
  public static final int MAX_INLINE_LENGTH = 12;

  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int ID_BITS = 28;
  private static final int TAG_LENGTH_MASK = 0xF;
  static final long ID_MASK = (1L << ID_BITS) - 1;

  /** Random, so that a document cannot be written to collide. They affect no result. */
  private static final long HEAD_SEED = ThreadLocalRandom.current().nextLong();

  private static final long TAG_SEED = ThreadLocalRandom.current().nextLong();

  private volatile long[] slots;
  private volatile byte[] bytes;

  /** String i spans from {@code offsets[i]} to {@code offsets[i + 1]}. */
  private volatile int[] offsets;

  private volatile int count;

  public ByteStringTable() {
    this(0);
  }

  /** Creates a table that takes about {@code expectedCount} short strings before it grows. */
  public ByteStringTable(int expectedCount) {
    int capacity = Math.max(4, ArrayUtil.oversize(expectedCount, Integer.BYTES));
    slots = new long[8 * Integer.highestOneBit(Math.max(2, expectedCount - 1))];
    bytes = new byte[capacity * Long.BYTES];
    offsets = new int[capacity];
  }

  public int getCount() {
    return count;
  }

  /** Returns the id of a string, or {@link #NOT_FOUND}. */
  public int find(byte[] source, int offset, int length) {
    long head = readWord(source, offset, length);
    long tag = computeTag(source, offset, length);
    return find(head, tag, computeHash(head, tag), source, offset, length);
  }

  /**
   * Returns the id of a string of {@code batch}, or {@link #NOT_FOUND}. It neither reads nor sets
   * the batch's ids, which may be those of another table.
   */
  public int findWithoutId(ByteStringBatch batch, int index) {
    return find(batch, index, computeHash(batch.getHead(index), batch.getTag(index)));
  }

  /** Returns the id of a string, which is added if it is new. */
  public int add(byte[] source, int offset, int length) {
    int id = find(source, offset, length);
    if (id != NOT_FOUND) {
      return id;
    }
    long head = readWord(source, offset, length);
    return addNew(head, computeTag(source, offset, length), source, offset, length);
  }

  /** Sets the ids of {@code batch}, and adds its new strings. */
  public void addAll(ByteStringBatch batch) {
    Prefetch.consume(touchRange(batch, 0, batch.getCount()));
    addRange(batch, 0, batch.getCount());
  }

  /**
   * Like {@link #addAll}, for the strings from index {@code from} to {@code to}, exclusive, after
   * {@link #touchRange}.
   */
  public void addRange(ByteStringBatch batch, int from, int to) {
    for (int i = from; i < to; i++) {
      int id = find(batch, i, batch.ids[i]);
      batch.ids[i] =
          id != NOT_FOUND
              ? id
              : addNew(
                  batch.getHead(i),
                  batch.getTag(i),
                  batch.longBytes.bytes(),
                  batch.getLongOffset(i),
                  batch.getLength(i));
    }
  }

  /** Points {@code result} at the string with {@code id}, and returns it. */
  public BytesRef get(int id, BytesRef result) {
    int[] currentOffsets = offsets;
    result.bytes = bytes;
    result.offset = currentOffsets[id];
    result.length = currentOffsets[id + 1] - result.offset;
    return result;
  }

  /** Returns the first 8 bytes of a string, padded with zeros, as an unsigned big-endian number. */
  public long getSortPrefix(int id) {
    int[] currentOffsets = offsets;
    int start = currentOffsets[id];
    return Long.reverseBytes(readWord(bytes, start, currentOffsets[id + 1] - start));
  }

  public long getMemoryBytes() {
    return ArraySizes.estimateHeapBytes((long) slots.length * Long.BYTES)
        + ArraySizes.estimateHeapBytes(bytes.length)
        + ArraySizes.estimateHeapBytes((long) offsets.length * Integer.BYTES);
  }

  /** Loads the first slot of a string into the cache. The result has no meaning. */
  public long touchString(byte[] source, int offset, int length) {
    long[] table = slots;
    int hash = computeHash(readWord(source, offset, length), computeTag(source, offset, length));
    return table[getFirstIndex(hash, table) + 1];
  }

  /** Loads the slots of a range of {@code batch} into the cache. The result has no meaning. */
  public long touchRange(ByteStringBatch batch, int from, int to) {
    int[] hashes = batch.ids;
    long[] table = slots;
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += table[getFirstIndex(hashes[i], table) + 1];
    }
    return sum;
  }

  private int find(ByteStringBatch batch, int i, int hash) {
    long tag = batch.getTag(i);
    boolean isLong = getTagLength(tag) > MAX_INLINE_LENGTH;
    return find(
        batch.getHead(i),
        tag,
        hash,
        batch.longBytes.bytes(),
        isLong ? batch.getLongOffset(i) : 0,
        isLong ? batch.getLength(i) : 0);
  }

  /** Reads {@code source} only for a string that does not fit a slot. */
  private int find(long head, long tag, int hash, byte[] source, int offset, int length) {
    long[] table = slots;
    for (int index = getFirstIndex(hash, table); ; index = (index + 2) & (table.length - 2)) {
      long entry = (long) SLOT.getAcquire(table, index + 1);
      int id = (int) (entry & ID_MASK) - 1;
      if (entry == 0
          || (((entry & ~ID_MASK ^ tag) | (table[index] ^ head)) == 0
              && (length <= MAX_INLINE_LENGTH || matches(id, source, offset, length)))) {
        return id;
      }
    }
  }

  private int addNew(long head, long tag, byte[] source, int offset, int length) {
    int id = count;
    checkState(id < ID_MASK, "the table is full");
    int start = offsets[id];
    if (start + length + 2 * Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.multiplyExact(start + length + 2 * Long.BYTES, 2));
    }
    if (id + 2 > offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 2);
    }
    if (length <= MAX_INLINE_LENGTH) {
      WORD.set(bytes, start, head);
      WORD.set(bytes, start + Long.BYTES, tag >>> Integer.SIZE);
    } else {
      System.arraycopy(source, offset, bytes, start, length);
    }
    offsets[id + 1] = start + length;
    if (id * 4L >= slots.length) {
      slots = createLargerTable(slots);
    }
    insert(slots, head, tag | (id + 1));
    count = id + 1;
    return id;
  }

  private boolean matches(int id, byte[] source, int offset, int length) {
    int[] currentOffsets = offsets;
    return Arrays.equals(
        bytes, currentOffsets[id], currentOffsets[id + 1], source, offset, offset + length);
  }

  private static long[] createLargerTable(long[] table) {
    long[] larger = new long[table.length * 2];
    for (int index = 0; index < table.length; index += 2) {
      if (table[index + 1] != 0) {
        insert(larger, table[index], table[index + 1]);
      }
    }
    return larger;
  }

  private static void insert(long[] table, long head, long entry) {
    int index = getFirstIndex(computeHash(head, entry & ~ID_MASK), table);
    while (table[index + 1] != 0) {
      index = (index + 2) & (table.length - 2);
    }
    table[index] = head;
    SLOT.setRelease(table, index + 1, entry);
  }

  private static int getFirstIndex(int hash, long[] table) {
    return (hash << 1) & (table.length - 2);
  }

  static long computeTag(byte[] source, int offset, int length) {
    long rest = readWord(source, offset + Long.BYTES, length - Long.BYTES);
    if (length <= MAX_INLINE_LENGTH) {
      return rest << Integer.SIZE | (long) length << ID_BITS;
    }
    long hash = mix(rest ^ TAG_SEED);
    for (int i = 2 * Long.BYTES; i < length; i += Long.BYTES) {
      hash = mix(hash ^ readWord(source, offset + i, length - i));
    }
    return hash << Integer.SIZE | (MAX_INLINE_LENGTH + 1L) << ID_BITS;
  }

  /** Returns the length of the string with {@code tag}, or more than fits a slot. */
  static int getTagLength(long tag) {
    return (int) (tag >>> ID_BITS) & TAG_LENGTH_MASK;
  }

  static int computeHash(long head, long tag) {
    return (int) mix(mix(head ^ HEAD_SEED) ^ tag);
  }

  private static long mix(long value) {
    return (value * MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
  }

  /** Returns the first {@code clamp(length, 0, 8)} bytes at {@code offset}, padded with zeros. */
  static long readWord(byte[] source, int offset, int length) {
    int byteCount = Math.max(0, Math.min(length, Long.BYTES));
    if (offset + Long.BYTES <= source.length) {
      // Two shifts, because a shift by 64 would do nothing.
      int halfBitCount = byteCount * (Byte.SIZE / 2);
      return (long) WORD.get(source, offset) & ~(-1L << halfBitCount << halfBitCount);
    }
    long word = 0;
    for (int i = 0; i < byteCount; i++) {
      word |= (source[offset + i] & 0xFFL) << (i * Byte.SIZE);
    }
    return word;
  }
}
