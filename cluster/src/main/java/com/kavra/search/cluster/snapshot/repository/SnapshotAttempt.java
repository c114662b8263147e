package com.kavra.search.cluster.snapshot.repository;

import java.io.IOException;

/** One controller's permission to commit a snapshot. */
@FunctionalInterface
public interface SnapshotAttempt {
  /**
   * Finishes the snapshot atomically and durably, and then removes its pins. Throws if another
   * attempt has finished it, or it was aborted or deleted since this one began. Blocks.
   */
  void commitSnapshot(SnapshotSummary summary, SnapshotContent content) throws IOException;
}
