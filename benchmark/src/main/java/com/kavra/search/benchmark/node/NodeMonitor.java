package com.kavra.search.benchmark.node;

import com.google.common.primitives.Longs;
import com.kavra.search.cluster.shard.state.ShardDirectory;
import com.kavra.search.replication.files.DurableFiles;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Observes the measured node from outside, so that it works for any release: through {@code /proc},
 * the JVM's safepoint log, {@code /_kavra/stats} and the data directory. Confined to one thread.
 */
final class NodeMonitor implements Closeable {
  private static final Pattern PAUSE_PATTERN = Pattern.compile("Total: (\\d+) ns");
  private static final Pattern THREAD_NUMBER_PATTERN = Pattern.compile("[-#\\d\\s]+$");

  private final NodeProcess node;
  private final Path checkpointsDirectory;
  private final BufferedReader safepointLog;
  private final Map<Path, Long> cpuNanosByThread = new HashMap<>();
  private Sample previous;

  private record Sample(
      long generatorCpuNanos,
      long bufferedCount,
      int segmentCount,
      long checkpointNumber,
      boolean isMerging) {}

  NodeMonitor(ShardVoters voters) throws IOException {
    node = voters.getNode();
    checkpointsDirectory = voters.getCheckpointsDirectory();
    safepointLog =
        Files.newBufferedReader(node.getDirectory().resolve(ShardVoters.SAFEPOINT_LOG_NAME));
    previous = takeSample();
    measureUsage();
  }

  /**
   * Returns the usage since the last call, which should be a second ago: a flush shows as a smaller
   * write buffer, and a merge as fewer segments than that explains.
   */
  NodeUsage measureUsage() throws IOException {
    Sample current = takeSample();
    int flushCount = current.bufferedCount < previous.bufferedCount ? 1 : 0;
    NodeUsage usage =
        new NodeUsage(
            measurePools(),
            current.generatorCpuNanos - previous.generatorCpuNanos,
            safepointLog
                .lines()
                .flatMap(line -> PAUSE_PATTERN.matcher(line).results())
                .map(match -> Long.valueOf(match.group(1)))
                .toList(),
            flushCount,
            current.segmentCount < previous.segmentCount + flushCount ? 1 : 0,
            current.isMerging ? 1 : 0,
            current.checkpointNumber - previous.checkpointNumber,
            current.segmentCount);
    previous = current;
    return usage;
  }

  @Override
  public void close() throws IOException {
    safepointLog.close();
  }

  private Sample takeSample() {
    JsonNode replica =
        node.getClient().fetchJson("GET", "/_kavra/stats", "").requiredAt("/replicas/0");
    return new Sample(
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
        replica.required("buffered_documents").longValue(),
        replica.required("segments").intValue(),
        ShardDirectory.listNames(checkpointsDirectory).stream()
            .map(Longs::tryParse)
            .filter(Objects::nonNull)
            .reduce(0L, Long::max),
        replica.required("pending_merges").intValue() > 0);
  }

  private Map<String, Long> measurePools() throws IOException {
    Map<String, Long> cpuNanosByPool = new TreeMap<>();
    for (Path thread :
        DurableFiles.listDirectory(
            Path.of("/proc", Long.toString(node.getHandle().pid()), "task"))) {
      String name;
      String counters;
      try {
        name = Files.readString(thread.resolve("comm"));
        counters = Files.readString(thread.resolve("schedstat"));
      } catch (IOException _) {
        continue; // The thread has exited.
      }
      long cpuNanos = Long.parseLong(counters, 0, counters.indexOf(' '), 10);
      long previousNanos = Objects.requireNonNullElse(cpuNanosByThread.put(thread, cpuNanos), 0L);
      cpuNanosByPool.merge(
          THREAD_NUMBER_PATTERN.matcher(name).replaceFirst(""),
          cpuNanos - previousNanos,
          Long::sum);
    }
    return cpuNanosByPool;
  }
}
