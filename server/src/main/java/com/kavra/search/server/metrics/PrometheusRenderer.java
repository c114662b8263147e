package com.kavra.search.server.metrics;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.kavra.search.cluster.NodeRelease;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.scheduler.DurationHistogram;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.server.http.CallerCounts;
import com.kavra.search.server.metrics.NodeStatistics.Cache;
import com.kavra.search.server.metrics.NodeStatistics.Histogram;
import com.kavra.search.server.metrics.NodeStatistics.Replica;
import com.kavra.search.server.metrics.NodeStatistics.SearchClassUsage;
import com.kavra.search.transport.MessageCounts;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Writes {@link NodeStatistics} in the Prometheus text format. An instance renders once. */
final class PrometheusRenderer {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final double[] BUCKET_BOUNDS_SECONDS =
      IntStream.range(0, DurationHistogram.BUCKET_COUNT)
          .mapToDouble(DurationHistogram::getUpperBoundSeconds)
          .toArray();

  private final List<MetricSnapshot> metrics = new ArrayList<>();

  private PrometheusRenderer() {}

  static byte[] render(ClusterMap map, NodeStatistics statistics, ResourceUsage resources) {
    PrometheusRenderer renderer = new PrometheusRenderer();
    renderer.addProcess(statistics.process());
    renderer.addSearchClasses(statistics.search().classes());
    renderer.addReads(statistics.search());
    renderer.addNode(statistics);
    renderer.addVersions(map);
    renderer.addResources(resources);
    renderer.addPhases(resources.phaseTimes());
    renderer.addMessages(resources.messageCounts());
    renderer.addCallers(resources.callerCounts());
    renderer.addReplicas(statistics.replicas());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(renderer.metrics));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private void addVersions(ClusterMap map) {
    new Family<>(
            "kavra_node_",
            Map.of(Labels.of("release", NodeRelease.LOCAL.name()), NodeRelease.LOCAL))
        .addGauge(
            "max_feature_version",
            "Newest version of this release",
            NodeRelease::maxFeatureVersion);
    new Family<>("kavra_cluster_", Map.of(Labels.EMPTY, map))
        .addGauge(
            "feature_version", "Version in use", cluster -> cluster.getFeatureVersion().getNumber())
        .addGauge(
            "upgrade_finalized",
            "1 once every index has the newest version",
            cluster -> cluster.isUpgradeFinalized() ? 1 : 0);
  }

  private void addProcess(NodeStatistics.ProcessUsage process) {
    new Family<>("process_", Map.of(Labels.EMPTY, process))
        .addCounter("cpu_seconds", "CPU time used", usage -> usage.cpuNanos() / 1e9)
        .addGauge("resident_memory_bytes", "Resident memory", usage -> usage.residentBytes());
    new Family<>("kavra_jvm_", Map.of(Labels.EMPTY, process))
        .addGauge("uptime_seconds", "Time since the start", usage -> usage.uptimeMillis() / 1e3)
        .addGauge("heap_used_bytes", "Heap in use", usage -> usage.heapUsedBytes())
        .addGauge("heap_max_bytes", "Heap limit", usage -> usage.heapMaxBytes())
        .addGauge("threads", "Live Java threads", usage -> usage.threadCount())
        .addCounter("gc_seconds", "Time in garbage collection", usage -> usage.gcMillis() / 1e3);
  }

  private void addResources(ResourceUsage resources) {
    new Family<>("", Map.of(Labels.EMPTY, resources))
        .addGauge("process_open_fds", "Open file descriptors", ResourceUsage::openFileCount)
        .addGauge("process_max_fds", "Limit of file descriptors", ResourceUsage::maxFileCount)
        .addGauge(
            "kavra_security_reload_failed",
            "1 if changed API keys or certificates cannot be applied",
            usage -> usage.security().hasReloadFailed() ? 1 : 0)
        .addGauge(
            "kavra_node_capacity",
            "Cores that it recently received, times their speed",
            usage -> usage.capacity().recent())
        .addGauge("kavra_http_connections", "Open connections", ResourceUsage::httpConnectionCount);
    new Family<>(
            "kavra_certificate_", labelValues("file", resources.security().certificateExpiries()))
        .addGauge("expiry_timestamp_seconds", "End of validity", Instant::getEpochSecond);
    new Family<>(
            "kavra_memory_",
            labelValues(
                "account", Maps.uniqueIndex(resources.heap().listAccounts(), HeapAccount::getPath)))
        .addGauge("used_bytes", "Heap of an account and its children", HeapAccount::getUsedBytes)
        .addGauge("limit_bytes", "What the other accounts leave it", HeapAccount::getLimitBytes);
    new Family<>("kavra_point_in_time_", Map.of(Labels.EMPTY, resources.pointsInTime()))
        .addGauge("parts", "Points in time with a part here", usage -> usage.partCount())
        .addGauge("heap_bytes", "Replaced data on the heap", usage -> usage.retainedHeapBytes())
        .addGauge("disk_bytes", "Replaced files", usage -> usage.retainedDiskBytes());
  }

