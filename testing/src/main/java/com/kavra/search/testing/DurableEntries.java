package com.kavra.search.testing;

import static java.util.Objects.requireNonNull;

import com.google.common.graph.Traverser;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/**
 * The entries that each directory of a tree had at its last fsync. Each file among them is kept
 * open, so that its content outlasts a deletion that is not durable. Not thread-safe.
 */
final class DurableEntries {
  private final Path root;
  private final Map<Object, Directory> directoriesByInode = new HashMap<>();
  private final Map<Object, OpenFile> filesByInode = new HashMap<>();

  private sealed interface Entry {}

  private record OpenFile(Object inode, FileChannel channel) implements Entry {}

  private static final class Directory implements Entry {
    final Map<String, Entry> entries = new HashMap<>();

    /** A rename is atomic, so the old name goes when the new one becomes durable. */
    final List<Runnable> oldNameRemovals = new ArrayList<>();
  }

  /** Takes what {@code root} holds as durable. */
  DurableEntries(Path root) throws IOException {
    this.root = Files.createDirectories(root);
    recordWholeTree();
  }

  void recordSync(Path path) throws IOException {
    readEntries(path);
    closeUnreachableFiles();
  }

  /** Called before {@code path} is deleted. */
  void recordDeletion(Path path) throws IOException {
    if (Files.isDirectory(path) && MoreFiles.listFiles(path).isEmpty()) {
      directoriesByInode.remove(readInode(path));
    }
  }

  /** Called after {@code source} has become {@code target}. */
  void recordRename(Path source, Path target) throws IOException {
    Directory sourceParent = getDirectory(requireNonNull(source.getParent()));
    String name = requireNonNull(source.getFileName()).toString();
    Entry entry = sourceParent.entries.get(name);
    getDirectory(requireNonNull(target.getParent()))
        .oldNameRemovals
        .add(() -> sourceParent.entries.remove(name, entry));
  }

  /**
   * Makes the tree hold the durable entries. Returns the former inode of each file that it has
   * recreated.
   */
  Map<Path, Object> revertTree() throws IOException {
    deleteUnsyncedEntries(root);
    Map<Path, Object> formerInodes = new HashMap<>();
    createMissingEntries(root, getDirectory(root), formerInodes);
    recordWholeTree();
    return formerInodes;
  }

  static Object readInode(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private void recordWholeTree() throws IOException {
    directoriesByInode.clear();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(Files::isDirectory).toList()) {
        readEntries(path);
      }
    }
    closeUnreachableFiles();
  }

  private void readEntries(Path path) throws IOException {
    Directory directory = getDirectory(path);
    directory.oldNameRemovals.forEach(Runnable::run);
    directory.oldNameRemovals.clear();
    directory.entries.clear();
    for (Path child : MoreFiles.listFiles(path)) {
      directory.entries.put(path.relativize(child).toString(), getEntry(child));
    }
  }

  private void deleteUnsyncedEntries(Path path) throws IOException {
    Directory directory = getDirectory(path);
    for (Path child : MoreFiles.listFiles(path)) {
      if (!getEntry(child).equals(directory.entries.get(path.relativize(child).toString()))) {
        IOUtils.rm(child);
      } else if (Files.isDirectory(child)) {
        deleteUnsyncedEntries(child);
      }
    }
  }

  private static void createMissingEntries(Path path, Entry entry, Map<Path, Object> formerInodes)
      throws IOException {
    if (entry instanceof Directory directory) {
      Files.createDirectories(path);
      for (Map.Entry<String, Entry> child : directory.entries.entrySet()) {
        createMissingEntries(path.resolve(child.getKey()), child.getValue(), formerInodes);
      }
    } else if (entry instanceof OpenFile file && Files.notExists(path)) {
      Files.copy(Channels.newInputStream(file.channel().position(0)), path);
      formerInodes.put(path, file.inode());
    }
  }

  private Entry getEntry(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      return getDirectory(path);
    }
    Object inode = readInode(path);
    OpenFile file = filesByInode.get(inode);
    if (file == null) {
      file = new OpenFile(inode, FileChannel.open(path));
      filesByInode.put(inode, file);
    }
    return file;
  }

  private Directory getDirectory(Path path) throws IOException {
    return directoriesByInode.computeIfAbsent(readInode(path), _ -> new Directory());
  }

  private void closeUnreachableFiles() throws IOException {
    Set<OpenFile> unreachableFiles = new HashSet<>(filesByInode.values());
    Traverser.<Entry>forGraph(
            entry -> entry instanceof Directory directory ? directory.entries.values() : List.of())
        .breadthFirst(directoriesByInode.values())
        .forEach(unreachableFiles::remove);
    for (OpenFile file : unreachableFiles) {
      filesByInode.remove(file.inode());
      file.channel().close();
    }
  }
}
