package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.recovery.RecoveryPlan;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobLimits;
import com.kavra.search.model.job.JobState;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The run of one seed in which a client writes through an alias, while an operator starts jobs,
 * live reindexes, snapshots, restores, mapping changes, comparisons of differing copies and
 * recoveries at random. With network faults, those meet the work that an operation has started, and
 * interrupt recoveries and restores.
 *
 * <ul>
 *   <li>The alias has every acknowledged write, unless its own index lost a majority or was
 *       restored.
 *   <li>It never repeats a {@code _seq_no} and term for an id.
 *   <li>No job changes a document twice or after its end.
 *   <li>A restored document has a value from the time of its snapshot, and the alias accepts
 *       writes.
 *   <li>An index is not replaced while its copies differ without a majority.
 *   <li>One epoch names one schema.
 * </ul>
 */
public final class CombinedRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(CombinedRun.class);

  private static final int STEP_COUNT = 22;
  private static final int NODE_COUNT = 5;
  private static final int EMPTY_TASK_COUNT = 24;

  /** The id of the tombstones by which copies differ. No request sees them. */
  private static final String DIFFERING_ID = "differing";

  private final SplittableRandom random;
  private final ShopFixture shop;
  private final AliasHistory history;
  private final AliasJobs jobs;
  private final @Nullable NetworkFaults networkFaults;
  private long nextNumber;

  /** Keeps live reindexes following their sources, where a lost update changes no count. */
  private boolean areCutoversRefused;

  private CombinedRun(long seed, boolean hasNetworkFaults) {
    random = new SplittableRandom(seed).split();
    shop = ShopFixture.start(seed, NODE_COUNT);
    shop.createIndex("first", /* shardCount= */ 2, /* replicaCount= */ 4, ALIAS);
    shop.cluster.waitUntilSettled();
    shop.cluster
        .getNetwork()
        .refuseRequests(
            message ->
                areCutoversRefused
                    && message.typeName().equals("controller.request")
                    && message.body().toString().contains("FenceSource"));
    // The network cannot refuse a request from the controller's node to itself.
    shop.client = new NodeClient(shop.cluster, shuffleOtherNodes().getFirst());
    history = new AliasHistory(shop, random);
    jobs = new AliasJobs(shop);
    networkFaults = hasNetworkFaults ? new NetworkFaults(shop.cluster, random.split()) : null;
  }

  public static void run(long seed) {
    new CombinedRun(seed, /* hasNetworkFaults= */ false).runSteps();
  }

  static void runWithNetworkFaults(long seed) {
    new CombinedRun(seed, /* hasNetworkFaults= */ true).runSteps();
  }

  private void runSteps() {
    for (int step = 0; step < STEP_COUNT; step++) {
      int operation = random.nextInt(13);
      LOGGER.info("Step {} is operation {}", step, operation);
      switch (operation) {
        case 0, 1 -> startLiveReindex(/* expectedStatus= */ 200);
        case 2 -> startSnapshot();
        case 3 -> restoreSnapshot();
        case 4 -> addField();
        case 5 -> {
          var _ = shop.client.getAdmin().rollOverIndex(shop.client.getIndex(ALIAS).name());
        }
        case 6 -> jobs.startUpdate(shuffleOtherNodes().getFirst(), random.nextInt(1, 30));
        case 7 -> pauseNodeOfAnUpdate();
        case 8 -> compareDifferingCopies();
        case 9 -> loseMetadataGroupAndRecover();
        default -> loseMajorityAndRecover();
      }
      runNetworkFaults(() -> history.writeDocuments(Duration.ofMillis(random.nextInt(4000))));
      history.checkAcknowledgedWrites();
    }
    restoreSnapshot();
  }

  /** Runs {@code step} once, and under network faults if the run has them. */
  private void runNetworkFaults(Runnable step) {
    if (networkFaults == null) {
      step.run();
      return;
    }
    shop.simulator.runFor(Duration.ofNanos(shop.simulator.drawSkewedNanos(Duration.ofSeconds(3))));
    networkFaults.startFaults();
    step.run();
    networkFaults.endFaults();
    // The next operation needs the controller, which may change once more.
    shop.simulator.runFor(Duration.ofSeconds(3));
  }

  private void awaitNetworkFaults() {
    if (networkFaults != null) {
      runNetworkFaults(() -> shop.simulator.runFor(Duration.ofMillis(random.nextInt(6000))));
    }
  }

  private void startLiveReindex(int expectedStatus) {
    List<Job> activeJobs =
        shop.cluster.getNewestMap().getJobs().stream().filter(Job::isActive).toList();
    if (activeJobs.size() < JobLimits.ADMISSION.maxActiveCount()
        && activeJobs.stream()
            .noneMatch(job -> job.plan().request().action() instanceof JobAction.Replace)) {
      String destination = "index-" + nextNumber++;
      shop.createIndex(
          destination, /* shardCount= */ 2, /* replicaCount= */ random.nextBoolean() ? 2 : 4);
      areCutoversRefused = random.nextBoolean();
      double requestsPerSecond =
          areCutoversRefused || random.nextBoolean() ? JobState.UNTHROTTLED : 0.7;
      assertThat(
              shop.client.awaitStatus(
                  shop.startLiveReindex(destination, random.nextBoolean(), requestsPerSecond)))
          .isEqualTo(expectedStatus);
    }
  }

  private void startSnapshot() {
    history.startSnapshot("snapshot-" + nextNumber++);
  }

  private void addField() {
    var _ =
        shop.client
            .getAdmin()
            .putMapping(
                ALIAS,
                parseJson("{'properties':{'field%d':{'type':'long'}}}".formatted(nextNumber++)));
  }

  private void restoreSnapshot() {
    areCutoversRefused = false;
    shop.waitUntilTasksEnd();
    history.checkAcknowledgedWrites();
    List<SnapshotInfo> snapshots = shop.awaitSnapshots();
    if (snapshots.isEmpty()) {
      startSnapshot();
      return;
    }
    SnapshotInfo snapshot = snapshots.get(random.nextInt(snapshots.size()));
    shop.deleteIndex(
        shop.cluster.getNewestMap().getIndices().stream()
            .map(IndexMetadata::name)
            .collect(Collectors.joining(",")));
    CompletableFuture<Void> restore = shop.startRestore(snapshot, "restored-" + nextNumber++);
    if (networkFaults != null) {
      // The faults meet the restore, and not its request, which would get 503.
      shop.simulator.waitUntil(
          () ->
              restore.isDone()
                  || shop.client.node().getMap().getSnapshotJobs().stream()
                      .anyMatch(SnapshotJob::isActive));
    }
    awaitNetworkFaults();
    shop.simulator.waitFor(restore);
    history.checkRestoredWrites(snapshot.summary().name());
    assertThat(shop.client.getIndex(ALIAS).settings().isWriteBlocked()).isFalse();
    history.adoptCurrentDocuments();
  }

  /** The node resumes after another has ended its task, and later tasks may have evicted that. */
  private void pauseNodeOfAnUpdate() {
    areCutoversRefused = false;
    SimulatedNode node = shuffleOtherNodes().getFirst();
    jobs.startUpdate(node, /* requestsPerSecond= */ 4);
    shop.simulator.runFor(Duration.ofMillis(random.nextInt(1500)));
    node.getProcess().pause();
    jobs.evictTasks(EMPTY_TASK_COUNT);
    history.writeDocuments(Duration.ofSeconds(1));
    node.getProcess().resume();
    shop.cluster.waitUntilSettled();
  }

  /**
   * One copy of a shard differs, and is replaced, or has no majority until the test makes all
   * equal.
   */
  private void compareDifferingCopies() {
    shop.cluster.waitUntilSettled();
    IndexMetadata index = shop.client.getIndex(ALIAS);
    IndexRouting routing = shop.cluster.getNewestMap().getRouting(index.id());
    PartitionId partition =
        new PartitionId(routing.getNewestGeneration().number(), index.computeSlot(DIFFERING_ID));
    ShardId shard = routing.findShard(partition);
    List<ShardEngine> engines = listEngines(shard);
    Collections.shuffle(engines, random);
    int differingCount = random.nextBoolean() ? 1 : engines.size();
    for (int i = 0; i < differingCount; i++) {
      engines
          .get(i)
          .putDocumentState(
              partition,
              new DocumentState(DIFFERING_ID, i + 1, 0, null, Long.MAX_VALUE / 2),
              FeatureVersion.LATEST);
    }
    compareCopies();
    // Equal copies are no majority if one was made from the other.
    boolean isDisputed =
        shop.cluster
            .findNewestReplica(shard)
            .map(replica -> replica.getStateMachine().getComparisons().getState())
            .filter(ComparisonState::hasUnresolvedDivergence)
            .isPresent();
    IndexId aliasIndexId = shop.client.getIndex(ALIAS).id();
    startSnapshot();
    startLiveReindex(isDisputed && aliasIndexId.equals(index.id()) ? 409 : 200);
    history.writeDocuments(Duration.ofSeconds(5));
    if (isDisputed) {
      assertThat(shop.client.getIndex(ALIAS).id()).as("the disputed index").isEqualTo(aliasIndexId);
      listEngines(shard).forEach(engine -> engine.removeIds(partition, List.of(DIFFERING_ID)));
      compareCopies();
      // The removal is in no log, so a restart would undo it.
      listReplicas(shard)
          .forEach(replica -> shop.simulator.waitFor(replica.getGroup().writeCheckpoint()));
    }
    shop.cluster.waitUntilSettled();
    assertThat(listEngines(shard))
        .as("the copies of shard %s", shard)
        .allMatch(engine -> engine.getDocumentState(partition, DIFFERING_ID) == null);
  }

  private void compareCopies() {
    shop.simulator.waitFor(
        shop.client.node().getClusterNode().getComparisonAdmin().requestComparisons());
    shop.simulator.runFor(Duration.ofSeconds(5));
  }

  private List<ShardReplica> listReplicas(ShardId shard) {
    return shop.cluster.getNodes().stream()
        .flatMap(node -> Stream.ofNullable(node.findReplica(shard)))
        .toList();
  }

  private List<ShardEngine> listEngines(ShardId shard) {
    return listReplicas(shard).stream()
        .map(replica -> replica.getStateMachine().getEngine())
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Every node restarts without a metadata log, so the recovery continues from a stored map. */
  private void loseMetadataGroupAndRecover() {
    jobs.recordMajorityLoss();
    RecoveryOverlapScenarioTest.loseMetadataLogs(shop, shop.cluster.getNodes());
    areCutoversRefused = false;
    runRecovery();
    shop.cluster.waitUntilSettled();
  }

  /** One node misses some writes, and two others are then lost. */
  private void loseMajorityAndRecover() {
    jobs.recordMajorityLoss();
    List<SimulatedNode> nodes = shuffleOtherNodes();
    nodes.getFirst().crash();
    history.writeDocuments(Duration.ofSeconds(4));
    shop.simulator.runFor(Duration.ofSeconds(random.nextInt(1, 10)));
    nodes.subList(1, 3).forEach(SimulatedNode::crash);
    areCutoversRefused = false;
    nodes.getFirst().ensureRunning();
    shop.simulator.runFor(Duration.ofSeconds(15));

    RecoveryPlan plan = shop.client.planRecovery();
    boolean mayLoseWrites =
        plan.groups().stream()
            .flatMap(group -> Stream.ofNullable(group.shard()))
            .anyMatch(shard -> plan.map().getIndex(shard.indexId()).aliases().contains(ALIAS));
    if (!plan.isEmpty()) {
      runRecovery();
    }
    nodes.forEach(SimulatedNode::ensureRunning);
    shop.cluster.waitUntilSettled();
    if (mayLoseWrites) {
      history.adoptCurrentDocuments();
    }
  }

  private void runRecovery() {
    CompletableFuture<?> recovery = shop.client.startRecovery();
    shop.simulator.runFor(Duration.ofMillis(random.nextInt(100)));
    startSnapshot();
    addField();
    awaitNetworkFaults();
    if (networkFaults == null) {
      shop.simulator.waitFor(recovery);
      return;
    }
    // A step whose message is lost fails after five minutes, and the operator repeats the recovery.
    assertThat(shop.simulator.runUntil(recovery::isDone, Duration.ofMinutes(6))).isTrue();
    if (recovery.isCompletedExceptionally() && !shop.client.planRecovery().isEmpty()) {
      shop.client.runRecovery();
    }
  }

  private List<SimulatedNode> shuffleOtherNodes() {
    List<SimulatedNode> nodes = new ArrayList<>(shop.cluster.getNodes());
    nodes.remove(shop.client.node());
    Collections.shuffle(nodes, random);
    return nodes;
  }
}
