package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.fault.DiskImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    simulator.waitUntil(() -> source.getPartitionPhase(unrecorded) == PartitionPhase.EXPORTING);
    var polls =
        cluster
            .getNetwork()
            .holdMessages(message -> message.body() instanceof ShardMessages.MoveRequest);
    simulator.waitUntil(() -> source.getPartitionPhase(unrecorded) == PartitionPhase.MOVED);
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reopenedShardDropsAPartitionWhoseMoveTheMapHasLost(int targetIndex) throws IOException {
    startCluster(5, "{'number_of_replicas': 0, 'partitions_per_generation': 5}");
    GroupMembership metadataGroup = cluster.getNewestMap().getMetadataGroup();
    Map<Boolean, List<SimulatedNode>> nodesByIsVoter =
        cluster.getNodes().stream()
            .collect(Collectors.partitioningBy(node -> metadataGroup.isHostedBy(node.getId())));
    List<SimulatedNode> survivors = nodesByIsVoter.get(false);
    SimulatedNode target = survivors.get(targetIndex);
    SimulatedNode source = survivors.get(1 - targetIndex);
    client.fillIndex(INDEX, 40);
    nodesByIsVoter.get(true).forEach(voter -> startMove(voter, target));
    waitUntilMovesEnd();
    simulator.runFor(Duration.ofSeconds(3));
    Path membershipFile = target.getDataDirectory().resolve("member/membership");
    byte[] storedMap = Files.readAllBytes(membershipFile);
    var epochs =
        cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("membership.announce_epoch"));
    DiskImage outdatedSource = DiskImage.capture(source.getDataDirectory());
    startMove(source, target);
    waitUntilMovesEnd();

    // The source stands for a survivor that lagged.
    cluster.getNodes().forEach(SimulatedNode::crash);
    epochs.stopHolding();
    Files.write(membershipFile, storedMap);
    outdatedSource.restore();
    source.ensureRunning();
    damageLog(target);
    client = new NodeClient(cluster, source);
    client.runRecovery();
    List<Integer> statuses =
        client.executeBulk(
            IntStream.range(0, 40)
                .mapToObj(number -> NodeClient.createDeleteRequest(INDEX, "id-" + number))
                .toArray(WriteRequest[]::new));
    assertThat(statuses).contains(200);

    reopenShardsAndCheckOwners(40 - Collections.frequency(statuses, 200));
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
    simulator.waitUntil(() -> source.getPartitionPhase(partition) == PartitionPhase.FENCED);
    cluster.getNetwork().cutOneWay(target.getName(), source.getName());
    simulator.waitUntil(() -> target.getPartitionPhase(partition) == PartitionPhase.ACTIVE);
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
    client.fillIndex(INDEX, 40);
  }

  private List<SimulatedNode> getOtherNodes() {
    return cluster.getNodes().stream().filter(node -> !node.equals(client.node())).toList();
  }

  private static ShardReplica getReplica(SimulatedNode node) {
    return Iterables.getOnlyElement(node.getReplicas());
  }
}
