package com.kavra.search.engine.vector.file;

import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.permutation.DocumentPermutation;
import com.kavra.search.engine.permutation.DocumentPermutation.OutputRange;
import com.kavra.search.engine.vector.Codebook;
import com.kavra.search.engine.vector.EntryEncoder;
import com.kavra.search.engine.vector.EntryTable;
import com.kavra.search.engine.vector.FieldVectors;
import com.kavra.search.engine.vector.RowFormat;
import com.kavra.search.engine.vector.ShardCodebooks;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.store.Directory;
import org.jspecify.annotations.Nullable;

/**
 * The vectors of a segment: a file of rows for each field, and one of cells for each codebook.
 * Thread-safe.
 */
public final class SegmentVectors {
  /** What writing the cells of one field holds for each row: its pair, and its two positions. */
  public static final int HEAP_BYTES_PER_ROW = Long.BYTES + 2 * Integer.BYTES;

  private final SortedMap<Integer, StoredVectors> fields = new TreeMap<>();

  /** Maps the vector files among {@code files} until {@code arena} is closed. */
  public SegmentVectors(WorkingDirectory directory, LeafFiles files, Arena arena)
      throws IOException {
    for (String extension : files.extensions()) {
      int fieldOrdinal = VectorFiles.parseRowsExtension(extension);
      if (fieldOrdinal >= 0) {
        fields.put(fieldOrdinal, new StoredVectors(directory, files, fieldOrdinal, arena));
      }
    }
  }

  /**
   * Writes the vector files of the output {@code range} of {@code permutation}, if its documents
   * have any.
   */
  public static void writeFiles(
      Directory directory,
      String baseName,
      List<LeafContent> inputs,
      DocumentPermutation permutation,
      OutputRange range,
      ShardCodebooks codebooks,
      StepRunner runner)
      throws IOException {
    SortedMap<Integer, RowFormat> formats = new TreeMap<>();
    inputs.forEach(
        input ->
            input
                .getVectors()
                .forEach((ordinal, vectors) -> formats.put(ordinal, vectors.getFormat())));
    for (Map.Entry<Integer, RowFormat> field : formats.entrySet()) {
      int ordinal = field.getKey();
      @Nullable FieldVectors[] vectors =
          inputs.stream()
              .map(input -> input.getVectors().get(ordinal))
              .toArray(FieldVectors[]::new);
      SelectedRows rows =
          new SelectedRows(
              field.getValue(),
              range.liveDocumentLimit(),
              document -> vectors[permutation.getInputIndex(range.start() + document)],
              document -> permutation.getOldDocument(range.start() + document));
      if (rows.getRowCount() > 0) {
        StoredVectors.writeRows(
            directory,
            baseName + "." + VectorFiles.getRowsExtension(ordinal),
            rows,
            runner.getCancellationCheck());
        for (Codebook codebook : codebooks.listCodebooks(ordinal)) {
          writeCells(directory, baseName, ordinal, rows, codebook, runner);
        }
      }
    }
  }

  public Map<Integer, ? extends FieldVectors> getFields() {
    return fields;
  }

  public void prefaultPages() {
    fields.values().forEach(StoredVectors::prefaultPages);
  }

  /**
   * Returns the extensions of the cell files whose codebooks are no longer in {@code codebooks}.
   */
  public List<String> listObsoleteExtensions(ShardCodebooks codebooks) {
    List<String> extensions = new ArrayList<>(0);
    fields.forEach(
        (ordinal, vectors) ->
            vectors.getCodebookIds().stream()
                .filter(id -> !codebooks.listIds(ordinal).contains(id))
                .forEach(id -> extensions.add(VectorFiles.getCellsExtension(ordinal, id))));
    return extensions;
  }

  /**
   * Returns about the size of the files that {@link #writeMissingCells} would write: 0 if there are
   * none.
   */
  public long estimateMissingBytes(ShardCodebooks codebooks) {
    long byteCount = 0;
    for (Map.Entry<Integer, StoredVectors> field : fields.entrySet()) {
      long rowCount = field.getValue().getFirstRow(Integer.MAX_VALUE);
      for (Codebook codebook : listMissingCodebooks(field.getKey(), field.getValue(), codebooks)) {
        byteCount +=
            codebook.getMemoryBytes()
                + (rowCount + codebook.getCellCount()) * Long.BYTES
                + EntryTable.computeBytes(
                    2 * rowCount, EntryEncoder.countWords(codebook.getFormat()));
      }
    }
    return byteCount;
  }

  /** Returns the most rows that one field has. */
  public int getMaxRowCount() {
    return fields.values().stream()
        .mapToInt(vectors -> vectors.getFirstRow(Integer.MAX_VALUE))
        .max()
        .orElse(0);
  }

  /**
   * Writes the cell files that this segment lacks, for a segment {@code baseName} with the same
   * documents.
   */
  public void writeMissingCells(
      Directory directory, String baseName, ShardCodebooks codebooks, StepRunner runner)
      throws IOException {
    for (Map.Entry<Integer, StoredVectors> field : fields.entrySet()) {
      StoredVectors vectors = field.getValue();
      for (Codebook codebook : listMissingCodebooks(field.getKey(), vectors, codebooks)) {
        SelectedRows rows =
            new SelectedRows(
                vectors.getFormat(),
                vectors.getDocumentCount(),
                _ -> vectors,
                document -> document);
        writeCells(directory, baseName, field.getKey(), rows, codebook, runner);
      }
    }
  }

  private static List<Codebook> listMissingCodebooks(
      int fieldOrdinal, StoredVectors vectors, ShardCodebooks codebooks) {
    return codebooks.listCodebooks(fieldOrdinal).stream()
        .filter(codebook -> vectors.findCells(codebook) == null)
        .toList();
  }

  private static void writeCells(
      Directory directory,
      String baseName,
      int fieldOrdinal,
      SelectedRows rows,
      Codebook codebook,
      StepRunner runner)
      throws IOException {
    StoredCells.writeCells(
        directory,
        baseName + "." + VectorFiles.getCellsExtension(fieldOrdinal, codebook.getId()),
        rows,
        codebook,
        runner);
  }
}
