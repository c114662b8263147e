package com.kavra.search.engine.vector.file;

import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.vector.CellIndex;
import com.kavra.search.engine.vector.Codebook;
import com.kavra.search.engine.vector.FieldVectors;
import com.kavra.search.engine.vector.RowFormat;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one field in a segment. The file has the row format, the numbers of documents and
 * rows, a flag for whether each document has exactly one row, and the rows. Without that flag, the
 * document of each row and the first row of each document follow. Each of those numbers has a
 * checksum, and that of a row is masked with its document. Thread-safe.
 */
final class StoredVectors implements FieldVectors {
  private final String fileName;
  private final DamageRecorder damageRecorder;
  private final RowFormat format;
  private final int documentCount;
  private final int rowCount;
  private final boolean isDense;
  private final MemorySegment mapping;
  private final long rowsOffset;
  private final long documentsOffset;
  private final long firstRowsOffset;
  private final Map<Long, StoredCells> cellsByCodebook = new HashMap<>();

  StoredVectors(WorkingDirectory directory, LeafFiles files, int fieldOrdinal, Arena arena)
      throws IOException {
    fileName = files.getFileName(VectorFiles.getRowsExtension(fieldOrdinal));
    damageRecorder = directory.getDamageRecorder();
    try (IndexInput input = directory.getDirectory().openInput(fileName, IOContext.READONCE)) {
      VectorFiles.ROWS_FORMAT.checkHeader(input);
      format = RowFormat.readFrom(input);
      documentCount = input.readVInt();
      rowCount = input.readVInt();
      isDense = input.readByte() != 0;
      rowsOffset = input.getFilePointer();
    }
    mapping = VectorFiles.mapFile(directory, fileName, arena);
    documentsOffset = getOffset(rowCount);
    firstRowsOffset = documentsOffset + (long) rowCount * Long.BYTES;
    for (String extension : files.extensions()) {
      if (extension.startsWith(VectorFiles.getCellsPrefix(fieldOrdinal))) {
        StoredCells cells =
            new StoredCells(directory, files.getFileName(extension), format, rowCount, arena);
        cellsByCodebook.put(cells.getCodebookId(), cells);
      }
    }
  }

  /** Writes the rows that {@code selection} has, of which there is at least one. */
  static void writeRows(
      Directory directory, String fileName, SelectedRows selection, Runnable cancellationCheck)
      throws IOException {
    RowFormat format = selection.getFormat();
    byte[] bytes = new byte[format.getRowBytes()];
    try (IndexOutput output = VectorFiles.ROWS_FORMAT.createOutput(directory, fileName)) {
      format.writeTo(output);
      output.writeVInt(selection.getDocumentCount());
      output.writeVInt(selection.getRowCount());
      output.writeByte((byte) (selection.isDense() ? 1 : 0));
      for (int row = 0; row < selection.getRowCount(); row++) {
        cancellationCheck.run();
        selection.readRow(row, bytes);
        format.maskChecksum(bytes, selection.getDocument(row));
        output.writeBytes(bytes, bytes.length);
      }
      if (!selection.isDense()) {
        for (int row = 0; row < selection.getRowCount(); row++) {
          output.writeLong(addChecksum(row, selection.getDocument(row)));
        }
        for (int document = 0; document < selection.getDocumentCount(); document++) {
          output.writeLong(addChecksum(document, selection.getFirstRow(document)));
        }
      }
      CodecUtil.writeFooter(output);
    }
  }

  int getDocumentCount() {
    return documentCount;
  }

  Set<Long> getCodebookIds() {
    return cellsByCodebook.keySet();
  }

  void prefaultPages() {
    VectorFiles.prefaultPages(mapping);
    cellsByCodebook.values().forEach(StoredCells::prefaultPages);
  }

  @Override
  public RowFormat getFormat() {
    return format;
  }

  @Override
  public int getFirstRow(int document) {
    if (document >= documentCount) {
      return rowCount;
    }
    return isDense ? document : readNumber(firstRowsOffset, document);
  }

  @Override
  public int getDocument(int row) {
    return isDense ? row : readNumber(documentsOffset, row);
  }

  @Override
  public void readRow(int row, int document, byte[] target) {
    MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, getOffset(row), target, 0, target.length);
    format.maskChecksum(target, document);
    if (!format.isIntact(target)) {
      throw damageRecorder.recordDamage(fileName, "checksum mismatch in row " + row);
    }
  }

  @Override
  public long touchRow(int row) {
    long start = getOffset(row);
    long sum = mapping.get(ValueLayout.JAVA_BYTE, start + format.getRowBytes() - 1);
    for (int offset = 0; offset < format.getRowBytes(); offset += Prefetch.LINE_BYTES) {
      sum += mapping.get(ValueLayout.JAVA_BYTE, start + offset);
    }
    return sum;
  }

  @Override
  public @Nullable CellIndex findCells(Codebook codebook) {
    return cellsByCodebook.get(codebook.getId());
  }

  private long getOffset(int row) {
    return rowsOffset + (long) row * format.getRowBytes();
  }

  private int readNumber(long tableOffset, int index) {
    long stored = mapping.get(VectorFiles.LONG, tableOffset + (long) index * Long.BYTES);
    if (stored != addChecksum(index, (int) stored)) {
      throw damageRecorder.recordDamage(fileName, "checksum mismatch in a table at index " + index);
    }
    return (int) stored;
  }

  private static long addChecksum(int index, int number) {
    long bits = Integer.toUnsignedLong(number);
    return HashCommon.mix(~((long) index << Integer.SIZE | bits)) << Integer.SIZE | bits;
  }
}
