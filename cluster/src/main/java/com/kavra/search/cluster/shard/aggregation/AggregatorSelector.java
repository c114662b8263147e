package com.kavra.search.cluster.shard.aggregation;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects one coordinator's aggregator for each shard.
 *
 * <p>The aggregators form a grid. A row serves up to eight shards of an index, and a column up to
 * 64 coordinators. A bulk request so costs one message for each row, and a leader receives one from
 * each column in a tick. Coordinators derive the same grid from the map, and the same substitute
 * for an aggregator that fails or is slow. Where they disagree, leaders only receive more messages.
 *
 * <p>Not thread-safe.
 */
final class AggregatorSelector {
  private static final int SHARDS_PER_ROW = 8;
  private static final int COORDINATORS_PER_COLUMN = 64;
  private static final int MAX_CANDIDATE_COUNT = 4;
  private static final long EXCLUSION_NANOS = Duration.ofSeconds(30).toNanos();

  /** An aggregator is slow at twice the transit time of the fastest one, plus this margin. */
  private static final long TRANSIT_MARGIN_NANOS = Duration.ofMillis(2).toNanos();

  /** Limits the effect of a single pause. */
  private static final long MAX_TRANSIT_SAMPLE_NANOS = Duration.ofMillis(40).toNanos();

  private static final long MAX_SAMPLE_AGE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int SMOOTHING_SAMPLE_COUNT = 32;

  /** {@code stride} is the number of cells in the grid of the shard's index. */
  private record Cell(int index, int stride) {}

  /** The smoothed time that a request and its response spend outside the aggregator. */
  private static final class TransitTime {
    long meanNanos;
    long lastSampleNanos;
    int sampleCount;
  }

  private final NodeId localNode;
  private final Map<ShardId, Cell> cellsByShard = new HashMap<>();
  private final Map<NodeId, Long> exclusionEndNanosByNode = new HashMap<>();
  private final Map<NodeId, TransitTime> transitTimesByNode = new HashMap<>();
  private ClusterMap map = ClusterMap.EMPTY;

  /** In descending order, because the coordinators of searches are taken in ascending order. */
  private List<NodeId> nodes = List.of();

  AggregatorSelector(NodeId localNode) {
    this.localNode = localNode;
  }

  /** Returns null if the map lacks the shard, or no candidate is usable. */
  @Nullable NodeId selectAggregator(ClusterMap currentMap, ShardId shardId, long nowNanos) {
    updateMap(currentMap);
    ShardInfo shard = map.findShard(shardId);
    if (shard == null || nodes.isEmpty()) {
      return null;
    }
    Cell cell = cellsByShard.computeIfAbsent(shardId, _ -> computeCell(shard));
    for (int i = 0; i < MAX_CANDIDATE_COUNT; i++) {
      NodeId node = nodes.get((cell.index + i * cell.stride) % nodes.size());
      if (map.isReachable(node)
          && nowNanos - exclusionEndNanosByNode.getOrDefault(node, nowNanos) >= 0) {
        return node;
      }
    }
    return null;
  }

  void excludeAggregator(NodeId node, long nowNanos) {
    exclusionEndNanosByNode.put(node, nowNanos + EXCLUSION_NANOS);
    transitTimesByNode.remove(node);
  }

  /** Excludes {@code node} if it is much slower than another aggregator. */
  void recordTransitTime(NodeId node, long transitNanos, long nowNanos) {
    if (node.equals(localNode)) {
      return;
    }
    TransitTime time = transitTimesByNode.computeIfAbsent(node, _ -> new TransitTime());
    time.sampleCount = Math.min(time.sampleCount + 1, SMOOTHING_SAMPLE_COUNT);
    time.meanNanos +=
        (Math.min(transitNanos, MAX_TRANSIT_SAMPLE_NANOS) - time.meanNanos) / time.sampleCount;
    time.lastSampleNanos = nowNanos;
    if (time.sampleCount == SMOOTHING_SAMPLE_COUNT
        && transitTimesByNode.values().stream()
            .anyMatch(
                other ->
                    other.sampleCount == SMOOTHING_SAMPLE_COUNT
                        && nowNanos - other.lastSampleNanos < MAX_SAMPLE_AGE_NANOS
                        && time.meanNanos > 2 * other.meanNanos + TRANSIT_MARGIN_NANOS)) {
      excludeAggregator(node, nowNanos);
    }
  }

  private void updateMap(ClusterMap currentMap) {
    if (currentMap.getVersion() == map.getVersion()) {
      return;
    }
    map = currentMap;
    nodes =
        map.getNodes().stream()
            .filter(node -> node.state() == NodeState.ACTIVE)
            .map(NodeInfo::id)
            .sorted(Comparator.reverseOrder())
            .toList();
    cellsByShard.clear();
    exclusionEndNanosByNode.keySet().removeIf(node -> map.findNode(node) == null);
    transitTimesByNode.keySet().removeIf(node -> map.findNode(node) == null);
  }

  private Cell computeCell(ShardInfo shard) {
    List<ShardId> shardIds = map.getShards(shard.indexId()).stream().map(ShardInfo::id).toList();
    int rowCount = Math.ceilDiv(shardIds.size(), SHARDS_PER_ROW);
    int columnCount = Math.ceilDiv(nodes.size(), COORDINATORS_PER_COLUMN);
    int row = shardIds.indexOf(shard.id()) % rowCount;
    int column = Math.floorMod(nodes.indexOf(localNode), columnCount);
    return new Cell(row * columnCount + column, rowCount * columnCount);
  }
}
