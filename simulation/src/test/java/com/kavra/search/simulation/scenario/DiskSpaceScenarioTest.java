package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.metadata.StateFile;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.MemoryEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks with less free space than the reserve, which is 16 KiB in the simulation. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2, 3})
final class DiskSpaceScenarioTest {
  private final SingleShardScenario scenario;
  private final SimulatedCluster cluster;
  private final Simulator simulator;

  DiskSpaceScenarioTest(long seed) {
    scenario = new SingleShardScenario(seed, 3);
    cluster = scenario.cluster;
    simulator = scenario.simulator;
  }

  @Test
  void writesAreRefusedWhileMostVotersLackTheReserve() {
    scenario.getVoters().subList(0, 2).forEach(node -> node.getMachine().fillDisk(12 << 10));
    scenario.runSeconds(5);

    assertThat(simulator.waitFor(scenario.workload.indexDocument(scenario.getLeader(), "id-1")))
        .isInstanceOfSatisfying(
            WriteOutcome.Failure.class,
            failure -> assertThat(failure.error()).hasMessageContaining("free disk space"));

    cluster.getNodes().forEach(node -> node.getMachine().freeDisk());
    scenario.runSeconds(2);
    scenario.checkSettledState();
  }

  @Test
  void logDoesNotFillTheDiskOfAFollowerThatTheMajorityCanSpare() {
    SimulatedNode follower = scenario.getVoters().getFirst();
    ShardReplica replica = follower.findReplica(scenario.getShard().id());
    follower.getMachine().fillDisk(3 << 10);
    scenario.runSeconds(2);

    scenario.writeDocuments(70);

    assertThat(replica.getGroup().getStatus().failure()).isNull();
    follower.getMachine().freeDisk();
    scenario.checkSettledState();
  }

  @Test
  void searchesContinueIfTheBacklogDoesNotFitANeededFollower() {
    SimulatedNode follower = scenario.getVoters().getFirst();
    ShardReplica replica = follower.findReplica(scenario.getShard().id());
    follower.getMachine().fillDisk(3 << 10);
    scenario.runSeconds(2);
    scenario.writeDocuments(70);
    SimulatedNode leader = scenario.getLeader();
    SimulatedNode other =
        scenario.getVoters().stream()
            .filter(node -> !node.equals(leader) && !node.equals(follower))
            .findFirst()
            .orElseThrow();

    other.crash();
    scenario.runSeconds(8);

    NodeClient client = new NodeClient(cluster, leader);
    assertThat(client.awaitStatus(client.startSearch(SimulatedCluster.INDEX_NAME))).isEqualTo(200);
    assertThat(replica.getGroup().getStatus().failure()).isNull();
    follower.getMachine().freeDisk();
    scenario.runSeconds(3);
    scenario.writeDocuments(1);
    other.ensureRunning();
    scenario.checkSettledState();
  }

  @Test
  void columnLimitOfAFollowerThatCannotMergeCountsOnlyWhileTheMajorityNeedsIt() {
    SimulatedNode follower = scenario.getVoters().getFirst();
    ShardReplica replica = follower.findReplica(scenario.getShard().id());
    ((MemoryEngine) replica.getStateMachine().getEngine()).setMaxDocumentCount(0);
    scenario.runSeconds(3);
    assertThat(isColumnLimitReported()).isTrue();

    follower.getMachine().fillDisk(14 << 10);
    scenario.runSeconds(4);
    scenario.writeDocuments(3);
    scenario.runSeconds(1);
    assertThat(isColumnLimitReported()).isFalse();
    assertThat(replica.getGroup().getAppliedIndex())
        .isEqualTo(
            scenario
                .getLeader()
                .findReplica(scenario.getShard().id())
                .getGroup()
                .getAppliedIndex());

    ((MemoryEngine) replica.getStateMachine().getEngine()).setTombstoneLimitReached(true);
    scenario.runSeconds(3);
    long appliedIndex = replica.getGroup().getAppliedIndex();
    scenario.writeDocuments(3);
    assertThat(isColumnLimitReported()).isFalse();
    assertThat(replica.getGroup().getAppliedIndex()).isEqualTo(appliedIndex);

    scenario.getVoters().get(1).crash();
    scenario.runSeconds(8);
    assertThat(simulator.waitFor(scenario.workload.deleteDocument(scenario.getLeader(), "id-0")))
        .isInstanceOf(WriteOutcome.Success.class);
    assertThat(replica.getGroup().getAppliedIndex()).isGreaterThan(appliedIndex);
    assertThat(isColumnLimitReported()).isTrue();
  }

  private boolean isColumnLimitReported() {
    return scenario
        .getLeader()
        .findReplica(scenario.getShard().id())
        .getGroup()
        .getFollowerProgress()
        .stream()
        .anyMatch(progress -> progress.reachedMemoryLimitBytes() > 0);
  }

