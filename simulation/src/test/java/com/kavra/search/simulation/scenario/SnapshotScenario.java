package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.snapshot.RestoreOptions;
import com.kavra.search.cluster.snapshot.SnapshotAdmin;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.check.SchemaEpochChecker;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.workload.InsertWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three simulated nodes with an index of {@link #DOCUMENT_COUNT} documents and a repository. */
final class SnapshotScenario {
  static final int DOCUMENT_COUNT = 20;
  static final RepositoryInfo REPOSITORY = createRepository("backups", "backups");

  /** Longer than the stall timeouts, so that a node with a hung disk is not declared lost first. */
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(80);

  final SimulatedCluster cluster;
  final Simulator simulator;

  /** The node that sends the requests. */
  SimulatedNode client;

  SnapshotScenario(long seed) {
    SimulationSettings defaults = SimulationSettings.DEFAULT;
    cluster =
        SimulatedCluster.start(
            seed,
            3,
            defaults.withController(
                defaults
                    .controller()
                    .withDelays(REPAIR_DELAY, defaults.controller().rebalanceDelay())));
    simulator = cluster.getSimulator();
    SchemaEpochChecker.attach(cluster);
    cluster.createIndex(2, 2);
    client = cluster.findController().orElseThrow();
    simulator.waitFor(client.getClusterNode().getRepositoryAdmin().putRepository(REPOSITORY));
    InsertWorkload workload = new InsertWorkload();
    IntStream.range(0, DOCUMENT_COUNT).forEach(_ -> workload.addId());
    workload.writeAllAndCheckCount(simulator, client.getClusterNode(), SimulatedCluster.INDEX_NAME);
  }

  static RepositoryInfo createRepository(String name, String location) {
    return new RepositoryInfo(name, new TreeMap<>(Map.of("location", location)));
  }

  SnapshotAdmin getAdmin() {
    return client.getClusterNode().getSnapshotAdmin();
  }

  List<SimulatedNode> getOtherNodes() {
    return cluster.getNodes().stream().filter(node -> !node.equals(client)).toList();
  }

  IndexMetadata getIndex(String name) {
    return cluster.getNewestMap().getNameResolver().findIndices(name).getFirst();
  }

  SimulatedNetwork.Hold holdMessages(String typeName) {
    return cluster.getNetwork().holdMessages(message -> message.typeName().equals(typeName));
  }

  SnapshotJob startSnapshot(String name, String... indexNames) {
    return simulator.waitFor(
        getAdmin()
            .startSnapshot(
                REPOSITORY, name, Stream.of(indexNames).map(this::getIndex).toList(), null));
  }

  SnapshotInfo createSnapshot(String name) {
    assertThat(awaitFailure(startSnapshot(name, SimulatedCluster.INDEX_NAME))).isEmpty();
    return getSnapshot(name);
  }

  List<SnapshotInfo> listSnapshots() {
    return simulator.waitFor(getAdmin().listSnapshots(REPOSITORY));
  }

  SnapshotInfo getSnapshot(String name) {
    return listSnapshots().stream()
        .filter(snapshot -> snapshot.summary().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  void deleteSnapshots(List<SnapshotInfo> snapshots) {
    assertThat(
            awaitFailure(simulator.waitFor(getAdmin().startDeletion(REPOSITORY, "*", snapshots))))
        .isEmpty();
  }

  /** Starts to restore each index, and each alias, with the prefix {@code restored-}. */
  SnapshotJob startRestore(String name, String settings) {
    return simulator.waitFor(requestRestore(name, settings));
  }

  CompletableFuture<SnapshotJob> requestRestore(String name, String settings) {
    RestoreOptions options =
        new RestoreOptions(
            map -> List.copyOf(map.getIndices()),
            "restored-"::concat,
            true,
            "restored-"::concat,
            IndexSettings.parse(Json.MAPPER.readTree(settings)));
    return getAdmin().startRestore(getSnapshot(name), options);
  }

  /** Waits until {@code job} has ended, and returns its failure, which is empty after a success. */
  String awaitFailure(SnapshotJob job) {
    assertThat(
            simulator.runUntil(
                () -> !cluster.getNewestMap().isSnapshotJobActive(job.id()),
                Duration.ofSeconds(90)))
        .as("the job has ended")
        .isTrue();
    simulator.runFor(Duration.ofSeconds(1));
    SnapshotJob failedJob = cluster.getNewestMap().findSnapshotJob(job.id());
    return failedJob == null ? "" : failedJob.failure();
  }

  void assertRestorable(String name) {
    assertRestored(startRestore(name, "{}"));
  }

  void assertRestored(SnapshotJob job) {
    assertThat(awaitFailure(job)).isEmpty();
    assertThat(
            simulator.waitFor(
                InsertWorkload.countDocuments(client.getClusterNode(), "restored-listings")))
        .isEqualTo(DOCUMENT_COUNT);
  }

  Path getRepositoryDirectory() {
    return cluster.getSharedDirectory().resolve(REPOSITORY.getLocation());
  }

  List<Path> listBlobs() throws IOException {
    try (Stream<Path> paths = Files.walk(getRepositoryDirectory().resolve("kavra-blobs"))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Creates the index {@code wide}, with the alias {@code live}, from which every node uploads. */
  void createWideIndex(int replicaCount) {
    simulator.waitFor(
        client
            .getClusterNode()
            .getAdmin()
            .createIndex(
                "wide",
                Json.MAPPER.readTree(
                    "{\"number_of_shards\": 12, \"number_of_replicas\": %d}"
                        .formatted(replicaCount)),
                Json.MAPPER.readTree(Listing.MAPPING),
                List.of("live")));
  }
}
