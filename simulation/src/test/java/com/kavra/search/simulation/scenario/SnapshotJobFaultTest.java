package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.fault.FaultInjector;
import com.kavra.search.simulation.workload.InsertWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Injects one fault into a running snapshot, restore or deletion, while a client writes. The job
 * must end, with a cause if it fails, and must leave the repository and the cluster usable.
 */
final class SnapshotJobFaultTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  enum Job {
    SNAPSHOT,
    RESTORE,
    DELETION
  }

  enum Fault {
    ROLLING_RESTART,
    CRASH,
    PAUSE,
    HUNG_DISK,
    FULL_DISK,
    FULL_REPOSITORY,
    /** The node resumes after another has become the controller. */
    SHORT_PAUSE
  }

  private final InsertWorkload writes = new InsertWorkload();
  private SnapshotScenario scenario;
  private SimulatedCluster cluster;
  private Simulator simulator;
  private SimulatedNode faultyNode;
  private boolean isWriting = true;

  /** The counts are coprime, so 42 consecutive seeds have each job, fault and role of the node. */
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("kavra.first.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kavra.seed.count", 42));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void jobEndsAndBlocksNoLaterOne(long seed) throws IOException {
    Job kind = Job.values()[(int) (seed % Job.values().length)];
    Fault fault = Fault.values()[(int) (seed % Fault.values().length)];
    long durationNanos = measureJobNanos(seed, kind);
    SnapshotJob job = startJob(seed, kind);
    simulator.runFor(Duration.ofNanos(new SplittableRandom(seed).split().nextLong(durationNanos)));
    String description = "%s of %s during a %s".formatted(fault, faultyNode, kind);
    writePeriodically();

    injectFault(fault);

    assertThat(simulator.runUntil(() -> !isActive(job), Duration.ofMinutes(4)))
        .as(description)
        .isTrue();
    String failure = scenario.awaitFailure(job);
    if (!failure.isEmpty()) {
      assertThat(fault)
          .as("%s: %s", description, failure)
          .isIn(Fault.FULL_DISK, Fault.FULL_REPOSITORY);
      assertThat(failure).as(description).contains("disk space");
    }
    isWriting = false;
    Files.deleteIfExists(getFillerFile());
    new FaultInjector(cluster).endAllFaults();
    simulator.runFor(Duration.ofSeconds(failure.isEmpty() ? 10 : 70));
    cluster.waitUntilSettled();
    checkOutcome(kind, failure.isEmpty());
  }

  private long measureJobNanos(long seed, Job kind) {
    SnapshotJob job = startJob(seed, kind);
    long startNanos = simulator.getNowNanos();
    simulator.waitUntil(() -> !isActive(job));
    return simulator.getNowNanos() - startNanos;
  }

  /** Starts a new cluster, and returns once its map has the job. */
  private SnapshotJob startJob(long seed, Job kind) {
    scenario = new SnapshotScenario(seed);
    cluster = scenario.cluster;
    simulator = scenario.simulator;
    faultyNode = seed % 2 == 0 ? scenario.client : scenario.getOtherNodes().getFirst();
    scenario.client = scenario.getOtherNodes().getLast();
    if (kind != Job.SNAPSHOT) {
      scenario.createSnapshot("first");
    }
    switch (kind) {
      case SNAPSHOT ->
          scenario
              .getAdmin()
              .startSnapshot(
                  SnapshotScenario.REPOSITORY, "first", List.of(scenario.getIndex(INDEX)), null);
      case RESTORE -> scenario.requestRestore("first", "{}");
      case DELETION ->
          scenario
              .getAdmin()
              .startDeletion(SnapshotScenario.REPOSITORY, "first", scenario.listSnapshots());
    }
    simulator.waitUntil(() -> !cluster.getNewestMap().getSnapshotJobs().isEmpty());
    return cluster.getNewestMap().getSnapshotJobs().iterator().next();
  }

  /** Writes the existing ids again, so the count of every snapshot is known. */
  private void writePeriodically() {
    if (isWriting && writes.getSentIds().size() < SnapshotScenario.DOCUMENT_COUNT) {
      writes.insertDocument(scenario.client.getClusterNode(), INDEX);
      simulator.schedule(
          Duration.ofMillis(1L << writes.getSentIds().size()), this::writePeriodically);
    }
  }

  private void injectFault(Fault fault) throws IOException {
    switch (fault) {
      case ROLLING_RESTART -> {
        for (SimulatedNode node :
            Stream.concat(Stream.of(faultyNode), cluster.getNodes().stream()).distinct().toList()) {
          node.stopGracefully();
          simulator.waitUntil(node.getProcess()::isCrashed);
          simulator.runFor(Duration.ofSeconds(3));
          node.ensureRunning();
          simulator.runFor(Duration.ofSeconds(3));
        }
      }
      case CRASH -> faultyNode.crash();
      case PAUSE -> faultyNode.getProcess().pause();
      case SHORT_PAUSE -> {
        faultyNode.getProcess().pause();
        simulator.waitUntil(() -> !cluster.findController().equals(Optional.of(faultyNode)));
        faultyNode.ensureRunning();
      }
      case HUNG_DISK -> faultyNode.getProcess().blockDisk();
      case FULL_DISK -> faultyNode.getMachine().fillDisk(/* freeBytes= */ 0);
      case FULL_REPOSITORY ->
          Files.write(
              getFillerFile(),
              new byte[(int) Files.getFileStore(cluster.getSharedDirectory()).getUsableSpace()]);
    }
  }

  private void checkOutcome(Job kind, boolean hasSucceeded) throws IOException {
    NodeClient client = new NodeClient(cluster, scenario.client);
    if (kind == Job.RESTORE && hasSucceeded) {
      assertThat(client.countDocuments("restored-" + INDEX))
          .isEqualTo(SnapshotScenario.DOCUMENT_COUNT);
      simulator.waitFor(client.getAdmin().deleteIndices("restored-" + INDEX));
    }
    assertThat(cluster.getNewestMap().getIndices()).hasSize(1);

    if (kind == Job.RESTORE || (kind == Job.SNAPSHOT && hasSucceeded)) {
      scenario.assertRestorable("first");
    } else {
      assertThat(scenario.listSnapshots())
          .noneMatch(snapshot -> snapshot.state() == SnapshotInfo.State.SUCCESS);
      assertThat(scenario.listBlobs()).isEmpty();
    }

    scenario.createSnapshot("second");
    scenario.deleteSnapshots(scenario.listSnapshots());
    assertThat(scenario.listBlobs()).isEmpty();
  }

  private boolean isActive(SnapshotJob job) {
    return cluster.getNewestMap().isSnapshotJobActive(job.id());
  }

  private Path getFillerFile() {
    return cluster.getSharedDirectory().resolve("filler");
  }
}
