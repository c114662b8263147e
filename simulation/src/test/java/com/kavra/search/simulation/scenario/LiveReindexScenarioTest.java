package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.JobFixture.DESTINATION;
import static com.kavra.search.simulation.scenario.JobFixture.DOCUMENT_COUNT;
import static com.kavra.search.simulation.scenario.JobFixture.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.job.JobService;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.job.LiveStage;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.workload.AliasWorkload;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A live reindex loses no acknowledged write, and no search through its alias is stale. */
final class LiveReindexScenarioTest {
  private static final String SEEDS = "com.kavra.search.simulation.scenario.JobFixture#listSeeds";
  private static final String ALIAS = "shop";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientsSeeNoErrorWithoutFaults(boolean deletesSource) {
    JobFixture fixture = createFixture(1, SimulationSettings.DEFAULT);
    AliasWorkload workload =
        new AliasWorkload(fixture.cluster, deletesSource ? INDEX : ALIAS, JobFixture.listIds());
    startReindex(fixture, deletesSource, 15);

    checkOutcome(fixture, workload);
    assertThat(workload.getErrors()).isEmpty();
    assertThat(fixture.findJob().state().attempt()).isEqualTo(1);
    assertThat(fixture.client.executeBulk(NodeClient.createDeleteRequest(INDEX, "other")))
        .containsExactly(deletesSource ? 200 : 403);
  }

