package com.kavra.search.engine.storage;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.lucene.tests.mockfile.FilterFileSystemProvider;
import org.apache.lucene.tests.mockfile.FilterPath;

/** A file system that reports a given free space, and does not enforce it. */
final class ScarceDisk {
  private ScarceDisk() {}

  /** Returns the size of the files under {@code directory}. Hard links to one file count once. */
  static long measureUsedBytes(Path directory) {
    Map<Object, Long> sizesByFileKey = new HashMap<>();
    try (Stream<Path> paths =
        Files.find(directory, Integer.MAX_VALUE, (_, file) -> file.isRegularFile())) {
      for (Path file : paths.toList()) {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        sizesByFileKey.put(attributes.fileKey(), attributes.size());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return sizesByFileKey.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns {@code directory} on a file system that reports {@code freeDiskBytes}. */
  static Path wrapDirectory(Path directory, LongSupplier freeDiskBytes) {
    return new FilterFileSystemProvider("scarce://", directory.getFileSystem()) {
      @Override
      public FilterPath wrapPath(Path path) {
        return new FilterPath(path, fileSystem) {
          @Override
          public File toFile() {
            return new File(path.toString()) {
              @Override
              public long getUsableSpace() {
                return freeDiskBytes.getAsLong();
              }
            };
          }
        };
      }
    }.wrapPath(directory);
  }
}
