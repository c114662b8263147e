package com.kavra.search.cluster.planner;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.SearchReplicas;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.replication.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds and removes search replicas until they match the layout. They count for no majority, so a
 * change of the map is all that it takes.
 */
public final class SearchReplicaPlanner {
  /** They share their chunks, so the shard's leader sends its files once. */
  private static final int MAX_COPIES_PER_SHARD = 16;

  /**
   * A new replica may replay documents that its shard has since dropped, or hold a replayed state
   * beside a copied checkpoint. See journal/growth-at-the-column-limit.md.
   */
  private static final int COPY_OVERHEAD_FACTOR = 2;

  private final ClusterMap map;
  private final ReplicaStates states;
  private final Function<IndexMetadata, List<PlannedMove>> planMoves;
  private final Map<IndexId, Set<ShardId>> moveSourcesByIndex = new HashMap<>();
  private final Multiset<NodeId> incomingCopies = HashMultiset.create();

  /** The nodes that got a copy in this run, which {@link ColumnUsage} counts only in the next. */
  private final Set<NodeId> receivingNodes = new HashSet<>();

  private SearchReplicaPlanner(
      ClusterMap map, ReplicaStates states, Function<IndexMetadata, List<PlannedMove>> planMoves) {
    this.map = map;
    this.states = states;
    this.planMoves = planMoves;
    for (ShardInfo shard : map.getShards()) {
      if (VoterPlanner.canMakeProgress(map, shard)) {
        incomingCopies.addAll(shard.membership().getHosts());
        shard.getServingReplicas().forEach(incomingCopies::remove);
      }
    }
  }

  /**
   * Returns the changes that remove search replicas, start their copies, or let them serve.
   *
   * @param planMoves returns the moves of an open index that are yet to start
   */
  public static List<MapChange> planChanges(
      ClusterMap map, ReplicaStates states, Function<IndexMetadata, List<PlannedMove>> planMoves) {
    SearchReplicaPlanner planner = new SearchReplicaPlanner(map, states, planMoves);
    List<MapChange> changes = new ArrayList<>();
    for (ShardInfo shard : map.getShards()) {
      SearchReplicas next = planner.planShard(shard);
      if (!next.equals(shard.membership().searchReplicas())) {
        changes.add(
            new MapChange.PutShard(
                shard.withMembership(shard.membership().withSearchReplicas(next))));
      }
    }
    return changes;
  }

  /** Counts the reachable nodes on the host of {@code nodeId} that are copying a search replica. */
  public static int countCopyingNodesOnHost(ClusterMap map, NodeId nodeId) {
    return (int)
        map.getShards().stream()
            .map(shard -> shard.membership().searchReplicas())
            .flatMap(
                replicas ->
                    replicas.hosts().stream().filter(host -> !replicas.serving().contains(host)))
            .filter(host -> map.isReachable(host) && map.isSameHost(host, nodeId))
            .distinct()
            .count();
  }

  /**
   * Returns {@code shard} without the planned search replicas that do not fit their nodes, as long
   * as the copies that the index asks for remain. Drains and moves would wait for them
   * indefinitely. The map keeps the original plan, so they return when their nodes have room.
   */
  static ShardInfo omitFullHosts(ClusterMap map, ShardInfo shard, ReplicaStates states) {
    GroupId groupId = ShardService.toGroupId(shard.id());
    List<NodeId> hosts = new ArrayList<>(shard.getPlannedHosts());
    for (NodeId host : shard.plannedSearchReplicas()) {
      if (!states.isUsable(host, groupId)
          && (states.getColumnUsage().lacksCapacityFor(host, groupId)
              || states.hasLastingFullDisk(host))
          && hosts.size() > map.getIndex(shard.indexId()).getCopyCount()) {
        hosts.remove(host);
      }
    }
    return shard.withPlannedHosts(shard.plannedVoters(), hosts);
  }

  private SearchReplicas planShard(ShardInfo shard) {
    if (!VoterPlanner.hasReachableMajority(map, shard.getVoters())) {
      // A search replica may be the last copy, from which the shard can be recovered.
      return shard.membership().searchReplicas();
    }
    if (states.isDivergent(shard)) {
      return new DivergencePlanner(map, shard, states).planSearchReplicas();
    }
    GroupId groupId = ShardService.toGroupId(shard.id());
    Predicate<NodeId> isIntact = host -> !states.needsReplacement(host, groupId);
    ShardInfo planned = substituteFullHosts(omitFullHosts(map, shard, states), groupId);
    List<NodeId> neededHosts = new ArrayList<>(findNeededHosts(planned, groupId));
    neededHosts.removeIf(host -> isReplacedJoiner(shard, host, groupId));
    SearchReplicas retained =
        shard.membership().searchReplicas().retainHosts(isIntact.and(neededHosts::contains));
    List<NodeId> hosts = new ArrayList<>(retained.hosts());
    List<NodeId> serving =
        hosts.stream()
            .filter(host -> retained.serving().contains(host) || states.isUsable(host, groupId))
            .toList();
    for (NodeId host : planned.plannedSearchReplicas()) {
      if (!shard.membership().isHostedBy(host)
          && map.isReachable(host)
          && isIntact.test(host)
          && canStartCopy(shard, host, hosts.size() - serving.size())) {
        hosts.add(host);
        incomingCopies.add(host);
        if (states.getColumnUsage().getGroupBytes(groupId) > 0) {
          receivingNodes.add(host);
        }
      }
    }
    return new SearchReplicas(hosts, serving);
  }

