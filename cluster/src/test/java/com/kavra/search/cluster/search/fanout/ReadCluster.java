package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.Generation;
import com.kavra.search.model.cluster.GenerationState;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.SearchReplicas;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Seven simulated nodes and four fake shards. Shards 0 and 1 are on nodes 0 to 2, shard 2 is on
 * nodes 3 to 5, shard 3 is on nodes 2 to 4, and node 6 only coordinates. Slot {@code i} starts on
 * shard {@code i % 3}. The test plays the controller and the shards' logs.
 */
final class ReadCluster {
  static final IndexId INDEX_ID = new IndexId(1);
  static final int SLOT_COUNT = 6;

  final Simulator simulator;
  final SimulatedNetwork network;
  final List<FakeShard> shards = new ArrayList<>();
  final List<ReadNode> nodes = new ArrayList<>();

  /** The acknowledged writes of every partition. */
  final Map<PartitionId, Long> writeCounts = new TreeMap<>();

  ClusterMap map = ClusterMap.EMPTY;
  boolean controllerRunning = true;
  private int newestGeneration = -1;
  private long nextEpoch = 1;

  ReadCluster(long seed) {
    this(seed, /* nodeCount= */ 7);
  }

  /** The nodes after the seventh have no shard yet. */
  ReadCluster(long seed, int nodeCount) {
    simulator = new Simulator(seed);
    network = new SimulatedNetwork(simulator);
    network.setMaxDelay(Duration.ofMillis(1));
    IndexMetadata index =
        IndexMetadata.create(INDEX_ID, "listings", 0, IndexSettings.DEFAULTS, Mapping.EMPTY);
    changeMap(new MapChange.SetFeatureVersion(FeatureVersion.LATEST, FeatureVersion.LATEST));
    changeMap(new MapChange.PutIndex(index.asOpen(List.of())));
    List<NodeId> ids = IntStream.range(0, nodeCount).mapToObj(NodeId::new).toList();
    for (NodeId id : ids) {
      String name = id.toString();
      changeMap(
          new MapChange.PutNode(new NodeInfo(id, name, "", name, 0, 0, NodeState.ACTIVE, true)));
    }
    for (int firstNode : new int[] {0, 0, 3, 2}) {
      addShard(firstNode);
    }
    startRollover().forEach(Runnable::run);
    ids.forEach(id -> nodes.add(new ReadNode(this, id)));
    for (ReadNode node : nodes) {
      ids.forEach(id -> node.transport.setAddress(id, SimulatedNetwork.getAddress(id.toString())));
    }
  }

  /** Gives all nodes one host in the map. The simulated network does not change. */
  void advertiseOneHost() {
    for (NodeInfo node : List.copyOf(map.getNodes())) {
      changeMap(
          new MapChange.PutNode(
              new NodeInfo(node.id(), node.name(), "", "host", 0, 0, NodeState.ACTIVE, true)));
    }
  }

  /** Adds an empty shard on three consecutive nodes. */
  FakeShard addShard(int firstNode) {
    return addShard(firstNode, 3);
  }

  FakeShard addShard(int firstNode, int voterCount) {
    return addShard(firstNode, voterCount, /* searchReplicaCount= */ 0);
  }

  FakeShard addShard(int firstNode, int voterCount, int searchReplicaCount) {
    ShardId shardId = new ShardId(shards.size());
    List<NodeId> hosts =
        IntStream.range(firstNode, firstNode + voterCount + searchReplicaCount)
            .mapToObj(NodeId::new)
            .toList();
    List<NodeId> voters = hosts.subList(0, voterCount);
    List<NodeId> searchReplicas = hosts.subList(voterCount, hosts.size());
    shards.add(new FakeShard(new ShardLocation(shardId, hosts), map.getIndex(INDEX_ID).schema()));
    GroupMembership membership =
        GroupMembership.create(voters)
            .withSearchReplicas(new SearchReplicas(searchReplicas, searchReplicas));
    changeMap(
        new MapChange.PutShard(
            new ShardInfo(shardId, INDEX_ID, ShardState.ACTIVE, membership, voters)));
    return shards.getLast();
  }