  private void addPhases(PhaseTimes times) {
    Map<Labels, DurationHistogram> series = new LinkedHashMap<>();
    times
        .getHistograms()
        .forEach(
            (phase, histogram) ->
                series.put(Labels.of("phase", phase.name().toLowerCase(Locale.ROOT)), histogram));
    new Family<>("kavra_replication_", series)
        .addHistogram("phase_seconds", "Phases of read barriers and writes", Histogram::copyOf);
  }

  private void addMessages(MessageCounts counts) {
    new Family<>("kavra_transport_", labelValues("type", counts.getCountsByTypeName()))
        .addCounter(
            "messages",
            "Messages sent to other nodes, responses included",
            type -> type.messageCount().sum())
        .addCounter("bytes", "The size of those messages", type -> type.byteCount().sum());
    new Family<>("kavra_transport_", Map.of(Labels.EMPTY, counts))
        .addCounter(
            "socket_writes",
            "Writes to sockets, each with one or more messages",
            MessageCounts::getSocketWriteCount);
  }

  private void addCallers(CallerCounts callers) {
    Map<Labels, CallerCounts.Counts> series = new HashMap<>();
    callers
        .getCounts()
        .forEach(
            (key, counts) ->
                series.put(Labels.of("key", key.keyName(), "index", key.index()), counts));
    new Family<>("kavra_search_caller_", series)
        .addCounter(
            "answered", "Search requests with status 200", counts -> counts.answered().sum())
        .addCounter(
            "rejected", "Search requests with status 429", counts -> counts.rejected().sum())
        .addCounter("failed", "Search requests with another error", counts -> counts.failed().sum())
        .addCounter(
            "duration_seconds",
            "Total time of all those requests",
            counts -> counts.durationNanos().sum() / 1e9);
  }

  private void addSearchClasses(Map<String, SearchClassUsage> classes) {
    new Family<>("kavra_search_", labelValues("class", classes))
        .addHistogram("duration_seconds", "Latency of answered searches", usage -> usage.latency())
        .addCounter("rejected", "Searches refused as busy", usage -> usage.rejected())
        .addCounter("failed", "Searches with 5xx or a timeout", usage -> usage.failed())
        .addCounter("repeated", "Times that shards were searched again", usage -> usage.repeated())
        .addCounter(
            "wrong_guesses",
            "Searches repeated with their true statistics",
            usage -> usage.wrongGuesses())
        .addCounter(
            "with_follow_ups",
            "Searches that sent a follow-up, such as a fetch",
            usage -> usage.withFollowUps())
        .addHistogram("queue_delay_seconds", "Wait for a worker", usage -> usage.queueDelay())
        .addCounter("cpu_seconds", "CPU time of shard tasks", usage -> usage.cpuNanos() / 1e9)
        .addGauge("tasks_queued", "Shard tasks that wait", usage -> usage.queuedTasks())
        .addCounter("tasks_completed", "Shard tasks finished", usage -> usage.completedTasks())
        .addCounter("tasks_rejected", "Shard tasks without room", usage -> usage.rejectedTasks())
        .addCounter("tasks_cancelled", "Shard tasks cancelled", usage -> usage.cancelledTasks())
        .addCounter("tasks_demoted", "Shard tasks that overran", usage -> usage.demotedTasks())
        .addCounter("tasks_deferred", "Shard tasks of a flood", usage -> usage.deferredTasks());
  }

