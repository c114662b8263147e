package com.kavra.search.replication.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Blocking file operations whose effect survives a power loss once they return. */
public final class DurableFiles {
  /** The JDK keeps a direct buffer of the size of each thread's largest read. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private DurableFiles() {}

  /** Makes the creations, renames and deletions in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    // In-memory file systems cannot open a directory, and have nothing to make durable.
    if (directory.getFileSystem().provider().getScheme().equals("file")) {
      try (FileChannel channel = FileChannel.open(directory, READ)) {
        channel.force(true);
      }
    }
  }

  /** Unlike {@link Files#exists}, does not report a file that cannot be examined as absent. */
  public static boolean exists(Path path) throws UnreadableLogException {
    try {
      Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UnreadableLogException(path, e);
    }
  }

  /** Like {@link #exists}, for a task that cannot throw a checked exception. */
  public static boolean existsUnchecked(Path path) {
    try {
      return exists(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Creates {@code directory} and its missing parents. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      try {
        syncDirectory(parent);
      } catch (IOException e) {
        Files.delete(directory); // Otherwise a retry would find it, and skip the fsync.
        throw e;
      }
    }
  }

  /** Replaces {@code file}. After a crash it holds either its old content or {@code content}. */
  public static void writeAtomically(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (FileChannel channel = FileChannel.open(temporaryFile, CREATE, WRITE, TRUNCATE_EXISTING)) {
      writeFully(channel, ByteBuffer.wrap(content), 0);
      channel.force(true);
    }
    renameDurably(temporaryFile, file);
  }

  /** Renames {@code source} atomically, and makes its new name durable. */
  public static void renameDurably(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE, StandardCopyOption.REPLACE_EXISTING);
    syncDirectory(Objects.requireNonNull(target.toAbsolutePath().getParent()));
  }

  /** Deletes a file or a directory tree, if it exists. The deletion is not made durable. */
  public static void deleteRecursively(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : listDirectory(path)) {
        deleteRecursively(child);
      }
    }
    Files.deleteIfExists(path);
  }

  /** Like {@link #deleteRecursively}, for a task that cannot throw a checked exception. */
  public static void deleteRecursivelyUnchecked(Path path) {
    try {
      deleteRecursively(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the entries of {@code directory}, sorted by name. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.sorted().toList();
    }
  }

  /** Writes the remaining bytes of {@code source} at {@code offset}, without an fsync. */
  public static void writeFully(FileChannel channel, ByteBuffer source, long offset)
      throws IOException {
    for (long position = offset; source.hasRemaining(); ) {
      position += channel.write(source, position);
    }
  }

  /** Reads exactly {@code length} bytes at {@code offset}. */
  public static byte[] readFully(FileChannel channel, long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.position() < length) {
      buffer.limit(Math.min(length, buffer.position() + MAX_READ_BYTES));
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException(
            "the file ends before %d bytes at offset %d".formatted(length, offset));
      }
    }
    return buffer.array();
  }
}
