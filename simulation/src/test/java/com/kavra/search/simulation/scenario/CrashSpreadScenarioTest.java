package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.cluster.SimulatedCluster.INDEX_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.job.JobService;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobState;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Work that ends each node that runs it is not passed on to all of them, nor resumed for ever. */
final class CrashSpreadScenarioTest {
  private static final Duration TIME_TO_FAILURE = Duration.ofMillis(200);

  @ParameterizedTest(name = "nodes stall before they exit: {0}")
  @ValueSource(booleans = {false, true})
  void searchEndsAtMostTwoReplicas(boolean stalls) {
    SimulatedCluster cluster = startClusterWithSevenCopies();
    Set<SimulatedNode> affectedNodes =
        interceptSearches(cluster, Integer.MAX_VALUE, node -> failNode(cluster, node, stalls));
    NodeClient client = connectOutsideShard(cluster);

    assertThat(client.awaitStatus(client.startSearch(INDEX_NAME))).isEqualTo(429);
    assertThat(affectedNodes).hasSize(2);
  }

  @ParameterizedTest(name = "nodes stall before they exit: {0}")
  @ValueSource(booleans = {false, true})
  void searchSurvivesTheLossOfItsNodeAndOfAnotherAtOnce(boolean stalls) {
    SimulatedCluster cluster = startClusterWithSevenCopies();
    NodeClient client = connectOutsideShard(cluster);
    interceptSearches(
        cluster,
        1,
        node -> {
          failNode(cluster, node, stalls);
          cluster.getNodes().stream()
              .filter(other -> other != node && !other.getReplicas().isEmpty())
              .limit(1)
              .forEach(other -> failNode(cluster, other, stalls));
        });

    assertThat(client.awaitStatus(client.startSearch(INDEX_NAME))).isEqualTo(200);
  }

  @ParameterizedTest(name = "nodes stall before they exit: {0}")
  @ValueSource(booleans = {false, true})
  void definitionChangeEndsAtMostTwoControllers(boolean stalls) {
    SimulatedCluster cluster = SimulatedCluster.start(1, 8, SimulationSettings.DEFAULT);
    cluster.createIndex(1, 2);
    NodeClient client = NodeClient.connectOutsideMetadataGroup(cluster);
    List<SimulatedNode> affectedNodes = endControllers(cluster, Integer.MAX_VALUE, stalls);

    assertThat(client.awaitStatus(startCreation(client))).isEqualTo(500);
    assertThat(affectedNodes).hasSize(2);
  }

  @ParameterizedTest(name = "nodes stall before they exit: {0}")
  @ValueSource(booleans = {false, true})
  void definitionChangeSurvivesTheLossOfOneController(boolean stalls) {
    SimulatedCluster cluster = SimulatedCluster.start(1, 8, SimulationSettings.DEFAULT);
    cluster.createIndex(1, 2);
    NodeClient client = NodeClient.connectOutsideMetadataGroup(cluster);
    List<SimulatedNode> affectedNodes = endControllers(cluster, 1, stalls);

    assertThat(client.awaitStatus(startCreation(client))).isEqualTo(200);
    assertThat(affectedNodes).hasSize(1);
  }

  @ParameterizedTest(name = "in the cutover: {0}")
  @ValueSource(booleans = {false, true})
  void liveReindexThatEndsEachOfItsNodesFails(boolean isInCutover) {
    JobFixture fixture = new JobFixture(1, SimulationSettings.DEFAULT);
    var writes =
        fixture
            .cluster
            .getNetwork()
            .holdMessages(message -> !isInCutover && message.typeName().equals("shard.write"));
    fixture.startJob(
        JobFixture.createRequest(
            new JobAction.Replace(JobFixture.DESTINATION, /* deletesSource= */ true),
            Long.MAX_VALUE),
        INDEX_NAME,
        JobState.UNTHROTTLED);
    int crashCount = 0;
    for (; crashCount < 30; crashCount++) {
      int heldCount = writes.getHeldCount();
      long lostAttempt = crashCount == 0 ? 0 : fixture.findJob().state().attempt();
      fixture.simulator.waitUntil(
          () ->
              fixture.hasJobEnded()
                  || (fixture.findJob().state().attempt() > lostAttempt
                      && (writes.getHeldCount() > heldCount
                          || fixture.findJob().state().cutover() == JobState.Cutover.FENCED)));
      if (fixture.hasJobEnded()) {
        break;
      }
      SimulatedNode owner = fixture.findOwner().orElseThrow();
      owner.crash();
      owner.ensureRunning();
    }

    assertThat(crashCount).isEqualTo(5);
    assertThat(fixture.findJob().state().result().error().reason()).contains("without progress");
    writes.release();
    assertThat(fixture.readValues(INDEX_NAME)).hasSize(JobFixture.DOCUMENT_COUNT);
  }

