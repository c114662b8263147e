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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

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

  /** Ends those too, since their receipts can prevent a move. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(10);

  private final ShardService shardService;
  private final ClusterMapSource mapSource;
  private final SerialExecutor executor;
  private Map<ShardId, Map<Long, Activity>> activitiesByShard = Map.of();

  /** {@code idleTime} is the time for which this leader has seen no write of the job. */
  private record Activity(long writeCount, Duration idleTime) {}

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
    Map<ShardId, Map<Long, Activity>> nextActivities = new HashMap<>();
    for (ShardReplica replica : shardService.getReplicas()) {
      if (replica.getGroup().getStatus().isLeader()) {
        Map<Long, Activity> activities = measureActivities(replica);
        nextActivities.put(replica.getShardId(), activities);
        if (!selectLostJobs(activities, mapSource.getMap()).isEmpty()) {
          // The next check repeats a failed attempt.
          var _ =
              mapSource
                  .confirmLatestMap()
                  .thenAcceptAsync(
                      map -> closeJobs(replica, selectLostJobs(activities, map)), executor);
        }
      }
    }
    activitiesByShard = nextActivities;
  }

  /** Returns the open jobs of {@code replica}, oldest first. */
  private Map<Long, Activity> measureActivities(ShardReplica replica) {
    Map<Long, Activity> previous = activitiesByShard.getOrDefault(replica.getShardId(), Map.of());
    Map<Long, Activity> activities = new LinkedHashMap<>();
    replica
        .getStateMachine()
        .getMetadata()
        .getJobs()
        .getOpenJobWriteCounts()
        .forEach(
            (jobId, writeCount) -> {
              Activity last = previous.get(jobId);
              activities.put(
                  jobId,
                  new Activity(
                      writeCount,
                      last != null && last.writeCount() == writeCount
                          ? last.idleTime().plus(CHECK_INTERVAL)
                          : Duration.ZERO));
            });
    return activities;
  }

  private static List<Long> selectLostJobs(Map<Long, Activity> activities, ClusterMap map) {
    List<Map.Entry<Long, Activity>> candidates =
        activities.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue().idleTime().isPositive()
                        && Optional.ofNullable(map.findJob(entry.getKey()))
                            .filter(Job::isActive)
                            .isEmpty())
            .toList();
    return IntStream.range(0, candidates.size())
        .filter(
            index ->
                index < candidates.size() - KEPT_JOB_COUNT
                    || candidates.get(index).getValue().idleTime().compareTo(MAX_IDLE_TIME) >= 0)
        .mapToObj(index -> candidates.get(index).getKey())
        .toList();
  }

  private static void closeJobs(ShardReplica replica, List<Long> jobIds) {
    for (long jobId : jobIds) {
      var _ = replica.appendCommand(new ShardCommand.OpenJob(jobId, JobReceipts.ENDED));
    }
  }
}
