package com.kavra.search.engine.segment;

import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.source.SourceDecompressor;
import com.kavra.search.engine.source.SourceDictionary;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/**
 * Reads the id, partition and source record of a segment's documents. Thread-safe.
 *
 * <p>Each document has one row of fixed width at the start of the {@code documents} file:
 *
 * <ol>
 *   <li>a location: the number of a source file (16 bits), an offset in it (38), and the length of
 *       the id (10)
 *   <li>the partition, the length of the source record, and the bytes stored at the location
 *   <li>the id, unless it is longer than {@code idWidth} and precedes the compressed record instead
 * </ol>
 *
 * <p>A segment has several source files because a merge links those of its inputs instead of
 * copying them. See journal/storage-speed.md.
 */
final class DocumentRows {
  static final int PARTITION_OFFSET = 8;
  static final int RECORD_LENGTH_OFFSET = 12;
  static final int STORED_LENGTH_OFFSET = 16;
  static final int ID_OFFSET = 20;

  private static final int ID_LENGTH_BITS = 10;
  private static final int OFFSET_BITS = 38;

  private final MappedFile rows;
  private final MappedFile[] sourceFiles;
  private final SourceDictionary dictionary;
  private final int idWidth;
  private final long rowWidth;

  DocumentRows(SegmentMetadata metadata, MappedFile rows, List<MappedFile> sourceFiles) {
    this.rows = rows;
    this.sourceFiles = sourceFiles.toArray(MappedFile[]::new);
    this.dictionary = metadata.dictionary();
    this.idWidth = metadata.idWidth();
    this.rowWidth = metadata.getRowWidth();
  }

  static long createLocation(int fileNumber, long offset, int idLength) {
    return ((long) fileNumber << OFFSET_BITS | offset) << ID_LENGTH_BITS | idLength;
  }

  byte[] getId(int document) {
    long location = getLocation(document);
    int idLength = getIdLength(location);
    return idLength <= idWidth
        ? rows.readBytes(document * rowWidth + ID_OFFSET, idLength)
        : getFile(location).readBytes(getOffset(location), idLength);
  }

  int getPartitionOrdinal(int document) {
    return rows.readInt(document * rowWidth + PARTITION_OFFSET);
  }

  int getRecordLength(int document) {
    return rows.readInt(document * rowWidth + RECORD_LENGTH_OFFSET);
  }

  /** Returns the source record, which is valid until the calling thread reads another. */
  BytesRef readRecord(int document) {
    long location = getLocation(document);
    int idLength = getIdLength(location);
    int skippedLength = idLength > idWidth ? idLength : 0;
    return SourceDecompressor.decompress(
        dictionary,
        getFile(location).body(),
        getOffset(location) + skippedLength,
        getStoredLength(document) - skippedLength,
        getRecordLength(document));
  }

  /** Loads a compressed record into the cache. See {@link Prefetch}. */
  long touchRecord(int document) {
    long location = getLocation(document);
    MappedFile file = getFile(location);
    long start = getOffset(location);
    long end = start + getStoredLength(document);
    long sum = 0;
    for (int offset = 0; offset < Prefetch.RECORD_BYTES; offset += Prefetch.LINE_BYTES) {
      sum += file.readUnsignedByte(Math.min(start + offset, end));
    }
    return sum;
  }

  void prefaultPages() {
    rows.prefaultPages();
    for (MappedFile file : sourceFiles) {
      file.prefaultPages();
    }
  }

  int getSourceFileCount() {
    return sourceFiles.length;
  }

  long getSourceFileBytes(int fileNumber) {
    return sourceFiles[fileNumber].getBodyBytes();
  }

  int getSourceFileNumber(int document) {
    return getFileNumber(getLocation(document));
  }

  long getStoredOffset(int document) {
    return getOffset(getLocation(document));
  }

  int getStoredLength(int document) {
    return rows.readInt(document * rowWidth + STORED_LENGTH_OFFSET);
  }

  /** Returns the compressed record, after the id if that is not in the row. */
  byte[] readStoredBytes(int document) {
    long location = getLocation(document);
    return getFile(location).readBytes(getOffset(location), getStoredLength(document));
  }

  private long getLocation(int document) {
    return rows.readLong(document * rowWidth);
  }

  private MappedFile getFile(long location) {
    return sourceFiles[getFileNumber(location)];
  }

  private static int getFileNumber(long location) {
    return (int) (location >>> (OFFSET_BITS + ID_LENGTH_BITS));
  }

  private static long getOffset(long location) {
    return location >>> ID_LENGTH_BITS & ((1L << OFFSET_BITS) - 1);
  }

  private static int getIdLength(long location) {
    return (int) location & ((1 << ID_LENGTH_BITS) - 1);
  }
}
