package com.kavra.search.acceptance.faults.inject;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Copies and damages the data directory of a node that is stopped or paused. */
public final class DataDirectories {
  private DataDirectories() {}

  static void delete(Path directory) throws IOException {
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  public static void copy(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /**
   * Inverts one byte of a random file, and returns the file and offset. Every kind of file is
   * equally likely, or the many segment files would hide the few logs and identity files.
   */
  static String corruptRandomFile(Path directory, RandomGenerator random) throws IOException {
    Map<String, List<Path>> filesByKind;
    try (Stream<Path> paths = Files.walk(directory)) {
      filesByKind =
          paths
              .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
              .filter(path -> !path.startsWith(directory.resolve("quarantine")))
              // Nothing reads that file.
              .filter(path -> !path.endsWith("deletion-reserve"))
              .collect(
                  groupingBy(
                      path -> getFileKind(directory.relativize(path)), TreeMap::new, toList()));
    }
    List<Path> files = Iterables.get(filesByKind.values(), random.nextInt(filesByKind.size()));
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

  /** Returns the path up to its first number that is not a shard id. */
  private static String getFileKind(Path relativePath) {
    return relativePath.toString().replaceFirst("shard-\\d+", "shard").replaceFirst("\\d.*", "");
  }
}
