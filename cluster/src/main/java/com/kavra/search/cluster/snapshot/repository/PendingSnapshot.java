package com.kavra.search.cluster.snapshot.repository;

import com.kavra.search.cluster.snapshot.store.BlobInfo;
import com.kavra.search.model.cluster.ClusterMap;
import java.time.Duration;
import java.util.List;

/**
 * A snapshot that has a directory in {@code kavra-pending}.
 *
 * @param isOwn whether the cluster that listed it has made an attempt at it
 * @param modifiedEpochMillis the last modification of any of its files
 */
public record PendingSnapshot(String id, boolean isOwn, long modifiedEpochMillis) {
  /** Far above any difference between the clocks of a node and of the file server. */
  private static final Duration FOREIGN_IDLE_TIMEOUT = Duration.ofDays(1);

  /** Returns whether no job works on it. {@code map} must have been confirmed after the listing. */
  public boolean isAbandoned(ClusterMap map, long nowEpochMillis) {
    return !map.isSnapshotJobActive(id)
        && (isOwn
            || map.findSnapshotJob(id) != null
            || nowEpochMillis - modifiedEpochMillis > FOREIGN_IDLE_TIMEOUT.toMillis());
  }

  /** Returns this snapshot with a modification time that also covers {@code blobs}. */
  PendingSnapshot withModifications(List<BlobInfo> blobs) {
    return new PendingSnapshot(
        id,
        isOwn,
        blobs.stream()
            .mapToLong(BlobInfo::modifiedEpochMillis)
            .reduce(modifiedEpochMillis, Math::max));
  }
}
