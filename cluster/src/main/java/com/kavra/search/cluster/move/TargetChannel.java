package com.kavra.search.cluster.move;

import com.kavra.search.cluster.shard.LeaderDirectory;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * What the moves from one source to one target share. Below feature version 6, each move has its
 * own. Confined to the source's writer thread.
 */
final class TargetChannel {
  private static final long MIN_LOG_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  final ShardLocation target;
  final StepBatcher steps;
  final CutoverGroup cutover;

  private final MoveContext context;
  private final SerialExecutor executor;
  private long nextLogNanos;

  TargetChannel(
      ShardReplica source,
      ShardLocation target,
      MoveContext context,
      boolean isShared,
      BooleanSupplier isFenceDelayed) {

    this.target = target;
    this.context = context;
    executor = source.getWriterExecutor();
    nextLogNanos = executor.getMonotonicNanos();
    steps =
        new StepBatcher(
            executor,
            command -> context.shardClient().execute(target, command, CommandResult.class),
            isShared);
    cutover = new CutoverGroup(executor, this::warmUpTarget, isFenceDelayed);
  }

  /** Returns whether a move may log an event. Thousands of moves have the same events at once. */
  boolean tryAcquireLogPermit() {
    long nowNanos = executor.getMonotonicNanos();
    boolean isDue = nowNanos - nextLogNanos >= 0;
    nextLogNanos = isDue ? nowNanos + MIN_LOG_INTERVAL_NANOS : nextLogNanos;
    return isDue;
  }

  private CompletableFuture<Void> warmUpTarget(List<MoveDriver> drivers) {
    return context
        .warmer()
        .warmPartitions(
            locateReplicas(target),
            drivers.stream().map(MoveDriver::getPartition).toList(),
            drivers.stream().mapToLong(MoveDriver::getCopiedBytes).sum());
  }

  private ShardLocation locateReplicas(ShardLocation shard) {
    LeaderDirectory leaders = context.shardClient().getLeaderDirectory();
    return new ShardLocation(
        shard.shardId(), leaders.listReplicas(shard, leaders.findCachedLeader(shard.shardId())));
  }
}