  @Test
  void snapshotThatEndsEachControllerFails() {
    SnapshotScenario scenario = new SnapshotScenario(1);
    scenario.createWideIndex(/* replicaCount= */ 0);
    var uploads = scenario.holdMessages("snapshot.upload");
    SnapshotJob job = scenario.startSnapshot("first", "wide");
    BooleanSupplier hasEnded = () -> !scenario.cluster.getNewestMap().isSnapshotJobActive(job.id());
    int crashCount = 0;
    for (; crashCount < 30; crashCount++) {
      int heldCount = uploads.getHeldCount();
      scenario.simulator.waitUntil(
          () -> uploads.getHeldCount() > heldCount || hasEnded.getAsBoolean());
      if (hasEnded.getAsBoolean()) {
        break;
      }
      SimulatedNode controller = scenario.cluster.findController().orElseThrow();
      controller.crash();
      controller.ensureRunning();
    }

    assertThat(crashCount).isEqualTo(11);
    assertThat(scenario.awaitFailure(job)).contains("lost its controller 11 times");
    uploads.release();
    scenario.cluster.waitUntilSettled();
    scenario.createSnapshot("second");
    scenario.assertRestorable("second");
  }

  @Test
  @ExpectedToFail(
      value = "the first loss looks like any other crash, so the search goes to a second voter",
      withExceptions = AssertionError.class)
  void searchLeavesAMajorityOfThreeVoters() {
    SimulatedCluster cluster = startCluster(/* copyCount= */ 3);
    Set<SimulatedNode> affectedNodes =
        interceptSearches(cluster, Integer.MAX_VALUE, SimulatedNode::crash);
    NodeClient client = connectOutsideShard(cluster);

    client.awaitStatus(client.startSearch(INDEX_NAME));

    assertThat(affectedNodes).as("voters that the search ended").hasSize(1);
  }

  /** Until a second voter runs the search, this is the run of the expected failure above. */
  @Test
  void searchSurvivesTheCrashOfOneOfThreeVoters() {
    SimulatedCluster cluster = startCluster(/* copyCount= */ 3);
    Set<SimulatedNode> affectedNodes = interceptSearches(cluster, 1, SimulatedNode::crash);
    NodeClient client = connectOutsideShard(cluster);

    assertThat(client.awaitStatus(client.startSearch(INDEX_NAME))).isEqualTo(200);
    assertThat(affectedNodes).hasSize(1);
  }

  @Test
  void searchOfATaskEndsAtMostTwoReplicas() {
    SimulatedCluster cluster = startClusterWithSevenCopies();
    NodeClient client = connectOutsideShard(cluster);
    client.executeBulk(
        JobFixture.listIds().stream()
            .map(id -> NodeClient.createIndexRequest(INDEX_NAME, id, "{'value':0}"))
            .toArray(WriteRequest[]::new));
    cluster
        .getSimulator()
        .waitFor(
            client
                .node()
                .getClusterNode()
                .getJobService()
                .startJob(
                    JobFixture.createRequest(new JobAction.Delete(), Long.MAX_VALUE),
                    () -> INDEX_NAME,
                    new JobService.Options(
                        /* requestsPerSecond= */ 5, /* waitsForCompletion= */ false)));
    cluster.getSimulator().runFor(Duration.ofSeconds(2));

    Set<SimulatedNode> affectedNodes =
        interceptSearches(cluster, Integer.MAX_VALUE, SimulatedNode::crash);
    cluster.getSimulator().runFor(Duration.ofMinutes(11));

    assertThat(affectedNodes).as("replicas that the task ended").hasSizeBetween(1, 2);
  }

