package com.kavra.search.benchmark.deployment;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A directory that holds {@code node-i/node.pid} and {@code node-i/data} for each local node. */
public record ClusterDirectory(Path path) {
  Path getNodeDirectory(int nodeIndex) {
    return path.resolve(getNodeName(nodeIndex));
  }

  static String getNodeName(int nodeIndex) {
    return "node-" + nodeIndex;
  }

  List<ProcessHandle> findNodeProcesses() {
    return listEntries(path.toFile()).stream()
        .flatMap(entry -> findProcess(entry.toPath()).stream())
        .toList();
  }

  ProcessHandle getProcess(int nodeIndex) {
    return findProcess(getNodeDirectory(nodeIndex))
        .orElseThrow(() -> new IllegalStateException(getNodeName(nodeIndex) + " is not running"));
  }

  private static Optional<ProcessHandle> findProcess(Path nodeDirectory) {
    try {
      return ProcessHandle.of(
          Long.parseLong(Files.readString(nodeDirectory.resolve("node.pid")).strip()));
    } catch (IOException | NumberFormatException e) {
      return Optional.empty(); // Not a node's directory, or the node is starting or has stopped.
    }
  }

  long measureDataBytes() {
    return listEntries(path.toFile()).stream()
        .mapToLong(entry -> measureBytes(new File(entry, "data")))
        .sum();
  }

  // java.io.File reports a file that a merge has just deleted as empty, where Files.walk throws.
  private static long measureBytes(File file) {
    return file.isDirectory()
        ? listEntries(file).stream().mapToLong(ClusterDirectory::measureBytes).sum()
        : file.length();
  }

  private static List<File> listEntries(File directory) {
    File[] entries = directory.listFiles();
    return entries == null ? List.of() : Arrays.asList(entries);
  }
}
