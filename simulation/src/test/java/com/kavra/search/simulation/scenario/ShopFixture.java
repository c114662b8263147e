package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.job.JobService;
import com.kavra.search.cluster.snapshot.RestoreOptions;
import com.kavra.search.cluster.snapshot.SnapshotAdmin;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.check.SchemaEpochChecker;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster with a repository, whose clients address an index through the alias {@link #ALIAS}. */
final class ShopFixture {
  static final String ALIAS = "shop";
  static final int DOCUMENT_COUNT = 20;

  final SimulatedCluster cluster;
  final Simulator simulator;
  NodeClient client;

  /** Registers the repository in the cluster of {@code client}. */
  ShopFixture(NodeClient client) {
    this.client = client;
    cluster = client.cluster();
    simulator = cluster.getSimulator();
    SchemaEpochChecker.attach(cluster);
    simulator.waitFor(
        client
            .node()
            .getClusterNode()
            .getRepositoryAdmin()
            .putRepository(SnapshotScenario.REPOSITORY));
  }

  static ShopFixture start(long seed, int nodeCount) {
    return start(seed, nodeCount, FeatureVersion.LATEST);
  }

  static ShopFixture start(long seed, int nodeCount, FeatureVersion version) {
    return new ShopFixture(
        NodeClient.connectToController(
            SimulatedCluster.start(
                seed, nodeCount, SimulationSettings.DEFAULT.withFeatureVersion(version))));
  }

  static WriteRequest createWrite(String name, int number, long value) {
    return NodeClient.createIndexRequest(name, "id-" + number, "{'value':%d}".formatted(value));
  }

  static void writeAll(NodeClient client, String name, long value) {
    assertThat(
            client.executeBulk(
                IntStream.range(0, DOCUMENT_COUNT)
                    .mapToObj(number -> createWrite(name, number, value))
                    .toArray(WriteRequest[]::new)))
        .containsOnly(200);
  }

  void createIndex(String name, int shardCount, int replicaCount, String... aliases) {
    client.createIndex(
        name,
        "{'number_of_shards':%d,'number_of_replicas':%d,'partitions_per_generation':2}"
            .formatted(shardCount, replicaCount),
        Listing.MAPPING,
        aliases);
  }

  void updateAliases(AliasAction... actions) {
    simulator.waitFor(client.getAdmin().updateAliases(List.of(actions)));
  }

  void deleteIndex(String name) {
    simulator.waitFor(client.getAdmin().deleteIndices(name));
  }

  /** Returns the value of each id, and fails if a search returns an id twice. */
  Map<String, Long> readValues(String name) {
    return simulator
        .waitFor(
            client
                .getSearchService()
                .search(name, ParsedSearch.parse("{\"size\":1000}".getBytes(UTF_8))))
        .hits()
        .stream()
        .collect(
            Collectors.toMap(
                hit -> hit.document().id(), hit -> Listing.readValue(hit.document().source())));
  }

  CompletableFuture<Job> startLiveReindex(
      String destination, boolean deletesSource, double requestsPerSecond) {
    return client
        .node()
        .getClusterNode()
        .getJobService()
        .startJob(
            JobFixture.createRequest(
                new JobAction.Replace(destination, deletesSource), Long.MAX_VALUE),
            () -> ALIAS,
            new JobService.Options(requestsPerSecond, /* waitsForCompletion= */ false));
  }

  void waitUntilTasksEnd() {
    simulator.waitUntil(() -> cluster.getNewestMap().getJobs().stream().noneMatch(Job::isActive));
    simulator.runFor(Duration.ofSeconds(1));
  }

  CompletableFuture<SnapshotJob> startSnapshot(String snapshotName, String indexName) {
    return getSnapshotAdmin()
        .startSnapshot(
            SnapshotScenario.REPOSITORY, snapshotName, List.of(client.getIndex(indexName)), null);
  }

  /** Waits until no snapshot job runs, and returns the snapshots that have succeeded. */
  List<SnapshotInfo> awaitSnapshots() {
    simulator.waitUntil(
        () -> cluster.getNewestMap().getSnapshotJobs().stream().noneMatch(SnapshotJob::isActive));
    return simulator.waitFor(getSnapshotAdmin().listSnapshots(SnapshotScenario.REPOSITORY)).stream()
        .filter(snapshot -> snapshot.state() == SnapshotInfo.State.SUCCESS)
        .toList();
  }

  /** Restores the one index of {@code snapshot} as {@code indexName}, with its aliases. */
  void restoreSnapshot(SnapshotInfo snapshot, String indexName) {
    simulator.waitFor(startRestore(snapshot, indexName));
  }

  /** Like {@link #restoreSnapshot}, but returns the end of the restore. */
  CompletableFuture<Void> startRestore(SnapshotInfo snapshot, String indexName) {
    return startRestore(snapshot, indexName, UnaryOperator.identity());
  }

  /** Restores the index as if {@code snapshot} stored the result of {@code changeDefinition}. */
  CompletableFuture<Void> startRestore(
      SnapshotInfo snapshot, String indexName, UnaryOperator<IndexMetadata> changeDefinition) {
    SnapshotAdmin admin = getSnapshotAdmin();
    RestoreOptions options =
        new RestoreOptions(
            map -> map.getIndices().stream().map(changeDefinition).toList(),
            _ -> indexName,
            /* includeAliases= */ true,
            UnaryOperator.identity(),
            IndexSettings.DEFAULTS);
    return admin.startRestore(snapshot, options).thenCompose(admin::awaitJob);
  }

  private SnapshotAdmin getSnapshotAdmin() {
    return client.node().getClusterNode().getSnapshotAdmin();
  }
}
