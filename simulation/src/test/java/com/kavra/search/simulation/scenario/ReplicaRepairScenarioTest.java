package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.DiskImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs of replicas whose files are unreadable, or whose group has no leader without them. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class ReplicaRepairScenarioTest {
  private final long seed;

  ReplicaRepairScenarioTest(long seed) {
    this.seed = seed;
  }

  /** After few writes the damaged replicas have their whole logs, and after many only the end. */
  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void damagedCheckpointsAreRestoredFromARestartedPeerWithoutACheckpoint(int writeCount) {
    ReplicationSettings defaults = SimulationSettings.DEFAULT.replication();
    SingleShardScenario scenario =
        new SingleShardScenario(
            seed,
            3,
            new ReplicationSettings(
                /* checkpointLogBytes= */ 1 << 30,
                /* checkpointLogEntries= */ 1 << 30,
                defaults.retainedLogBytes(),
                defaults.readBarrierMode(),
                defaults.readBarrierInterval(),
                defaults.fileCopyBytesPerSecond()));
    scenario.writeDocuments(writeCount);
    List<SimulatedNode> damaged = scenario.getVoters().subList(0, 2);
    damaged.forEach(
        node -> node.findReplica(scenario.getShard().id()).getGroup().writeCheckpoint());
    damaged.forEach(
        node -> node.getClusterNode().findGroup(MetadataReplica.GROUP_ID).writeCheckpoint());
    scenario.runSeconds(3);
    scenario.cluster.getNodes().forEach(SimulatedNode::crash);

    damaged.forEach(
        node ->
            DiskImage.capture(scenario.getReplicaDirectory(node).resolve("checkpoints"))
                .damageFiles("")
                .restore());
    damaged.forEach(
        node ->
            DiskImage.capture(node.getDataDirectory())
                .damageFiles("metadata/checkpoint")
                .restore());
    scenario.cluster.getNodes().forEach(SimulatedNode::ensureRunning);

    scenario.checkSettledState();
  }

  @ParameterizedTest
  @ValueSource(strings = {".log", "/vote"})
  void nodeWithAnUnreadableFileIsRepaired(String suffix) throws IOException {
    SingleShardScenario scenario = new SingleShardScenario(seed, 4);
    SimulatedNode node = scenario.getVoters().getFirst();
    node.crash();
    try (Stream<Path> files = Files.walk(node.getDataDirectory())) {
      for (Path file : files.filter(path -> path.toString().endsWith(suffix)).toList()) {
        SingleShardScenario.replaceWithDirectory(file);
      }
    }

    node.ensureRunning();

    scenario.checkSettledState();
  }

  /** The crash precedes the next disk epoch, so no node has stored that the import is committed. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void checkpointsAreRestoredAfterACrashRightAfterAnImport(boolean isImportInCheckpoints) {
    Scenario scenario =
        new Scenario(seed, SimulationSettings.DEFAULT.withReplication(ReplicationSettings.DEFAULT));
    List<SimulatedNode> hosts =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.findReplica(scenario.target) != null)
            .toList();
    List<SimulatedNode> damaged = hosts.subList(0, 2);
    Runnable writeCheckpoints =
        () ->
            damaged.forEach(
                node ->
                    scenario.simulator.waitFor(
                        node.findReplica(scenario.target).getGroup().writeCheckpoint()));
    // The damaged replicas must decide from their own files.
    scenario.holdMessages("group.has_files");
    writeCheckpoints.run();
    scenario.startMove(scenario.target);
    scenario.simulator.waitUntil(() -> scenario.getPhase(scenario.source) == PartitionPhase.MOVED);
    if (isImportInCheckpoints) {
      writeCheckpoints.run();
    }

    hosts.forEach(SimulatedNode::crash);
    String checkpoints =
        "member/groups/" + ShardService.toGroupId(scenario.target) + "/checkpoints";
    damaged.forEach(
        node ->
            DiskImage.capture(node.getDataDirectory().resolve(checkpoints))
                .damageFiles("")
                .restore());
    hosts.forEach(SimulatedNode::ensureRunning);

    scenario.assertInvariantsAndNoClientError();
  }

  /** The third voter is down, so no leader can commit the import before the repair. */
  @Test
  void checkpointIsRestoredIfThePeerHasTheFilesOfAnUncommittedImport() {
    Scenario scenario =
        new Scenario(seed, SimulationSettings.DEFAULT.withReplication(ReplicationSettings.DEFAULT));
    SimulatedNode leader = scenario.getLeader(scenario.target);
    SimulatedNode damaged = scenario.getFollower(scenario.target);
    List<SimulatedNode> hosts =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.findReplica(scenario.target) != null)
            .toList();
    scenario.simulator.waitFor(damaged.findReplica(scenario.target).getGroup().writeCheckpoint());
    damaged.crash();
    var imports = scenario.holdMessages("Import");
    scenario.startMove(scenario.target);
    scenario.waitUntilHeld(imports);
    var downloads = scenario.holdMessages("files.list");
    damaged.ensureRunning();
    scenario.simulator.waitUntil(
        () ->
            damaged.findReplica(scenario.target) != null
                && damaged.findReplica(scenario.target).getGroup().getStatus().isRecovered());
    var leases = scenario.holdMessages("group.lease_checkpoint");
    hosts.stream()
        .filter(node -> !node.equals(leader) && !node.equals(damaged))
        .forEach(SimulatedNode::crash);
    imports.release();
    scenario.simulator.waitUntil(
        () -> scenario.getPhase(scenario.target) == PartitionPhase.IMPORTING);
    hosts.forEach(SimulatedNode::crash);
    downloads.stopHolding();
    leases.stopHolding();
    DiskImage.capture(
            damaged
                .getDataDirectory()
                .resolve(
                    "member/groups/" + ShardService.toGroupId(scenario.target) + "/checkpoints"))
        .damageFiles("")
        .restore();

    List.of(leader, damaged).forEach(SimulatedNode::ensureRunning);

    scenario.waitUntilMovesEnd();
    hosts.forEach(SimulatedNode::ensureRunning);
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void checkpointIsNotReplacedByOneThatPrecedesAnImport() throws IOException {
    Scenario scenario = new Scenario(seed);
    SimulatedNode leader = scenario.getLeader(scenario.target);
    SimulatedNode outdated = scenario.getFollower(scenario.target);
    List<SimulatedNode> hosts =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.findReplica(scenario.target) != null)
            .toList();
    outdated.crash();
    scenario.movePartition(scenario.target);
    scenario.simulator.waitFor(leader.findReplica(scenario.target).getGroup().writeCheckpoint());
    scenario.simulator.runFor(Duration.ofSeconds(2));
    hosts.forEach(SimulatedNode::crash);
    Path checkpoints =
        leader
            .getDataDirectory()
            .resolve("member/groups/" + ShardService.toGroupId(scenario.target) + "/checkpoints");
    DiskImage.capture(checkpoints).damageFiles("").restore();
    List<Path> storedCheckpoints = DurableFiles.listDirectory(checkpoints);

    List.of(leader, outdated).forEach(SimulatedNode::ensureRunning);
    scenario.simulator.runFor(Duration.ofSeconds(10));

    assertThat(DurableFiles.listDirectory(checkpoints)).isEqualTo(storedCheckpoints);
    hosts.forEach(SimulatedNode::ensureRunning);
    scenario.assertInvariantsAndNoClientError();
  }
}
