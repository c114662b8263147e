package com.kavra.search.engine.vector;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.mapping.FieldMapping;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.ArrayUtil;

/**
 * The vectors of a buffer chunk. One thread adds, and any thread may read. Searches give the rows
 * their cells, a few each, so a write pays nothing for them and a chunk that nobody searches has
 * none.
 */
public final class BufferedVectors {
  private static final int PAGE_ROW_COUNT = 16;

  /** A row and the field that has it. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record FieldRow(int fieldOrdinal, RowFormat format, byte[] row) {}

  private volatile ImmutableSortedMap<Integer, Rows> fields = ImmutableSortedMap.of();

  /**
   * Returns {@code rows}, followed by those of {@code values}, which are the vectors of one field.
   */
  public static List<FieldRow> appendRows(List<FieldRow> rows, List<FieldValue> values) {
    FieldMapping field = values.getFirst().field();
    RowFormat format = new RowFormat(field.getVectorSpace());
    List<FieldRow> result = new ArrayList<>(rows);
    for (FieldValue value : values) {
      result.add(
          new FieldRow(
              field.ordinal(),
              format,
              format.encodeRow(requireNonNull(value.vector()), value.element())));
    }
    return result;
  }

  /** Adds the rows of the next document, before any reader can see that. */
  public void addRows(int document, List<FieldRow> rows) {
    for (int i = 0; i < rows.size(); i++) {
      FieldRow added = rows.get(i);
      Rows current = fields.get(added.fieldOrdinal);
      Rows next =
          (current == null ? Rows.createEmpty(added.format) : current)
              .appendRow(document, added.row);
      fields =
          ImmutableSortedMap.<Integer, Rows>naturalOrder()
              .putAll(Maps.filterKeys(fields, ordinal -> ordinal != added.fieldOrdinal))
              .put(added.fieldOrdinal, next)
              .buildOrThrow();
    }
  }

  public Map<Integer, ? extends FieldVectors> getFields() {
    return fields;
  }

  public long getMemoryBytes() {
    if (fields.isEmpty()) {
      return 0;
    }
    long byteCount = 0;
    for (Rows rows : fields.values()) {
      byteCount += rows.getMemoryBytes();
    }
    return byteCount;
  }

  /**
   * Writes the rows of the first {@code documentCount} documents, or nothing if the chunk has none.
   */
  public void writeTo(DataOutput output, int documentCount) throws IOException {
    for (Map.Entry<Integer, Rows> field : fields.entrySet()) {
      Rows rows = field.getValue();
      output.writeVInt(field.getKey());
      rows.format.writeTo(output);
      int rowCount = rows.getFirstRow(documentCount);
      output.writeVInt(rowCount);
      byte[] row = new byte[rows.format.getRowBytes()];
      for (int i = 0; i < rowCount; i++) {
        rows.readRow(i, rows.getDocument(i), row);
        output.writeVInt(rows.getDocument(i));
        output.writeBytes(row, row.length);
      }
    }
  }

  /** Reads what {@link #writeTo} has written at the end of a file, before its footer. */
  public void readFrom(IndexInput input) throws IOException {
    while (input.getFilePointer() < input.length() - CodecUtil.footerLength()) {
      int fieldOrdinal = input.readVInt();
      RowFormat format = RowFormat.readFrom(input);
      byte[] row = new byte[format.getRowBytes()];
      for (int remaining = input.readVInt(); remaining > 0; remaining--) {
        int document = input.readVInt();
        input.readBytes(row, 0, row.length);
        addRows(document, List.of(new FieldRow(fieldOrdinal, format, row)));
      }
    }
  }

  /**
   * The first {@code rowCount} rows. Its successors share its arrays, and write only past its
   * counts.
   *
   * @param documentLimit one more than the last document that has a row
   * @param cells by the id of their codebook
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Rows(
      RowFormat format,
      byte[][] pages,
      int[] documents,
      int[] firstRows,
      int rowCount,
      int documentLimit,
      Map<Long, BufferedCells> cells)
      implements FieldVectors {
    static Rows createEmpty(RowFormat format) {
      return new Rows(
          format, new byte[0][], new int[0], new int[0], 0, 0, new ConcurrentHashMap<>());
    }

    Rows appendRow(int document, byte[] row) {
      byte[][] newPages = ArrayUtil.grow(pages, rowCount / PAGE_ROW_COUNT + 1);
      if (rowCount % PAGE_ROW_COUNT == 0) {
        newPages[rowCount / PAGE_ROW_COUNT] = new byte[PAGE_ROW_COUNT * row.length];
      }
      System.arraycopy(
          row, 0, newPages[rowCount / PAGE_ROW_COUNT], getOffset(rowCount), row.length);
      int[] newDocuments = ArrayUtil.grow(documents, rowCount + 1);
      newDocuments[rowCount] = document;
      int[] newFirstRows = ArrayUtil.grow(firstRows, document + 1);
      Arrays.fill(newFirstRows, documentLimit, document + 1, rowCount);
      return new Rows(
          format, newPages, newDocuments, newFirstRows, rowCount + 1, document + 1, cells);
    }

    /** Includes the cells of one codebook, whether or not a search has assigned them. */
    long getMemoryBytes() {
      return (long) Math.ceilDiv(rowCount, PAGE_ROW_COUNT)
              * PAGE_ROW_COUNT
              * (format.getRowBytes() + BufferedCells.getBytesPerRow(format))
          + (long) Integer.BYTES * (documents.length + firstRows.length);
    }

    @Override
    public RowFormat getFormat() {
      return format;
    }

    @Override
    public int getFirstRow(int document) {
      return document < documentLimit ? firstRows[document] : rowCount;
    }

    @Override
    public int getDocument(int row) {
      return documents[row];
    }

    @Override
    public void readRow(int row, int document, byte[] target) {
      System.arraycopy(pages[row / PAGE_ROW_COUNT], getOffset(row), target, 0, target.length);
    }

    @Override
    public long touchRow(int row) {
      byte[] page = pages[row / PAGE_ROW_COUNT];
      int start = getOffset(row);
      long sum = page[start + format.getRowBytes() - 1];
      for (int offset = 0; offset < format.getRowBytes(); offset += Prefetch.LINE_BYTES) {
        sum += page[start + offset];
      }
      return sum;
    }

    @Override
    public CellIndex findCells(Codebook codebook) {
      return cells
          .computeIfAbsent(codebook.getId(), _ -> new BufferedCells(codebook))
          .createView(this);
    }

    private int getOffset(int row) {
      return row % PAGE_ROW_COUNT * format.getRowBytes();
    }
  }
}
