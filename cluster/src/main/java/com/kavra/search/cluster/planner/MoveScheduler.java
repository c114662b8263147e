package com.kavra.search.cluster.planner;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.replication.GroupId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Picks the planned moves that can start now. The moves that leave one shard at one time are a
 * batch, which the shard exports in one pass over its segments.
 */
public final class MoveScheduler {
  /** The most batches in which one node, and all nodes of one host, take part at a time. */
  public record Limits(int maxBatchesPerNode, int maxBatchesPerHost) {}

  private record Batch(ShardId source, long startEpochMillis) {}

  /** A batch has at most a quarter of its source, which needs that much disk space for it. */
  private static final int BATCH_SHARE_DIVISOR = 4;

  /** Unless it is this small: a pass costs about as much as exporting a tenth of the source. */
  private static final int MIN_BATCH_PARTITION_COUNT = 3;

  /** Keeps two batches out of one pass, so that one is copied while the other is exported. */
  private static final long MIN_BATCH_INTERVAL_MILLIS = 500;

  /** A batch may always be this large, since smaller ones wait for round trips and not for data. */
  private static final long MIN_BATCH_BYTES = 32 << 20;

  private static final int MAX_BATCH_PARTITION_COUNT = 24;

  /**
   * Since feature version 6, the moves of a batch to one target share a segment and a cutover, so
   * only the disk, the heap and the size of a map change limit a batch.
   */
  private static final int MAX_COMBINED_PARTITION_COUNT = 4096;

  /** The running moves take a third of a node's spare space. Merges and writes need the rest. */
  private static final int SPARE_DISK_DIVISOR = 3;

  private final ClusterMap map;
  private final GenerationSizes sizes;
  private final Limits limits;
  private final Map<Batch, List<PartitionId>> partitionsByBatch = new HashMap<>();
  private final SetMultimap<NodeId, Batch> batchesByNode = HashMultimap.create();
  private final SetMultimap<String, Batch> batchesByHost = HashMultimap.create();

  /** The size of the exports and downloads of the running moves. */
  private final Map<NodeId, Long> movingBytesByNode = new HashMap<>();

  /** The nodes that export or download for a move that reports no failure. */
  private final Set<NodeId> nodesWithProgress = new HashSet<>();

  /**
   * The batches of the moves that report a failure. They count only against further moves between
   * the same shards, because they may wait for the room that other moves would free.
   */
  private final SetMultimap<List<ShardId>, Batch> failingBatchesByShards = HashMultimap.create();

  private MoveScheduler(ClusterMap map, GenerationSizes sizes, Limits limits) {
    this.map = map;
    this.sizes = sizes;
    this.limits = limits;
    // A move that waits for a majority uses no capacity, and may wait indefinitely.
    map.getMoves().stream()
        .filter(move -> canMakeProgress(move.source(), move.target()))
        .forEach(this::addMove);
  }

