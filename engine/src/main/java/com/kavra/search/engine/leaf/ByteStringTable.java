package com.kavra.search.engine.leaf;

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
 * <p>A slot holds a string's first 8 bytes, so a typical word costs one cache line to find.
 */
public final class ByteStringTable {
  /** Returned by {@link #find} for a string that was not added. */
  public static final int NOT_FOUND = -1;

  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MAX_TAG_LENGTH = 255;

  /** Random, so that a document cannot be written to collide. It affects no result. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  /**
   * Two words a slot: the string's first 8 bytes, then its tag (24 bits of hash and 8 of length)
   * above its id plus 1. The second word is stored last, and is 0 in an empty slot.
   */
  private volatile long[] slots = new long[2 * 8];

  private volatile byte[] bytes = new byte[32];

  /** String i spans from {@code offsets[i]} to {@code offsets[i + 1]}. */
  private volatile int[] offsets = new int[4];

  private volatile int count;

  public int getCount() {
    return count;
  }

  /** Returns the id of a string, or {@link #NOT_FOUND}. */
  public int find(byte[] source, int offset, int length) {
    long prefix = readWord(source, offset, length);
    int hash = computeHash(prefix, source, offset, length);
    int tag = createTag(hash, length);
    long[] table = slots;
    int mask = table.length - 2;
    for (int index = getFirstIndex(hash, table); ; index = (index + 2) & mask) {
      long entry = (long) SLOT.getAcquire(table, index + 1);
      if (entry == 0) {
        return NOT_FOUND;
      }
      int id = (int) entry - 1;
      if ((int) (entry >>> 32) == tag
          && table[index] == prefix
          && (length <= Long.BYTES || matches(id, source, offset, length))) {
        return id;
      }
    }
  }

  /** Returns the id of a string, which is added if it is new. */
  public int add(byte[] source, int offset, int length) {
    int id = find(source, offset, length);
    return id != NOT_FOUND ? id : addNew(source, offset, length);
  }

  /** Points {@code result} at the string with {@code id}, and returns it. */
  public BytesRef get(int id, BytesRef result) {
    int[] currentOffsets = offsets;
    result.bytes = bytes;
    result.offset = currentOffsets[id];
    result.length = currentOffsets[id + 1] - result.offset;
    return result;
  }

  public long getMemoryBytes() {
    return (long) slots.length * Long.BYTES + bytes.length + (long) offsets.length * Integer.BYTES;
  }

  private int addNew(byte[] source, int offset, int length) {
    int id = count;
    int start = offsets[id];
    if (start + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, ArrayUtil.oversize(start + length + start / 2, 1));
    }
    if (id + 2 > offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 2);
    }
    System.arraycopy(source, offset, bytes, start, length);
    offsets[id + 1] = start + length;
    if (id * 3L >= slots.length) {
      long[] grown = new long[slots.length * 2];
      for (int oldId = 0; oldId < id; oldId++) {
        insert(grown, oldId);
      }
      slots = grown;
    }
    insert(slots, id);
    count = id + 1;
    return id;
  }

  private void insert(long[] table, int id) {
    int start = offsets[id];
    int length = offsets[id + 1] - start;
    long prefix = readWord(bytes, start, length);
    int hash = computeHash(prefix, bytes, start, length);
    int index = getFirstIndex(hash, table);
    while (table[index + 1] != 0) {
      index = (index + 2) & (table.length - 2);
    }
    table[index] = prefix;
    SLOT.setRelease(table, index + 1, (long) createTag(hash, length) << 32 | (id + 1));
  }

  private boolean matches(int id, byte[] source, int offset, int length) {
    int[] currentOffsets = offsets;
    return Arrays.equals(
        bytes, currentOffsets[id], currentOffsets[id + 1], source, offset, offset + length);
  }

  private static int getFirstIndex(int hash, long[] table) {
    return (hash << 1) & (table.length - 2);
  }

  private static int createTag(int hash, int length) {
    return (hash & ~MAX_TAG_LENGTH) | Math.min(length, MAX_TAG_LENGTH);
  }

  private static int computeHash(long prefix, byte[] source, int offset, int length) {
    long hash = mix(prefix ^ SEED);
    for (int i = Long.BYTES; i < length; i += Long.BYTES) {
      hash = mix(hash ^ readWord(source, offset + i, length - i));
    }
    return (int) (hash ^ hash >>> 32);
  }

  private static long mix(long value) {
    return (value * MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
  }

  /** Returns the first {@code min(length, 8)} bytes at {@code offset}, padded with zeros. */
  private static long readWord(byte[] source, int offset, int length) {
    int byteCount = Math.min(length, Long.BYTES);
    if (byteCount > 0 && offset + Long.BYTES <= source.length) {
      return (long) WORD.get(source, offset) & -1L >>> (Long.SIZE - byteCount * Byte.SIZE);
    }
    long word = 0;
    for (int i = 0; i < byteCount; i++) {
      word |= (source[offset + i] & 0xFFL) << (i * Byte.SIZE);
    }
    return word;
  }
}
