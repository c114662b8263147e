package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.shard.state.ShardMetadata;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.check.Checkers;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Six simulated nodes with an index of two shards and some documents, watched by every invariant
 * checker. {@link #PARTITION} starts on the source shard.
 */
final class Scenario {
  static final PartitionId PARTITION = new PartitionId(0, 0);
  private static final int INITIAL_DOCUMENT_COUNT = 12;

  final SimulatedCluster cluster;
  final Simulator simulator;
  final Workload workload;
  final ShardId source;
  final ShardId target;
  final Checkers checkers;
  private final Set<String> sentMessageKinds = new HashSet<>();

  Scenario(long seed) {
    this(seed, SimulationSettings.DEFAULT);
  }

  Scenario(long seed, SimulationSettings settings) {
    cluster = SimulatedCluster.start(seed, 6, settings);
    cluster.createIndex(2, 2);
    simulator = cluster.getSimulator();
    workload = new Workload(cluster);
    checkers = Checkers.attach(cluster, workload);
    source = getMappedOwner();
    target =
        cluster.getNewestMap().getShards().stream()
            .map(ShardInfo::id)
            .filter(id -> !id.equals(source))
            .findFirst()
            .orElseThrow();
    cluster
        .getNetwork()
        .holdMessages(
            message -> {
              sentMessageKinds.add(getKind(message));
              return false;
            });
    for (int i = 0; i < INITIAL_DOCUMENT_COUNT; i++) {
      indexDocument(cluster.getNodes().getFirst(), "id-" + i);
    }
  }

  void startClients() {
    workload.start(Duration.ofMillis(10));
  }

  /** Returns an id of the slot of {@link #PARTITION} that was written at the start. */
  String getExistingId() {
    return findIdInSlot(0, INITIAL_DOCUMENT_COUNT);
  }

  /** Returns an id of the slot of {@link #PARTITION} that was not. */
  String getNewId() {
    return findIdInSlot(INITIAL_DOCUMENT_COUNT, 40);
  }

  WriteOutcome.Success indexDocument(SimulatedNode node, String id) {
    return awaitSuccess(workload.indexDocument(node, id));
  }

  WriteOutcome.Success awaitSuccess(CompletableFuture<WriteOutcome> write) {
    WriteOutcome outcome = simulator.waitFor(write);
    assertThat(outcome).isInstanceOf(WriteOutcome.Success.class);
    return (WriteOutcome.Success) outcome;
  }

  ClusterAdmin getAdmin() {
    return cluster.findController().orElseThrow().getClusterNode().getAdmin();
  }

  CompletableFuture<Long> startMove(ShardId destination) {
    return getAdmin().startMove(SimulatedCluster.INDEX_NAME, PARTITION, destination);
  }

  void movePartition(ShardId destination) {
    simulator.waitFor(startMove(destination));
    waitUntilMovesEnd();
    assertThat(getMappedOwner()).isEqualTo(destination);
  }

  void waitUntilMovesEnd() {
    simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
  }

  void rollOver() {
    simulator.waitFor(getAdmin().rollOverIndex(SimulatedCluster.INDEX_NAME));
  }

  IndexRouting getRouting() {
    return cluster.getNewestMap().getRouting(cluster.getIndex().id());
  }

  ShardId getMappedOwner() {
    return getRouting().findShard(PARTITION);
  }

  /**
   * Returns the metadata of the replica that has applied most, which need not be quorum-applied.
   */
  ShardMetadata getMetadata(ShardId shard) {
    return cluster.findNewestReplica(shard).orElseThrow().getStateMachine().getMetadata();
  }

  PartitionState getState(ShardId shard, PartitionId partition) {
    return getMetadata(shard).getPartitions().getState(partition);
  }

  PartitionPhase getPhase(ShardId shard) {
    return getState(shard, PARTITION).phase();
  }

  SimulatedNode getLeader(ShardId shard) {
    simulator.waitUntil(() -> cluster.findLeader(shard).isPresent());
    return cluster.findLeader(shard).orElseThrow();
  }

  /**
   * Returns a replica of {@code shard} that leads no group, so that its requests cross the network.
   */
  SimulatedNode getFollower(ShardId shard) {
    SimulatedNode leader = getLeader(shard);
    return cluster.getNodes().stream()
        .filter(
            node ->
                node.findReplica(shard) != null
                    && !node.equals(leader)
                    && !node.equals(cluster.findController().orElseThrow()))
        .findFirst()
        .orElseThrow();
  }

  /**
   * @param kind the name of a message type, or the simple class name of a shard command
   */
  boolean wasSent(String kind) {
    return sentMessageKinds.contains(kind);
  }

  /** Holds back messages of {@code kind}, as in {@link #wasSent}. */
  Hold holdMessages(String kind) {
    return cluster.getNetwork().holdMessages(message -> getKind(message).equals(kind));
  }

  void waitUntilHeld(Hold hold) {
    simulator.waitUntil(() -> hold.getHeldCount() > 0);
  }

  /** Crashes {@code node} now, and restarts it after a random time, before or after an election. */
  void crashAndRestart(SimulatedNode node) {
    node.crash();
    simulator.runFor(Duration.ofMillis(simulator.getRandom().nextInt(4000)));
    node.ensureRunning();
  }

  /** Runs the final checks, and requires that no client whose node survived saw an error. */
  void assertInvariantsAndNoClientError() {
    cluster.waitUntilSettled();
    checkers.checkSettledState();
    assertThat(workload.getFailures()).isEmpty();
  }

  private String findIdInSlot(int firstNumber, int endNumber) {
    return IntStream.range(firstNumber, endNumber)
        .mapToObj(number -> "id-" + number)
        .filter(id -> cluster.getIndex().computeSlot(id) == PARTITION.slot())
        .findFirst()
        .orElseThrow();
  }

  static String getKind(SimulatedNetwork.Message message) {
    return message.body() instanceof ShardMessages.CommandRequest request
        ? request.command().getClass().getSimpleName()
        : message.typeName();
  }
}
