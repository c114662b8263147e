package com.kavra.search.cluster.snapshot.repository;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The states of a repository's snapshots. Each transition is atomic, whichever processes attempt it
 * at once. Every method blocks.
 *
 * <pre>
 * absent   -> pending    beginAttempt
 * pending  -> finished   SnapshotAttempt.commitSnapshot
 * pending  -> aborted    abortSnapshot
 * finished -> absent     deleteSnapshots
 * </pre>
 */
sealed interface SnapshotCatalog permits FileCatalog, S3Catalog {
  /** Creates the repository unless it exists. */
  void createRepository() throws IOException;

  /** Returns a path that exists in every repository. */
  String getRootMarkerPath();

  /** Returns the sorted ids of the snapshots that may hold pins, which a finished one may too. */
  List<String> listPendingIds() throws IOException;

  PendingSnapshot readPendingSnapshot(String snapshotId, long clusterId) throws IOException;

  /** Returns the ids in sorted order. */
  List<String> listFinishedIds() throws IOException;

  /** Returns whether the snapshot is committed and not deleted. An I/O error is no absence. */
  boolean isFinished(String snapshotId) throws IOException;

  /** Makes the commits of interrupted attempts durable. */
  void syncCommits() throws IOException;

  /** Returns a time on the store's clock after the snapshot's last upload, or 0 if it is absent. */
  long readCommitEpochMillis(String snapshotId) throws IOException;

  /** Throws {@code CorruptStateException} if the summary is damaged or was deleted. */
  SnapshotSummary readSummary(String snapshotId) throws IOException;

  /** Throws {@code CorruptStateException} if the content is damaged or was deleted. */
  SnapshotContent readContent(String snapshotId) throws IOException;

  /** Starts or resumes a snapshot. Returns null if that was aborted. */
  @Nullable SnapshotAttempt beginAttempt(String snapshotId, long clusterId) throws IOException;

  /** Removes the snapshot's pins, after ensuring that it has finished or never will. */
  void abortSnapshot(String snapshotId) throws IOException;

  /** Deletes those of the snapshots that have finished, but not their blobs. */
  void deleteSnapshots(List<String> snapshotIds) throws IOException;
}