  /** Returns whether a planned voter lacks the memory for its search replica, and another votes. */
  private boolean isReplacedJoiner(ShardInfo shard, NodeId host, GroupId groupId) {
    return shard.plannedVoters().contains(host)
        && !shard.membership().getVotersAndJoiners().contains(host)
        && !states.isUsable(host, groupId)
        && states.getColumnUsage().lacksCapacityFor(host, groupId)
        && VoterPlanner.hasPlannedVotersOrSubstitutes(map, shard, states);
  }

  /**
   * Returns {@code shard} with a substitute planned for each search replica that a full disk keeps
   * unusable. The map keeps the original plan.
   */
  private ShardInfo substituteFullHosts(ShardInfo shard, GroupId groupId) {
    List<NodeId> hosts = new ArrayList<>(shard.getPlannedHosts());
    for (NodeId host : shard.plannedSearchReplicas()) {
      if (states.hasLastingFullDisk(host) && !states.isUsable(host, groupId)) {
        map.getNodes().stream()
            .filter(node -> !hosts.contains(node.id()) && canSubstitute(node, shard, groupId))
            .map(NodeInfo::id)
            .max(Comparator.comparing(shard.membership()::isHostedBy))
            .ifPresent(substitute -> Collections.replaceAll(hosts, host, substitute));
      }
    }
    return shard.withPlannedHosts(shard.plannedVoters(), hosts);
  }

  private boolean canSubstitute(NodeInfo node, ShardInfo shard, GroupId groupId) {
    return node.state() == NodeState.ACTIVE
        && (node.reachable() || shard.membership().isHostedBy(node.id()))
        && !shard.membership().getVotersAndJoiners().contains(node.id())
        && !states.getColumnUsage().lacksCapacityFor(node.id(), groupId)
        && !states.hasFailingDisk(node.id())
        && !states.hasLastingFullDisk(node.id())
        && !states.needsReplacement(node.id(), groupId);
  }

  /**
   * Returns the planned hosts, and a usable search replica for each copy that is missing. A shard
   * has the searches of all its partitions until they have moved, so the source of a move also
   * keeps every other replica whose node has room for it.
   */
  private List<NodeId> findNeededHosts(ShardInfo shard, GroupId groupId) {
    List<NodeId> planned = shard.getPlannedHosts();
    List<NodeId> usable =
        shard.getServingReplicas().stream().filter(host -> states.isUsable(host, groupId)).toList();
    List<NodeId> unplanned =
        usable.stream()
            .filter(host -> !planned.contains(host) && !shard.getVoters().contains(host))
            .toList();
    int expectedCount =
        shard.state() == ShardState.DRAINING && map.isInUse(shard)
            ? map.getIndex(shard.indexId()).getCopyCount()
            : planned.size();
    int missingCount = Math.max(0, expectedCount - (usable.size() - unplanned.size()));
    return Streams.concat(
            planned.stream(),
            unplanned.stream().limit(missingCount),
            unplanned.stream()
                .filter(host -> states.hasRoomToDuplicate(host, shard.id()) && isMoveSource(shard)))
        .toList();
  }

  private boolean isMoveSource(ShardInfo shard) {
    return moveSourcesByIndex
        .computeIfAbsent(shard.indexId(), this::findMoveSources)
        .contains(shard.id());
  }

  private Set<ShardId> findMoveSources(IndexId indexId) {
    IndexMetadata index = map.getIndex(indexId);
    List<PlannedMove> pendingMoves = index.open() ? planMoves.apply(index) : List.of();
    return Stream.concat(
            map.getMoves().stream().map(MoveInfo::source),
            pendingMoves.stream().map(PlannedMove::source))
        .collect(Collectors.toSet());
  }

  private boolean canStartCopy(ShardInfo shard, NodeId host, int runningCopyCount) {
    return shard.state() == ShardState.CREATING
        || (runningCopyCount < MAX_COPIES_PER_SHARD
            && !receivingNodes.contains(host)
            && !states
                .getColumnUsage()
                .wouldReachLimit(host, ShardService.toGroupId(shard.id()), shard.getVoters())
            && incomingCopies.count(host) < VoterPlanner.MAX_INCOMING_COPIES_PER_NODE
            && !shouldWaitForDrainingShard(shard, host));
  }

  /**
   * Returns whether a copy could take {@code host} to its column limit while it votes for a
   * draining shard, which would then refuse new documents. A copy that the index requires, or that
   * a move may wait for, is never delayed.
   */
  private boolean shouldWaitForDrainingShard(ShardInfo shard, NodeId host) {
    ColumnUsage usage = states.getColumnUsage();
    long byteCount = usage.getGroupBytes(ShardService.toGroupId(shard.id()));
    if (usage.computeShare(host, COPY_OVERHEAD_FACTOR * byteCount) < 1) {
      return false;
    }
    long copyCount = MoveScheduler.countUsableCopies(shard, states);
    List<ShardInfo> shards = map.getShards(shard.indexId());
    return copyCount >= map.getIndex(shard.indexId()).getCopyCount()
        && shards.stream()
            .filter(other -> other.state() == ShardState.DRAINING && map.isInUse(other))
            .anyMatch(other -> other.getVoters().contains(host))
        && shards.stream()
            .filter(this::isMoveSource)
            .allMatch(source -> MoveScheduler.countUsableCopies(source, states) <= copyCount);
  }
}
