package com.kavra.search.cluster.controller.placement;

import com.kavra.search.cluster.controller.context.ControllerContext;
import com.kavra.search.cluster.planner.BlockedMove;
import com.kavra.search.cluster.planner.GenerationSizes;
import com.kavra.search.cluster.planner.GenerationWeights;
import com.kavra.search.cluster.planner.LayoutPlanner;
import com.kavra.search.cluster.planner.LeaderBalancer;
import com.kavra.search.cluster.planner.MoveScheduler;
import com.kavra.search.cluster.planner.PartitionBalancer;
import com.kavra.search.cluster.planner.PlacementProblems;
import com.kavra.search.cluster.planner.PlannedMove;
import com.kavra.search.cluster.planner.ReplicaStates;
import com.kavra.search.cluster.planner.SearchReplicaPlanner;
import com.kavra.search.cluster.planner.VoterPlanner;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.replication.GroupId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to run the planner, and records its steps in the map. Confined to the control
 * executor.
 */
public final class Rebalancer {
  /** A stream of joins postpones the new layout by at most this many rebalance delays. */
  private static final int MAX_POSTPONEMENT_FACTOR = 60;

  /**
   * An emptied shard still answers retries of writes that it applied (I3), and redirects stale
   * maps.
   */
  private static final Duration EMPTY_SHARD_RETENTION = Duration.ofSeconds(30);

  private static final Duration LEADER_TRANSFER_INTERVAL = Duration.ofSeconds(5);

  private final ControllerContext context;
  private final CapacityCoordinator capacities;
  private final Map<ShardId, Long> emptySinceNanos = new HashMap<>();
  private final Map<IndexId, GenerationWeights> weightsByIndex = new HashMap<>();
  private final Map<IndexId, List<BlockedMove>> blockedMovesByIndex = new HashMap<>();

  /** Shards whose leader is chosen for its links, and not for balance, until the work ends. */
  private final Set<ShardId> partlyCutShards = new HashSet<>();

  private Map<NodeId, String> zonesByActiveNode = Map.of();
  private long firstNodeChangeNanos;
  private long lastNodeChangeNanos;

  /** Spares each status request a run of the planner. Expires with each {@link #reconcile}. */
  private @Nullable Assessment lastAssessment;

  private record Assessment(long mapVersion, boolean isRebalancing) {}

  public Rebalancer(ControllerContext context) {
    this.context = context;
    capacities = new CapacityCoordinator(context);
    firstNodeChangeNanos = context.getNanos();
    lastNodeChangeNanos = firstNodeChangeNanos;
  }

  public void reconcile(ClusterMap map) {
    lastAssessment = null;
    context.reports().getUsageTracker().updateUsages(map, context.getNanos());
    weightsByIndex.keySet().removeIf(indexId -> map.findIndex(indexId) == null);
    blockedMovesByIndex.keySet().retainAll(weightsByIndex.keySet());
    trackNodeChanges(map);
    capacities.selectIndex(map);
    context.commitIfNeeded(
        "start voter changes",
        current ->
            VoterPlanner.startVoterChanges(current, context.reports().prepareStates(current)));
    context.commitIfNeeded("abort moves that lose zones", this::planZoneAborts);
    context.commitIfNeeded("change search replicas", this::planSearchReplicas);
    context.commitIfNeeded("remove empty shards", this::planShardRemovals);
    capacities.reconcile(this::isRebalancing);
    if (isWaitingForNodes()) {
      return;
    }
    for (IndexMetadata index : map.getIndices()) {
      context.commitIfNeeded("rebalance " + index.id(), current -> planIndex(current, index.id()));
    }

    checkLinksOfLeaders(map);
    LeaderBalancer.planTransfers(
            map,
            shard ->
                partlyCutShards.contains(shard.id())
                    ? List.of()
                    : context.reports().getActiveVoters(shard),
            context.reports()::isDegraded)
        .forEach(
            (shardId, target) ->
                context
                    .tasks()
                    .startTask(
                        "transfer leadership of shard " + shardId,
                        () ->
                            context
                                .shardClient()
                                .transferLeadership(map.getShard(shardId), target)
                                .handle((_, _) -> context.awaitDelay(LEADER_TRANSFER_INTERVAL))
                                .thenCompose(delay -> delay)));
  }