  private void addReads(NodeStatistics.Search search) {
    new Family<>("kavra_read_", Map.of(Labels.EMPTY, search))
        .addCounter("sub_requests", "Sub-requests sent", reads -> reads.subRequests())
        .addCounter("hedges", "Sub-requests sent as a hedge", reads -> reads.hedgedSubRequests())
        .addCounter("failovers", "Shards that a replica did not serve", reads -> reads.failovers())
        .addCounter("redirects", "Replies that named another shard", reads -> reads.redirects())
        .addCounter("frames", "Fan-outs that several searches shared", reads -> reads.frames())
        .addCounter("frame_items", "Searches sent in frames", reads -> reads.frameItems())
        .addCounter(
            "forwarded_searches",
            "Searches passed to another coordinator",
            reads -> reads.forwardedSearches())
        .addCounter(
            "returned_searches",
            "Forwarded searches that this node then coordinated itself",
            reads -> reads.returnedSearches())
        .addCounter(
            "follow_ups",
            "Messages to the snapshots of an earlier reply",
            reads -> reads.followUps())
        .addCounter(
            "deferred_items",
            "Follow-ups for a slow search of a frame",
            reads -> reads.deferredItems())
        .addGauge(
            "open_sub_requests", "Sub-requests being served", reads -> reads.openSubRequests());
    new Family<>("kavra_statistics_", Map.of(Labels.EMPTY, search))
        .addCounter(
            "exact_rounds",
            "Rounds that counted terms on the shards",
            reads -> reads.exactStatisticsRounds());
    new Family<>("kavra_search_cache_", Map.of(Labels.EMPTY, search.cache()))
        .addCounter("hits", "Lookups that found an entry", Cache::hits)
        .addCounter("misses", "Lookups that found none", Cache::misses)
        .addCounter("ranking_hits", "Lookups that found a ranking", Cache::rankingHits)
        .addCounter("ranking_misses", "Lookups that found no ranking", Cache::rankingMisses)
        .addCounter("evictions", "Entries removed for room", Cache::evictions)
        .addGauge("used_bytes", "Size of the entries", Cache::usedBytes);
  }

  private void addNode(NodeStatistics statistics) {
    new Family<>("kavra_request_", Map.of(Labels.EMPTY, statistics.requests()))
        .addGauge("memory_bytes", "Memory that requests hold", usage -> usage.memoryBytes())
        .addGauge("memory_limit_bytes", "Memory budget", usage -> usage.memoryLimitBytes())
        .addCounter("memory_refusals", "Reservations refused", usage -> usage.memoryRefusals())
        .addCounter("overruns", "Steps that lost their worker", usage -> usage.overruns());
    new Family<>("kavra_write_", Map.of(Labels.EMPTY, statistics.writes()))
        .addGauge("pending_bytes", "Size of unanswered writes", writes -> writes.pendingBytes())
        .addCounter("rejected", "Writes refused at admission", writes -> writes.rejected())
        .addCounter("truncated", "Writes that lose a fraction", writes -> writes.truncated())
        .addHistogram("duration_seconds", "Latency of write requests", writes -> writes.latency());
    new Family<>("kavra_write_", labelValues("result", statistics.writes().documentsByResult()))
        .addCounter("documents", "Answered document writes", Long::doubleValue);
    new Family<>("kavra_http_", labelValues("status", statistics.responsesByStatus()))
        .addCounter("responses", "HTTP responses", Long::doubleValue);
    new Family<>("kavra_disk_", Map.of(Labels.EMPTY, statistics.disk()))
        .addGauge("free_bytes", "Free space for the data directory", disk -> disk.freeBytes())
        .addGauge("total_bytes", "Size of its file system", disk -> disk.totalBytes());
    new Family<>("kavra_node_", Map.of(Labels.EMPTY, statistics))
        .addGauge("ready", "1 while /_ready answers 200", node -> node.ready() ? 1 : 0);
    new Family<>("kavra_indexing_", Map.of(Labels.EMPTY, statistics.indexing()))
        .addGauge("paused", "1 while indexing is paused", indexing -> indexing.paused() ? 1 : 0);
    new Family<>("kavra_cluster_", Map.of(Labels.EMPTY, statistics.cluster()))
        .addGauge("map_version", "Version of this node's map", cluster -> cluster.mapVersion())
        .addGauge("nodes", "Members", cluster -> cluster.nodeCount())
        .addGauge("unreachable_nodes", "Silent members", cluster -> cluster.unreachableNodeCount())
        .addGauge("health", "0 green, 1 yellow, 2 red", cluster -> cluster.health().ordinal())
        .addGauge(
            "controller_reachable",
            "1 while a controller answers",
            cluster -> cluster.controllerReachable() ? 1 : 0)
        .addGauge(
            "unavailable_shards",
            "Shards without a majority",
            cluster -> cluster.unavailableShardCount())
        .addGauge(
            "snapshot_jobs",
            "Snapshot jobs that wait or run",
            cluster -> cluster.activeSnapshotJobs())
        .addGauge(
            "snapshot_failure_timestamp_seconds",
            "Start of the newest failed snapshot job",
            cluster -> cluster.lastFailedSnapshotJobMillis() / 1e3)
        .addGauge("moves", "Partition moves in progress", cluster -> cluster.moveCount());
  }