  @Test
  void documentsAndIndicesAreDeletedAndNodesJoinWithoutTheReserve() {
    cluster.getNodes().forEach(node -> node.getMachine().fillDisk(14 << 10));
    scenario.runSeconds(5);

    assertThat(simulator.waitFor(scenario.workload.deleteDocument(scenario.getLeader(), "id-0")))
        .isInstanceOf(WriteOutcome.Success.class);
    simulator.waitFor(scenario.getAdmin().deleteIndices(SimulatedCluster.INDEX_NAME));
    SimulatedNode added = cluster.addNode();

    simulator.waitUntil(() -> cluster.getNewestMap().isReachable(added.getId()));
  }

  @Test
  void indexIsDeletedFromDisksWithoutAFreeByte() {
    for (int round = 0; round < 2; round++) {
      fillDisksRepeatedly();

      simulator.waitFor(scenario.getAdmin().deleteIndices(SimulatedCluster.INDEX_NAME));

      simulator.waitUntil(
          () -> cluster.getNodes().stream().allMatch(node -> node.getReplicas().isEmpty()));
      cluster.getNodes().forEach(node -> node.getMachine().freeDisk());
      scenario.runSeconds(3);
      cluster.createIndex(1, 1);
    }
  }

  @Test
  void deletionOfAMissingIndexKeepsTheReserve() {
    fillDisksRepeatedly();
    var deletion = scenario.getAdmin().deleteIndices("missing");
    simulator.waitUntil(deletion::isCompletedExceptionally);
    fillDisksRepeatedly();

    simulator.waitFor(scenario.getAdmin().deleteIndices(SimulatedCluster.INDEX_NAME));

    assertThat(cluster.getNewestMap().getIndices()).isEmpty();
  }

  /** Later checkpoints would free parts of the logs. */
  private void fillDisksRepeatedly() {
    for (int second = 0; second < 20; second++) {
      cluster.getNodes().forEach(node -> node.getMachine().fillDisk(0));
      scenario.runSeconds(1);
    }
  }

  @Test
  void deletesSucceedBesideConcurrentWritesThatAreRefused() {
    cluster.getNodes().forEach(node -> node.getMachine().fillDisk(14 << 10));
    scenario.runSeconds(5);
    List<CompletableFuture<WriteOutcome>> additions = new ArrayList<>();
    List<CompletableFuture<WriteOutcome>> deletes = new ArrayList<>();

    for (int round = 0; round < 12; round++) {
      for (SimulatedNode node : cluster.getNodes()) {
        additions.add(scenario.workload.indexDocument(node, "new-" + additions.size()));
        deletes.add(scenario.workload.deleteDocument(node, "id-" + deletes.size()));
      }
      simulator.runFor(Duration.ofMillis(2));
    }

    assertThat(deletes).map(simulator::waitFor).hasOnlyElementsOfType(WriteOutcome.Success.class);
    assertThat(additions).map(simulator::waitFor).hasOnlyElementsOfType(WriteOutcome.Failure.class);
  }

  @Test
  void deletesAreCheckpointedEarlyWithoutTheReserve() {
    cluster.getNodes().forEach(node -> node.getMachine().fillDisk(3800));
    scenario.runSeconds(15);
    // A checkpoint during that time may have freed its log.
    cluster.getNodes().forEach(node -> node.getMachine().fillDisk(3800));
    scenario.runSeconds(2);
    Path initialCheckpoint = findNewestCheckpoint();

    for (int number = 0; number < 3; number++) {
      simulator.waitFor(scenario.workload.deleteDocument(scenario.getLeader(), "id-" + number));
    }
    scenario.runSeconds(3);

    assertThat(findNewestCheckpoint()).isNotEqualTo(initialCheckpoint);
  }

  private Path findNewestCheckpoint() {
    var files =
        scenario
            .getLeader()
            .findReplica(scenario.getShard().id())
            .getStateMachine()
            .pinCheckpoint();
    files.releaseAction().run();
    return files.directory();
  }

  @Test
  void replicaIsDeletedFromADiskWithoutAFreeByte() {
    SimulatedNode follower = scenario.getVoters().getFirst();
    Path replicaDirectory = scenario.getReplicaDirectory(follower);
    follower.getMachine().fillDisk(0);

    scenario.drainNodes(List.of(follower));
    scenario.runSeconds(30);

    assertThat(replicaDirectory).doesNotExist();
  }

  @Test
  void fileThatIsOverwrittenInPlaceGrowsOnAFullDisk() {
    SimulatedNode node = scenario.getLeader();
    StateFile<String> file =
        new StateFile<>(
            node.getDataDirectory().resolve("state"),
            Codec.of(BinaryWriter::writeString, BinaryReader::readString));
    file.overwrite("a".repeat(4000));
    node.getMachine().fillDisk(0);

    file.overwrite("a".repeat(5000));

    assertThat(file.read()).hasSize(5000);
  }
}
