package com.kavra.search.engine.storage.checkpoint;

import com.kavra.search.engine.PreparedImport;
import com.kavra.search.engine.buffer.BufferChunk;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.storage.state.ColumnsFile;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.OpenLeaf;
import com.kavra.search.engine.storage.state.PartitionCounters;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.Directory;

/** Verifies and loads what {@link CheckpointWriter} wrote, without modifying it. */
public final class CheckpointReader {
  /** Leaves that belong to no engine yet, with one reference each. */
  public record LoadedContent(
      List<OpenLeaf> leaves, List<PartitionCounters> partitions, long textChangeCount)
      implements PreparedImport {
    @Override
    public void discard() {
      leaves.forEach(OpenLeaf::release);
    }
  }

  private CheckpointReader() {}

  public static Manifest readManifest(Path path) throws IOException {
    try (Directory directory = openExisting(path)) {
      return Manifest.read(directory);
    }
  }

  /** Returns the ids of the segment files by file name. See {@link Segment#readFileIds}. */
  public static Map<String, String> readFileIds(Path path) throws IOException {
    Map<String, String> ids = new HashMap<>();
    try (Directory directory = openExisting(path)) {
      for (Manifest.LeafEntry entry : Manifest.read(directory).leaves()) {
        if (!entry.files().extensions().contains(BufferChunk.EXTENSION)) {
          ids.putAll(Segment.readFileIds(directory, entry.files()));
        }
      }
    }
    return ids;
  }

  /** Links the leaves into the working directory and opens them. */
  public static LoadedContent load(EngineContext context, Path path) throws IOException {
    List<OpenLeaf> leaves = new ArrayList<>();
    try (Directory directory = openExisting(path)) {
      Manifest manifest = Manifest.read(directory);
      for (Manifest.LeafEntry entry : manifest.leaves()) {
        context.checkNotClosed();
        LeafColumns columns =
            ColumnsFile.FORMAT.read(
                directory,
                ColumnsFile.getFileName(entry.files().baseName()),
                input -> LeafColumns.readFrom(input, context.undoLog()));
        leaves.add(
            new OpenLeaf(
                openContent(context.workingDirectory(), path, entry.files()),
                columns,
                new IntOpenHashSet(entry.partitionOrdinals()),
                context.backgroundExecutor()));
      }
      return new LoadedContent(leaves, manifest.partitions(), manifest.textChangeCount());
    } catch (IOException | RuntimeException e) {
      leaves.forEach(OpenLeaf::release);
      throw e;
    }
  }

  private static LeafContent openContent(
      WorkingDirectory workingDirectory, Path path, LeafFiles storedFiles) throws IOException {
    LeafFiles files = workingDirectory.linkFrom(path, storedFiles);
    try {
      if (files.extensions().contains(BufferChunk.EXTENSION)) {
        return BufferChunk.load(workingDirectory, files);
      }
      workingDirectory.verifyChecksums(files, fileName -> !Segment.isSourceFile(fileName));
      return Segment.open(workingDirectory, files);
    } catch (IOException e) {
      workingDirectory.delete(files);
      throw e;
    }
  }

  private static Directory openExisting(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      throw new NoSuchFileException(path.toString());
    }
    return WorkingDirectory.openDirectory(path);
  }
}