  /**
   * Returns the changes that start those of {@code plannedMoves} whose shards are ready and whose
   * nodes and hosts are below {@code limits}. The partitions of one planned move start together.
   */
  public static List<MapChange> startMoves(
      ClusterMap map,
      List<PlannedMove> plannedMoves,
      ReplicaStates states,
      GenerationSizes sizes,
      Limits limits,
      long epochMillis) {
    if (plannedMoves.isEmpty()) {
      return List.of();
    }
    MoveScheduler scheduler = new MoveScheduler(map, sizes, limits);
    MoveMemory memory = new MoveMemory(map, states.getColumnUsage(), sizes, plannedMoves);
    states.listUnreportedMoves().stream()
        .filter(
            move -> map.findShard(move.source()) != null && map.findShard(move.target()) != null)
        .map(move -> new PlannedMove(List.of(move.partition()), move.source(), move.target()))
        .forEach(memory::addRunningMove);
    List<MoveInfo> startedMoves = new ArrayList<>();
    List<PlannedMove> movesWithoutRoom = new ArrayList<>();
    LowDiskSpaceNodes lowDiskSpaceNodes = new LowDiskSpaceNodes(map, states, sizes, plannedMoves);
    // These give up partitions before they receive any. The moves that fill no scarce disk come
    // first.
    Set<NodeId> sourceNodes = new HashSet<>();
    // The balancer deals slots to the targets in turn, so a batch spreads over them.
    for (PlannedMove planned :
        plannedMoves.stream()
            .sorted(
                comparing((PlannedMove move) -> !lowDiskSpaceNodes.listFilledNodes(move).isEmpty())
                    .thenComparing(move -> move.partitions().getFirst()))
            .toList()) {
      List<NodeId> filledNodes = lowDiskSpaceNodes.listFilledNodes(planned);
      if (filledNodes.isEmpty()
          && scheduler.canMakeProgress(planned.source(), planned.target())
          && memory.listFullVoters(planned).isEmpty()) {
        sourceNodes.addAll(lowDiskSpaceNodes.listSourceNodes(planned));
      }
      if (!scheduler.canStart(planned, new Batch(planned.source(), epochMillis), states)
          || !scheduler.keepsUsableCopies(planned, states)
          || !keepsZones(map, planned.source(), planned.target(), states)
          || filledNodes.stream()
              .anyMatch(node -> sourceNodes.contains(node) || scheduler.isMoving(node))) {
        continue;
      }
      if (memory.listFullVoters(planned).isEmpty()) {
        memory.addRunningMove(planned);
        scheduler.startMove(planned, epochMillis, startedMoves);
      } else {
        movesWithoutRoom.add(planned);
      }
    }
    // Nodes that all wait for each other's memory can only continue with one move at a time.
    if (scheduler.nodesWithProgress.isEmpty()
        && states.listUnreportedMoves().isEmpty()
        && map.getShards().stream().noneMatch(scheduler::isChangingVoters)) {
      movesWithoutRoom.stream()
          .filter(planned -> memory.listBlockingVoters(planned).isEmpty())
          .min(comparingDouble(memory::computeHighestShare))
          .ifPresent(planned -> scheduler.startMove(planned, epochMillis, startedMoves));
    }
    return numberMoves(startedMoves, map.getNextOperationId());
  }

  /**
   * A search asks for the fenced partitions of one target together if their ids are consecutive.
   */
  private static List<MapChange> numberMoves(List<MoveInfo> moves, long firstId) {
    List<MapChange> changes = new ArrayList<>();
    for (MoveInfo move :
        moves.stream()
            .sorted(
                comparing(MoveInfo::source)
                    .thenComparing(MoveInfo::target)
                    .thenComparing(MoveInfo::partition))
            .toList()) {
      changes.add(
          new MapChange.PutMove(
              new MoveInfo(
                  firstId + changes.size(),
                  move.indexId(),
                  move.partition(),
                  move.source(),
                  move.target(),
                  move.startEpochMillis(),
                  /* abortRequested= */ false)));
    }
    return changes;
  }

  /**
   * Returns the moves of {@code index} that report a failure, and that the balancer would not start
   * again, because their source should keep its partitions or their target needs none.
   */
  public static List<MoveInfo> findObsoleteMoves(
      ClusterMap map, IndexMetadata index, GenerationSizes sizes) {
    List<MoveInfo> failingMoves =
        map.getMoves().stream()
            .filter(move -> move.indexId().equals(index.id()) && move.failure() != null)
            .toList();
    if (failingMoves.isEmpty() || map.getPlacement(index.id()).manual()) {
      return List.of();
    }
    List<PlannedMove> plannedMoves =
        PartitionBalancer.planMoves(
            map.applyChanges(
                failingMoves.stream().map(move -> new MapChange.RemoveMove(move.id())).toList()),
            index,
            sizes);
    return failingMoves.stream()
        .filter(
            move ->
                !move.abortRequested()
                    && (plannedMoves.stream().noneMatch(it -> it.source().equals(move.source()))
                        || plannedMoves.stream()
                            .noneMatch(it -> it.target().equals(move.target()))))
        .toList();
  }

  /**
   * Returns the running moves that would take their partitions to fewer zones, because their source
   * was repaired after their start.
   */
  public static List<MoveInfo> findMovesThatLoseZones(ClusterMap map, ReplicaStates states) {
    Map<List<ShardId>, Boolean> keepsZonesByShards = new HashMap<>();
    return map.getMoves().stream()
        .filter(
            move ->
                !move.abortRequested()
                    && !keepsZonesByShards.computeIfAbsent(
                        List.of(move.source(), move.target()),
                        _ -> keepsZones(map, move.source(), move.target(), states)))
        .toList();
  }

  private boolean isChangingVoters(ShardInfo shard) {
    return shard.membership().isChanging() && VoterPlanner.canMakeProgress(map, shard);
  }

