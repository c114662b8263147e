package com.kavra.search.engine.column;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * The stored form of some documents of a segment's {@link LeafColumns}. Each has its distance from
 * the previous one, its status, its revision, and the values that were ever updated in place.
 */
public final class ColumnDelta {
  private static final int END_OF_DOCUMENTS = 0;

  /** By stored code. */
  private static final List<DocumentStatus> STATUSES =
      List.of(DocumentStatus.DEAD, DocumentStatus.LIVE, DocumentStatus.TOMBSTONE);

  private ColumnDelta() {}

  /** Writes {@code documents} as of log position {@code version}. */
  public static void writeDocuments(
      DataOutput output, LeafColumns columns, BitSet documents, long version) throws IOException {
    int previous = -1;
    for (int document = documents.nextSetBit(0);
        document >= 0;
        document = documents.nextSetBit(document + 1)) {
      output.writeVInt(document - previous);
      output.writeVInt(STATUSES.indexOf(columns.getStatus(document, version)));
      output.writeZLong(columns.getDocumentVersion(document, version));
      output.writeZLong(columns.getSequenceNumber(document, version));
      writeUpdatedValues(output, columns, document, version);
      previous = document;
    }
    output.writeVInt(END_OF_DOCUMENTS);
  }

  /**
   * Applies the output of {@link #writeDocuments} to {@code columns}, which no snapshot reads yet,
   * and passes each document to {@code listener}.
   */
  public static void applyDocuments(DataInput input, LeafColumns columns, IntConsumer listener)
      throws IOException {
    int document = -1;
    for (int distance = input.readVInt();
        distance != END_OF_DOCUMENTS;
        distance = input.readVInt()) {
      document += distance;
      columns.initializeStatus(document, STATUSES.get(input.readVInt()));
      columns.initializeRevision(document, input.readZLong(), input.readZLong());
      for (int format = input.readVInt();
          format != MutableColumn.UNCHANGED;
          format = input.readVInt()) {
        requireNonNull(columns.getColumn(input.readVInt()))
            .overwrite(document, input.readZLong(), format);
      }
      listener.accept(document);
    }
  }

  /** The arrays that a delta takes from 4 to 8 bytes an entry. */
  public record Widening(boolean hasWideRevision, BitSet ordinals) {
    public static final Widening NONE = new Widening(false, new BitSet());
  }

  /** Reads the output of {@link #writeDocuments} without applying it. */
  public static Widening readWidening(DataInput input) throws IOException {
    boolean hasWideRevision = false;
    BitSet ordinals = new BitSet();
    while (input.readVInt() != END_OF_DOCUMENTS) {
      int _ = input.readVInt();
      hasWideRevision |= VersionedArray.isWide(input.readZLong());
      hasWideRevision |= VersionedArray.isWide(input.readZLong());
      while (input.readVInt() != MutableColumn.UNCHANGED) {
        int ordinal = input.readVInt();
        if (VersionedArray.isWide(input.readZLong())) {
          ordinals.set(ordinal);
        }
      }
    }
    return new Widening(hasWideRevision, ordinals);
  }

  private static void writeUpdatedValues(
      DataOutput output, LeafColumns columns, int document, long version) throws IOException {
    for (int ordinal = 0; ordinal < columns.getOrdinalLimit(); ordinal++) {
      MutableColumn column = columns.getColumn(ordinal);
      if (column == null) {
        continue;
      }
      int format = column.getLiteralFormat(document, version);
      if (format != MutableColumn.UNCHANGED) {
        output.writeVInt(format);
        output.writeVInt(ordinal);
        output.writeZLong(column.getFlatValue(document, version));
      }
    }
    output.writeVInt(MutableColumn.UNCHANGED);
  }
}
