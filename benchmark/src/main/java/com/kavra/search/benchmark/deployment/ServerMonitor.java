package com.kavra.search.benchmark.deployment;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Samples the nodes' resource use from its creation until it finishes. Confined to one thread. */
public final class ServerMonitor {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /** Keeps the monitor's own requests negligible on a large local cluster. */
  private static final int MAX_STATISTICS_NODE_COUNT = 6;

  private final @Nullable ClusterDirectory localDirectory;
  private final boolean samplesEveryUrl;
  private final List<StatisticsSampler> samplers;
  private final Map<Long, Duration> cpuByPid = new HashMap<>();
  private final List<Long> segmentCounts = new ArrayList<>();
  private final List<Long> bufferedDocuments = new ArrayList<>();
  private Duration cpu = Duration.ZERO;

  private long peakResidentBytes;
  private long peakAnonymousBytes;
  private final long firstSampleNanos;
  private long lastSampleNanos;

  /**
   * Monitors the processes of {@code directory} or, if there are none, the nodes at {@code urls}.
   */
  public ServerMonitor(@Nullable ClusterDirectory directory, List<URI> urls, SearchSystem system) {
    boolean isLocal = directory != null && !directory.findNodeProcesses().isEmpty();
    this.localDirectory = isLocal ? directory : null;
    int nodeCount = isLocal ? MAX_STATISTICS_NODE_COUNT : urls.size();
    this.samplers =
        urls.stream()
            .limit(system == SearchSystem.KAVRA ? nodeCount : 0)
            .map(StatisticsSampler::new)
            .toList();
    this.samplesEveryUrl = samplers.size() == urls.size();
    takeSample();
    firstSampleNanos = lastSampleNanos;
    cpu = Duration.ZERO;
  }

  public void sampleIfDue() {
    if (System.nanoTime() - lastSampleNanos >= SAMPLE_INTERVAL.toNanos()) {
      takeSample();
    }
  }

  /** Takes a sample, and returns whether a node has a merge running or waiting. */
  public boolean hasPendingMerges() {
    takeSample();
    return sumOverNodes(node -> node.sumOverReplicas("pending_merges")) > 0;
  }

  public ServerUsage finishMonitoring() {
    takeSample();
    return new ServerUsage(
        (lastSampleNanos - firstSampleNanos) / 1e9,
        (localDirectory != null ? cpu.toNanos() : sumOverNodes(StatisticsSampler::getCpuNanos))
            / 1e9,
        localDirectory != null
            ? peakResidentBytes
            : sumOverNodes(StatisticsSampler::getResidentBytes),
        peakAnonymousBytes,
        localDirectory != null
            ? localDirectory.measureDataBytes()
            : sumOverNodes(node -> node.sumOverReplicas("disk_bytes")),
        samplesEveryUrl ? sumOverNodes(StatisticsSampler::getShardCpuNanos) / 1e9 : 0,
        List.copyOf(bufferedDocuments),
        List.copyOf(segmentCounts));
  }

  private void takeSample() {
    lastSampleNanos = System.nanoTime();
    if (localDirectory != null) {
      sampleProcesses(localDirectory);
    }
    if (!samplers.isEmpty()) {
      samplers.forEach(StatisticsSampler::takeSample);
      bufferedDocuments.add(sumOverNodes(node -> node.sumOverReplicas("buffered_documents")));
      segmentCounts.add(sumOverNodes(node -> node.sumOverReplicas("segments")));
    }
  }

  private void sampleProcesses(ClusterDirectory directory) {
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

  private long sumOverNodes(ToLongFunction<StatisticsSampler> figure) {
    return samplers.stream().mapToLong(figure).sum();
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
