package com.kavra.search.cluster.shard;

import com.kavra.search.cluster.shard.ownership.PartitionTable;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import java.time.Duration;

/**
 * The periodic work of one replica. On the leader it logs the expiry of tombstones and of idle
 * write sessions, so that no replica decides either by its own clock. On every replica it writes a
 * checkpoint after a move, which frees the files that the move left. Confined to the writer thread.
 */
final class ShardMaintenance {
  /** Lets a burst of moves share one checkpoint. */
  private static final Duration CHECKPOINT_DELAY = Duration.ofSeconds(20);

  private final ShardReplica replica;
  private final ShardSettings settings;
  private PartitionTable observedPartitions;
  private boolean isCheckpointScheduled;

  ShardMaintenance(ShardReplica replica, ShardSettings settings) {
    this.replica = replica;
    this.settings = settings;
    observedPartitions = replica.getStateMachine().getMetadata().getPartitions();
  }

  void start() {
    replica.getStateMachine().addListener(this::scheduleCheckpointAfterMove);
    scheduleTombstoneExpiry();
    scheduleSessionExpiry();
  }

  private void scheduleTombstoneExpiry() {
    replica.scheduleWhileOpen(
        settings.tombstoneRetention().dividedBy(4),
        () -> {
          if (replica.getGroup().getStatus().isLeader() && hasTombstones()) {
            long limitMillis =
                replica.getWriterExecutor().getEpochMillis()
                    - settings.tombstoneRetention().toMillis();
            var _ = replica.appendCommand(new ShardCommand.ExpireTombstones(limitMillis));
          }
          scheduleTombstoneExpiry();
        });
  }

  private void scheduleSessionExpiry() {
    long startIndex = replica.getGroup().getAppliedIndex();
    replica.scheduleWhileOpen(
        settings.sessionIdleTimeout(),
        () -> {
          if (replica.getGroup().getStatus().isLeader()
              && replica.getStateMachine().getMetadata().hasSessionIdleSince(startIndex)) {
            var _ = replica.appendCommand(new ShardCommand.ExpireSessions(startIndex));
          }
          scheduleSessionExpiry();
        });
  }

  private void scheduleCheckpointAfterMove() {
    PartitionTable previous = observedPartitions;
    observedPartitions = replica.getStateMachine().getMetadata().getPartitions();
    if (isCheckpointScheduled || observedPartitions.equals(previous)) {
      return;
    }
    if (observedPartitions.getStates().entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue().epoch() > 0
                    && !entry.getValue().equals(previous.getState(entry.getKey())))) {
      isCheckpointScheduled = true;
      replica.scheduleWhileOpen(
          CHECKPOINT_DELAY,
          () -> {
            isCheckpointScheduled = false;
            var _ = replica.getGroup().writeCheckpoint();
          });
    }
  }

  private boolean hasTombstones() {
    return replica.getReport().partitions().values().stream()
        .anyMatch(statistics -> statistics.tombstoneCount() > 0);
  }
}
