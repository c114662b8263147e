package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.RecordReader;
import com.kavra.search.engine.postings.file.RecordWriter;

/**
 * Stores the postings of a rare term in its dictionary record, as variable-length gaps and
 * positions. Most terms are that rare, and an offset and two checksums would outweigh their
 * postings.
 */
final class InlinePostings {
  private static final int MAX_SIZE = 8;

  private InlinePostings() {}

  static boolean canStore(PostingsBuffer buffer) {
    return buffer.size <= MAX_SIZE && buffer.repeatingCount == 0;
  }

  static void write(PostingsBuffer buffer, FieldLayout layout, RecordWriter record) {
    for (int rank = 0; rank < buffer.size; rank++) {
      record.writeVarLong(buffer.documents[rank] - (rank == 0 ? 0L : buffer.documents[rank - 1]));
      if (layout.hasPositions()) {
        record.writeVarLong(buffer.firstPositions[rank]);
      }
    }
  }

  /** Appends the {@code size} postings that follow in {@code record} to {@code target}. */
  static void read(RecordReader record, int size, FieldLayout layout, PostingsBuffer target) {
    target.reserveDocuments(size);
    int document = 0;
    for (int rank = 0; rank < size; rank++) {
      document += record.readVarInt();
      target.appendDocument(document, layout.hasPositions() ? record.readVarInt() : 0);
    }
  }
}
