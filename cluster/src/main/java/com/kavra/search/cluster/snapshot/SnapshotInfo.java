package com.kavra.search.cluster.snapshot;

import com.kavra.search.cluster.snapshot.repository.SnapshotSummary;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that is finished, running or failed.
 *
 * @param summary has no shard count or end time unless {@code state} is {@link State#SUCCESS}
 */
public record SnapshotInfo(
    RepositoryInfo repository, SnapshotSummary summary, State state, @Nullable String failure) {

  /** The states that OpenSearch's API also has. A snapshot is never partial. */
  public enum State {
    IN_PROGRESS,
    SUCCESS,
    FAILED
  }

  /** Returns the snapshots that are running, waiting or failed in {@code map}. */
  public static List<SnapshotInfo> listUnfinished(ClusterMap map) {
    List<SnapshotInfo> snapshots = new ArrayList<>();
    for (SnapshotJob job : map.getSnapshotJobs()) {
      if (job.task() instanceof SnapshotJob.Create create) {
        SnapshotSummary summary =
            new SnapshotSummary(
                job.snapshot(),
                job.id(),
                create.indexNames(),
                0,
                job.startEpochMillis(),
                0,
                create.metadata());
        snapshots.add(
            new SnapshotInfo(
                job.repository(),
                summary,
                job.isActive() ? State.IN_PROGRESS : State.FAILED,
                job.failure()));
      }
    }
    return snapshots;
  }

  static SnapshotInfo ofStoredSummary(RepositoryInfo repository, SnapshotSummary summary) {
    return summary.isDamaged()
        ? new SnapshotInfo(
            repository,
            summary,
            State.FAILED,
            "its summary file is damaged, so it is listed under its uuid; restore or delete it by that name")
        : new SnapshotInfo(repository, summary, State.SUCCESS, null);
  }
}
