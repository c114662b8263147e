package com.kavra.search.cluster.controller;

import com.kavra.search.model.cluster.AliasState;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.SnapshotJob;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The aliases of the snapshot jobs that store none, as before feature version 5. They are taken
 * from this controller's first map that has the job, so a swap while the job is queued does not
 * change them. Confined to the control executor.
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

  /** Returns {@code job} with the recorded aliases, if there are any. */
  SnapshotJob addAliases(SnapshotJob job) {
    List<AliasState> states = statesByJobId.get(job.id());
    return states != null && job.task() instanceof SnapshotJob.Create create
        ? job.withTask(
            new SnapshotJob.Create(
                create.indexIds(), create.indexNames(), create.metadata(), states))
        : job;
  }
}
