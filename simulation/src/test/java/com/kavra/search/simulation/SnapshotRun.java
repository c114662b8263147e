package com.kavra.search.simulation;

import static com.kavra.search.simulation.cluster.SimulatedCluster.INDEX_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.cluster.shard.ShardSettings;
import com.kavra.search.cluster.snapshot.RestoreOptions;
import com.kavra.search.cluster.snapshot.SnapshotAdmin;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.check.ReplicaComparisonChecker;
import com.kavra.search.simulation.check.SchemaEpochChecker;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.FaultInjector;
import com.kavra.search.simulation.fault.RandomOperator;
import com.kavra.search.simulation.workload.InsertWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The run of one seed in which snapshots are created and deleted during faults, moves and
 * rollovers. Each one that is left is then restored, during more faults, into a cluster of another
 * size.
 */
final class SnapshotRun {
  private static final int STEP_COUNT = 40;
  private static final int WRITES_PER_STEP = 3;
  private static final Duration MAX_STEP_INTERVAL = Duration.ofSeconds(2);
  private static final RepositoryInfo REPOSITORY =
      new RepositoryInfo("backups", new TreeMap<>(Map.of("location", "backups")));

  private final long seed;
  private final SplittableRandom random;
  private final InsertWorkload workload = new InsertWorkload();
  private final Map<String, List<String>> requiredIdsBySnapshot = new HashMap<>();
  private final Set<String> deletedSnapshots = new HashSet<>();
  private final Set<String> confirmedSnapshots = new HashSet<>();