  private void startMove(PlannedMove planned, long epochMillis, List<MoveInfo> startedMoves) {
    for (PartitionId partition : planned.partitions()) {
      MoveInfo move =
          new MoveInfo(
              /* id= */ 0,
              map.getShard(planned.source()).indexId(),
              partition,
              planned.source(),
              planned.target(),
              epochMillis,
              /* abortRequested= */ false);
      addMove(move);
      startedMoves.add(move);
    }
  }

  private boolean canStart(PlannedMove move, Batch batch, ReplicaStates states) {
    ShardInfo target = map.getShard(move.target());
    return target.state() == ShardState.ACTIVE
        && !states.isDivergent(map.getShard(move.source()))
        && !states.isDivergent(target)
        && isReadyAsSource(map.getShard(move.source()), states)
        && isReady(target, states)
        && getNodes(move.source(), move.target()).allMatch(node -> hasCapacity(node, batch))
        && failingBatchesByShards.get(List.of(move.source(), move.target())).size()
            < limits.maxBatchesPerNode()
        && fitsBatch(move.partitions(), batch)
        && !shouldWaitForSpace(move, states);
  }

  /**
   * Returns whether a node lacks the space for the move beside its other moves. A single move
   * always starts, so that it either ends or reports its failure.
   */
  private boolean shouldWaitForSpace(PlannedMove move, ReplicaStates states) {
    long moveBytes = sumBytes(move.partitions());
    List<NodeId> copyingNodes = listCopyingNodes(move.source(), move.target());
    List<NodeId> receivers = map.getShard(move.target()).getServingReplicas();
    for (NodeId nodeId : copyingNodes) {
      long addedBytes = Collections.frequency(copyingNodes, nodeId) * moveBytes;
      long movingBytes = movingBytesByNode.getOrDefault(nodeId, 0L);
      long spareBytes = Math.max(0, states.getSpareDiskBytes(nodeId));
      // Moves that all fail may be waiting for the space that this one frees. Its export would stay
      // on the disk, unless its files fit the receivers.
      boolean lacksSpace =
          nodesWithProgress.contains(nodeId)
              ? movingBytes + addedBytes > spareBytes / SPARE_DISK_DIVISOR
              : receivers.contains(nodeId)
                  && LowDiskSpaceNodes.DISK_BYTES_PER_SOURCE_BYTE * addedBytes > spareBytes;
      if (movingBytes > 0 && lacksSpace) {
        return true;
      }
    }
    return false;
  }

  /** Returns the node that exports and those that download, so one node may occur twice. */
  private List<NodeId> listCopyingNodes(ShardId source, ShardId target) {
    return Stream.concat(
            Stream.ofNullable(map.getShard(source).getLeader()),
            map.getShard(target).getServingReplicas().stream())
        .toList();
  }

  /** Returns whether the partitions would have as many usable copies as now, or as planned. */
  private boolean keepsUsableCopies(PlannedMove move, ReplicaStates states) {
    ShardInfo target = map.getShard(move.target());
    return countUsableCopies(target, states)
        >= Math.min(
            SearchReplicaPlanner.omitFullHosts(map, target, states).getPlannedHosts().size(),
            countUsableCopies(map.getShard(move.source()), states));
  }

  /**
   * Returns whether the partitions would be in as many zones as now, or as planned. A voter that
   * stops writes does not count for its zone.
   */
  private static boolean keepsZones(
      ClusterMap map, ShardId sourceId, ShardId targetId, ReplicaStates states) {
    GroupId sourceGroup = ShardService.toGroupId(sourceId);
    ShardInfo target = map.getShard(targetId);
    List<NodeId> usableVoters =
        map.getShard(sourceId).getVoters().stream()
            .filter(
                voter ->
                    states.isUsable(voter, sourceGroup)
                        && !states.hasReachedColumnLimit(voter)
                        && !states.hasLastingFullDisk(voter))
            .toList();
    return target.hasPlannedVoters()
        || !ZoneCoverage.compute(map, target.getVoters())
            .isWorseThan(
                ZoneCoverage.compute(map, usableVoters),
                ZoneCoverage.compute(map, target.plannedVoters()));
  }

  private boolean isMoving(NodeId nodeId) {
    return batchesByNode.containsKey(nodeId) || movingBytesByNode.containsKey(nodeId);
  }

