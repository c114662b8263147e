package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.Health;
import com.kavra.search.cluster.recovery.RecoveryPlan;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.model.codec.Json;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.fault.DiskImage;
import com.kavra.search.simulation.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Read errors and damage on the only copy of a shard. */
final class SingleCopyFaultScenarioTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
  private final Simulator simulator = cluster.getSimulator();
  private final SimulatedNode client = cluster.getNodes().getFirst();
  private final SimulatedNode host = cluster.getNodes().getLast();
  private Workload workload;
  private ShardId shard;
  private Path replicaDirectory;

  @BeforeEach
  void createIndex() {
    simulator.waitFor(
        client
            .getClusterNode()
            .getAdmin()
            .createIndex(
                SimulatedCluster.INDEX_NAME,
                Json.MAPPER.readTree(
                    "{\"number_of_replicas\": 0, \"partitions_per_generation\": 3}"),
                Json.MAPPER.readTree(Listing.MAPPING),
                List.of()));
    cluster.waitUntilSettled();
    workload = new Workload(cluster);
    shard = host.getReplicas().getFirst().getShardId();
    replicaDirectory =
        host.getDataDirectory().resolve("member/groups/" + ShardService.toGroupId(shard));
  }

  @Test
  void importThatWasUnreadableAtTheStartIsLoadedLater() throws IOException {
    DiskImage imports = importPartitionAndCrash(/* hasSourceDropped= */ true);
    try (Stream<Path> files = Files.walk(replicaDirectory.resolve("imports"))) {
      SingleShardScenario.replaceWithDirectory(
          files.filter(Files::isRegularFile).findFirst().orElseThrow());
    }
    host.ensureRunning();
    simulator.runFor(Duration.ofSeconds(5));

    imports.restore();

    cluster.waitUntilSettled();
  }

  @Test
  void replicaWithAnUnreadableDirectoryIsListedForRecovery() throws IOException {
    host.crash();
    DurableFiles.deleteRecursively(replicaDirectory.resolve("checkpoints"));
    Files.createSymbolicLink(
        replicaDirectory.resolve("checkpoints"), replicaDirectory.resolve("checkpoints"));
    host.ensureRunning();
    simulator.runFor(Duration.ofSeconds(30));

    assertListedForRecovery();
  }

  @Test
  void damagedCheckpointIsListedForRecoveryDespiteAnEmptyJoiner() {
    for (int i = 0; i < 600; i++) {
      simulator.waitFor(workload.indexDocument(client, "id-" + i % 30));
    }
    cluster.getNetwork().holdMessages(message -> message.typeName().equals("files.list"));
    simulator.waitFor(
        client
            .getClusterNode()
            .getAdmin()
            .updateSettings(
                SimulatedCluster.INDEX_NAME, Json.MAPPER.readTree("{\"number_of_replicas\": 1}")));
    simulator.waitUntil(() -> cluster.getNewestMap().getShard(shard).membership().isChanging());
    host.crash();
    DiskImage.capture(replicaDirectory.resolve("checkpoints")).damageFiles("").restore();
    host.ensureRunning();
    simulator.runFor(Duration.ofSeconds(10));

    assertListedForRecovery();
    new NodeClient(cluster, client).runRecovery();
    assertThat(cluster.getNewestMap().isShardAbandoned(shard)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"node", "log", "checkpoints"})
  void joinerThatHasCaughtUpKeepsTheDocuments(String lostPart) {
    NodeClient nodeClient = new NodeClient(cluster, client);
    nodeClient.fillIndex(SimulatedCluster.INDEX_NAME, 20);
    simulator.waitFor(host.findReplica(shard).getGroup().writeCheckpoint());
    nodeClient
        .getAdmin()
        .updateSettings(SimulatedCluster.INDEX_NAME, parseJson("{'number_of_replicas': 1}"));
    simulator.waitUntil(
        () ->
            cluster.getNodes().stream()
                    .map(node -> node.findReplica(shard))
                    .filter(
                        replica -> replica != null && replica.getGroup().getStatus().isRecovered())
                    .count()
                == 2);
    host.crash();
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getNewestMap().getShard(shard).getVoters()).containsExactly(host.getId());

    if (!lostPart.equals("node")) {
      DiskImage.capture(replicaDirectory.resolve(lostPart)).damageFiles("").restore();
      host.ensureRunning();
      simulator.runFor(Duration.ofSeconds(10));
    }
    // The joiner supplies a checkpoint without a recovery.
    if (!lostPart.equals("checkpoints")) {
      assertThat(nodeClient.planRecovery().groups())
          .filteredOn(group -> group.shard().id().equals(shard))
          .flatMap(RecoveryPlan.LostGroup::survivors)
          .hasSize(1);
      nodeClient.runRecovery();
    }

    assertThat(nodeClient.countDocuments(SimulatedCluster.INDEX_NAME)).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"true, 13", "false, 20"})
  void replicaWithADamagedImportContinuesAfterARecovery(
      boolean hasSourceDropped, int expectedCount) {
    NodeClient nodeClient = new NodeClient(cluster, client);
    nodeClient.fillIndex(SimulatedCluster.INDEX_NAME, 20);
    importPartitionAndCrash(hasSourceDropped).damageFiles("").restore();
    host.ensureRunning();
    simulator.runFor(Duration.ofSeconds(10));
    assertListedForRecovery();

    nodeClient.runRecovery();

    cluster.waitUntilSettled();
    assertThat(nodeClient.countDocuments(SimulatedCluster.INDEX_NAME)).isEqualTo(expectedCount);
    nodeClient.fillIndex(SimulatedCluster.INDEX_NAME, 20);
    simulator.waitFor(nodeClient.getAdmin().deleteIndices(SimulatedCluster.INDEX_NAME));
  }

  @Test
  void healthIsYellowUntilAnInterruptedRecoveryIsRepeated() {
    NodeClient nodeClient = new NodeClient(cluster, client);
    nodeClient.fillIndex(SimulatedCluster.INDEX_NAME, 20);
    importPartitionAndCrash(/* hasSourceDropped= */ true).damageFiles("").restore();
    host.ensureRunning();
    simulator.runFor(Duration.ofSeconds(10));
    nodeClient.startRecovery();
    simulator.waitUntil(
        () ->
            host.findReplica(shard)
                .getStateMachine()
                .getMetadata()
                .getServingState()
                .isSuspended());

    client.restart();
    simulator.runFor(Duration.ofSeconds(15));

    assertThat(simulator.waitFor(nodeClient.getAdmin().fetchStatus()).health())
        .isEqualTo(Health.YELLOW);
    nodeClient.runRecovery();
    cluster.waitUntilSettled();
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoints", "imports", "log", "log/log", ".."})
  void foreignFileDoesNotKeepAReplicaClosed(String directory) throws IOException {
    host.crash();
    Files.createFile(replicaDirectory.resolve(directory, ".nfs0001"));
    host.ensureRunning();

    cluster.waitUntilSettled();
  }

  /** Returns the files of the import, which no checkpoint covers. */
  private DiskImage importPartitionAndCrash(boolean hasSourceDropped) {
    IndexRouting routing = cluster.getNewestMap().getRouting(cluster.getIndex().id());
    PartitionId partition =
        new PartitionId(0, shard.equals(routing.findShard(Scenario.PARTITION)) ? 1 : 0);
    SimulatedNetwork.Hold commands =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body() instanceof ShardMessages.CommandRequest request
                        && request.command() instanceof ShardCommand.Import);
    client.getClusterNode().getAdmin().startMove(SimulatedCluster.INDEX_NAME, partition, shard);
    simulator.waitUntil(() -> commands.getHeldCount() > 0);
    DiskImage imports = DiskImage.capture(replicaDirectory.resolve("imports"));
    DiskImage checkpoints = DiskImage.capture(replicaDirectory.resolve("checkpoints"));
    commands.release();
    if (hasSourceDropped) {
      simulator.waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
    } else {
      SimulatedNode source = cluster.findLeader(routing.findShard(partition)).orElseThrow();
      simulator.waitUntil(() -> source.getPartitionPhase(partition) == PartitionPhase.FENCED);
      cluster.getNetwork().cutOneWay(host.getName(), source.getName());
      simulator.waitUntil(() -> host.getPartitionPhase(partition) == PartitionPhase.ACTIVE);
    }
    host.crash();
    cluster.getNetwork().heal();
    checkpoints.restore();
    imports.restore();
    return imports;
  }

  private void assertListedForRecovery() {
    assertThat(
            simulator.waitFor(client.getClusterNode().getRecoveryAdmin().planRecovery()).groups())
        .map(group -> group.shard().id())
        .containsExactly(shard);
  }
}