  /** Returns whether any placement work is running or yet to start. */
  public boolean isRebalancing(ClusterMap map) {
    if (lastAssessment == null || lastAssessment.mapVersion() != map.getVersion()) {
      lastAssessment = new Assessment(map.getVersion(), hasPlacementWork(map));
    }
    return lastAssessment.isRebalancing();
  }

  /** Returns what kept partitions from moving to {@code shard} in the last run of the planner. */
  public List<BlockedMove> getBlockedMoves(ShardInfo shard) {
    return blockedMovesByIndex.getOrDefault(shard.indexId(), List.of()).stream()
        .filter(
            move -> move.target().equals(shard.id()) && shard.getVoters().contains(move.voter()))
        .toList();
  }

  /** Moves and voter changes wait for a copy that is cut from its leader. */
  private void checkLinksOfLeaders(ClusterMap map) {
    if (!partlyCutShards.isEmpty() && !isRebalancing(map)) {
      partlyCutShards.clear();
    }
    for (ShardInfo shard : map.getShards()) {
      GroupId groupId = ShardService.toGroupId(shard.id());
      NodeId leader = shard.getLeader();
      List<NodeId> hosts = shard.getServingReplicas();
      if (leader != null
          && hosts.stream().anyMatch(host -> context.reports().isCutFromLeader(host, groupId))
          && isRebalancing(map)) {
        partlyCutShards.add(shard.id());
        new LeaderHandover(context)
            .startCheck(
                groupId,
                leader,
                shard.getVoters(),
                hosts.stream().map(map::getNode).toList(),
                target -> context.shardClient().transferLeadership(shard, target));
      }
    }
  }

  private List<MapChange> planLayout(ClusterMap map, IndexMetadata index, GenerationSizes sizes) {
    return LayoutPlanner.planLayout(
        map, index, sizes, context.reports().getUsageTracker().findUsage(index.id()));
  }

  /** An operator's own moves may go to any shard. */
  private List<MapChange.PutMove> planZoneAborts(ClusterMap map) {
    return map.getMoves().isEmpty()
        ? List.of()
        : MoveScheduler.findMovesThatLoseZones(map, context.reports().prepareStates(map)).stream()
            .filter(move -> !map.getPlacement(move.indexId()).manual())
            .map(move -> new MapChange.PutMove(move.withAbortRequested()))
            .toList();
  }

  private List<MapChange> planSearchReplicas(ClusterMap map) {
    return SearchReplicaPlanner.planChanges(
        map,
        context.reports().prepareStates(map),
        index -> planMoves(map, index, context.reports().getGenerationSizes(map, index.id())));
  }

  private boolean hasPlacementWork(ClusterMap map) {
    GroupMembership metadataGroup = map.getMetadataGroup();
    return !map.getMoves().isEmpty()
        || metadataGroup.isChanging()
        || !metadataGroup.voters().equals(VoterPlanner.planMetadataVoters(map))
        || map.getShards().stream()
            .anyMatch(
                shard ->
                    shard.state() != ShardState.ACTIVE
                        || (!shard.hasPlannedVoters()
                            && PlacementProblems.listSubstitutedVoters(
                                    map, shard, context.reports().prepareStates(map))
                                .isEmpty())
                        || !shard.hasPlannedSearchReplicas())
        || map.getIndices().stream()
            .filter(IndexMetadata::open)
            .anyMatch(
                index -> {
                  GenerationSizes sizes = context.reports().getGenerationSizes(map, index.id());
                  return !planLayout(map, index, sizes).isEmpty()
                      || !planMoves(map, index, sizes).isEmpty();
                });
  }

