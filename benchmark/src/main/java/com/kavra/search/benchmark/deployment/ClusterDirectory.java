package com.kavra.search.benchmark.deployment;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A directory that holds {@code node-i/node.pid} and {@code node-i/data} for each local node. */
public record ClusterDirectory(Path path) {
  Path getNodeDirectory(int nodeIndex) {
    return path.resolve(getNodeName(nodeIndex));
  }

  static String getNodeName(int nodeIndex) {
    return "node-" + nodeIndex;
  }

  List<ProcessHandle> findNodeProcesses() {
    List<ProcessHandle> processes = new ArrayList<>();
    for (File entry : listEntries(path.toFile())) {
      try {
        long pid = Long.parseLong(Files.readString(entry.toPath().resolve("node.pid")).strip());
        ProcessHandle.of(pid).ifPresent(processes::add);
      } catch (IOException | NumberFormatException e) {
        // Not a node's directory, or the node is starting or has stopped.
      }
    }
    return processes;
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