  /** Returns the shard that takes writes for {@code partition}, or null during a cutover. */
  FakeShard findOwner(PartitionId partition) {
    return shards.stream()
        .filter(shard -> shard.table.getState(partition).phase().isOwned())
        .findFirst()
        .orElse(null);
  }

  /** Adds one write to every partition that can take one (I9). */
  void writeEverywhere() {
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      PartitionId partition = new PartitionId(0, slot);
      for (FakeShard owner = findOwner(partition); owner != null; owner = findOwner(partition)) {
        owner.writeCounts.put(partition, writeCounts.merge(partition, 1L, Long::sum));
        if (!owner.table.getState(partition).isSealed()) {
          break;
        }
        partition = partition.getSuccessor();
      }
    }
  }

  /** Returns the steps of a move: import, fence, activate, map update and drop. */
  List<Runnable> startMove(PartitionId partition, FakeShard target) {
    FakeShard source = findOwner(partition);
    long epoch = nextEpoch++;
    return List.of(
        () ->
            target.updateState(
                partition,
                state -> state.withEpoch(epoch).withPhase(PartitionPhase.IMPORTING, null)),
        () ->
            source.updateState(
                partition,
                state -> state.withEpoch(epoch).withPhase(PartitionPhase.FENCED, target.location)),
        () -> {
          target.writeCounts.put(partition, source.writeCounts.getOrDefault(partition, 0L));
          ShardLocation nextGeneration = source.table.getState(partition).nextGeneration();
          target.updateState(
              partition,
              state ->
                  state
                      .withMoveCompleted()
                      .withNextGeneration(nextGeneration)
                      .withPhase(PartitionPhase.ACTIVE, null));
        },
        () ->
            changeMap(
                new MapChange.AssignPartition(INDEX_ID, partition, target.location.shardId())),
        () -> {
          source.writeCounts.remove(partition);
          source.updateState(
              partition,
              state -> state.withMoveCompleted().withPhase(PartitionPhase.MOVED, target.location));
        });
  }

  /** Returns the steps that open the next generation and seal each slot of the current one. */
  List<Runnable> startRollover() {
    int generation = ++newestGeneration;
    List<FakeShard> owners =
        IntStream.range(0, SLOT_COUNT)
            .mapToObj(slot -> shards.get((slot + generation) % 3))
            .toList();
    List<Runnable> steps = new ArrayList<>();
    steps.add(
        () -> {
          for (int slot = 0; slot < SLOT_COUNT; slot++) {
            owners
                .get(slot)
                .updateState(
                    new PartitionId(generation, slot),
                    state -> state.withPhase(PartitionPhase.ACTIVE, null));
          }
          List<ShardId> shardIds = owners.stream().map(shard -> shard.location.shardId()).toList();
          changeMap(
              new MapChange.PutGeneration(
                  INDEX_ID, new Generation(generation, GenerationState.OPEN, shardIds)));
        });
    for (int slot = 0; slot < SLOT_COUNT && generation > 0; slot++) {
      PartitionId sealed = new PartitionId(generation - 1, slot);
      ShardLocation next = owners.get(slot).location;
      steps.add(
          () -> findOwner(sealed).updateState(sealed, state -> state.withNextGeneration(next)));
    }
    return steps;
  }

  void changeMap(MapChange change) {
    map = map.applyChanges(List.of(change));
  }

  /** Changes the settings of the index by {@code json}, in the map of every node. */
  void changeSettings(String json) {
    IndexMetadata index = map.getIndex(INDEX_ID);
    changeMap(
        new MapChange.PutIndex(
            index.withSettings(
                index.settings().merge(IndexSettings.parse(Json.MAPPER.readTree(json))))));
    nodes.forEach(ReadNode::receiveMap);
  }

  int countSlices() {
    return nodes.stream().mapToInt(node -> node.sliceCount).sum();
  }

  int countOpenSnapshots() {
    return shards.stream().mapToInt(shard -> shard.openSnapshotCount).sum();
  }

  /** Sets the feature version in the map of every node. */
  void setFeatureVersion(FeatureVersion version) {
    changeMap(new MapChange.SetFeatureVersion(version, version));
    nodes.forEach(ReadNode::refreshMap);
  }
}
