package com.kavra.search.cluster.recovery;

import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ownership.AssignedPartition;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MovePhase;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Builds the records that bring a shard, whose log may end anywhere, in line with the cluster map.
 */
final class ShardRepair {
  private static final int RECOVERY_COUNT_BITS = 10;
  private static final int MAX_RANDOM_SKIP_COUNT = 1 << 29;

  private ShardRepair() {}

  /**
   * A move out of the shard is fenced and then aborted, because its target may have taken over. The
   * target's log then decides, as in any abort (I10).
   */
  static List<ShardCommand> createCommands(
      ClusterMap map, ShardInfo shard, List<ShardCommand> importCommands, RandomGenerator random) {
    List<MoveInfo> moves =
        map.getMoves().stream().filter(move -> move.involvesShard(shard.id())).toList();
    List<ShardCommand> commands = new ArrayList<>();
    commands.add(new ShardCommand.ChangeSchema(map.getNewestDefinition(shard.indexId()).schema()));
    commands.add(
        new ShardCommand.ResetPartitions(
            AssignedPartition.listForShard(map, shard),
            moves.stream().map(ShardRepair::getMoveId).toList()));
    for (MoveInfo move : moves) {
      if (move.source().equals(shard.id())) {
        commands.add(
            new ShardCommand.BeginMove(
                getMoveId(move), ShardLocation.of(map.getShard(move.target()))));
        commands.add(new ShardCommand.Fence(getMoveId(move)));
        commands.add(new ShardCommand.RequestAbort(getMoveId(move)));
      }
    }
    commands.addAll(importCommands);
    // A recovered map may have lost the shard's earlier recoveries, but has a new lineage.
    commands.add(
        new ShardCommand.ResumeShard(
            (ClusterMap.getLineage(map.getVersion()) << RECOVERY_COUNT_BITS)
                + shard.membership().getRecoveryCount()
                + 1,
            random.nextInt(MAX_RANDOM_SKIP_COUNT)));
    if (map.isBeingDeleted(shard.indexId())) {
      commands.add(new ShardCommand.DeleteIndex());
    }
    return commands;
  }

  /**
   * Aborts the moves into {@code shardId} from shards with a majority, and returns {@code map} with
   * those recorded that their source has completed. The shard may have lost their activation.
   */
  static CompletableFuture<ClusterMap> settleIncomingMoves(
      ClusterMap map, ShardId shardId, Set<ShardId> lostShards, ShardClient shardClient) {
    return Futures.collectAll(
            map.getMoves().stream()
                .filter(
                    move -> move.target().equals(shardId) && !lostShards.contains(move.source()))
                .map(
                    move ->
                        shardClient
                            .abortMove(map.getShard(move.source()), getMoveId(move))
                            .thenApply(
                                status ->
                                    status.phase() == MovePhase.COMPLETED
                                        ? List.<MapChange>of(
                                            new MapChange.AssignPartition(
                                                move.indexId(), move.partition(), shardId),
                                            new MapChange.RemoveMove(move.id()))
                                        : List.<MapChange>of()))
                .toList())
        .thenApply(changes -> map.applyChanges(changes.stream().flatMap(List::stream).toList()));
  }

  static MoveId getMoveId(MoveInfo move) {
    return new MoveId(move.partition(), move.id());
  }
}
