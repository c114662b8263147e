package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A shard that one recovery abandons and another reopens shares no partition with another shard.
 */
final class AbandonedShardScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  private final Map<Path, byte[]> intactContents = new HashMap<>();
  private SimulatedCluster cluster;
  private Simulator simulator;
  private NodeClient client;

  @Test
  void moveIsNotReclaimedFromAShardThatAnotherMoveHasReached() throws IOException {
    startCluster(3, "{'number_of_replicas': 0, 'partitions_per_generation': 3}");
    SimulatedNode target = getOtherNodes().getFirst();
    SimulatedNode source = getOtherNodes().getLast();
    startMove(/* source= */ target, /* target= */ source);
    waitUntilMovesEnd();

    PartitionId unrecorded = startMove(source, target);
    simulator.waitUntil(() -> getPhase(source, unrecorded) == PartitionPhase.EXPORTING);
    var polls =
        cluster
            .getNetwork()
            .holdMessages(message -> message.body() instanceof ShardMessages.MoveRequest);
    simulator.waitUntil(() -> getPhase(source, unrecorded) == PartitionPhase.MOVED);
    activateMoveAndCrashTarget(client.node(), target);
    damageLog(target);
    client.runRecovery();
    polls.release();

    reopenShardsAndCheckOwners(/* expectedCount= */ 20);
  }

  @Test
  void moveBetweenTwoAbandonedShardsEndsOnceTheyAreReopened() throws IOException {
    startCluster(3, "{'number_of_replicas': 0, 'partitions_per_generation': 3}");
    SimulatedNode target = getOtherNodes().getFirst();
    SimulatedNode source = getOtherNodes().getLast();
    startMove(/* source= */ target, /* target= */ source);
    waitUntilMovesEnd();

    activateMoveAndCrashTarget(source, target);
    damageLog(source);
    damageLog(target);
    client.runRecovery();

    reopenShardsAndCheckOwners(/* expectedCount= */ 20);
  }

  @Test
  void outdatedSurvivorTakesNoPartitionFromAnAbandonedShard() throws IOException {
    startCluster(6, "{'number_of_shards': 2, 'partitions_per_generation': 2}");
    ShardId target = getReplica(client.node()).getShardId();
    Map<Boolean, List<SimulatedNode>> nodesByIsTargetHost =
        cluster.getNodes().stream()
            .collect(Collectors.partitioningBy(node -> node.findReplica(target) != null));
    List<SimulatedNode> sourceHosts = nodesByIsTargetHost.get(false);
    sourceHosts.getFirst().crash();
    startMove(sourceHosts.getLast(), client.node());
    waitUntilMovesEnd();
    client.fillIndex(INDEX, 40);
    simulator.runFor(Duration.ofSeconds(2));

    nodesByIsTargetHost.get(true).forEach(SimulatedNode::crash);
    for (SimulatedNode host : nodesByIsTargetHost.get(true)) {
      damageLog(host);
    }
    sourceHosts.forEach(SimulatedNode::crash);
    sourceHosts.getFirst().ensureRunning();
    simulator.runFor(Duration.ofSeconds(5));
    client.runRecovery();

    reopenShardsAndCheckOwners(/* expectedCount= */ 40);
  }

  /** Each node gets one replica. */
  private void startCluster(int nodeCount, String indexSettings) {
    cluster = SimulatedCluster.start(1, nodeCount, SimulationSettings.DEFAULT);
    simulator = cluster.getSimulator();
    client = NodeClient.connectToController(cluster);
    client.createIndex(INDEX, indexSettings, Listing.MAPPING);
    cluster.waitUntilSettled();
    client.fillIndex(INDEX, 20);
    simulator.runFor(Duration.ofSeconds(1));
  }

  private PartitionId startMove(SimulatedNode source, SimulatedNode target) {
    PartitionId partition =
        cluster
            .getNewestMap()
            .getRouting(cluster.getIndex().id())
            .getPartitionsByShard()
            .get(getReplica(source).getShardId())
            .getFirst();
    long nextId = cluster.getNewestMap().getNextOperationId();
    client.getAdmin().startMove(INDEX, partition, getReplica(target).getShardId());
    simulator.waitUntil(() -> cluster.getNewestMap().findMove(nextId) != null);
    return partition;
  }

  private void waitUntilMovesEnd() {
    simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
  }

  /** The source stays fenced, because it gets no answer to the activation. */
  private void activateMoveAndCrashTarget(SimulatedNode source, SimulatedNode target) {
    PartitionId partition = startMove(source, target);
    simulator.waitUntil(() -> getPhase(source, partition) == PartitionPhase.FENCED);
    cluster.getNetwork().cutOneWay(target.getName(), source.getName());
    simulator.waitUntil(() -> getPhase(target, partition) == PartitionPhase.ACTIVE);
    target.crash();
    cluster.getNetwork().heal();
  }

  private void damageLog(SimulatedNode node) throws IOException {
    node.crash();
    try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
      for (Path file : paths.filter(path -> path.toString().matches(".*/shard-.*/vote")).toList()) {
        intactContents.put(file, Files.readAllBytes(file));
        Files.writeString(file, "damaged");
      }
    }
    node.ensureRunning();
    simulator.runFor(Duration.ofSeconds(5));
  }

  private void reopenShardsAndCheckOwners(int expectedCount) throws IOException {
    for (Map.Entry<Path, byte[]> file : intactContents.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
    client.runRecovery();

    assertThat(cluster.getNewestMap().getShards())
        .map(
            shard ->
                cluster
                    .findNewestReplica(shard.id())
                    .orElseThrow()
                    .getStateMachine()
                    .getMetadata()
                    .getPartitions()
                    .getStates())
        .flatMap(states -> Maps.filterValues(states, state -> state.phase().isOwned()).keySet())
        .doesNotHaveDuplicates()
        .hasSize(cluster.getIndex().slotCount());
    assertThat(client.countDocuments(INDEX)).isEqualTo(expectedCount);
    client.fillIndex(INDEX, expectedCount);
  }

  private List<SimulatedNode> getOtherNodes() {
    return cluster.getNodes().stream().filter(node -> !node.equals(client.node())).toList();
  }

  private static ShardReplica getReplica(SimulatedNode node) {
    return Iterables.getOnlyElement(node.getReplicas());
  }

  private static PartitionPhase getPhase(SimulatedNode node, PartitionId partition) {
    return getReplica(node)
        .getStateMachine()
        .getMetadata()
        .getPartitions()
        .getState(partition)
        .phase();
  }
}
