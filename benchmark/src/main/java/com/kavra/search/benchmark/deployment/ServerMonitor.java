package com.kavra.search.benchmark.deployment;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Samples the nodes' resource use from its creation until it finishes. Confined to one thread. */
public final class ServerMonitor {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /** Keeps the monitor's own requests negligible on a large local cluster. */
  private static final int MAX_STATISTICS_NODE_COUNT = 6;

  private final ResourceSampler resources;
  private final boolean samplesEveryUrl;
  private final List<StatisticsSampler> samplers;

  private final List<Long> segmentCounts = new ArrayList<>();
  private final List<Long> bufferedDocuments = new ArrayList<>();

  private final long firstSampleNanos;
  private long lastSampleNanos;

  /**
   * Monitors the processes of {@code directory} or, if there are none, the nodes at {@code urls}.
   */
  public ServerMonitor(@Nullable ClusterDirectory directory, List<URI> urls, SearchSystem system) {
    boolean isLocal = directory != null && !directory.findNodeProcesses().isEmpty();
    this.resources =
        isLocal ? new ProcessSampler(requireNonNull(directory)) : this::sumReportedResources;
    int nodeCount = isLocal ? MAX_STATISTICS_NODE_COUNT : urls.size();
    this.samplers =
        urls.stream()
            .limit(system == SearchSystem.KAVRA ? nodeCount : 0)
            .map(StatisticsSampler::new)
            .toList();
    this.samplesEveryUrl = samplers.size() == urls.size();
    takeSample();
    firstSampleNanos = lastSampleNanos;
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
    ResourceSampler.Totals totals = resources.getTotals();
    return new ServerUsage(
        (lastSampleNanos - firstSampleNanos) / 1e9,
        totals.cpuNanos() / 1e9,
        totals.residentBytes(),
        totals.anonymousBytes(),
        totals.diskBytes(),
        samplesEveryUrl ? sumOverNodes(StatisticsSampler::getShardCpuNanos) / 1e9 : 0,
        List.copyOf(bufferedDocuments),
        List.copyOf(segmentCounts));
  }

  private void takeSample() {
    lastSampleNanos = System.nanoTime();
    resources.takeSample();
    if (!samplers.isEmpty()) {
      samplers.forEach(StatisticsSampler::takeSample);
      bufferedDocuments.add(sumOverNodes(node -> node.sumOverReplicas("buffered_documents")));
      segmentCounts.add(sumOverNodes(node -> node.sumOverReplicas("segments")));
    }
  }

  private ResourceSampler.Totals sumReportedResources() {
    return new ResourceSampler.Totals(
        sumOverNodes(StatisticsSampler::getCpuNanos),
        sumOverNodes(StatisticsSampler::getResidentBytes),
        /* anonymousBytes= */ 0,
        sumOverNodes(node -> node.sumOverReplicas("disk_bytes")));
  }

  private long sumOverNodes(ToLongFunction<StatisticsSampler> figure) {
    return samplers.stream().mapToLong(figure).sum();
  }
}
