package com.kavra.search.engine.storage;

import java.io.File;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.apache.lucene.tests.mockfile.FilterFileSystemProvider;
import org.apache.lucene.tests.mockfile.FilterPath;

/** A file system that reports a given free space, and does not enforce it. */
final class ScarceDisk {
  private ScarceDisk() {}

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