  private List<MapChange> planIndex(ClusterMap map, IndexId indexId) {
    IndexMetadata index = map.findIndex(indexId);
    if (index == null || !index.open()) {
      return List.of();
    }
    blockedMovesByIndex.remove(indexId);
    GenerationSizes sizes = context.reports().getGenerationSizes(map, indexId);
    List<MapChange> layoutChanges = planLayout(map, index, sizes);
    if (!layoutChanges.isEmpty()) {
      return layoutChanges.stream().map(change -> removeIfNeverActive(map, change)).toList();
    }
    List<MoveInfo> obsoleteMoves =
        MoveScheduler.findObsoleteMoves(map, index, smoothSizes(index, sizes));
    if (!obsoleteMoves.isEmpty()) {
      return obsoleteMoves.stream()
          .<MapChange>map(move -> new MapChange.PutMove(move.withAbortRequested()))
          .toList();
    }
    List<PlannedMove> moves = planMoves(map, index, sizes);
    ReplicaStates states = context.reports().prepareStates(map);
    List<MapChange> starts =
        MoveScheduler.startMoves(
            map,
            moves,
            states,
            sizes,
            new MoveScheduler.Limits(
                context.settings().maxMovesPerNode(), context.settings().maxMovesPerHost()),
            context.getExecutor().getEpochMillis());
    if (starts.isEmpty()) {
      List<BlockedMove> blockedMoves = BlockedMove.findAll(map, moves, states, sizes);
      blockedMovesByIndex.put(indexId, blockedMoves);
      blockedMoves.forEach(context.reports()::recordBlockedMove);
    }
    return starts;
  }

  private List<PlannedMove> planMoves(ClusterMap map, IndexMetadata index, GenerationSizes sizes) {
    return PartitionBalancer.planMoves(map, index, smoothSizes(index, sizes));
  }

  private GenerationSizes smoothSizes(IndexMetadata index, GenerationSizes sizes) {
    return weightsByIndex
        .computeIfAbsent(index.id(), _ -> new GenerationWeights())
        .smoothSizes(sizes);
  }

  /** A recovered map may lack the moves into a shard until the recovery has asked every shard. */
  private boolean mayLackPartitions(ClusterMap map) {
    return context.mayLackChangesOfShards(map);
  }

  /** A shard that has never been active has no retry to answer, and may never have a majority. */
  private MapChange removeIfNeverActive(ClusterMap map, MapChange change) {
    return change instanceof MapChange.PutShard(ShardInfo planned)
            && planned.state() == ShardState.DRAINING
            && map.getShard(planned.id()).state() == ShardState.CREATING
            && !map.isInUse(planned)
            && !mayLackPartitions(map)
        ? new MapChange.RemoveShard(planned.id())
        : change;
  }

  private List<MapChange> planShardRemovals(ClusterMap map) {
    List<ShardId> emptyShards =
        map.getShards().stream()
            .filter(_ -> !mayLackPartitions(map))
            .filter(shard -> shard.state() == ShardState.DRAINING && !map.isInUse(shard))
            .map(ShardInfo::id)
            .toList();
    emptySinceNanos.keySet().retainAll(emptyShards);
    long nowNanos = context.getNanos();
    emptyShards.forEach(shardId -> emptySinceNanos.putIfAbsent(shardId, nowNanos));
    return emptyShards.stream()
        .filter(
            shardId ->
                nowNanos - emptySinceNanos.getOrDefault(shardId, nowNanos)
                    > EMPTY_SHARD_RETENTION.toNanos())
        .<MapChange>map(MapChange.RemoveShard::new)
        .toList();
  }

  private void trackNodeChanges(ClusterMap map) {
    Map<NodeId, String> zones =
        map.getNodes().stream()
            .filter(node -> node.state() == NodeState.ACTIVE)
            .collect(Collectors.toMap(NodeInfo::id, NodeInfo::zone));
    if (!zones.equals(zonesByActiveNode)) {
      if (!isWaitingForNodes()) {
        firstNodeChangeNanos = context.getNanos();
      }
      lastNodeChangeNanos = context.getNanos();
      zonesByActiveNode = zones;
    }
  }

  private boolean isWaitingForNodes() {
    long delayNanos = context.settings().rebalanceDelay().toNanos();
    long nowNanos = context.getNanos();
    return nowNanos - lastNodeChangeNanos < delayNanos
        && nowNanos - firstNodeChangeNanos < MAX_POSTPONEMENT_FACTOR * delayNanos;
  }
}
