package com.kavra.search.engine.postings.file;

import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/** Parses the verified copy of a record, which {@link RecordWriter} encoded. Not thread-safe. */
public final class RecordReader {
  private byte[] bytes = BytesRef.EMPTY_BYTES;
  private int offset;
  private int recordLength;

  public int getOffset() {
    return offset;
  }

  public void seekOffset(int newOffset) {
    offset = newOffset;
  }

  public boolean hasRemaining() {
    return offset < recordLength;
  }

  public int readByte() {
    return Byte.toUnsignedInt(bytes[offset++]);
  }

  public long readLong() {
    offset += Long.BYTES;
    return (long) BitUtil.VH_LE_LONG.get(bytes, offset - Long.BYTES);
  }

  public int readVarInt() {
    return (int) readVarLong();
  }

  /** Reads a value below 2^56 with one load and no branch. */
  public long readVarLong() {
    long word = (long) BitUtil.VH_LE_LONG.get(bytes, offset);
    int length = Long.numberOfTrailingZeros(word) + 1;
    offset += length;
    return Checksums.truncateWord(word, length) >>> length;
  }

  /** Makes {@code target} a view of the next byte string, valid until the next record is read. */
  public void readBytes(BytesRef target) {
    target.length = readVarInt();
    target.offset = offset;
    target.bytes = bytes;
    offset += target.length;
  }

  /**
   * Returns a view of the next {@code count} packed values, valid until the next record is read.
   */
  public PackedInts readPacked(int count, int bitWidth) {
    PackedInts values = new PackedInts(bytes, offset, bitWidth);
    offset += PackedInts.computeBytes(count, bitWidth);
    return values;
  }

  /** Returns the array for a record of {@code length} bytes, with room for a word after them. */
  byte[] resetBuffer(int length) {
    offset = 0;
    recordLength = length;
    if (bytes.length < length + Long.BYTES) {
      bytes = new byte[length + 2 * Long.BYTES];
    }
    return bytes;
  }
}
