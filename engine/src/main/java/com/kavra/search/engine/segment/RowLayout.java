package com.kavra.search.engine.segment;

import static org.apache.lucene.util.BitUtil.VH_LE_INT;
import static org.apache.lucene.util.BitUtil.VH_LE_LONG;
import static org.apache.lucene.util.BitUtil.VH_LE_SHORT;

import com.kavra.search.engine.segment.DocumentRow.StoredRecord;
import com.kavra.search.model.codec.Crc32c;
import java.util.Arrays;

/**
 * The encoding of a segment's {@link DocumentRow}s, which all have the same width:
 *
 * <ol>
 *   <li>the CRC-32C of the rest of the row, XOR the document's number
 *   <li>the number of a source file (16 bits), an offset in it (38), and the length of the id (10)
 *   <li>the checksum of the stored record
 *   <li>the length of the source record and of the stored record, in {@code lengthWidth} bytes each
 *   <li>the id, padded to {@code idWidth} bytes, unless it is longer
 * </ol>
 */
public record RowLayout(int idWidth, int lengthWidth) {
  /** Every segment keeps the same ids out of its rows, so stored records can be copied whole. */
  static final int MAX_ID_WIDTH = 48;

  private static final int LOCATION_OFFSET = 4;
  private static final int RECORD_CHECKSUM_OFFSET = 12;
  private static final int LENGTHS_OFFSET = 16;
  private static final int ID_LENGTH_BITS = 10;
  private static final int OFFSET_BITS = 38;

  /** Compression at most triples a record, which with its id then has a length of 16 bits. */
  private static final int MAX_SHORT_RECORD_LENGTH = 16 << 10;

  /** Returns the narrowest layout for ids and source records up to the given lengths. */
  public static RowLayout create(int maxIdLength, int maxRecordLength) {
    return new RowLayout(
        Math.min(maxIdLength, MAX_ID_WIDTH),
        maxRecordLength <= MAX_SHORT_RECORD_LENGTH ? Short.BYTES : Integer.BYTES);
  }

  public static int getFileNumber(long location) {
    return (int) (location >>> (OFFSET_BITS + ID_LENGTH_BITS));
  }

  public static long getOffset(long location) {
    return location >>> ID_LENGTH_BITS & ((1L << OFFSET_BITS) - 1);
  }

  public static int getIdLength(long location) {
    return (int) location & ((1 << ID_LENGTH_BITS) - 1);
  }

  public int getRowWidth() {
    return getIdOffset() + idWidth;
  }

  public byte[] encode(DocumentRow row, int document) {
    byte[] bytes = new byte[getRowWidth()];
    StoredRecord stored = row.stored();
    long fileAndOffset = (long) stored.fileNumber() << OFFSET_BITS | stored.offset();
    VH_LE_LONG.set(bytes, LOCATION_OFFSET, fileAndOffset << ID_LENGTH_BITS | row.idLength());
    VH_LE_INT.set(bytes, RECORD_CHECKSUM_OFFSET, stored.checksum());
    writeLength(bytes, LENGTHS_OFFSET, row.recordLength());
    writeLength(bytes, LENGTHS_OFFSET + lengthWidth, stored.length());
    System.arraycopy(row.inlineId(), 0, bytes, getIdOffset(), row.inlineId().length);
    VH_LE_INT.set(bytes, 0, computeRowChecksum(bytes, document));
    return bytes;
  }

  /** Returns whether {@code bytes} has the checksum of a row of {@code document}. */
  boolean isIntact(byte[] bytes, int document) {
    return (int) VH_LE_INT.get(bytes, 0) == computeRowChecksum(bytes, document);
  }

  /** Inverts {@link #encode} for {@code bytes} that are intact. */
  DocumentRow decode(byte[] bytes) {
    long location = (long) VH_LE_LONG.get(bytes, LOCATION_OFFSET);
    int idLength = getIdLength(location);
    int idOffset = getIdOffset();
    return new DocumentRow(
        Arrays.copyOfRange(bytes, idOffset, idOffset + (idLength <= idWidth ? idLength : 0)),
        idLength,
        readLength(bytes, LENGTHS_OFFSET),
        new StoredRecord(
            getFileNumber(location),
            getOffset(location),
            readLength(bytes, LENGTHS_OFFSET + lengthWidth),
            (int) VH_LE_INT.get(bytes, RECORD_CHECKSUM_OFFSET)));
  }

  /** Returns the location of a stored record without verifying it, which serves to prefetch. */
  long readUnverifiedLocation(MappedFile rows, int document) {
    return rows.readLong((long) document * getRowWidth() + LOCATION_OFFSET);
  }

  private static int computeRowChecksum(byte[] bytes, int document) {
    return Crc32c.computeChecksum(bytes, LOCATION_OFFSET, bytes.length - LOCATION_OFFSET)
        ^ document;
  }

  private int getIdOffset() {
    return LENGTHS_OFFSET + 2 * lengthWidth;
  }

  private void writeLength(byte[] bytes, int offset, int length) {
    if (lengthWidth == Short.BYTES) {
      VH_LE_SHORT.set(bytes, offset, (short) length);
    } else {
      VH_LE_INT.set(bytes, offset, length);
    }
  }

  private int readLength(byte[] bytes, int offset) {
    return lengthWidth == Short.BYTES
        ? Short.toUnsignedInt((short) VH_LE_SHORT.get(bytes, offset))
        : (int) VH_LE_INT.get(bytes, offset);
  }
}
