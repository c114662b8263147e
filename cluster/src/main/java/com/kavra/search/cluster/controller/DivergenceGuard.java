package com.kavra.search.cluster.controller;

import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobState;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a live reindex from replacing an index whose copies differ without a majority. It would
 * keep the content of an arbitrary copy, and delete the others. Confined to the control executor.
 */
record DivergenceGuard(ControllerContext context) {
  private static final Logger LOGGER = LoggerFactory.getLogger(DivergenceGuard.class);

  /**
   * Throws a 409 if the copies of a shard of {@code indexId} differ, or a 503 if that is unknown.
   */
  void checkCopiesAgree(ClusterMap map, IndexId indexId) {
    for (ShardInfo shard : map.getShards(indexId)) {
      checkCopiesAgree(shard);
      if (shard.state() != ShardState.CREATING
          && shard.getVoters().stream()
              .allMatch(
                  voter ->
                      context.reports().findReport(voter, ShardService.toGroupId(shard.id()))
                          == null)) {
        throw ErrorType.UNAVAILABLE.createException(
            "the controller has no report of shard [%s] yet", shard.id());
      }
    }
  }

  /** Throws a 409 if the copies of {@code shard} are known to differ. */
  void checkCopiesAgree(ShardInfo shard) {
    if (context.reports().isDivergent(shard)) {
      throw ErrorType.VERSION_CONFLICT.createException(
          "the copies of shard [%s] differ, and no majority agrees; see GET /_kavra/comparisons",
          shard.id());
    }
  }

  /** A task may have read the wrong copy, even if an operator removes that before the swap. */
  void cancelLiveReindexes(ClusterMap map) {
    for (Job job : map.getJobs()) {
      if (needsCancellation(map, job)) {
        context
            .tasks()
            .startTask(
                "cancel task " + job.id(),
                () -> {
                  LOGGER.warn(
                      "Cancelling task [{}], because the copies of a shard differ: {}",
                      job.getTaskId(),
                      job.description());
                  return context
                      .committer()
                      .commitChanges(current -> planCancellation(current, job.id()));
                });
      }
    }
  }

  private List<MapChange> planCancellation(ClusterMap map, long jobId) {
    Job job = map.findJob(jobId);
    return job != null && needsCancellation(map, job)
        ? JobPlanner.planCancellation(map, jobId)
        : List.of();
  }

  private boolean needsCancellation(ClusterMap map, Job job) {
    return job.isActive()
        && !job.state().isCancelled()
        && job.state().cutover() != JobState.Cutover.SWAPPING
        && JobPlanner.listLiveIndices(job).stream()
            .flatMap(indexId -> map.getShards(indexId).stream())
            .anyMatch(context.reports()::isDivergent);
  }
}
