package com.kavra.search.engine.postings.set;

import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordReader;
import com.kavra.search.engine.postings.file.RecordWriter;
import com.kavra.search.engine.postings.file.UnitBuffer;

/**
 * Writes and opens the document sets of one field of a segment. A small set is one record of the
 * gaps between its members, which a search decodes whole. Any other is a {@link
 * CacheLineDocumentSet}.
 *
 * @param maxDocument the number of documents and tombstones in the segment
 * @param maxRecordSize the most members of a set that is one record
 * @param minBitmapBlockSize the members from which a block is stored as a bitmap
 */
public record SetLayout(int maxDocument, int maxRecordSize, int minBitmapBlockSize) {
  /**
   * The gaps that share a bit width. Few, so that the gap between two clusters widens few others.
   */
  private static final int FRAME_SIZE = 16;

  /**
   * Writes the first {@code size} of {@code documents}, by way of the empty {@code record}, and may
   * overwrite them.
   */
  public void writeSet(int[] documents, int size, RecordWriter record, UnitBuffer output) {
    if (size > maxRecordSize) {
      CacheLineDocumentSetWriter.writeSet(documents, size, this, record, output);
      return;
    }
    for (int i = size - 1; i > 0; i--) {
      documents[i] -= documents[i - 1];
    }
    for (int start = 0; start < size; start += FRAME_SIZE) {
      int count = Math.min(FRAME_SIZE, size - start);
      int bitWidth = PackedInts.computeBitWidth(documents, start, count);
      record.writeByte(bitWidth);
      record.writePacked(documents, start, count, bitWidth);
    }
    output.writeRecord(record);
  }

  /**
   * Returns the set of {@code size} documents that was written from {@code offset} to {@code end}.
   */
  public DocumentSet openSet(CheckedFile file, long offset, long end, int size) {
    if (size > maxRecordSize) {
      return new CacheLineDocumentSet(file, offset, size, maxDocument);
    }
    RecordReader record =
        file.readRecord(offset, (int) (end - offset) - CheckedFile.CHECKSUM_BYTES);
    int[] documents = new int[size];
    int document = 0;
    for (int start = 0; start < size; start += FRAME_SIZE) {
      int count = Math.min(FRAME_SIZE, size - start);
      PackedInts gaps = record.readPacked(count, record.readByte());
      for (int i = 0; i < count; i++) {
        document += gaps.get(i);
        documents[start + i] = document;
      }
    }
    return new HeapList(documents, size, maxDocument);
  }
}
