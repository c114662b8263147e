package com.kavra.search.replication.log;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.LogEnd;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Events of a {@link ReplicatedLog}. Called on any thread; implementations must not block. */
public interface LogListener {
  /** {@code entries} were appended to the local log, and are likely to be committed soon. */
  default void onAppend(List<LogEntry> entries) {}

  /** More entries can be read with {@link ReplicatedLog#readCommitted}. */
  void onCommit();

  /**
   * The leader has changed. The local node is named only once it accepts appends.
   *
   * @param leader null if unknown, or if the local node has stopped leading
   */
  void onLeaderChanged(long term, @Nullable NodeId leader);

  /**
   * The leader no longer has the entries that this member needs.
   *
   * @return a durable local checkpoint at or past {@code minimumIndex}; after a failure the log
   *     asks again
   */
  CompletableFuture<LogCheckpoint> installCheckpoint(long minimumIndex);

  /** Completes when every earlier event has been handled. */
  CompletableFuture<Void> awaitEventsHandled();

  /**
   * Returns false while the node is cold, slow or stopping, or the replica has many committed
   * entries to apply. The member then reports itself unfit to lead.
   */
  default boolean isNodeHealthy() {
    return true;
  }

  /**
   * Returns whether a log that has no other voter may lead, although it cannot be proven current.
   * Called for each attempt, and must not block.
   */
  default boolean mayLeadAlone() {
    return true;
  }

  /** Returns whether {@link #fetchLastPosition} is implemented. The result must not change. */
  default boolean canFetchLastPositions() {
    return false;
  }

  /**
   * Asks {@code voter} for the end of its log. The result is {@link LogEnd#LOST} if that log is
   * lost for good, and a failure if it is unknown.
   */
  default CompletableFuture<LogEnd> fetchLastPosition(NodeId voter) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException());
  }

  /** The log has stopped permanently, for example after a failed write or fsync. */
  void onFailure(Throwable cause);
}
