package com.kavra.search.engine.column;

import static com.kavra.search.engine.column.VersionedArray.ABSENT;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/** The stored form of {@link LeafColumns}. Values of documents that are not live are left out. */
public final class LeafColumnsCodec {
  private static final DocumentStatus[] STATUSES = DocumentStatus.values();
  private static final int END_OF_COLUMNS = -1;

  /** A live document's entry starts with its literal format (0 to 15) or with one of these. */
  private static final int TAG_NO_VALUE = 16;

  private static final int TAG_OVERFLOW = 17;

  private LeafColumnsCodec() {}

  /** Writes the first {@code documentCount} documents as of log position {@code version}. */
  public static void write(DataOutput output, LeafColumns columns, int documentCount, long version)
      throws IOException {
    output.writeVInt(documentCount);
    for (int document = 0; document < documentCount; document++) {
      DocumentStatus status = columns.getStatus(document, version);
      output.writeByte((byte) status.ordinal());
      if (status != DocumentStatus.DEAD) {
        output.writeVLong(columns.getDocumentVersion(document, version));
        output.writeVLong(columns.getSequenceNumber(document, version));
      }
    }
    DocumentBits liveDocuments = columns.getLiveDocuments().openReader(version, documentCount);
    for (int ordinal = 0; ordinal < columns.getOrdinalLimit(); ordinal++) {
      MutableColumn column = columns.getColumn(ordinal);
      if (column != null) {
        output.writeZInt(ordinal);
        writeColumn(output, column, liveDocuments, version);
      }
    }
    output.writeZInt(END_OF_COLUMNS);
  }

  /** Inverts {@link #write}. */
  public static LeafColumns read(DataInput input, UndoLog undoLog) throws IOException {
    int documentCount = input.readVInt();
    LeafColumns columns = new LeafColumns(undoLog, documentCount);
    for (int document = 0; document < documentCount; document++) {
      DocumentStatus status = STATUSES[input.readByte()];
      if (status != DocumentStatus.DEAD) {
        columns.initializeStatus(document, status);
        columns.initializeRevision(document, input.readVLong(), input.readVLong());
      }
    }
    DocumentBits liveDocuments =
        columns.getLiveDocuments().openReader(VersionedArray.LATEST, documentCount);
    for (int ordinal = input.readZInt(); ordinal != END_OF_COLUMNS; ordinal = input.readZInt()) {
      readColumn(input, columns.getOrCreateColumn(ordinal), liveDocuments);
    }
    return columns;
  }

  private static void writeColumn(
      DataOutput output, MutableColumn column, DocumentBits liveDocuments, long version)
      throws IOException {
    NumericColumn values = column.openReader(version, liveDocuments.length());
    long previousValue = 0;
    for (int document = 0; document < liveDocuments.length(); document++) {
      if (!liveDocuments.get(document)) {
        continue;
      }
      long value = values.get(document);
      if (value != ABSENT) {
        output.writeByte((byte) column.getLiteralFormat(document, version));
        output.writeZLong(value - previousValue);
        previousValue = value;
      } else if (values.hasValue(document)) {
        output.writeByte((byte) TAG_OVERFLOW);
        output.writeVInt(values.getValueCount(document));
        for (long overflowValue : values.getValues(document)) {
          output.writeZLong(overflowValue);
        }
      } else {
        output.writeByte((byte) TAG_NO_VALUE);
      }
    }
  }

  private static void readColumn(DataInput input, MutableColumn column, DocumentBits liveDocuments)
      throws IOException {
    long value = 0;
    for (int document = 0; document < liveDocuments.length(); document++) {
      if (!liveDocuments.get(document)) {
        column.skipDeadDocument(document);
        continue;
      }
      int tag = input.readByte();
      if (tag == TAG_OVERFLOW) {
        long[] overflowValues = new long[input.readVInt()];
        for (int i = 0; i < overflowValues.length; i++) {
          overflowValues[i] = input.readZLong();
        }
        column.addOverflowValues(document, overflowValues, overflowValues.length);
      } else if (tag != TAG_NO_VALUE) {
        value += input.readZLong();
        column.addFlatValue(document, value);
        column.initializeLiteralFormat(document, tag);
      }
    }
  }
}
