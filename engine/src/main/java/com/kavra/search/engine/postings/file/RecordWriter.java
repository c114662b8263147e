package com.kavra.search.engine.postings.file;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/** Encodes the content of one record at a time, for {@link RecordReader}. Not thread-safe. */
public final class RecordWriter {
  private byte[] bytes = new byte[256];
  private int length;

  public void writeByte(int value) {
    writeLowBytes(value, 1);
  }

  public void writeLong(long value) {
    writeLowBytes(value, Long.BYTES);
  }

  /** Writes a value below 2^56 in 7 bits a byte, above its length in unary. */
  public void writeVarLong(long value) {
    int byteCount = (PackedInts.computeBitWidth(value | 1) + 6) / 7;
    writeLowBytes((value << 1 | 1) << (byteCount - 1), byteCount);
  }

  /** Writes the length and the bytes of {@code value}. */
  public void writeBytes(BytesRef value) {
    writeVarLong(value.length);
    appendBytes(value.bytes, value.offset, value.length);
  }

  /** Copies the content of {@code source} from offset {@code from} to {@code to}, exclusive. */
  public void copyRange(RecordWriter source, int from, int to) {
    appendBytes(source.bytes, from, to - from);
  }

  /** Writes {@code count} of {@code values} from {@code start}, in {@code bitWidth} bits each. */
  public void writePacked(int[] values, int start, int count, int bitWidth) {
    int byteCount = PackedInts.computeBytes(count, bitWidth);
    reserveBytes(byteCount);
    int offset = length;
    long pendingBits = 0;
    int pendingCount = 0;
    for (int i = start; i < start + count; i++) {
      pendingBits |= (long) values[i] << pendingCount;
      pendingCount += bitWidth;
      BitUtil.VH_LE_LONG.set(bytes, offset, pendingBits);
      offset += pendingCount >>> 3;
      pendingBits >>>= pendingCount & ~7;
      pendingCount &= 7;
    }
    length += byteCount;
  }

  public int getLength() {
    return length;
  }

  byte[] getBytes() {
    return bytes;
  }

  void clear() {
    length = 0;
  }

  private void appendBytes(byte[] source, int offset, int byteCount) {
    reserveBytes(byteCount);
    System.arraycopy(source, offset, bytes, length, byteCount);
    length += byteCount;
  }

  private void writeLowBytes(long value, int byteCount) {
    reserveBytes(byteCount);
    BitUtil.VH_LE_LONG.set(bytes, length, value);
    length += byteCount;
  }

  private void reserveBytes(int byteCount) {
    bytes = ArrayUtil.grow(bytes, length + byteCount + Long.BYTES);
  }
}
