package com.kavra.search.engine.column;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BitUtil;

/**
 * The stored form of a {@link VersionedArray}. Each group of 64 entries has a mask of those that
 * are not absent, their minimum, and each one's distance from it in the fewest whole bytes.
 */
final class VersionedArrayCodec {
  private static final int GROUP_SIZE = Long.SIZE;

  /** The undo log position of a block on the heap, and its two bounds. */
  private static final int BLOCK_OVERHEAD_BYTES = 3 * Long.BYTES;

  private VersionedArrayCodec() {}

  /** Writes the first {@code count} entries as of log position {@code version}. */
  static void write(DataOutput output, VersionedArray array, int count, long version)
      throws IOException {
    VersionedArray.Reader reader = array.openReader(version);
    int storedCount = Math.min(count, reader.getCapacity());
    output.writeVInt(storedCount);
    int[] indexes = new int[GROUP_SIZE];
    long[] values = new long[GROUP_SIZE];
    byte[] packed = new byte[GROUP_SIZE * Long.BYTES];
    for (int start = 0; start < storedCount; start += GROUP_SIZE) {
      int size = Math.min(GROUP_SIZE, storedCount - start);
      for (int i = 0; i < size; i++) {
        indexes[i] = start + i;
      }
      reader.gather(indexes, size, values);
      writeGroup(output, values, size, packed);
    }
  }

  /** Fills an array that no snapshot reads yet from the output of {@link #write}. */
  static void read(DataInput input, VersionedArray array) throws IOException {
    int count = input.readVInt();
    array.ensureCapacity(count);
    byte[] packed = new byte[GROUP_SIZE * Long.BYTES];
    for (int start = 0; start < count; start += GROUP_SIZE) {
      long presenceMask = input.readLong();
      long minimum = input.readLong();
      int width = input.readByte();
      input.readBytes(packed, 0, Long.bitCount(presenceMask) * width);

      for (int i = 0, offset = 0; i < Math.min(GROUP_SIZE, count - start); i++) {
        long value = VersionedArray.ABSENT;
        if ((presenceMask >>> i & 1) != 0) {
          value = minimum + unpackDistance(packed, offset, width);
          offset += width;
        }
        array.initialize(start + i, value);
      }
    }
  }

  /** Skips the output of {@link #write}, and returns about the heap that reading it would take. */
  static long measureStored(DataInput input, boolean isWidenedLater) throws IOException {
    int count = input.readVInt();
    boolean isWide = isWidenedLater;
    byte[] packed = new byte[GROUP_SIZE * Long.BYTES];
    for (int start = 0; start < count; start += GROUP_SIZE) {
      int presentCount = Long.bitCount(input.readLong());
      long minimum = input.readLong();
      int width = input.readByte();
      input.readBytes(packed, 0, presentCount * width);
      for (int i = 0; i < presentCount && !isWide; i++) {
        long value = minimum + unpackDistance(packed, i * width, width);
        isWide = value != (int) value;
      }
    }
    return (long) count * (isWide ? Long.BYTES : Integer.BYTES)
        + (long) (count / GROUP_SIZE) * BLOCK_OVERHEAD_BYTES;
  }

  private static void writeGroup(DataOutput output, long[] values, int size, byte[] packed)
      throws IOException {
    long presenceMask = 0;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = 0; i < size; i++) {
      if (values[i] != VersionedArray.ABSENT) {
        presenceMask |= 1L << i;
        minimum = Math.min(minimum, values[i]);
        maximum = Math.max(maximum, values[i]);
      }
    }
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum), Byte.SIZE);
    int length = 0;
    for (int i = 0; i < size; i++) {
      if (values[i] != VersionedArray.ABSENT) {
        // Stores 8 bytes, of which the next value overwrites those beyond the width.
        BitUtil.VH_LE_LONG.set(packed, length, values[i] - minimum);
        length += width;
      }
    }
    output.writeLong(presenceMask);
    output.writeLong(minimum);
    output.writeByte((byte) width);
    output.writeBytes(packed, length);
  }

  private static long unpackDistance(byte[] packed, int offset, int width) {
    long valueMask = width == Long.BYTES ? -1 : (1L << (width * Byte.SIZE)) - 1;
    return (long) BitUtil.VH_LE_LONG.get(packed, offset) & valueMask;
  }
}
