package com.kavra.search.cluster.controller;

import com.kavra.search.cluster.snapshot.JobRunner;
import com.kavra.search.model.cluster.AliasState;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.SnapshotJob;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The aliases of the snapshot jobs that store none, as before feature version 5. The node that
 * starts such a job writes them to the repository. If it runs an older release, they are taken from
 * this controller's first map that has the job. Confined to the control executor.
 */
final class SnapshotAliases {
  private final Map<String, List<AliasState>> statesByJobId = new HashMap<>();

  void recordNewJobs(ClusterMap map) {
    statesByJobId.keySet().removeIf(jobId -> !map.isSnapshotJobActive(jobId));
    for (SnapshotJob job : map.getSnapshotJobs()) {
      if (job.isActive()
          && job.task() instanceof SnapshotJob.Create create
          && create.aliasStates().isEmpty()
          && create.indexIds().stream().allMatch(indexId -> map.findIndex(indexId) != null)) {
        statesByJobId.computeIfAbsent(
            job.id(),
            _ -> create.indexIds().stream().map(map::getIndex).map(AliasState::fromIndex).toList());
      }
    }
  }

  /** Returns {@code job} with the stored or the recorded aliases, if there are any. */
  CompletableFuture<SnapshotJob> addAliases(SnapshotJob job, JobRunner runner) {
    if (!(job.task() instanceof SnapshotJob.Create create) || !create.aliasStates().isEmpty()) {
      return CompletableFuture.completedFuture(job);
    }
    List<AliasState> recorded = statesByJobId.getOrDefault(job.id(), List.of());
    return runner
        .readAliasStates(job)
        .thenApply(
            stored ->
                job.withTask(
                    new SnapshotJob.Create(
                        create.indexIds(),
                        create.indexNames(),
                        create.metadata(),
                        stored.isEmpty() ? recorded : stored)));
  }
}
