package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.Health;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.DiskLoss;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.fault.DiskImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged files and hung disks cost a node only the affected replica, and only for a while. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class DiskFaultScenarioTest {
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final ShardId shard;
  private final SimulatedNode leader;
  private final SimulatedNode follower;
  private final List<NodeId> initialIds;

  DiskFaultScenarioTest(long seed) {
    scenario = new Scenario(seed);
    cluster = scenario.cluster;
    simulator = scenario.simulator;
    shard = scenario.source;
    leader = scenario.getLeader(shard);
    follower = scenario.getFollower(shard);
    initialIds = cluster.getNodeIds();
  }

  @Test
  void followerThatIsSentADamagedCheckpointCopiesAnotherAndTheSourceRecovers() throws IOException {
    follower.crash();
    writePastLogRetention();
    for (Path file : listFiles(leader, "checkpoints")) {
      invertByte(file, 10);
    }

    cluster.reportCheckpointDamage(leader.findReplica(shard));
    follower.ensureRunning();
    simulator.runFor(Duration.ofSeconds(15));
    assertRecovered();

    leader.restart();
    assertRecovered();
  }

  @Test
  void damagedCheckpointsOfAMajorityAreRestoredFromTheLastReplica() throws IOException {
    writePastLogRetention();
    for (SimulatedNode node : List.of(leader, follower)) {
      for (Path file : listFiles(node, "checkpoints")) {
        invertByte(file, 10);
      }
      node.restart();
    }

    assertRecovered();
  }

  @ParameterizedTest
  @ValueSource(strings = {".log", "/vote", "/checkpoint"})
  void nodeWithDamagedFilesOfEveryGroupKeepsItsIdentity(String suffix) {
    SimulatedNode node = cluster.findController().orElseThrow();
    node.crash();
    DiskImage.capture(node.getDataDirectory()).damageFiles(suffix).restore();
    cluster.reportDiskLoss(node, DiskLoss.DAMAGED, _ -> !suffix.equals("/checkpoint"));
    node.ensureRunning();

    assertRecovered();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "log", "checkpoints"})
  void replicaWithAMissingDirectoryIsCopiedAgain(String subdirectory) throws IOException {
    writePastLogRetention();
    follower.crash();
    DurableFiles.deleteRecursively(getReplicaDirectory(follower).resolve(subdirectory));
    cluster.reportDiskLoss(follower, DiskLoss.DAMAGED, ShardService.toGroupId(shard)::equals);
    follower.ensureRunning();

    assertRecovered();
  }

  @Test
  void followerWhoseLastEntryIsDamagedCatchesUpUnderTheSameLeader() throws IOException {
    scenario.indexDocument(leader, scenario.getExistingId());
    simulator.runFor(Duration.ofMillis(100));
    follower.crash();
    Path segment =
        listFiles(follower, "log").stream()
            .filter(file -> file.toString().endsWith(".log"))
            .toList()
            .getLast();
    byte[] content = Files.readAllBytes(segment);
    invertByte(
        segment,
        IntStream.range(0, content.length).filter(i -> content[i] != 0).max().orElseThrow());

    follower.ensureRunning();

    assertRecovered();
    assertThat(scenario.getLeader(shard)).isSameAs(leader);
  }

  @Test
  void outdatedReplicaIsDeletedIfNoCheckpointFitsBesideIt() {
    follower.crash();
    writePastLogRetention();
    var listings = scenario.holdMessages("files.list");
    follower.ensureRunning();
    scenario.waitUntilHeld(listings);
    simulator.runFor(Duration.ofSeconds(1));

    follower.getMachine().fillDisk(/* freeBytes= */ 0);
    listings.release();

    simulator.waitUntil(
        () -> !cluster.getNewestMap().getShard(shard).getVoters().contains(follower.getId()));
    follower.getMachine().freeDisk();
    assertRecovered();
  }

  @Test
  void leaderWithAHungDiskHandsOverAndHealthIsYellow() {
    leader.getProcess().blockDisk();
    scenario.indexDocument(follower, scenario.getExistingId());
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(scenario.getLeader(shard)).isNotSameAs(leader);
    writePastLogRetention();
    assertThat(simulator.waitFor(scenario.getAdmin().fetchStatus()).health())
        .isEqualTo(Health.YELLOW);

    leader.ensureRunning();
    assertRecovered();
  }

  @Test
  void moveWithADamagedExportExportsAgain() throws IOException {
    var download = scenario.holdMessages("move.stage");
    scenario.startMove(scenario.target);
    scenario.waitUntilHeld(download);
    for (Path file : listFiles(leader, "exports")) {
      invertByte(file, 10);
    }

    download.release();
    scenario.waitUntilMovesEnd();

    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.target);
    assertRecovered();
  }

  private void writePastLogRetention() {
    for (int i = 0; i < 150; i++) {
      scenario.indexDocument(leader, scenario.getExistingId());
    }
    simulator.runFor(Duration.ofSeconds(15));
  }

  private void assertRecovered() {
    scenario.assertInvariantsAndNoClientError();
    assertThat(cluster.getNodeIds()).isEqualTo(initialIds);
  }

  private Path getReplicaDirectory(SimulatedNode node) {
    return node.getDataDirectory().resolve("member/groups/" + ShardService.toGroupId(shard));
  }

  private List<Path> listFiles(SimulatedNode node, String subdirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(getReplicaDirectory(node).resolve(subdirectory))) {
      List<Path> files = paths.filter(Files::isRegularFile).sorted().toList();
      assertThat(files).isNotEmpty();
      return files;
    }
  }

  private static void invertByte(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= (byte) 0xFF;
    Files.write(file, content);
  }
}
