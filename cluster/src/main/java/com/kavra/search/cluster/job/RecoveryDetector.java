package com.kavra.search.cluster.job;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.model.job.JobPlan;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Notices that a shard of a job's indices was recovered after the job's start. A recovery cancels
 * only the jobs in the cluster map, and gives each node its map before it ends. Confined to the job
 * executor.
 */
final class RecoveryDetector {
  private final ClusterMap startMap;
  private final Set<IndexId> indexIds;
  private ClusterMap checkedMap;
  private boolean hasRecovery;

  RecoveryDetector(ClusterMap startMap, JobPlan plan) {
    this.startMap = startMap;
    checkedMap = startMap;
    indexIds =
        Stream.concat(plan.sources().stream(), Stream.ofNullable(plan.destination()))
            .map(JobIndex::id)
            .collect(Collectors.toSet());
  }

  /** Returns whether {@code map}, or one that was passed earlier, shows such a recovery. */
  boolean detectRecovery(ClusterMap map) {
    if (!hasRecovery && map.getVersion() > checkedMap.getVersion()) {
      checkedMap = map;
      hasRecovery =
          map.getShards().stream()
              .filter(shard -> indexIds.contains(shard.indexId()))
              .anyMatch(this::isRecovered);
    }
    return hasRecovery;
  }

  private boolean isRecovered(ShardInfo shard) {
    ShardInfo atStart = startMap.findShard(shard.id());
    return shard.membership().getRecoveryCount()
        > (atStart == null ? 0 : atStart.membership().getRecoveryCount());
  }
}
