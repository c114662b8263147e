package com.kavra.search.server.metrics;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.kavra.search.cluster.Health;
import com.kavra.search.scheduler.DurationHistogram;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One node's counters and gauges at one moment. Counters are totals since the node started. The
 * component names, in snake case, are the keys of {@code GET /_kavra/stats}.
 */
record NodeStatistics(
    String node,
    boolean ready,
    Disk disk,
    SortedMap<Integer, Long> responsesByStatus,
    ProcessUsage process,
    Requests requests,
    Search search,
    Writes writes,
    Indexing indexing,
    Cluster cluster,
    List<Replica> replicas) {

  /** {@code residentBytes} is 0 where the operating system does not report it. */
  record ProcessUsage(
      long uptimeMillis,
      int coreCount,
      long cpuNanos,
      long residentBytes,
      long heapUsedBytes,
      long heapMaxBytes,
      int threadCount,
      long gcMillis) {}

  /**
   * Reads.
   *
   * @param shardCpuNanos the CPU time of query and fetch tasks on this node's replicas
   * @param classes by the names {@code simple} and {@code expensive}
   * @param statisticsVersions always 0; release 0.5.0 expects it in this message
   */
  record Search(
      long shardCpuNanos,
      Map<String, SearchClassUsage> classes,
      long subRequests,
      long hedgedSubRequests,
      long failovers,
      long redirects,
      // Release 0.5.0 neither sends nor reads these.
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) long frames,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long frameItems,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long followUps,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long deferredItems,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long forwardedSearches,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long returnedSearches,
      int openSubRequests,
      long exactStatisticsRounds,
      long statisticsVersions,
      Cache cache) {}

  /** The first six components count searches that this node coordinated, the rest its tasks. */
  record SearchClassUsage(
      Histogram latency,
      long rejected,
      long failed,
      long repeated,
      // Release 0.5.0 neither sends nor reads these.
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long wrongGuesses,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long withFollowUps,
      Histogram queueDelay,
      long cpuNanos,
      int queuedTasks,
      long completedTasks,
      long rejectedTasks,
      long cancelledTasks,
      long demotedTasks,
      long deferredTasks) {}

  /**
   * {@code buckets} is not cumulative; bucket {@code i} ends at 2<sup>14+i</sup> nanoseconds.
   *
   * @param localBuckets those of {@link DurationHistogram}; null in another node's statistics
   */
  record Histogram(
      long count, long totalNanos, long[] buckets, @JsonIgnore long @Nullable [] localBuckets) {
    static Histogram copyOf(DurationHistogram histogram) {
      long[] localBuckets = histogram.getBucketCounts();
      long[] buckets = new long[localBuckets.length - 1];
      for (int index = 0; index < localBuckets.length; index++) {
        buckets[index > DurationHistogram.TARGET_BUCKET_INDEX ? index - 1 : index] +=
            localBuckets[index];
      }
      return new Histogram(
          LongStream.of(buckets).sum(), histogram.getTotalNanos(), buckets, localBuckets);
    }
  }

  record Cache(
      long hits,
      long misses,
      long rankingHits,
      long rankingMisses,
      long evictions,
      long usedBytes,
      long capacityBytes) {}

  /** {@code overruns} counts the steps that lost their worker because they did not return. */
  record Requests(long memoryBytes, long memoryLimitBytes, long memoryRefusals, long overruns) {}

  /** {@code latency} counts requests, and {@code documentsByResult} their items. */
  record Writes(
      long pendingBytes,
      long rejected,
      // Release 0.3.0 neither sends nor reads it.
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long truncated,
      Histogram latency,
      Map<String, Long> documentsByResult) {}

  /** The file system of the data directory. */
  record Disk(long freeBytes, long totalBytes) {}

  /** Sums over this node's replicas, except that {@code lagMillis} is their maximum. */
  record Indexing(boolean paused, long bufferedDocuments, long bufferBytes, long lagMillis) {}

  /**
   * The cluster as this node sees it.
   *
   * @param lastFailedSnapshotJobMillis when the newest failed job was accepted, or 0
   */
  record Cluster(
      long mapVersion,
      int nodeCount,
      long unreachableNodeCount,
      int moveCount,
      Health health,
      boolean controllerReachable,
      int unavailableShardCount,
      long activeSnapshotJobs,
      long lastFailedSnapshotJobMillis,
      List<String> problems) {}

  /** {@code replicationLagEntries} is how far the slowest follower trails, and 0 on a follower. */
  record Replica(
      String index,
      int shard,
      boolean leader,
      long term,
      long appliedIndex,
      long replicationLagEntries,
      long documents,
      long bufferedDocuments,
      long bufferBytes,
      long indexingLagMillis,
      int segments,
      int pendingMerges,
      long diskBytes) {}
}
