package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.job.JobService;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.fault.FaultInjector;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Five simulated nodes with an index of two shards, whose documents all have the value 0. */
final class JobFixture {
  static final String INDEX = SimulatedCluster.INDEX_NAME;
  static final String DESTINATION = "copy";
  static final int DOCUMENT_COUNT = 120;
  private static final int BATCH_SIZE = 5;

  final SimulatedCluster cluster;
  final Simulator simulator;
  final NodeClient client;
  private long jobId;

  JobFixture(long seed, SimulationSettings settings) {
    cluster = SimulatedCluster.start(seed, 5, settings);
    simulator = cluster.getSimulator();
    cluster.createIndex(4, 2);
    client = NodeClient.connectOutsideMetadataGroup(cluster);
    client.createIndex(
        DESTINATION, "{'number_of_shards':2,'partitions_per_generation':4}", Listing.MAPPING);
    fillIndex(INDEX);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 4L * Integer.getInteger("kavra.scenario.seeds", 1));
  }

  static List<String> listIds() {
    return IntStream.range(0, DOCUMENT_COUNT).mapToObj(number -> "id-" + number).toList();
  }

  static JobRequest createRequest(JobAction action, long maxDocumentCount) {
    return new JobRequest(
        action,
        "{}",
        BATCH_SIZE,
        maxDocumentCount,
        /* proceedsAfterConflicts= */ false,
        /* timeoutMillis= */ 2000);
  }

  void fillIndex(String index) {
    assertThat(
            client.executeBulk(
                listIds().stream()
                    .map(id -> NodeClient.createIndexRequest(index, id, "{'value':0}"))
                    .toArray(WriteRequest[]::new)))
        .containsOnly(200);
  }

  CompletableFuture<Job> submitJob(JobRequest request, String indices, JobService.Options options) {
    return client.node().getClusterNode().getJobService().startJob(request, () -> indices, options);
  }

  void startJob(JobRequest request, String indices, double requestsPerSecond) {
    jobId =
        simulator
            .waitFor(
                submitJob(
                    request,
                    indices,
                    new JobService.Options(requestsPerSecond, /* waitsForCompletion= */ false)))
            .id();
  }

  /** Returns null while no node that knows the job is running. */
  Job findJob() {
    return cluster.getNewestMap().findJob(jobId);
  }

  boolean hasJobEnded() {
    return findJob() != null && !findJob().isActive();
  }

  JobState awaitSuccess() {
    simulator.waitUntil(this::hasJobEnded);
    JobState state = findJob().state();
    assertThat(state.result().error()).isNull();
    assertThat(state.result().failures()).isEmpty();
    return state;
  }

  Optional<SimulatedNode> findOwner() {
    Job job = findJob();
    return cluster.getServingNodes().stream()
        .filter(node -> job != null && node.getId().equals(job.state().owner()))
        .findFirst();
  }

  /** Runs random faults, moves and rollovers, and crashes or pauses the job's node. */
  void runWithFaults(int stepCount) {
    FaultInjector faults = new FaultInjector(cluster);
    RandomGenerator random = simulator.getRandom().split();
    faults.degradeNetwork();
    for (int step = 0; step < stepCount && !hasJobEnded(); step++) {
      changeLayout(random);
      simulator.runFor(Duration.ofMillis(random.nextInt(2500)));
      Duration duration = Duration.ofMillis(random.nextInt(6000));
      switch (step == 0 ? 0 : random.nextInt(6)) {
        case 0 ->
            findOwner()
                .ifPresent(
                    owner -> {
                      owner.crash();
                      simulator.schedule(duration, owner::ensureRunning);
                    });
        case 1 ->
            findOwner()
                .ifPresent(
                    owner -> {
                      owner.getProcess().pause();
                      simulator.schedule(duration.multipliedBy(2), owner.getProcess()::resume);
                    });
        case 2 -> faults.injectFault();
        default -> {}
      }
    }
    faults.endAllFaults();
  }

  List<Long> readValues(String index) {
    cluster.waitUntilSettled();
    return simulator
        .waitFor(
            client
                .getSearchService()
                .search(index, ParsedSearch.parse("{\"size\":1000}".getBytes(UTF_8))))
        .hits()
        .stream()
        .map(hit -> Listing.readValue(hit.document().source()))
        .toList();
  }

  private void changeLayout(RandomGenerator random) {
    ClusterMap map = cluster.getNewestMap();
    IndexMetadata index = client.getIndex(random.nextBoolean() ? INDEX : DESTINATION);
    if (index == null || cluster.findController().isEmpty()) {
      return;
    }
    ClusterAdmin admin = cluster.findController().orElseThrow().getClusterNode().getAdmin();
    List<ShardInfo> shards = map.getShards(index.id());
    var _ =
        random.nextInt(8) == 0
            ? admin.rollOverIndex(index.name())
            : admin.startMove(
                index.name(),
                new PartitionId(0, random.nextInt(index.slotCount())),
                shards.get(random.nextInt(shards.size())).id());
  }
}
