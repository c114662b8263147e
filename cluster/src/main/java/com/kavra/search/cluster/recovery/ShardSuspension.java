package com.kavra.search.cluster.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.IndexRepair;
import com.kavra.search.cluster.move.RepeatedExport;
import com.kavra.search.cluster.recovery.GroupRecovery.Survivor;
import com.kavra.search.cluster.recovery.RecoveryPlan.LostGroup;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the survivor of each lost shard of one index apply its whole log, and suspends it.
 *
 * <p>A survivor first gets each {@link MissingImport} from the move's source. While that source is
 * unreadable, the survivor is left as it is, and its shard counts as having no copy. Used once, on
 * the control executor.
 */
final class ShardSuspension {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardSuspension.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final GroupRecovery groups;
  private final ShardClient shardClient;
  private final SortedMap<ShardId, LostGroup> lostGroups;
  private final SortedMap<ShardId, PendingShard> pendingShards = new TreeMap<>();

  /** The survivors of the pending and of the suspended shards. */
  private final SortedMap<ShardId, Survivor> survivors = new TreeMap<>();

  private record PendingShard(ShardId id, Survivor survivor, List<IncomingMove> moves) {}

  private record IncomingMove(MoveInfo info, MissingImport missingImport) {}

  ShardSuspension(
      GroupRecovery groups, ShardClient shardClient, SortedMap<ShardId, LostGroup> lostGroups) {
    this.groups = groups;
    this.shardClient = shardClient;
    this.lostGroups = lostGroups;
  }

  /** Returns the survivors of the shards that were suspended. */
  CompletableFuture<SortedMap<ShardId, Survivor>> suspendShards() {
    return groups
        .awaitAll(
            lostGroups.values().stream()
                .filter(group -> !group.candidates().isEmpty() && groups.plan().canForceVoters())
                .map(this::addPendingShard))
        .thenCompose(_ -> suspendPendingShards())
        .thenApply(_ -> survivors);
  }

  private CompletableFuture<?> addPendingShard(LostGroup group) {
    ShardInfo shard = requireNonNull(group.shard());
    return groups
        .selectSurvivor(group)
        .thenCompose(
            survivor -> {
              if (survivor.isEmpty()) {
                return completedFuture(null);
              }
              survivors.put(shard.id(), survivor.get());
              return listIncomingMoves(shard, survivor.get())
                  .thenAccept(
                      moves ->
                          pendingShards.put(
                              shard.id(), new PendingShard(shard.id(), survivor.get(), moves)));
            });
  }

  private CompletableFuture<List<IncomingMove>> listIncomingMoves(
      ShardInfo shard, Survivor survivor) {
    if (!survivor.lacksFiles() || !getMap().getFeatureVersion().isAtLeast(FeatureVersion.V4)) {
      return completedFuture(List.of());
    }
    return groups
        .sendRequest(survivor.nodeId(), RecoveryMessages.LIST_MISSING_IMPORTS, shard.id())
        .thenApply(
            answer ->
                answer.imports().stream()
                    .filter(missing -> missing.logIndex() > survivor.computeLastIndexOfPeers())
                    .flatMap(
                        missing ->
                            findMove(shard, missing.export().move()).stream()
                                .map(info -> new IncomingMove(info, missing)))
                    .toList());
  }

  /** Returns nothing if the map shows that the source has ended {@code move}. */
  private Optional<MoveInfo> findMove(ShardInfo target, MoveId move) {
    ClusterMap map = getMap();
    return Optional.ofNullable(map.findMove(move.epoch()))
        .or(
            () ->
                Optional.ofNullable(map.getRouting(target.indexId()).findShard(move.partition()))
                    .filter(
                        owner ->
                            map.isUnknownToRecovery(move.epoch()) && !owner.equals(target.id()))
                    .map(
                        owner ->
                            new MoveInfo(
                                move.epoch(),
                                target.indexId(),
                                move.partition(),
                                owner,
                                target.id(),
                                0,
                                /* abortRequested= */ true)));
  }

