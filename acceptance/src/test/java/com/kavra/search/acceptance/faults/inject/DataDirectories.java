package com.kavra.search.acceptance.faults.inject;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Copies and damages the data directory of a node that is stopped or paused. */
final class DataDirectories {
  private DataDirectories() {}

  static void delete(Path directory) throws IOException {
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  static void copy(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** Inverts one byte of a random file, and returns the file and offset. */
  static String corruptRandomFile(Path directory, RandomGenerator random) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(directory)) {
      files =
          paths
              .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
              .filter(path -> !path.startsWith(directory.resolve("quarantine")))
              .sorted()
              .toList();
    }
    Path path = files.get(random.nextInt(files.size()));
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long offset = random.nextLong(file.length());
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(~value);
      return "%s at byte %d of %d".formatted(directory.relativize(path), offset, file.length());
    }
  }
}
