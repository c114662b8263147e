package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.AliasHistory.JOB_BIT_COUNT;
import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;

import com.kavra.search.cluster.job.JobService;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.simulation.check.JobWriteChecker;
import com.kavra.search.simulation.cluster.ClusterObserver;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Updates by query through {@link ShopFixture#ALIAS}, with a {@link JobWriteChecker} for each
 * index. Each job adds the next power of two, so no sum of earlier ones, which a live reindex may
 * copy in one write, passes for its write.
 */
final class AliasJobs implements ClusterObserver {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final String SCRIPT_PREFIX = "ctx._source.value += ";

  private record Update(IndexId indexId, long increment) {}

  private final ShopFixture shop;
  private final Map<IndexId, JobWriteChecker> checkers = new HashMap<>();
  private final Map<Long, Update> updatesByJobId = new HashMap<>();
  private int updateCount;

  /** A job with a lower increment may have counted writes that a recovery has lost. */
  private long minExactIncrement;

  AliasJobs(ShopFixture shop) {
    this.shop = shop;
    shop.cluster.addObserver(this);
    pollTasks();
  }

  void startUpdate(SimulatedNode node, double requestsPerSecond) {
    if (updateCount < JOB_BIT_COUNT) {
      var _ =
          startJob(node, SCRIPT_PREFIX + (1L << updateCount++), Long.MAX_VALUE, requestsPerSecond);
    }
  }

  /** Runs tasks that change nothing, which evict the ended ones if their retention is tiny. */
  void evictTasks(int emptyTaskCount) {
    var _ = shop.simulator.runUntil(() -> !hasActiveTask(), Duration.ofSeconds(30));
    for (int i = 0; i < emptyTaskCount; i++) {
      CompletableFuture<Job> start =
          startJob(
              shop.client.node(),
              "ctx.op = 'noop'",
              /* maxDocumentCount= */ 1,
              JobState.UNTHROTTLED);
      var _ =
          shop.simulator.runUntil(() -> start.isDone() && !hasActiveTask(), Duration.ofSeconds(1));
    }
  }

  /** Ends the check of the counts of the jobs so far. */
  void recordMajorityLoss() {
    minExactIncrement = 1L << updateCount;
  }

  @Override
  public void onWriteApplied(
      SimulatedNode node,
      ShardId shardId,
      PartitionId partition,
      DocumentState previous,
      DocumentState current) {
    ShardInfo shard = node.getMap().findShard(shardId);
    if (shard != null
        && previous != null
        && !previous.isTombstone()
        && !current.isTombstone()
        && !node.getMap().getExpelledNodes().contains(node.getId())) {
      long previousValue = Listing.readValue(previous.source());
      long value = Listing.readValue(current.source());
      if (value > previousValue && value >> JOB_BIT_COUNT == previousValue >> JOB_BIT_COUNT) {
        getChecker(shard.indexId()).onWriteApplied(node, shardId, partition, previous, current);
      }
    }
  }

  private CompletableFuture<Job> startJob(
      SimulatedNode node, String script, long maxDocumentCount, double requestsPerSecond) {
    JobRequest request =
        new JobRequest(
            new JobAction.Update(ScriptRequest.create(script, Map.of())),
            "{}",
            /* batchSize= */ 5,
            maxDocumentCount,
            /* proceedsAfterConflicts= */ true,
            /* timeoutMillis= */ 2000);
    return node.getClusterNode()
        .getJobService()
        .startJob(
            request,
            () -> ALIAS,
            new JobService.Options(requestsPerSecond, /* waitsForCompletion= */ false));
  }

  private void pollTasks() {
    checkers.values().forEach(JobWriteChecker::checkWrites);
    for (Job job : shop.cluster.getNewestMap().getJobs()) {
      if (!job.isActive()) {
        Update update = updatesByJobId.remove(job.id());
        if (update != null) {
          recordEnd(update, job.state());
        }
      } else if (job.plan().request().action() instanceof JobAction.Update(ScriptRequest script)
          && script.source().startsWith(SCRIPT_PREFIX)) {
        updatesByJobId.put(
            job.id(),
            new Update(
                job.plan().sources().getFirst().id(),
                Long.parseLong(script.source().substring(SCRIPT_PREFIX.length()))));
      }
    }
    shop.simulator.schedule(POLL_INTERVAL, this::pollTasks);
  }

  private void recordEnd(Update update, JobState state) {
    JobWriteChecker checker = getChecker(update.indexId());
    if (update.increment() < minExactIncrement) {
      checker.recordEnd(update.increment(), state);
    } else {
      checker.recordEnd(update.increment(), state, ShopFixture.DOCUMENT_COUNT);
    }
  }

  private JobWriteChecker getChecker(IndexId indexId) {
    return checkers.computeIfAbsent(indexId, _ -> new JobWriteChecker());
  }

  private boolean hasActiveTask() {
    return shop.cluster.getNewestMap().getJobs().stream().anyMatch(Job::isActive);
  }
}
