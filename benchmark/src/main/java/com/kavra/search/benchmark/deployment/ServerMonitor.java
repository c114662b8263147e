package com.kavra.search.benchmark.deployment;

import com.google.common.base.CharMatcher;
import com.kavra.search.benchmark.http.ClusterClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Samples the nodes' resource use from its creation until it finishes. Confined to one thread. */
public final class ServerMonitor {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STATISTICS_TIMEOUT = Duration.ofMillis(500);

  /** Keeps the monitor's own requests negligible on a large cluster. */
  private static final int MAX_STATISTICS_NODE_COUNT = 6;

  private final ClusterDirectory directory;
  private final ClusterClient client;
  private final List<URI> statisticsUrls;
  private final Map<Long, Duration> cpuByPid = new HashMap<>();
  private final Map<URI, Long> shardCpuNanosByUrl = new HashMap<>();
  private final List<Long> bufferedDocuments = new ArrayList<>();
  private Duration cpu = Duration.ZERO;
  private long shardCpuNanos;
  private long peakResidentBytes;
  private long peakAnonymousBytes;
  private final long firstSampleNanos;
  private long lastSampleNanos;

  public ServerMonitor(ClusterDirectory directory, ClusterClient client, SearchSystem system) {
    this.directory = directory;
    this.client = client;
    int nodeCount = system == SearchSystem.KAVRA ? MAX_STATISTICS_NODE_COUNT : 0;
    this.statisticsUrls = client.getUrls().stream().limit(nodeCount).toList();
    takeSample();
    firstSampleNanos = lastSampleNanos;
    cpu = Duration.ZERO;
  }

  public void sampleIfDue() {
    if (System.nanoTime() - lastSampleNanos >= SAMPLE_INTERVAL.toNanos()) {
      takeSample();
    }
  }

  public ServerUsage finishMonitoring() {
    takeSample();
    boolean coversEveryUrl = statisticsUrls.size() == client.getUrls().size();
    return new ServerUsage(
        (lastSampleNanos - firstSampleNanos) / 1e9,
        cpu.toNanos() / 1e9,
        peakResidentBytes,
        peakAnonymousBytes,
        directory.measureDataBytes(),
        coversEveryUrl ? shardCpuNanos / 1e9 : 0,
        List.copyOf(bufferedDocuments));
  }

  private void takeSample() {
    lastSampleNanos = System.nanoTime();
    sampleProcesses();
    if (!statisticsUrls.isEmpty()) {
      sampleStatistics();
    }
  }

  private void sampleProcesses() {
    long residentBytes = 0;
    long anonymousBytes = 0;
    for (ProcessHandle process : directory.findNodeProcesses()) {
      Duration previous = cpuByPid.getOrDefault(process.pid(), Duration.ZERO);
      Duration current = process.info().totalCpuDuration().orElse(previous);
      cpuByPid.put(process.pid(), current);
      cpu = cpu.plus(current.minus(previous));
      List<String> status = readProcessStatus(process.pid());
      residentBytes += parseBytes(status, "VmRSS:");
      anonymousBytes += parseBytes(status, "RssAnon:");
    }
    peakResidentBytes = Math.max(peakResidentBytes, residentBytes);
    peakAnonymousBytes = Math.max(peakAnonymousBytes, anonymousBytes);
  }

  private void sampleStatistics() {
    long documentCount = 0;
    try {
      for (URI url : statisticsUrls) {
        JsonNode statistics =
            ClusterClient.createNodeClient(url, STATISTICS_TIMEOUT)
                .get("/_kavra/stats")
                .parseJson();
        documentCount += statistics.at("/indexing/buffered_documents").asLong(0);
        long current = statistics.at("/search/shard_cpu_nanos").asLong(0);
        shardCpuNanos += Math.max(0, current - shardCpuNanosByUrl.getOrDefault(url, current));
        shardCpuNanosByUrl.put(url, current);
      }
      bufferedDocuments.add(documentCount);
    } catch (UncheckedIOException _) {
      // A dead or paused node costs one sample. The run reports its failed requests itself.
    }
  }

  private static List<String> readProcessStatus(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status"));
    } catch (IOException e) {
      return List.of(); // The process has exited, or this is not Linux.
    }
  }

  private static long parseBytes(List<String> status, String key) {
    return status.stream()
        .filter(line -> line.startsWith(key))
        .mapToLong(line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) * 1024)
        .sum();
  }
}