  private void addReplicas(List<Replica> replicas) {
    Map<Labels, Replica> series = new LinkedHashMap<>();
    for (Replica replica : replicas) {
      series.put(Labels.of("index", replica.index(), "shard", "" + replica.shard()), replica);
    }
    new Family<>("kavra_replica_", series)
        .addGauge("leader", "1 on the leader", replica -> replica.leader() ? 1 : 0)
        .addGauge("term", "Election term", Replica::term)
        .addGauge("applied_index", "Last log entry applied", Replica::appliedIndex)
        .addGauge(
            "replication_lag_entries",
            "Lag of the slowest follower",
            Replica::replicationLagEntries)
        .addGauge("documents", "Live documents", Replica::documents)
        .addGauge("buffer_documents", "Documents in the write buffer", Replica::bufferedDocuments)
        .addGauge("buffer_bytes", "Size of the write buffer", Replica::bufferBytes)
        .addGauge(
            "indexing_lag_seconds",
            "Wait of the oldest full chunk",
            replica -> replica.indexingLagMillis() / 1e3)
        .addGauge("segments", "Segments", Replica::segments)
        .addGauge("pending_merges", "Merges that run or are deferred", Replica::pendingMerges)
        .addGauge("disk_bytes", "Size of the segments", Replica::diskBytes);
  }

  private static <T> Map<Labels, T> labelValues(String labelName, Map<?, T> values) {
    Map<Labels, T> series = new LinkedHashMap<>();
    values.forEach(
        (labelValue, value) -> series.put(Labels.of(labelName, labelValue.toString()), value));
    return series;
  }

  /** Metrics that share a name prefix, and have one series for each of the same label sets. */
  private final class Family<T> {
    private final String prefix;
    private final Map<Labels, T> series;

    Family(String prefix, Map<Labels, T> series) {
      this.prefix = prefix;
      this.series = series;
    }

    Family<T> addCounter(String name, String help, ToDoubleFunction<T> getValue) {
      CounterSnapshot.Builder metric = CounterSnapshot.builder().name(prefix + name).help(help);
      series.forEach(
          (labels, source) ->
              metric.dataPoint(
                  CounterDataPointSnapshot.builder()
                      .labels(labels)
                      .value(getValue.applyAsDouble(source))
                      .build()));
      metrics.add(metric.build());
      return this;
    }

    Family<T> addGauge(String name, String help, ToDoubleFunction<T> getValue) {
      GaugeSnapshot.Builder metric = GaugeSnapshot.builder().name(prefix + name).help(help);
      series.forEach(
          (labels, source) ->
              metric.dataPoint(
                  GaugeDataPointSnapshot.builder()
                      .labels(labels)
                      .value(getValue.applyAsDouble(source))
                      .build()));
      metrics.add(metric.build());
      return this;
    }

    Family<T> addHistogram(String name, String help, Function<T, Histogram> getHistogram) {
      HistogramSnapshot.Builder metric = HistogramSnapshot.builder().name(prefix + name).help(help);
      series.forEach(
          (labels, source) -> {
            Histogram histogram = getHistogram.apply(source);
            metric.dataPoint(
                HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(
                        ClassicHistogramBuckets.of(
                            BUCKET_BOUNDS_SECONDS, requireNonNull(histogram.localBuckets())))
                    .sum(histogram.totalNanos() / 1e9)
                    .build());
          });
      metrics.add(metric.build());
      return this;
    }
  }
}