  private boolean canMakeProgress(ShardId source, ShardId target) {
    return Stream.of(source, target)
        .allMatch(shardId -> VoterPlanner.canMakeProgress(map, map.getShard(shardId)));
  }

  static long countUsableCopies(ShardInfo shard, ReplicaStates states) {
    GroupId groupId = ShardService.toGroupId(shard.id());
    return shard.getServingReplicas().stream()
        .filter(host -> states.isUsable(host, groupId))
        .count();
  }

  private boolean hasCapacity(NodeId nodeId, Batch batch) {
    return hasCapacity(batchesByNode.get(nodeId), batch, limits.maxBatchesPerNode())
        && hasCapacity(batchesByHost.get(getHost(nodeId)), batch, limits.maxBatchesPerHost());
  }

  private static boolean hasCapacity(Set<Batch> running, Batch batch, int limit) {
    return running.contains(batch) || running.size() < limit;
  }

  private boolean fitsBatch(List<PartitionId> partitions, Batch batch) {
    List<PartitionId> members = partitionsByBatch.get(batch);
    if (members == null) {
      return partitionsByBatch.keySet().stream()
          .noneMatch(
              other ->
                  other.source.equals(batch.source)
                      && Math.abs(batch.startEpochMillis - other.startEpochMillis)
                          < MIN_BATCH_INTERVAL_MILLIS);
    }
    if (map.getFeatureVersion().isAtLeast(FeatureVersion.V6)) {
      return members.size() + partitions.size() <= MAX_COMBINED_PARTITION_COUNT;
    }
    if (members.size() + partitions.size() <= MIN_BATCH_PARTITION_COUNT) {
      return true;
    }
    if (members.size() + partitions.size() > MAX_BATCH_PARTITION_COUNT) {
      return false;
    }
    List<PartitionId> owned =
        map.getRouting(map.getShard(batch.source).indexId())
            .getPartitionsByShard()
            .getOrDefault(batch.source, List.of());
    return sumBytes(members) + sumBytes(partitions)
        <= Math.max(MIN_BATCH_BYTES, sumBytes(owned) / BATCH_SHARE_DIVISOR);
  }

  private long sumBytes(Collection<PartitionId> partitions) {
    return partitions.stream()
        .mapToLong(partition -> sizes.getMeanPartitionBytes(partition.generation()))
        .sum();
  }

  private void addMove(MoveInfo move) {
    Batch batch = new Batch(move.source(), move.startEpochMillis());
    partitionsByBatch.computeIfAbsent(batch, _ -> new ArrayList<>()).add(move.partition());
    for (NodeId nodeId : listCopyingNodes(move.source(), move.target())) {
      movingBytesByNode.merge(nodeId, sumBytes(List.of(move.partition())), Long::sum);
      if (move.failure() == null) {
        nodesWithProgress.add(nodeId);
      }
    }
    if (move.failure() != null) {
      failingBatchesByShards.put(List.of(move.source(), move.target()), batch);
      return;
    }
    getNodes(move.source(), move.target())
        .forEach(
            nodeId -> {
              batchesByNode.put(nodeId, batch);
              batchesByHost.put(getHost(nodeId), batch);
            });
  }

  private String getHost(NodeId nodeId) {
    return map.getNode(nodeId).host();
  }

  /** Voter changes go first, because they restore redundancy. */
  private boolean isReady(ShardInfo shard, ReplicaStates states) {
    return VoterPlanner.hasPlannedVotersOrSubstitutes(map, shard, states)
        && VoterPlanner.canMakeProgress(map, shard);
  }

  /** A shard that no node can copy whole may fit once its surplus partitions have left. */
  private boolean isReadyAsSource(ShardInfo shard, ReplicaStates states) {
    return isReady(shard, states)
        || ((VoterPlanner.hasFailedRepair(shard, states) || hasFailedDrainRepair(shard, states))
            && VoterPlanner.canMakeProgress(map, shard));
  }

  /** The plan of a draining shard names no joiner, so the failure of any node counts. */
  private boolean hasFailedDrainRepair(ShardInfo shard, ReplicaStates states) {
    return shard.state() == ShardState.DRAINING
        && map.getNodes().stream()
            .anyMatch(
                node -> states.hasFailedToJoin(node.id(), ShardService.toGroupId(shard.id())));
  }

  private Stream<NodeId> getNodes(ShardId source, ShardId target) {
    return Stream.of(source, target).flatMap(shardId -> map.getShard(shardId).getVoters().stream());
  }
}
