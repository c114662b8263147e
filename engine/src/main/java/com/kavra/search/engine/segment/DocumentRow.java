package com.kavra.search.engine.segment;

/**
 * What a segment's {@code documents} file says about one document.
 *
 * @param inlineId the id, or no bytes if it is too long for the row and precedes the stored record
 * @param recordLength the length of the source record before compression
 */
public record DocumentRow(byte[] inlineId, int idLength, int recordLength, StoredRecord stored) {
  /** A range of one of the segment's source files, and the CRC-32C of its bytes. */
  public record StoredRecord(int fileNumber, long offset, int length, int checksum) {}

  /** Returns the number of id bytes at the start of the stored record. */
  int getStoredIdLength() {
    return idLength - inlineId.length;
  }

  /** Returns the row of the same stored bytes at another location. */
  DocumentRow withLocation(int fileNumber, long offset) {
    return new DocumentRow(
        inlineId,
        idLength,
        recordLength,
        new StoredRecord(fileNumber, offset, stored.length, stored.checksum));
  }
}
