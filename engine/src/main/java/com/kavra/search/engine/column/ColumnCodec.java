package com.kavra.search.engine.column;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/** The form of a {@link MutableColumn} in a checkpoint, without its overrides. */
final class ColumnCodec {
  // The first byte.
  private static final int DENSE = 0;
  private static final int SPARSE = 1;
  private static final int KEYWORD = 2;

  /** The values are in the segment's {@link StoredColumnsFile}. */
  private static final int STORED = 3;

  private ColumnCodec() {}

  /** Writes the first {@code documentCount} documents as of {@code version}. */
  static void writeColumn(DataOutput output, MutableColumn column, int documentCount, long version)
      throws IOException {
    SparseDocuments sparseDocuments = column.findSparseDocuments();
    KeywordDictionary dictionary = column.findDictionary();
    if (sparseDocuments != null) {
      output.writeByte((byte) SPARSE);
      sparseDocuments.writeTo(output);
    } else if (dictionary != null) {
      output.writeByte((byte) KEYWORD);
      UpdateSection.writeDictionary(output, dictionary);
    } else {
      output.writeByte((byte) (column.isStored() ? STORED : DENSE));
    }
    output.writeVInt(Math.min(column.getDensePrefixLength(), documentCount));
    VersionedArrayCodec.write(output, column.flatValues, documentCount, version);
    column.literalFormats.writeTo(output, documentCount, version);
    column.getOverflow().writeTo(output, documentCount);
  }

  /** Inverts {@link #writeColumn}. */
  static MutableColumn readColumn(DataInput input, UndoLog undoLog) throws IOException {
    MutableColumn column =
        switch (input.readByte()) {
          case SPARSE -> MutableColumn.createSparse(undoLog, SparseDocuments.readFrom(input));
          case KEYWORD -> MutableColumn.createKeyword(undoLog, UpdateSection.readDictionary(input));
          case STORED -> MutableColumn.createStored(undoLog, /* densePrefixLength= */ 0);
          default -> MutableColumn.createDense(undoLog, 0);
        };
    column.initializeDensePrefix(input.readVInt());
    VersionedArrayCodec.read(input, column.flatValues);
    column.literalFormats.readFrom(input);
    column.finishLoading(OverflowValues.readFrom(input));
    return column;
  }

  /** Skips the output of {@link #writeColumn}, and returns about the heap of the column. */
  static long measureColumn(DataInput input, boolean isWidenedLater) throws IOException {
    long prefixBytes =
        switch (input.readByte()) {
          case SPARSE -> (long) SparseDocuments.readFrom(input).documents().length * Integer.BYTES;
          case KEYWORD -> UpdateSection.readDictionary(input).getMemoryBytes();
          default -> 0;
        };
    int _ = input.readVInt();
    return MutableColumn.OVERHEAD_BYTES
        + prefixBytes
        + VersionedArrayCodec.measureStored(input, isWidenedLater)
        + VersionedArrayCodec.measureStored(input, false)
        + OverflowValues.measureStored(input);
  }
}
