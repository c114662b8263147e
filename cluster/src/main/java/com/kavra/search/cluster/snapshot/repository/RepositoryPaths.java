package com.kavra.search.cluster.snapshot.repository;

/**
 * The layout of a repository.
 *
 * <pre>
 * kavra-blobs/ID/KEY   immutable file contents, written by the snapshot ID
 * kavra-pending/ID/    a running snapshot: an entry for each controller's attempt, and an empty
 *                      pin for each blob that it shares
 * kavra-snapshots/ID   its summary and content, in the form of the {@link SnapshotCatalog}
 * kavra-aborted/ID     empty; the snapshot was discarded unfinished, and cannot begin again
 * </pre>
 */
final class RepositoryPaths {
  static final String BLOBS = "kavra-blobs";
  static final String PENDING = "kavra-pending";
  static final String SNAPSHOTS = "kavra-snapshots";
  static final String ABORTED = "kavra-aborted";

  private RepositoryPaths() {}

  static String joinPath(String... segments) {
    return String.join("/", segments);
  }

  static String getBlobPath(StoredFile file) {
    return joinPath(BLOBS, file.uploaderId(), file.key());
  }

  /** Returns the marker by which a running snapshot keeps a shared blob from deletion. */
  static String getPinPath(String snapshotId, StoredFile file) {
    return joinPath(PENDING, snapshotId, file.uploaderId() + "@" + file.key());
  }

  static String getPinnedBlobPath(String pinPath) {
    return joinPath(BLOBS, pinPath.substring(pinPath.lastIndexOf('/') + 1).replace('@', '/'));
  }

  /** Returns the start of the path of every attempt that a cluster makes at a snapshot. */
  static String getAttemptPrefix(String snapshotId, long clusterId) {
    return joinPath(PENDING, snapshotId, "attempt-" + clusterId + "-");
  }

  /** Returns the {@code ID} in a path of the layout. */
  static String getSnapshotId(String path) {
    return path.split("/", -1)[1];
  }
}
