package com.kavra.search.engine.storage.state;

import com.kavra.search.engine.column.ColumnDelta;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.column.UndoLog;
import com.kavra.search.engine.io.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.Directory;

/**
 * The files of a leaf's columns in a checkpoint. {@code N.columns} has either all documents, or a
 * {@link ColumnDelta} of those that changed since {@code N.basecolumns} was written. See
 * journal/column-deltas.md.
 */
public final class ColumnsFile {
  public static final FileFormat FULL_FORMAT = new FileFormat("KavraLeafColumns", 2);

  /** Written from feature version 4. Reads {@link #FULL_FORMAT} too. */
  static final FileFormat DELTA_FORMAT =
      new FileFormat(FULL_FORMAT.name(), FULL_FORMAT.version(), 3);

  private ColumnsFile() {}

  /** Returns the name of the file that holds the columns of the leaf named {@code leafName}. */
  public static String getFileName(String leafName) {
    return leafName + ".columns";
  }

  static String getBaseFileName(String leafName) {
    return leafName + ".basecolumns";
  }

  /** Returns the size of the file with all documents of the leaf named {@code leafName}. */
  public static long readFullFileBytes(Path checkpoint, String leafName) throws IOException {
    Path base = checkpoint.resolve(getBaseFileName(leafName));
    return Files.size(Files.exists(base) ? base : checkpoint.resolve(getFileName(leafName)));
  }

  /** Returns about the heap that {@link #readColumns} would take, without allocating it. */
  public static long measureColumns(Directory directory, String leafName) throws IOException {
    return DELTA_FORMAT.readVersioned(
        directory,
        getFileName(leafName),
        (input, version) -> {
          if (version == FULL_FORMAT.version()) {
            return LeafColumns.measureStored(input, ColumnDelta.Widening.NONE);
          }
          ColumnDelta.Widening widening = ColumnDelta.readWidening(input);
          return FULL_FORMAT.read(
              directory,
              getBaseFileName(leafName),
              base -> LeafColumns.measureStored(base, widening));
        });
  }

  /**
   * Columns that no snapshot reads yet.
   *
   * @param baseFileName the file with all documents
   * @param changedDocuments the documents that may differ from that file
   */
  public record LoadedColumns(LeafColumns columns, String baseFileName, BitSet changedDocuments) {}

  /** Verifies and reads the files of the leaf named {@code leafName}. */
  public static LoadedColumns readColumns(Directory directory, String leafName, UndoLog undoLog)
      throws IOException {
    return DELTA_FORMAT.readVersioned(
        directory,
        getFileName(leafName),
        (input, version) ->
            version == FULL_FORMAT.version()
                ? new LoadedColumns(
                    LeafColumns.readFrom(input, undoLog), getFileName(leafName), new BitSet())
                : readBaseAndDelta(directory, getBaseFileName(leafName), input, undoLog));
  }

  private static LoadedColumns readBaseAndDelta(
      Directory directory, String baseFileName, DataInput delta, UndoLog undoLog)
      throws IOException {
    LeafColumns columns =
        FULL_FORMAT.read(directory, baseFileName, input -> LeafColumns.readFrom(input, undoLog));
    BitSet changedDocuments = new BitSet();
    ColumnDelta.applyDocuments(delta, columns, changedDocuments::set);
    return new LoadedColumns(columns, baseFileName, changedDocuments);
  }
}
