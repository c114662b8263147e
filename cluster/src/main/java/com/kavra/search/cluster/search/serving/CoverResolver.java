package com.kavra.search.cluster.search.serving;

import com.google.common.collect.MapMaker;
import com.kavra.search.cluster.search.protocol.PartitionCoverage;
import com.kavra.search.cluster.search.protocol.PartitionSet;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.PartitionTable;
import com.kavra.search.model.PartitionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Decides which of the requested partitions a snapshot may serve (I6). Thread-safe. */
final class CoverResolver {
  /** A cutover has requests before the fence, for the fenced partitions, and after the move. */
  private static final int MAX_CACHED_COUNT = 8;

  /** The newest answers of each table. The reads that share one also share its partition filter. */
  private final Map<PartitionTable, List<CachedResolution>> cache =
      new MapMaker().weakKeys().makeMap();

  /**
   * The answer for one target.
   *
   * @param readable the partitions whose documents are to be read
   * @param wholeShard whether the snapshot holds no document outside {@code readable}
   */
  record Resolution(PartitionSet readable, boolean wholeShard, PartitionCoverage cover) {}

  private record CachedResolution(
      ShardTarget target, int newestGeneration, Resolution resolution) {}

  Resolution resolve(PartitionTable table, ShardTarget target, int newestGeneration) {
    List<CachedResolution> entries = cache.getOrDefault(table, List.of());
    for (CachedResolution cached : entries) {
      if (cached.newestGeneration() == newestGeneration && cached.target().equals(target)) {
        return cached.resolution();
      }
    }
    Resolution resolution = computeResolution(table, target, newestGeneration);
    // Each GET names other partitions, and must not evict what searches request.
    if (resolution.readable().getSize() >= table.getOwnedCount()
        || target.isWarmUp()
        || target.permittedFenceEpoch() != ShardTarget.NO_FENCE
        || !resolution.cover().isComplete()) {
      cache.put(
          table,
          Stream.concat(
                  Stream.of(new CachedResolution(target, newestGeneration, resolution)),
                  entries.stream().limit(MAX_CACHED_COUNT - 1))
              .toList());
    }
    return resolution;
  }

  private static Resolution computeResolution(
      PartitionTable table, ShardTarget target, int newestGeneration) {
    List<PartitionId> readable = new ArrayList<>();
    List<PartitionCoverage.Report> reports = new ArrayList<>();
    List<PartitionId> partitions = target.partitions().toList();
    for (int index = 0; index < partitions.size(); index++) {
      PartitionId partition = partitions.get(index);
      PartitionState state = table.getState(partition);
      boolean isReadable =
          state.phase().isOwned()
              || (target.isWarmUp() && state.phase() == PartitionPhase.IMPORTING)
              || state.isInPhase(PartitionPhase.FENCED, target.computeFenceEpoch(index));
      boolean covered = isReadable || state.phase() == PartitionPhase.RETIRED;
      if (isReadable) {
        readable.add(partition);
      }
      if (!covered || (state.isSealed() && partition.generation() >= newestGeneration)) {
        reports.add(new PartitionCoverage.Report(partition, covered, state));
      }
    }
    boolean wholeShard =
        readable.size() >= table.getOwnedCount() && readable.size() == table.getStoredCount();
    return new Resolution(
        PartitionSet.copyOf(readable),
        wholeShard,
        reports.isEmpty()
            ? PartitionCoverage.COMPLETE
            : new PartitionCoverage(null, List.copyOf(reports), /* isCompact= */ false));
  }
}