  @Test
  void uploadEndsItsNodeNoMoreOftenThanASnapshotEndsControllers() {
    SnapshotScenario scenario = new SnapshotScenario(1);
    scenario.createWideIndex(/* replicaCount= */ 0);
    SimulatedNode uploader = scenario.getOtherNodes().getFirst();
    var uploads =
        scenario
            .cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().equals("snapshot.upload")
                        && message.toHost().equals(uploader.getName()));
    SnapshotJob job = scenario.startSnapshot("first", "wide");
    BooleanSupplier hasEnded = () -> !scenario.cluster.getNewestMap().isSnapshotJobActive(job.id());
    int crashCount = 0;
    for (; crashCount < 20; crashCount++) {
      int heldCount = uploads.getHeldCount();
      scenario.simulator.waitUntil(
          () -> uploads.getHeldCount() > heldCount || hasEnded.getAsBoolean());
      if (hasEnded.getAsBoolean()) {
        break;
      }
      uploader.crash();
      uploader.ensureRunning();
      // One attempt sends a message for each shard, and one crash ends all of their uploads.
      scenario.simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(crashCount).as("crashes of the uploading node").isBetween(1, 11);
    assertThat(scenario.awaitFailure(job)).contains("an upload lost its node 11 times");
  }

  /** Seven voters keep their majority after three losses. */
  private static SimulatedCluster startClusterWithSevenCopies() {
    return startCluster(/* copyCount= */ 7);
  }

  private static SimulatedCluster startCluster(int copyCount) {
    SimulatedCluster cluster = SimulatedCluster.start(1, 8, SimulationSettings.DEFAULT);
    NodeClient.connectToController(cluster)
        .createIndex(
            INDEX_NAME,
            "{'partitions_per_generation': 1, 'number_of_replicas': %d}".formatted(copyCount - 1),
            Listing.MAPPING);
    cluster.waitUntilSettled();
    return cluster;
  }

  private static NodeClient connectOutsideShard(SimulatedCluster cluster) {
    return new NodeClient(
        cluster,
        cluster.getNodes().stream()
            .filter(node -> node.getReplicas().isEmpty())
            .findFirst()
            .orElseThrow());
  }

  /** The searches of the first {@code maxCount} replicas that run one never end. */
  private static Set<SimulatedNode> interceptSearches(
      SimulatedCluster cluster, int maxCount, Consumer<SimulatedNode> action) {
    Set<SimulatedNode> affectedNodes = new HashSet<>();
    for (SimulatedNode node : cluster.getNodes()) {
      node.interceptSearchTasks(
          () -> {
            if (!node.getReplicas().isEmpty()
                && affectedNodes.size() < maxCount
                && affectedNodes.add(node)) {
              cluster.getSimulator().schedule(TIME_TO_FAILURE, () -> action.accept(node));
            }
            return affectedNodes.contains(node);
          });
    }
    return affectedNodes;
  }

  /** The first {@code maxCount} controllers that get a request stall, exit and restart. */
  private static List<SimulatedNode> endControllers(
      SimulatedCluster cluster, int maxCount, boolean stalls) {
    List<SimulatedNode> affectedNodes = new ArrayList<>();
    cluster
        .getNetwork()
        .addListener(
            message -> {
              if (!message.typeName().equals("controller.request")
                  || !message.body().toString().contains("CreateIndex")) {
                return;
              }
              SimulatedNode node =
                  cluster.getNodes().stream()
                      .filter(
                          receiver ->
                              receiver.getName().equals(message.toHost())
                                  && isController(cluster, receiver))
                      .findFirst()
                      .orElse(null);
              if (node == null
                  || affectedNodes.size() == maxCount
                  || affectedNodes.contains(node)) {
                return;
              }
              affectedNodes.add(node);
              node.getProcess().pause();
              Duration stall = stalls ? Duration.ofSeconds(7) : TIME_TO_FAILURE;
              cluster.getSimulator().schedule(stall, node::crash);
              cluster.getSimulator().schedule(stall.plusSeconds(2), node::ensureRunning);
            });
    return affectedNodes;
  }

  /** A new controller takes requests before the map names it. */
  private static boolean isController(SimulatedCluster cluster, SimulatedNode node) {
    var group = node.isRunning() ? node.getClusterNode().findGroup(MetadataReplica.GROUP_ID) : null;
    return cluster.findController().equals(Optional.of(node))
        || (group != null && node.getId().equals(group.getStatus().leader()));
  }

  private static CompletableFuture<Void> startCreation(NodeClient client) {
    return client
        .getAdmin()
        .createIndex(
            "new", NodeClient.parseJson("{}"), NodeClient.parseJson(Listing.MAPPING), List.of());
  }

  /** A node whose heap fills up stalls in collections for seconds. */
  private static void failNode(SimulatedCluster cluster, SimulatedNode node, boolean stalls) {
    if (stalls) {
      node.getProcess().pause();
      cluster.getSimulator().schedule(Duration.ofSeconds(3), node::crash);
    } else {
      node.crash();
    }
  }
}
