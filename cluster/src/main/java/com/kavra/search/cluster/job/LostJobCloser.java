package com.kavra.search.cluster.job;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.protocol.JobReceipts;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.job.Job;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Closes the jobs that nobody will close, on the shards that this node leads: those whose node was
 * lost before they became tasks, or whose end missed the shard. Confined to the control executor.
 */
public final class LostJobCloser {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  /**
   * The newest such jobs stay open, since a job that cannot reach the controller runs without being
   * a task. This exceeds the tagged jobs of one node in a cluster of three.
   */
  private static final int KEPT_JOB_COUNT = 64;

  private final ShardService shardService;
  private final ClusterMapSource mapSource;
  private final SerialExecutor executor;
  private Map<ShardId, Set<Long>> lastOpenIdsByShard = Map.of();

  private LostJobCloser(
      ShardService shardService, ClusterMapSource mapSource, SerialExecutor executor) {
    this.shardService = shardService;
    this.mapSource = mapSource;
    this.executor = executor;
  }

  /** Starts the periodic checks. Callable on any thread. */
  public static void start(
      ShardService shardService, ClusterMapSource mapSource, SerialExecutor executor) {
    executor.schedule(
        CHECK_INTERVAL, new LostJobCloser(shardService, mapSource, executor)::checkShards);
  }

  private void checkShards() {
    executor.schedule(CHECK_INTERVAL, this::checkShards);
    Map<ShardId, Set<Long>> openIdsByShard = new HashMap<>();
    for (ShardReplica replica : shardService.getReplicas()) {
      if (replica.getGroup().getStatus().isLeader()) {
        List<Long> openIds = replica.getStateMachine().getMetadata().getJobs().getOpenJobIds();
        openIdsByShard.put(replica.getShardId(), Set.copyOf(openIds));
        List<Long> oldIds =
            openIds.stream()
                .filter(lastOpenIdsByShard.getOrDefault(replica.getShardId(), Set.of())::contains)
                .toList();
        if (oldIds.size() > KEPT_JOB_COUNT) {
          // The next check repeats a failed attempt.
          var _ =
              mapSource
                  .confirmLatestMap()
                  .thenAcceptAsync(map -> closeJobs(replica, oldIds, map), executor);
        }
      }
    }
    lastOpenIdsByShard = openIdsByShard;
  }

  private static void closeJobs(ShardReplica replica, List<Long> jobIds, ClusterMap map) {
    List<Long> lostIds =
        jobIds.stream()
            .filter(id -> Optional.ofNullable(map.findJob(id)).filter(Job::isActive).isEmpty())
            .toList();
    for (long jobId : lostIds.subList(0, Math.max(0, lostIds.size() - KEPT_JOB_COUNT))) {
      var _ = replica.appendCommand(new ShardCommand.OpenJob(jobId, JobReceipts.ENDED));
    }
  }
}
