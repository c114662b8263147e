package com.kavra.search.engine.storage.state;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.WorkingDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file that holds a leaf's columns as of its last checkpoint. A checkpoint links it again while
 * the columns are unchanged, as most are during a bulk load. Thread-safe.
 */
public final class ColumnsFile {
  public static final FileFormat FORMAT = new FileFormat("KavraLeafColumns", 2);

  private static final String EXTENSION = "columns";

  /** A file in {@code directory} with the columns as of undo log position {@code version}. */
  private record StoredColumns(WorkingDirectory directory, LeafFiles files, long version) {}

  private final LeafColumns columns;

  @GuardedBy("this")
  private @Nullable StoredColumns stored;

  ColumnsFile(LeafColumns columns) {
    this.columns = columns;
  }

  /** Returns the name of the file that holds the columns of the leaf named {@code baseName}. */
  public static String getFileName(String baseName) {
    return baseName + "." + EXTENSION;
  }

  /** Links a file with the columns as of {@code version}, and returns false if there is none. */
  public synchronized boolean tryLink(long version, Path targetDirectory, String baseName)
      throws IOException {
    if (stored == null || columns.getSettledVersion() > Math.min(version, stored.version)) {
      return false;
    }
    stored.directory.linkTo(targetDirectory, stored.files, baseName);
    return true;
  }

  /** Keeps a link to a durable file that holds the columns as of {@code version}. */
  public synchronized void keepFile(
      WorkingDirectory directory, long version, Path sourceDirectory, String baseName)
      throws IOException {
    deleteFile();
    LeafFiles files =
        directory.linkFrom(sourceDirectory, new LeafFiles(baseName, List.of(EXTENSION)));
    stored = new StoredColumns(directory, files, version);
  }

  /** Throws if the file fails its checksum. */
  public synchronized void verifyChecksum() throws IOException {
    if (stored != null) {
      stored.directory.verifyChecksums(stored.files, _ -> false);
    }
  }

  synchronized void deleteFile() throws IOException {
    if (stored != null) {
      stored.directory.delete(stored.files);
      stored = null;
    }
  }
}