  SnapshotRun(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed).split();
  }

  void run() throws IOException {
    SimulatedCluster source = startCluster();
    List<SnapshotInfo> snapshots = createSnapshots(source);
    assertThat(snapshots)
        .extracting(snapshot -> snapshot.summary().name())
        .containsAll(Sets.difference(confirmedSnapshots, deletedSnapshots));

    SimulatedCluster target = startCluster();
    target.createIndex(1, 1);
    try (Stream<Path> paths = Files.walk(source.getSharedDirectory())) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.getSharedDirectory().resolve(path.toString()));
      }
    }
    FaultInjector faults = new FaultInjector(target);
    for (SnapshotInfo snapshot : snapshots) {
      restoreSnapshot(target, faults, snapshot);
      checkRestoredIndex(target, snapshot.summary().name());
    }
  }

  /** Replicas are compared throughout, except in every fourth seed, whose logs can be idle. */
  private SimulatedCluster startCluster() {
    SimulatedCluster cluster =
        SimulatedCluster.start(
            seed,
            random.nextInt(3, 7),
            SimulationSettings.DEFAULT.withShard(
                seed % 4 == 3
                    ? ShardSettings.DEFAULT
                    : ShardSettings.DEFAULT.withComparisonInterval(Duration.ofSeconds(1))));
    ReplicaComparisonChecker.attach(cluster);
    SchemaEpochChecker.attach(cluster);
    return cluster;
  }

  private List<SnapshotInfo> createSnapshots(SimulatedCluster cluster) {
    cluster.createIndex(random.nextInt(2, 5), 2);
    Simulator simulator = cluster.getSimulator();
    simulator.waitFor(selectNode(cluster).getRepositoryAdmin().putRepository(REPOSITORY));
    FaultInjector faults = new FaultInjector(cluster);
    RandomOperator operator = new RandomOperator(cluster);
    faults.degradeNetwork();
    for (int step = 0; step < STEP_COUNT; step++) {
      for (int i = 0; i < WRITES_PER_STEP; i++) {
        workload.insertDocument(selectNode(cluster), INDEX_NAME);
      }
      operator.sendRandomRequest();
      simulator.runFor(Duration.ofNanos(simulator.drawSkewedNanos(MAX_STEP_INTERVAL)));
      switch (random.nextInt(12)) {
        case 0, 1 -> faults.injectFault();
        case 2, 3 -> createSnapshot(cluster, "snapshot-" + step);
        case 4 -> deleteSnapshot(selectNode(cluster).getSnapshotAdmin());
        default -> {}
      }
    }
    faults.endAllFaults();
    operator.stop();
    cluster.waitUntilSettled();
    simulator.waitFor(createSnapshot(cluster, "last"));
    simulator.waitUntil(() -> hasNoActiveJob(cluster));
    return simulator
        .waitFor(selectNode(cluster).getSnapshotAdmin().listSnapshots(REPOSITORY))
        .stream()
        .filter(snapshot -> snapshot.state() == SnapshotInfo.State.SUCCESS)
        .toList();
  }

  private CompletableFuture<Void> createSnapshot(SimulatedCluster cluster, String name) {
    SnapshotAdmin admin = selectNode(cluster).getSnapshotAdmin();
    requiredIdsBySnapshot.put(name, workload.getAcknowledgedIds());
    return admin
        .startSnapshot(REPOSITORY, name, List.of(cluster.getIndex()), null)
        .thenCompose(admin::awaitJob)
        .thenRun(() -> confirmedSnapshots.add(name));
  }

  private void deleteSnapshot(SnapshotAdmin admin) {
    admin
        .listSnapshots(REPOSITORY)
        .thenAccept(
            snapshots -> {
              if (!snapshots.isEmpty()) {
                SnapshotInfo snapshot = snapshots.get(random.nextInt(snapshots.size()));
                deletedSnapshots.add(snapshot.summary().name());
                admin.startDeletion(REPOSITORY, snapshot.summary().name(), List.of(snapshot));
              }
            });
  }

  /** Only a full disk may fail a restore, which is then repeated. */
  private void restoreSnapshot(
      SimulatedCluster cluster, FaultInjector faults, SnapshotInfo snapshot) {
    Simulator simulator = cluster.getSimulator();
    RestoreOptions options =
        new RestoreOptions(
            map -> List.copyOf(map.getIndices()),
            _ -> snapshot.summary().name(),
            true,
            UnaryOperator.identity(),
            IndexSettings.parse(Json.MAPPER.readTree("{\"number_of_replicas\": 2}")));
    SnapshotJob job =
        simulator.waitFor(selectNode(cluster).getSnapshotAdmin().startRestore(snapshot, options));
    simulator.runFor(Duration.ofMillis(random.nextInt(300)));
    faults.injectFault();
    simulator.runFor(MAX_STEP_INTERVAL.multipliedBy(2));
    faults.endAllFaults();
    faults.waitForFreeSpaceDetection();
    simulator.waitUntil(() -> hasNoActiveJob(cluster));
    cluster.waitUntilSettled();
    SnapshotJob failedJob = cluster.getNewestMap().findSnapshotJob(job.id());
    if (failedJob != null) {
      assertThat(failedJob.failure()).contains("disk space");
      restoreSnapshot(cluster, faults, snapshot);
    }
  }

  private void checkRestoredIndex(SimulatedCluster cluster, String name) {
    Simulator simulator = cluster.getSimulator();
    ClusterNode node = selectNode(cluster);
    List<GetResult> results =
        simulator.waitFor(
            node.getSearchService()
                .getDocuments(
                    workload.getSentIds().stream().map(id -> new GetRequest(name, id)).toList()));
    List<String> foundIds =
        results.stream()
            .filter(GetResult.Found.class::isInstance)
            .map(result -> ((GetResult.Found) result).id())
            .toList();
    assertThat(requiredIdsBySnapshot.get(name))
        .as("writes acknowledged before %s", name)
        .isSubsetOf(foundIds);
    assertThat(simulator.waitFor(InsertWorkload.countDocuments(node, name)))
        .isEqualTo(foundIds.size());
    workload.writeAllAndCheckCount(simulator, node, name);
    simulator.waitFor(node.getAdmin().deleteIndices(name));
  }

  private static boolean hasNoActiveJob(SimulatedCluster cluster) {
    return cluster.getNewestMap().getSnapshotJobs().stream().noneMatch(SnapshotJob::isActive);
  }

  private ClusterNode selectNode(SimulatedCluster cluster) {
    return cluster.getNodes().get(random.nextInt(cluster.getNodes().size())).getClusterNode();
  }
}
