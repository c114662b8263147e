package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.snapshot.RepositoryAdmin;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.cluster.snapshot.repository.Repository;
import com.kavra.search.cluster.snapshot.repository.SnapshotAttempt;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent;
import com.kavra.search.cluster.snapshot.repository.SnapshotSummary;
import com.kavra.search.cluster.snapshot.repository.StallDetector;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot or deletion ends whatever fails, and a finished snapshot restores. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class SnapshotScenarioTest {
  private final SnapshotScenario scenario;
  private final SimulatedCluster cluster;
  private final Simulator simulator;

  SnapshotScenarioTest(long seed) {
    scenario = new SnapshotScenario(seed);
    cluster = scenario.cluster;
    simulator = scenario.simulator;
  }

  @Test
  void damagedBlobIsCopiedAgainInsteadOfShared() throws IOException {
    scenario.createSnapshot("first");
    Path blob = scenario.listBlobs().getFirst();
    byte[] content = Files.readAllBytes(blob);
    content[content.length / 2] ^= 1;
    Files.write(blob, content);

    scenario.createSnapshot("second");

    scenario.assertRestorable("second");
    assertThat(scenario.listBlobs()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void snapshotUsesAnotherReplicaThanOneWhoseDiskHangs(int nodeIndex) {
    SimulatedNode victim = cluster.getNodes().get(nodeIndex);
    scenario.client = cluster.getNodes().get((nodeIndex + 1) % 3);
    victim.getProcess().blockDisk();
    simulator.runFor(Duration.ofSeconds(10));

    scenario.createSnapshot("first");

    victim.ensureRunning();
    scenario.assertRestorable("first");
  }

  @Test
  void snapshotContinuesThroughRepeatedRestarts() {
    scenario.createWideIndex(/* replicaCount= */ 0);
    var uploads = scenario.holdMessages("snapshot.upload");
    SnapshotJob job = scenario.startSnapshot("first", "wide");
    for (int restart = 0; restart < 10; restart++) {
      scenario.getOtherNodes().get(restart % 2).restart();
      simulator.runFor(Duration.ofSeconds(9));
    }
    uploads.release();

    assertThat(scenario.awaitFailure(job)).isEmpty();
  }

  /** The test's own commit stands for a write that the storage applies after an outage. */
  @Test
  void snapshotThatANewControllerHasFailedDoesNotSucceedLater() throws IOException {
    scenario.createWideIndex(/* replicaCount= */ 2);
    var uploads = scenario.holdMessages("snapshot.upload");
    SnapshotJob job = scenario.startSnapshot("first", "wide");
    simulator.runFor(Duration.ofSeconds(1));
    Path directory = scenario.getRepositoryDirectory();
    SnapshotAttempt attempt =
        Repository.openDirectory(directory, new StallDetector())
            .beginSnapshot(job.id(), "first", cluster.getNewestMap().getClusterId());
    Path hiddenDirectory = Files.move(directory, directory.resolveSibling("hidden"));
    Files.createFile(directory);
    scenario.client.crash();
    scenario.client = scenario.getOtherNodes().getFirst();
    uploads.stopHolding();
    simulator.runFor(Duration.ofSeconds(30));
    Files.delete(directory);
    Files.move(hiddenDirectory, directory);
    SnapshotJob storedJob = cluster.getNewestMap().findSnapshotJob(job.id());

    attempt.commitSnapshot(
        new SnapshotSummary("first", job.id(), List.of(), 0, 0, 0, null),
        new SnapshotContent(List.of()));

    assertThat(scenario.getSnapshot("first").state()).isEqualTo(SnapshotInfo.State.SUCCESS);
    assertThat(storedJob.isActive()).as("the job was not reported as failed").isTrue();
  }

  @Test
  void failedSnapshotFreesItsFiles() throws IOException {
    SnapshotJob job = scenario.startSnapshot("first", SimulatedCluster.INDEX_NAME);
    scenario.awaitFailure(job);
    List<Path> usedBlobs = scenario.listBlobs();
    scenario.createWideIndex(/* replicaCount= */ 2);
    AtomicInteger uploadCount = new AtomicInteger();
    cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.typeName().equals("snapshot.upload") && uploadCount.incrementAndGet() > 3);
    job = scenario.startSnapshot("second", "wide");
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(scenario.listBlobs()).hasSizeGreaterThan(usedBlobs.size());

    simulator.waitFor(scenario.client.getClusterNode().getAdmin().deleteIndices("wide"));

    assertThat(scenario.awaitFailure(job)).contains("index [wide] was deleted");
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(scenario.listBlobs()).isEqualTo(usedBlobs);
  }

  @Test
  void deletionLeavesTheRunningSnapshotOfAnotherName() throws IOException {
    Files.createSymbolicLink(
        cluster.getSharedDirectory().resolve("link"), scenario.getRepositoryDirectory());
    RepositoryInfo link = SnapshotScenario.createRepository("link", "link");
    simulator.waitFor(scenario.client.getClusterNode().getRepositoryAdmin().putRepository(link));
    scenario.createWideIndex(/* replicaCount= */ 2);
    scenario.awaitFailure(scenario.startSnapshot("first", "listings", "wide"));
    var uploads = scenario.holdMessages("snapshot.upload");
    SnapshotJob job = scenario.startSnapshot("second", "listings", "wide");
    simulator.runFor(Duration.ofSeconds(2));

    SnapshotJob deletion =
        simulator.waitFor(
            scenario
                .getAdmin()
                .startDeletion(link, "first", List.of(scenario.getSnapshot("first"))));

    assertThat(scenario.awaitFailure(deletion)).isEmpty();
    uploads.release();
    assertThat(scenario.awaitFailure(job)).isEmpty();
    scenario.assertRestorable("second");
  }

  @Test
  void damagedSnapshotBlocksNoDeletionAndCanBeDeleted() throws IOException {
    String damagedId = scenario.createSnapshot("first").summary().id();
    SnapshotInfo second = scenario.createSnapshot("second");
    for (String fileName : List.of("summary", "content")) {
      truncateSnapshotFile(damagedId, fileName);
    }

    scenario.deleteSnapshots(List.of(second));

    assertThat(scenario.listBlobs()).hasSize(2);
    assertThat(scenario.getSnapshot(damagedId).state()).isEqualTo(SnapshotInfo.State.FAILED);
    scenario.deleteSnapshots(scenario.listSnapshots());
    assertThat(scenario.listBlobs()).isEmpty();
  }

  @Test
  void snapshotWithADamagedSummaryRestoresByItsId() throws IOException {
    String damagedId = scenario.createSnapshot("first").summary().id();
    truncateSnapshotFile(damagedId, "summary");

    scenario.assertRestorable(damagedId);
  }

  @Test
  void unmountedRepositoryCountsAsAFailure() throws IOException {
    Files.move(
        scenario.getRepositoryDirectory(), cluster.getSharedDirectory().resolve("unmounted"));

    assertThatThrownBy(() -> scenario.createSnapshot("first"))
        .hasStackTraceContaining("NoSuchFileException");

    assertThat(scenario.getAdmin().getLastFailureEpochMillis()).isPositive();
  }

  @Test
  void failureStillCountsAfterTheSnapshotIsDeleted() {
    scenario.holdMessages("snapshot.upload");
    scenario.createWideIndex(/* replicaCount= */ 0);
    SnapshotJob job = scenario.startSnapshot("first", "wide");
    simulator.waitFor(scenario.client.getClusterNode().getAdmin().deleteIndices("wide"));
    scenario.awaitFailure(job);

    scenario.deleteSnapshots(scenario.listSnapshots());

    assertThat(scenario.getAdmin().getLastFailureEpochMillis()).isEqualTo(job.startEpochMillis());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void jobThatLeftTheMapWithoutItsEffectIsNoSuccess(boolean isDeletion) {
    String snapshotId = scenario.createSnapshot("first").summary().id();
    SnapshotJob.Task task =
        isDeletion
            ? new SnapshotJob.Delete(List.of(snapshotId))
            : new SnapshotJob.Create(List.of(), List.of(), null, List.of());
    SnapshotJob job =
        new SnapshotJob(
            "replaced", SnapshotScenario.REPOSITORY, "first", 0, task, null, /* resumeCount= */ 0);

    assertThatThrownBy(() -> simulator.waitFor(scenario.getAdmin().awaitJob(job)))
        .hasMessageContaining("cannot %s snapshot [backups:first]", job.getTaskName());
  }

  @Test
  void failureOfAnOlderJobCountsToo() {
    scenario.holdMessages("snapshot.upload");
    scenario.createWideIndex(/* replicaCount= */ 0);
    SnapshotJob job = scenario.startSnapshot("first", "wide");
    scenario
        .getAdmin()
        .startSnapshot(
            SnapshotScenario.createRepository("absent", "absent"), "second", List.of(), null);
    simulator.runFor(Duration.ofSeconds(1));
    long firstFailureMillis = scenario.getAdmin().getLastFailureEpochMillis();

    simulator.waitFor(scenario.client.getClusterNode().getAdmin().deleteIndices("wide"));
    scenario.awaitFailure(job);

    assertThat(scenario.getAdmin().getLastFailureEpochMillis()).isGreaterThan(firstFailureMillis);
  }

  private void truncateSnapshotFile(String snapshotId, String fileName) throws IOException {
    Files.write(
        scenario.getRepositoryDirectory().resolve("kavra-snapshots", snapshotId, fileName),
        new byte[0]);
  }

  @Test
  void checkOfAnUnmountedRepositoryCreatesNothing() throws IOException {
    Files.move(
        scenario.getRepositoryDirectory(), cluster.getSharedDirectory().resolve("unmounted"));
    RepositoryAdmin admin = scenario.client.getClusterNode().getRepositoryAdmin();

    assertThatThrownBy(() -> simulator.waitFor(admin.verifyRepository(SnapshotScenario.REPOSITORY)))
        .hasMessageContaining("NoSuchFileException");
    assertThatThrownBy(() -> simulator.waitFor(admin.putRepository(SnapshotScenario.REPOSITORY)))
        .hasMessageContaining("NoSuchFileException");
    assertThat(Files.exists(scenario.getRepositoryDirectory())).isFalse();
  }

  @Test
  void snapshotFailsIfNoOtherNodeSeesTheControllersFiles() throws IOException {
    SimulatedNetwork.Hold probes = scenario.holdMessages("snapshot.check_probe");
    SnapshotJob job = scenario.startSnapshot("first", SimulatedCluster.INDEX_NAME);
    simulator.runFor(Duration.ofSeconds(1));

    Files.deleteIfExists(scenario.getRepositoryDirectory().resolve("kavra-probe-" + job.id()));
    probes.release();

    assertThat(scenario.awaitFailure(job)).contains("no other node sees the files");
  }

  @Test
  void nextSnapshotFreesTheFilesOfAFailedOneThatLeftTheMap() throws IOException {
    Repository.openDirectory(scenario.getRepositoryDirectory(), new StallDetector())
        .beginSnapshot("failed", "first", cluster.getNewestMap().getClusterId());
    Path blob =
        Files.writeString(scenario.getRepositoryDirectory().resolve("kavra-blobs/failed/key"), "x");

    scenario.createSnapshot("first");

    assertThat(scenario.listBlobs()).isNotEmpty().doesNotContain(blob);
  }
}