  /** A lost source applies its log before its targets ask it, unless the moves form a cycle. */
  private CompletableFuture<Void> suspendPendingShards() {
    if (pendingShards.isEmpty()) {
      return completedFuture(null);
    }
    List<PendingShard> independentShards =
        pendingShards.values().stream()
            .filter(
                shard ->
                    shard.moves().stream()
                        .noneMatch(move -> pendingShards.containsKey(move.info().source())))
            .toList();
    List<PendingShard> nextShards =
        independentShards.isEmpty()
            ? List.of(pendingShards.firstEntry().getValue())
            : independentShards;
    nextShards.forEach(shard -> pendingShards.remove(shard.id()));
    return groups
        .awaitAll(nextShards.stream().map(this::suspendShard))
        .thenCompose(_ -> suspendPendingShards());
  }

  private CompletableFuture<?> suspendShard(PendingShard shard) {
    List<MoveInfo> blockingMoves =
        shard.moves().stream()
            .map(IncomingMove::info)
            .filter(move -> isUnreadable(move.source()))
            .toList();
    if (!blockingMoves.isEmpty()) {
      LOGGER.warn(
          "Shard {} stays closed until the sources of its moves {} are readable or expelled",
          shard.id(),
          blockingMoves);
      survivors.remove(shard.id());
      return groups.awaitAll(
          blockingMoves.stream()
              .map(move -> groups.retryWhileUnavailable(() -> addMoveToMap(move))));
    }
    return groups
        .awaitAll(
            shard.moves().stream()
                .filter(move -> !hasNoCopy(move.info().source()))
                .map(move -> copyFiles(move, shard.survivor().nodeId())))
        .thenCompose(_ -> groups.closeOmittedReplicas(shard.survivor()))
        .thenCompose(_ -> groups.closeMajorityOfPeers(shard.survivor()))
        .thenCompose(
            remaining -> {
              survivors.put(shard.id(), remaining);
              return groups.forceCommands(remaining, List.of(new ShardCommand.DeleteIndex()));
            });
  }

  /** A closed target that owns no partition in the map would otherwise be removed. */
  private CompletableFuture<Boolean> addMoveToMap(MoveInfo move) {
    ClusterMap map = getMap();
    if (map.findMove(move.id()) != null) {
      return completedFuture(false);
    }
    return groups
        .admin()
        .repairIndex(
            new IndexRepair(
                move.indexId(),
                map.getRouting(move.indexId()).getAllGenerations(),
                List.of(new MapChange.PutMove(move)),
                map.getIndex(move.indexId()).schema()))
        .thenApply(_ -> true);
  }

  private CompletableFuture<Void> copyFiles(IncomingMove move, NodeId targetNode) {
    var request =
        new RepeatedExport.Request(
            move.info().source(),
            move.info().target(),
            targetNode,
            move.missingImport().export(),
            move.missingImport().nextSequenceNumber());
    return groups
        .retryWhileUnavailable(() -> findLeader(request.sourceId()))
        .thenCompose(sourceNode -> pollCopy(sourceNode, request));
  }

  private CompletableFuture<Void> pollCopy(NodeId sourceNode, RepeatedExport.Request request) {
    return groups
        .sendRequest(sourceNode, RepeatedExport.TYPE, request)
        .thenComposeAsync(
            hasEnded -> hasEnded ? completedFuture(null) : pollCopy(sourceNode, request),
            task -> groups.environment().executor().schedule(POLL_INTERVAL, task));
  }

  private CompletableFuture<NodeId> findLeader(ShardId shardId) {
    Survivor survivor = survivors.get(shardId);
    if (survivor != null) {
      return completedFuture(survivor.nodeId());
    }
    return shardClient
        .getLeaderDirectory()
        .probeLeader(ShardLocation.of(getMap().getShard(shardId)))
        .thenApply(
            leader ->
                leader.orElseThrow(
                    () -> ErrorType.UNAVAILABLE.createException("shard %s has no leader", shardId)))
        .thenApply(leader -> leader.route().leader());
  }

  private boolean hasNoCopy(ShardId shardId) {
    return lostGroups.containsKey(shardId) && !survivors.containsKey(shardId);
  }

  private boolean isUnreadable(ShardId shardId) {
    return hasNoCopy(shardId) && IndexSurvey.hasRemainingHost(getMap(), shardId);
  }

  private ClusterMap getMap() {
    return groups.mapSource().getMap();
  }
}
