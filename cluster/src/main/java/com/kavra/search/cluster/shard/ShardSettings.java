package com.kavra.search.cluster.shard;

import com.kavra.search.cluster.shard.aggregation.AggregationMode;
import java.time.Duration;

/**
 * Limits and periods shared by the shard replicas of one node.
 *
 * @param maxEntryBytes the leader adds no further write batch to a log entry of this size
 * @param pipelineThresholdBytes an entry need not wait for {@code minEntryInterval} once this many
 *     bytes wait for each one that is in flight; journal/write-batching.md has the measurements
 * @param maxQueuedBytes the leader answers 429 when this many bytes wait for a log entry
 * @param maxNodeQueuedBytes the limit of the unanswered batches of all leaders on the node
 * @param minEntryInterval while writes overlap, the shortest time between the starts of two small
 *     entries
 * @param tombstoneRetention far longer than the longest search, which therefore never finds one id
 *     in two generations
 * @param sessionIdleTimeout far longer than a coordinator retries a write
 * @param comparisonInterval the time between two comparisons of replicas that were equal
 */
public record ShardSettings(
    int maxEntryBytes,
    int pipelineThresholdBytes,
    int maxQueuedBytes,
    long maxNodeQueuedBytes,
    Duration minEntryInterval,
    Duration tombstoneRetention,
    Duration sessionIdleTimeout,
    Duration comparisonInterval,
    AggregationMode aggregationMode) {
  public static final ShardSettings DEFAULT =
      new ShardSettings(
          512 << 10,
          32 << 10,
          32 << 20,
          Runtime.getRuntime().maxMemory() / 8,
          Duration.ofMillis(5),
          Duration.ofMinutes(10),
          Duration.ofMinutes(10),
          Duration.ofHours(24),
          AggregationMode.AUTO);

  public ShardSettings withTombstoneRetention(Duration retention) {
    return new ShardSettings(
        maxEntryBytes,
        pipelineThresholdBytes,
        maxQueuedBytes,
        maxNodeQueuedBytes,
        minEntryInterval,
        retention,
        sessionIdleTimeout,
        comparisonInterval,
        aggregationMode);
  }

  public ShardSettings withComparisonInterval(Duration interval) {
    return new ShardSettings(
        maxEntryBytes,
        pipelineThresholdBytes,
        maxQueuedBytes,
        maxNodeQueuedBytes,
        minEntryInterval,
        tombstoneRetention,
        sessionIdleTimeout,
        interval,
        aggregationMode);
  }

  public ShardSettings withAggregationMode(AggregationMode mode) {
    return new ShardSettings(
        maxEntryBytes,
        pipelineThresholdBytes,
        maxQueuedBytes,
        maxNodeQueuedBytes,
        minEntryInterval,
        tombstoneRetention,
        sessionIdleTimeout,
        comparisonInterval,
        mode);
  }
}