  /** The two replicas that the task reads never return the same state of the document. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void documentThatChangesBetweenAllReadsIsCopied(boolean isDeletedInTurn) {
    ShopFixture shop = startShopWithClientOutsideSource();
    Predicate<SimulatedNetwork.Message> isRead =
        message -> message.typeName().equals("document.get");
    Hold reads = shop.cluster.getNetwork().holdMessages(isRead);
    long jobId =
        shop.simulator
            .waitFor(shop.startLiveReindex("destination", /* deletesSource= */ false, 10))
            .id();
    BooleanSupplier isCopying =
        () -> {
          Job job = shop.cluster.getNewestMap().findJob(jobId);
          return job.isActive()
              && LiveStage.fromCursor(job.state().progress().cursor()) == LiveStage.COPYING;
        };

    for (long value = 1; isCopying.getAsBoolean(); value++) {
      Hold heldReads = reads;
      shop.simulator.waitUntil(() -> heldReads.getHeldCount() > 0 || !isCopying.getAsBoolean());
      assertThat(
              shop.client.executeBulk(
                  isDeletedInTurn && value % 2 == 0
                      ? NodeClient.createDeleteRequest(ALIAS, "id-0")
                      : ShopFixture.createWrite(ALIAS, 0, value)))
          .containsExactly(200);
      heldReads.release();
      reads = shop.cluster.getNetwork().holdMessages(isRead);
    }
    reads.release();
    shop.waitUntilTasksEnd();

    assertThat(shop.client.getIndex(ALIAS).name()).isEqualTo("destination");
    assertThat(shop.readValues(ALIAS)).isEqualTo(shop.readValues("source"));
  }

  /** The first comparison waits for a copy that is down. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionDuringTheFirstComparisonLeavesATombstone(boolean losesTaskNode) {
    ShopFixture shop = startShopWithClientOutsideSource();
    SimulatedNode taskNode = shop.client.node();
    List<SimulatedNode> otherNodes =
        shop.cluster.getNodes().stream().filter(node -> !node.equals(taskNode)).toList();
    otherNodes.getFirst().crash();
    shop.simulator.runFor(Duration.ofSeconds(5));
    shop.simulator.waitFor(
        shop.startLiveReindex("destination", /* deletesSource= */ false, JobState.UNTHROTTLED));
    shop.simulator.runFor(Duration.ofSeconds(5));
    assertThat(shop.readValues("destination")).isEmpty();

    assertThat(shop.client.executeBulk(NodeClient.createDeleteRequest(ALIAS, "id-0")))
        .containsExactly(200);
    if (losesTaskNode) {
      taskNode.restart();
    }
    otherNodes.getFirst().ensureRunning();
    shop.simulator.runFor(Duration.ofSeconds(30));
    shop.waitUntilTasksEnd();

    assertThat(shop.client.getIndex(ALIAS).name()).isEqualTo("destination");
    IndexMetadata destination = shop.client.getIndex("destination");
    ShardId shard = shop.cluster.getNewestMap().getShards(destination.id()).getFirst().id();
    assertThat(
            shop.cluster
                .findLeader(shard)
                .orElseThrow()
                .findReplica(shard)
                .getStateMachine()
                .getEngine()
                .getDocumentState(new PartitionId(0, destination.computeSlot("id-0")), "id-0"))
        .isNotNull()
        .matches(DocumentState::isTombstone);
  }

  private static ShopFixture startShopWithClientOutsideSource() {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 4);
    shop.createIndex("source", /* shardCount= */ 1, /* replicaCount= */ 2, ALIAS);
    shop.createIndex("destination", /* shardCount= */ 1, /* replicaCount= */ 2);
    ShopFixture.writeAll(shop.client, ALIAS, 0);
    shop.cluster.waitUntilSettled();
    ShardId source =
        shop.cluster.getNewestMap().getShards(shop.client.getIndex("source").id()).getFirst().id();
    shop.client =
        new NodeClient(
            shop.cluster,
            shop.cluster.getNodes().stream()
                .filter(node -> node.findReplica(source) == null)
                .findFirst()
                .orElseThrow());
    return shop;
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void historyIsRightUnderRandomFaults(long seed) {
    JobFixture fixture = createFixture(seed, SimulationSettings.DEFAULT);
    AliasWorkload workload = new AliasWorkload(fixture.cluster, ALIAS, JobFixture.listIds());
    startReindex(fixture, /* deletesSource= */ false, 30);
    fixture.runWithFaults(50);

    checkOutcome(fixture, workload);
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void historyIsRightIfANodeFailsDuringTheCutover(long seed) {
    JobFixture fixture = createFixture(seed, SimulationSettings.DEFAULT);
    Simulator simulator = fixture.simulator;
    fixture.cluster.getNetwork().setMaxDelay(Duration.ofMillis(10));
    AliasWorkload workload = new AliasWorkload(fixture.cluster, ALIAS, JobFixture.listIds());
    startReindex(fixture, /* deletesSource= */ simulator.getRandom().nextBoolean(), 100);
    JobState.Cutover step = seed % 2 == 0 ? JobState.Cutover.FENCED : JobState.Cutover.SWAPPING;
    simulator.waitUntil(() -> fixture.findJob().state().cutover() == step);
    simulator.runFor(Duration.ofMillis(simulator.getRandom().nextInt(seed % 2 == 0 ? 200 : 20)));

    SimulatedNode node =
        seed % 4 < 2 ? fixture.client.node() : fixture.cluster.findController().orElseThrow();
    if (simulator.getRandom().nextBoolean()) {
      node.crash();
    } else {
      node.getProcess().pause();
    }
    fixture.awaitSuccess();
    node.ensureRunning();

    checkOutcome(fixture, workload);
  }

  /**
   * The feed reads a write from the two of five replicas that have applied it, and both GETs go to
   * followers without the commit. Of three replicas, one would answer both the feed and a GET.
   */
  @Test
  void writeThatOnlyAMinorityHasAppliedIsCopied() {
    ShopFixture fixture = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 6);
    Simulator simulator = fixture.simulator;
    SimulatedNetwork network = fixture.cluster.getNetwork();
    fixture.createIndex("old", /* shardCount= */ 1, /* replicaCount= */ 4, ALIAS);
    fixture.createIndex("new", /* shardCount= */ 1, /* replicaCount= */ 2);
    fixture.cluster.waitUntilSettled();
    ShardId shard =
        fixture
            .cluster
            .getNewestMap()
            .getShards(fixture.client.getIndex("old").id())
            .getFirst()
            .id();
    String leader = fixture.cluster.findLeader(shard).orElseThrow().getName();
    fixture.client =
        new NodeClient(
            fixture.cluster,
            fixture.cluster.getNodes().stream()
                .filter(node -> node.findReplica(shard) == null)
                .findFirst()
                .orElseThrow());
    ShopFixture.writeAll(fixture.client, ALIAS, 0);
    String follower =
        fixture.cluster.getNodes().stream()
            .filter(node -> node.findReplica(shard) != null && !node.getName().equals(leader))
            .findFirst()
            .orElseThrow()
            .getName();
    Set<String> feedHosts = Set.of(leader, follower);
    network.refuseRequests(
        message ->
            feedHosts.contains(message.toHost())
                ? message.typeName().equals("document.get")
                : message.typeName().equals("document.changes"));
    long jobId =
        simulator
            .waitFor(
                fixture.startLiveReindex("new", /* deletesSource= */ false, JobState.UNTHROTTLED))
            .id();
    Hold feedRequests =
        network.holdMessages(
            message ->
                message.typeName().equals("document.changes")
                    && fixture
                        .cluster
                        .getNewestMap()
                        .findJob(jobId)
                        .state()
                        .progress()
                        .cursor()
                        .equals(LiveStage.FOLLOWING.createCursor()));
    simulator.waitUntil(() -> feedRequests.getHeldCount() > 0);

    Hold acknowledgements =
        network.holdMessages(
            message ->
                message.typeName().equals("raft.message") && message.toHost().equals(leader));
    var write = fixture.client.startBulk(ShopFixture.createWrite(ALIAS, 0, 1));
    simulator.runFor(Duration.ofMillis(10));
    Hold commits =
        network.holdMessages(
            message ->
                switch (message.typeName()) {
                  case "raft.message", "group.applied_position" ->
                      feedHosts.contains(message.fromHost())
                          && !feedHosts.contains(message.toHost());
                  case "group.applied_indexes" ->
                      !feedHosts.contains(message.fromHost())
                          && feedHosts.contains(message.toHost());
                  default -> false;
                });
    acknowledgements.release();
    simulator.runFor(Duration.ofMillis(5));
    feedRequests.release();
    simulator.runFor(Duration.ofMillis(200));
    assertThat(write).isNotDone();
    commits.release();

    assertThat(NodeClient.getStatuses(simulator.waitFor(write))).containsExactly(200);
    fixture.waitUntilTasksEnd();
    assertThat(fixture.client.getIndex(ALIAS).name()).isEqualTo("new");
    assertThat(fixture.readValues(ALIAS)).containsEntry("id-0", 1L);
  }

  @ParameterizedTest
  @CsvSource({"FENCED,false", "SWAPPING,false", "SWAPPING,true"})
  void searchSucceedsWhileAShardLacksAStepOfTheCutover(
      JobState.Cutover step, boolean deletesSource) {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 4);
    shop.createIndex("source", /* shardCount= */ 2, /* replicaCount= */ 2, ShopFixture.ALIAS);
    shop.createIndex("destination", /* shardCount= */ 2, /* replicaCount= */ 2);
    ShopFixture.writeAll(shop.client, ShopFixture.ALIAS, 1);
    shop.cluster.waitUntilSettled();
    String stalledIndex = step == JobState.Cutover.FENCED ? "source" : "destination";
    ShardId stalledShard =
        shop.cluster.getNewestMap().getShards(shop.client.getIndex(stalledIndex).id()).stream()
            .map(ShardInfo::id)
            .filter(id -> !shop.cluster.findLeader(id).equals(shop.cluster.findController()))
            .findFirst()
            .orElseThrow();
    BooleanSupplier isAtStep =
        () ->
            shop.cluster.getNewestMap().getJobs().stream()
                .anyMatch(job -> job.state().cutover() == step);
    shop.cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.body() instanceof ShardMessages.CommandRequest request
                    && request.shardId().equals(stalledShard)
                    && isAtStep.getAsBoolean());
    shop.simulator.waitFor(
        shop.startLiveReindex("destination", deletesSource, JobState.UNTHROTTLED));
    shop.simulator.waitUntil(isAtStep);
    shop.simulator.runFor(Duration.ofSeconds(3));

    assertThat(shop.readValues(ShopFixture.ALIAS)).hasSize(ShopFixture.DOCUMENT_COUNT);
    assertThat(shop.cluster.getNewestMap().getSchemaChanges()).isNotEmpty();
  }

  /** The takeover lifts the fence between the old attempt's two counts of the source. */
  @Test
  void supersededAttemptDoesNotCancelTheTask() {
    ShopFixture shop = startShopWithClientOutsideSource();
    SimulatedNode taskNode = shop.client.node();
    SimulatedNode successor =
        shop.cluster.getNodes().stream()
            .filter(node -> !node.equals(taskNode))
            .findFirst()
            .orElseThrow();
    long jobId =
        shop.simulator
            .waitFor(shop.startLiveReindex("destination", /* deletesSource= */ false, 100))
            .id();
    shop.simulator.waitUntil(
        () ->
            shop.cluster.getNewestMap().findJob(jobId).state().cutover()
                == JobState.Cutover.FENCED);
    Predicate<SimulatedNetwork.Message> isCount =
        message ->
            message.fromHost().equals(taskNode.getName())
                && Set.of("search.query", "search.frame").contains(message.typeName());
    Hold firstCounts = shop.cluster.getNetwork().holdMessages(isCount);
    shop.simulator.waitUntil(() -> firstCounts.getHeldCount() > 0);
    shop.simulator.runFor(Duration.ofMillis(20));
    firstCounts.release();
    Hold secondCount = shop.cluster.getNetwork().holdMessages(isCount);
    shop.simulator.waitUntil(() -> secondCount.getHeldCount() > 0);

    Hold mapUpdates =
        shop.cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.toHost().equals(taskNode.getName())
                        ? message.typeName().equals("membership.poll")
                        : message.fromHost().equals(taskNode.getName())
                            && message.typeName().startsWith("map."));
    NodeClient client = new NodeClient(shop.cluster, successor);
    shop.simulator.waitFor(
        client
            .getAdmin()
            .changeJob(new JobChange.TakeOver(jobId, /* attempt= */ 1, successor.getId())));
    assertThat(client.executeBulk(NodeClient.createDeleteRequest(ALIAS, "id-0")))
        .containsExactly(200);
    assertThat(taskNode.getClusterNode().getMapSource().getMap().findJob(jobId).state().attempt())
        .isEqualTo(1);
    secondCount.release();
    shop.simulator.runFor(Duration.ofMillis(100));
    mapUpdates.release();
    shop.waitUntilTasksEnd();

    assertThat(shop.cluster.getNewestMap().findJob(jobId).state().isCancelled()).isFalse();
    assertThat(shop.client.getIndex(ALIAS).name()).isEqualTo("destination");
  }

  @Test
  void cancellationLiftsTheFence() {
    JobFixture fixture = createFixture(1, SimulationSettings.DEFAULT);
    AliasWorkload workload = new AliasWorkload(fixture.cluster, ALIAS, JobFixture.listIds());
    startReindex(fixture, /* deletesSource= */ false, 100);
    fixture.simulator.waitUntil(
        () -> fixture.findJob().state().cutover() == JobState.Cutover.FENCED);
    Hold changes =
        fixture
            .cluster
            .getNetwork()
            .holdMessages(message -> Scenario.getKind(message).equals("OpenJob"));
    fixture.simulator.runFor(Duration.ofSeconds(1));
    fixture.simulator.waitFor(
        fixture.client.getAdmin().changeJob(new JobChange.Cancel(fixture.findJob().id())));

    assertThat(fixture.client.executeBulk(NodeClient.createDeleteRequest(ALIAS, "other")))
        .containsExactly(200);
    changes.release();
    assertThat(fixture.awaitSuccess().isCancelled()).isTrue();
    fixture.simulator.runFor(Duration.ofSeconds(2));
    workload.checkHistory(INDEX);
    assertThat(workload.getErrors()).isEmpty();
  }

  @Test
  void writeToTheDestinationBeforeTheRegistrationIsNotDeleted() {
    JobFixture fixture = createFixture(1, SimulationSettings.DEFAULT);
    Hold registration =
        fixture
            .cluster
            .getNetwork()
            .holdMessages(message -> Scenario.getKind(message).equals("controller.request"));
    CompletableFuture<Job> start =
        fixture.submitJob(
            JobFixture.createRequest(
                new JobAction.Replace(DESTINATION, /* deletesSource= */ false), Long.MAX_VALUE),
            ALIAS,
            new JobService.Options(JobState.UNTHROTTLED, /* waitsForCompletion= */ false));
    fixture.simulator.runFor(Duration.ofSeconds(1));
    assertThat(
            fixture.client.executeBulk(
                NodeClient.createIndexRequest(DESTINATION, "early", "{'value':7}")))
        .containsExactly(200);

    registration.release();
    long jobId = fixture.simulator.waitFor(start).id();
    fixture.simulator.waitUntil(() -> !fixture.cluster.getNewestMap().findJob(jobId).isActive());

    assertThat(fixture.readValues(DESTINATION)).containsExactly(7L);
    assertThat(fixture.client.getIndex(ALIAS).name()).isEqualTo(INDEX);
  }

  @Test
  void aliasThatTheDestinationGetsBeforeTheRegistrationRefusesIt() {
    JobFixture fixture = createFixture(1, SimulationSettings.DEFAULT);
    Hold registration =
        fixture
            .cluster
            .getNetwork()
            .holdMessages(message -> Scenario.getKind(message).equals("controller.request"));
    CompletableFuture<Job> start =
        fixture.submitJob(
            JobFixture.createRequest(
                new JobAction.Replace(DESTINATION, /* deletesSource= */ false), Long.MAX_VALUE),
            ALIAS,
            new JobService.Options(JobState.UNTHROTTLED, /* waitsForCompletion= */ false));
    fixture.simulator.waitUntil(() -> registration.getHeldCount() > 0);
    registration.stopHolding();
    fixture.simulator.waitFor(
        fixture
            .client
            .getAdmin()
            .updateAliases(List.of(new AliasAction(AliasAction.Type.ADD, DESTINATION, "early"))));

    registration.release();

    assertThat(fixture.client.awaitStatus(start)).isEqualTo(400);
  }

  @Test
  void deleteWhoseTombstoneHasExpiredIsNotLost() {
    SimulationSettings settings = SimulationSettings.DEFAULT;
    JobFixture fixture =
        createFixture(
            1, settings.withShard(settings.shard().withTombstoneRetention(Duration.ofSeconds(5))));
    startReindex(fixture, /* deletesSource= */ false, 0.001);
    fixture.simulator.waitUntil(
        () -> fixture.findJob().state().progress().cursor().lastId() != null);
    fixture.client.executeBulk(
        NodeClient.createDeleteRequest(
            ALIAS, fixture.findJob().state().progress().cursor().lastId()));
    fixture.simulator.runFor(Duration.ofSeconds(90));
    var _ =
        fixture
            .client
            .getAdmin()
            .changeJob(new JobChange.Rethrottle(fixture.findJob().id(), JobState.UNTHROTTLED));

    fixture.simulator.waitUntil(
        () ->
            LiveStage.fromCursor(fixture.findJob().state().progress().cursor())
                == LiveStage.SWEEPING);
    fixture.awaitSuccess();
    assertThat(fixture.client.getIndex(ALIAS).name()).isEqualTo(DESTINATION);
    assertThat(fixture.readValues(ALIAS)).hasSize(DOCUMENT_COUNT - 1);
  }

  @Test
  void largeDocumentsThatKeepChangingAreCopiedOverASlowNetwork() {
    JobFixture fixture = createFixture(1, SimulationSettings.DEFAULT.withDiskBytes(1L << 30));
    Simulator simulator = fixture.simulator;
    String source = "{" + " ".repeat(100_000) + "'value':1}";
    List<String> ids = JobFixture.listIds();
    fixture.cluster.getNetwork().setMinDelay(Duration.ofMillis(17));
    fixture.startJob(
        new JobRequest(
            new JobAction.Replace(DESTINATION, /* deletesSource= */ false),
            "{}",
            /* batchSize= */ 1000,
            Long.MAX_VALUE,
            /* proceedsAfterConflicts= */ false,
            /* timeoutMillis= */ 25_000),
        ALIAS,
        /* requestsPerSecond= */ 40);

    for (int i = 0; i < 25 * 30 && !fixture.hasJobEnded(); i++) {
      var _ =
          fixture.client.startBulk(
              NodeClient.createIndexRequest(ALIAS, ids.get(i % ids.size()), source));
      simulator.runFor(Duration.ofMillis(40));
    }

    assertThat(fixture.hasJobEnded()).isTrue();
    fixture.awaitSuccess();
    assertThat(fixture.client.getIndex(ALIAS).name()).isEqualTo(DESTINATION);
  }

  private static JobFixture createFixture(long seed, SimulationSettings settings) {
    JobFixture fixture = new JobFixture(seed, settings);
    fixture.simulator.waitFor(
        fixture
            .client
            .getAdmin()
            .updateAliases(List.of(new AliasAction(AliasAction.Type.ADD, INDEX, ALIAS))));
    return fixture;
  }

  private static void startReindex(JobFixture fixture, boolean deletesSource, double rate) {
    fixture.simulator.runFor(Duration.ofSeconds(1));
    fixture.startJob(
        JobFixture.createRequest(new JobAction.Replace(DESTINATION, deletesSource), Long.MAX_VALUE),
        ALIAS,
        rate);
  }

  private static void checkOutcome(JobFixture fixture, AliasWorkload workload) {
    fixture.awaitSuccess();
    fixture.simulator.runFor(Duration.ofSeconds(8));
    workload.checkHistory(INDEX, DESTINATION);
  }
}
