package com.kavra.search.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.cluster.node.SerialExecutorFactory;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.replication.raft.RaftLogFactory;
import com.kavra.search.replication.raft.RaftSettings;
import com.kavra.search.replication.ratis.RatisLogFactory;
import com.kavra.search.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The values of {@code replication.log}. Every node of a cluster uses the same one, and cannot
 * change it.
 */
public enum LogLibrary {
  /** The Raft log that the simulation runs. */
  BUILTIN,

  /**
   * Apache Ratis, which has years of production use behind it. It is off because it needs twice the
   * CPU time for each entry and about ten threads for each group. Turn it on where that record
   * matters more, with few shards on a node. See journal/replication-library.md.
   */
  RATIS;

  static final LogLibrary DEFAULT = BUILTIN;

  private static final String MARKER_FILE_NAME = "replication-log";

  /** Refuses a directory of the other library, whose logs this one would take for empty. */
  void claimDirectory(Path dataDirectory) throws IOException {
    Path marker = dataDirectory.resolve(MARKER_FILE_NAME);
    String value = name().toLowerCase(Locale.ROOT);
    if (!Files.exists(marker)) {
      DurableFiles.writeAtomically(marker, value.getBytes(UTF_8));
    }
    String storedValue = new String(Files.readAllBytes(marker), UTF_8);
    boolean isOtherLibrary =
        !storedValue.equals(value)
            && Arrays.stream(values())
                .anyMatch(other -> other.name().equalsIgnoreCase(storedValue));
    checkArgument(
        !isOtherLibrary,
        "replication.log is [%s], but data.directory [%s] was written with [%s]",
        value,
        dataDirectory,
        storedValue);
  }

  LogFactory createLogFactory(
      Transport transport,
      SerialExecutorFactory executors,
      Executor fileExecutor,
      RandomGenerator random) {
    return switch (this) {
      case RATIS -> new RatisLogFactory(transport);
      case BUILTIN ->
          new RaftLogFactory(
              transport,
              executors.createExecutor("raft-timer"),
              fileExecutor,
              random.nextLong(),
              RaftSettings.DEFAULT);
    };
  }
}
