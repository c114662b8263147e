package com.kavra.search.simulation.scenario;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.kavra.search.cluster.Health;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.recovery.RecoveryPlan;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.fault.DiskImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A recovery keeps every remaining document, also if it is interrupted at any step and repeated.
 */
final class InterruptedRecoveryTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  /** A step is one of these messages from the node that runs the recovery. */
  private static final Pattern STEP_MESSAGE_TYPE =
      Pattern.compile("recovery\\..*|controller\\.request|shard\\.command");

  @ParameterizedTest
  @EnumSource
  void uninterruptedRecoveryKeepsTheDocuments(RecoveryCase recoveryCase) {
    NodeClient client = recoveryCase.startCluster(/* seed= */ 1);
    client.runRecovery();
    assertRecovered(client, recoveryCase);
  }

  @Test
  void peersElectNoSecondLeaderDuringASlowRecovery() {
    NodeClient client =
        connectBesideController(RecoveryCase.DAMAGED_IMPORTS.startCluster(/* seed= */ 1));
    ShardId shard = client.planRecovery().groups().getFirst().shard().id();
    startRecoveryAndHoldItsRecord(client);

    client.cluster().getSimulator().runFor(Duration.ofSeconds(5));

    assertThat(client.cluster().getNodes())
        .map(node -> node.findReplica(shard))
        .filteredOn(Objects::nonNull)
        .map(replica -> replica.getGroup().getStatus().leader())
        .filteredOn(Objects::nonNull)
        .hasSize(1);
  }

  /** The logs of the two omitted voters become readable, and their nodes restart. */
  @Test
  void omittedVotersAcknowledgeNoWriteThatARepeatedRecoveryLoses() {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    List<DiskImage> intactVotes = fixture.damageLogsOfAMajority();
    NodeClient client = fixture.getClient();
    runRecoveryUntilSuspension(client);
    intactVotes.forEach(DiskImage::restore);
    client.cluster().getNodes().forEach(SimulatedNode::crash);
    List<SimulatedNode> omitted =
        client.cluster().getNodes().stream().filter(node -> !node.equals(client.node())).toList();
    omitted.forEach(SimulatedNode::ensureRunning);
    client.cluster().getSimulator().runFor(Duration.ofSeconds(15));
    List<Integer> statuses =
        new NodeClient(client.cluster(), omitted.getFirst())
            .executeBulk(
                IntStream.range(0, 10)
                    .mapToObj(
                        number ->
                            NodeClient.createIndexRequest(INDEX, "new-" + number, "{'value':0}"))
                    .toArray(WriteRequest[]::new));
    client.node().ensureRunning();
    client.cluster().getSimulator().runFor(Duration.ofSeconds(15));

    client.runRecovery();

    assertThat(client.countDocuments(INDEX)).isEqualTo(20 + Collections.frequency(statuses, 200));
    assertThat(statuses).as("writes to the intact and the recovered shard").containsOnly(200, 503);
  }

  @Test
  void omittedVotersStayClosedIfTheSurvivorIsOnlyUnreadable() {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    List<DiskImage> intactVotes = new ArrayList<>(fixture.damageLogsOfAMajority());
    NodeClient client = fixture.getClient();
    ShardId shard = client.planRecovery().groups().getFirst().shard().id();
    runRecoveryUntilSuspension(client);
    client.node().crash();
    intactVotes.addAll(
        RecoveryFixture.damageLogs(List.of(client.node()), ShardService.toGroupId(shard)));
    client.node().ensureRunning();
    client.cluster().getSimulator().runFor(Duration.ofSeconds(15));
    client.runRecovery();
    intactVotes.forEach(DiskImage::restore);

    CompletableFuture<?> reopening = client.startRecovery();
    client.cluster().getSimulator().runFor(Duration.ofSeconds(10));

    assertThat(client.cluster().getNodes())
        .filteredOn(node -> node.findReplica(shard) != null)
        .containsExactly(client.node());
    client.cluster().getSimulator().waitFor(reopening);
    assertRecovered(client, RecoveryCase.DAMAGED_LOGS);
  }

  @Test
  void omittedVotersAreReopenedIfTheSurvivorIsLost() {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    List<DiskImage> intactVotes = fixture.damageLogsOfAMajority();
    SimulatedCluster cluster = fixture.getClient().cluster();
    runRecoveryUntilSuspension(fixture.getClient());
    fixture.getClient().node().crash();
    intactVotes.forEach(DiskImage::restore);
    cluster.getSimulator().runFor(Duration.ofSeconds(5));
    NodeClient client = new NodeClient(cluster, cluster.getServingNodes().getFirst());

    // The first run abandons the shard.
    client.runRecovery();
    client.runRecovery();

    assertRecovered(client, RecoveryCase.DAMAGED_LOGS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restarted", "unreadable", "lost"})
  void closedMetadataReplicasAreReplaced(String survivorState) {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    List<DiskImage> intactVotes = fixture.damageMetadataLogsOfAMajority();
    SimulatedCluster cluster = fixture.getClient().cluster();
    SimulatedNode survivor = fixture.getClient().node();
    fixture.getClient().startRecovery();
    cluster
        .getSimulator()
        .waitUntil(
            () ->
                survivor
                        .getClusterNode()
                        .findGroup(MetadataReplica.GROUP_ID)
                        .getStatus()
                        .voters()
                        .size()
                    == 1);
    cluster.getNodes().forEach(SimulatedNode::crash);
    intactVotes.forEach(DiskImage::restore);
    if (survivorState.equals("unreadable")) {
      RecoveryFixture.damageLogs(List.of(survivor), MetadataReplica.GROUP_ID);
    }
    List<SimulatedNode> remaining =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(survivor) || !survivorState.equals("lost"))
            .toList();
    remaining.forEach(SimulatedNode::ensureRunning);
    cluster.getSimulator().runFor(Duration.ofSeconds(15));
    NodeClient client = new NodeClient(cluster, remaining.getFirst());

    client.runRecovery();

    assertRecovered(client, RecoveryCase.DAMAGED_LOGS);
    client.createIndex("second", "{}", "{}");
    cluster.getSimulator().runFor(Duration.ofSeconds(30));
    assertThat(client.planRecovery().closedCopies()).isEmpty();
  }

  @Test
  void recoveryThatOverlapsAnotherFailsAndCanBeRepeated() {
    NodeClient client =
        connectBesideController(RecoveryCase.DAMAGED_IMPORTS.startCluster(/* seed= */ 2));
    NodeClient second = runOverlappingRecoveries(client);

    second.runRecovery();
    assertRecovered(client, RecoveryCase.DAMAGED_IMPORTS);
  }

  @Test
  void healthIsNotGreenWhileOverlappingRecoveriesLeaveAShardSuspended() {
    NodeClient client =
        connectBesideController(RecoveryCase.DAMAGED_IMPORTS.startCluster(/* seed= */ 2));
    runOverlappingRecoveries(client);
    client.cluster().getSimulator().runFor(Duration.ofMinutes(1));

    Health health =
        client.cluster().getSimulator().waitFor(client.getAdmin().fetchStatus()).health();
    int searchStatus = client.awaitStatus(client.startSearch(INDEX));

    assertThat(health != Health.GREEN || searchStatus == 200)
        .as("health is %s, and a search gets %d", health, searchStatus)
        .isTrue();
  }

  @Test
  void reopenedSourceKeepsAPartitionThatItsTargetActivatedWithoutFiles() {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    fixture.abandonFencedSourceAfterActivation();
    NodeClient client = fixture.getClient();
    assertThat(client.awaitStatus(client.startSearch(INDEX))).isEqualTo(503);

    client.runRecovery();
    client.cluster().getSimulator().runFor(Duration.ofSeconds(10));

    assertThat(client.countDocuments(INDEX)).isEqualTo(20);
  }

  @Test
  void updatesOfATargetWithoutFilesSurviveTheMerge() {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    WriteRequest[] updates =
        IntStream.range(0, 20)
            .mapToObj(
                number ->
                    NodeClient.createUpdateRequest(
                        INDEX, "id-" + number, "{'value':7}", WriteCondition.NONE))
            .toArray(WriteRequest[]::new);
    fixture.abandonFencedSourceAfter(
        writer -> checkState(Collections.frequency(writer.executeBulk(updates), 200) == 20));
    NodeClient client = fixture.getClient();

    client.runRecovery();

    assertThat(
            client
                .cluster()
                .getSimulator()
                .waitFor(
                    client.startBulk(
                        IntStream.range(0, 20)
                            .mapToObj(
                                number -> NodeClient.createDeleteRequest(INDEX, "id-" + number))
                            .toArray(WriteRequest[]::new))))
        .map(outcome -> ((WriteOutcome.Success) outcome).version())
        .as("versions after the creation, the update and a deletion")
        .containsOnly(3L);
  }

  @Test
  void hiddenPartitionIsServedOnceItsSourceIsExpelled() {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    fixture.abandonFencedSourceAfterWrites(/* isMoveListed= */ true);
    NodeClient client = fixture.getClient();
    List<NodeId> sourceHosts = client.planRecovery().groups().getFirst().membership().getHosts();
    client.cluster().getNodes().stream()
        .filter(node -> sourceHosts.contains(node.getId()))
        .forEach(SimulatedNode::crash);

    client.runRecovery();

    // Only the source had 4 of the 30 documents.
    assertThat(client.countDocuments(INDEX)).isEqualTo(26);
    client.fillIndex(INDEX, 50);
  }

  @Test
  void restartedSearchReplicaSurvivesBeforeTheMapListsItAsServing() {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    fixture.restartUnlistedSearchReplicas(/* count= */ 1);
    NodeClient client = fixture.getClient();

    client.runRecovery();
    client.cluster().getSimulator().runFor(Duration.ofSeconds(10));

    assertThat(client.planRecovery().groups()).as("the groups that are still lost").isEmpty();
    assertThat(client.countDocuments(INDEX)).isEqualTo(20);
  }

  /** The second run learns only after its plan that the vote of the first survivor is damaged. */
  @Test
  void candidateThatGivesNoPositionDoesNotReturnAsASecondSoleVoter() throws IOException {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    fixture.restartUnlistedSearchReplicas(/* count= */ 2);
    SimulatedCluster cluster = fixture.getClient().cluster();
    Simulator simulator = cluster.getSimulator();
    ShardId shard = fixture.getClient().planRecovery().groups().getLast().shard().id();
    List<SimulatedNode> nodes =
        cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();

    fixture.getClient().startRecovery();
    Predicate<SimulatedNode> isLeader =
        node ->
            node.findReplica(shard) != null
                && node.findReplica(shard).getGroup().getStatus().isLeader();
    simulator.waitUntil(() -> nodes.stream().anyMatch(isLeader));
    SimulatedNode first = nodes.stream().filter(isLeader).findFirst().orElseThrow();
    NodeClient client = new NodeClient(cluster, nodes.get(1 - nodes.indexOf(first)));
    nodes.forEach(SimulatedNode::crash);
    Path vote = RecoveryFixture.getVoteFile(first, ShardService.toGroupId(shard));
    DiskImage intactVote = DiskImage.capture(vote);
    SingleShardScenario.replaceWithDirectory(vote);
    nodes.forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofMillis(500));
    client.startRecovery();
    simulator.waitUntil(() -> isLeader.test(client.node()));
    nodes.forEach(SimulatedNode::crash);
    Files.delete(vote);
    intactVote.restore();
    nodes.forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(nodes)
        .filteredOn(node -> node.findReplica(shard) != null)
        .containsExactly(client.node());

    client.runRecovery();

    assertRecovered(client, RecoveryCase.DAMAGED_LOGS);
  }

  /** The closed copies are no candidates, because the survivor may have acknowledged writes. */
  @Test
  void planListsClosedCopiesIfTheSurvivorStaysUnreadable() {
    RecoveryFixture fixture = new RecoveryFixture(/* seed= */ 1);
    List<DiskImage> intactVotes = fixture.damageLogsOfAMajority();
    NodeClient client = fixture.getClient();
    ShardId shard = client.planRecovery().groups().getFirst().shard().id();
    runRecoveryUntilSuspension(client);
    client.cluster().getNodes().forEach(SimulatedNode::crash);
    intactVotes.forEach(DiskImage::restore);
    RecoveryFixture.damageLogs(List.of(client.node()), ShardService.toGroupId(shard));
    client.cluster().getNodes().forEach(SimulatedNode::ensureRunning);
    client.cluster().getSimulator().runFor(Duration.ofSeconds(15));

    RecoveryPlan plan = client.planRecovery();
    List<SimulatedNode> omitted =
        client.cluster().getNodes().stream().filter(node -> !node.equals(client.node())).toList();
    assertThat(plan.listClosedCopies(plan.groups().getFirst()))
        .allMatch(copy -> copy.survivor().equals(client.node().getId()))
        .map(RecoveryPlan.ClosedCopy::host)
        .containsExactlyInAnyOrder(omitted.getFirst().getId(), omitted.getLast().getId());

    // The steps that the plan advises.
    client.runRecovery();
    client.node().crash();
    client.cluster().getSimulator().runFor(Duration.ofSeconds(5));
    NodeClient second = new NodeClient(client.cluster(), omitted.getFirst());
    second.runRecovery();
    assertRecovered(second, RecoveryCase.DAMAGED_LOGS);
  }

  /** If the restarted peers formed their old majority, they would pass the survivor's term. */
  @Test
  void repeatedRecoveryKeepsTheSurvivorOfTheFirst() {
    NodeClient client =
        connectBesideController(RecoveryCase.DAMAGED_IMPORTS.startCluster(/* seed= */ 2));
    SimulatedCluster cluster = client.cluster();
    Hold records = startRecoveryAndHoldItsRecord(client);
    cluster.getNodes().forEach(SimulatedNode::restart);
    records.stopHolding();
    cluster.getSimulator().runFor(Duration.ofSeconds(15));

    client.runRecovery();

    assertRecovered(client, RecoveryCase.DAMAGED_IMPORTS);
  }

  @TestFactory
  Stream<DynamicTest> recoveryIsRepeatedAfterEveryFourthStep() {
    return createTests(/* seed= */ 1, /* stepInterval= */ 4, /* restartsEveryNode= */ false);
  }

  @Tag("long")
  @TestFactory
  Stream<DynamicTest> recoveryIsRepeatedAfterEachStep() {
    long seed = Long.getLong("kavra.first.seed", 0);
    return Stream.of(false, true)
        .flatMap(restartsEveryNode -> createTests(seed, /* stepInterval= */ 1, restartsEveryNode));
  }

  @Tag("long")
  @TestFactory
  Stream<DynamicTest> recoveryIsRepeatedWhileVoteFilesAreDamagedAndRepaired() {
    long firstSeed = Long.getLong("kavra.first.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kavra.seed.count", 300))
        .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> checkDamagedVotes(seed)));
  }

  /**
   * Interrupts up to three runs. After each, some votes of the lost shard are unreadable until the
   * next.
   */
  private static void checkDamagedVotes(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<RecoveryCase> cases =
        List.of(
            RecoveryCase.LOST_MAJORITY_DURING_A_MOVE,
            RecoveryCase.DAMAGED_LOGS,
            RecoveryCase.DAMAGED_IMPORTS,
            RecoveryCase.RESTARTED_JOINER_AND_DAMAGED_VOTER,
            RecoveryCase.REOPENED_SOURCE_AND_WRITES_WITHOUT_FILES);
    RecoveryCase recoveryCase = cases.get((int) (seed % cases.size()));
    NodeClient client = recoveryCase.startCluster(/* seed= */ 1);
    Simulator simulator = client.cluster().getSimulator();
    GroupId groupId = ShardService.toGroupId(client.planRecovery().groups().getLast().shard().id());
    Map<SimulatedNode, List<DiskImage>> intactVotes = new LinkedHashMap<>();
    for (int remaining = random.nextInt(1, 4); remaining >= 0; remaining--) {
      CompletableFuture<?> recovery =
          runSteps(
              client,
              random.nextInt(3) == 0 ? Integer.MAX_VALUE : random.nextInt(4, 30),
              new AtomicInteger());
      boolean isClientRestarted = false;
      intactVotes.forEach(
          (node, images) -> {
            if (RecoveryFixture.hasLog(node, groupId)
                && node.getClusterNode().findGroup(groupId) == null) {
              images.forEach(DiskImage::restore);
            }
          });
      intactVotes.clear();
      for (SimulatedNode node : client.cluster().getNodes()) {
        boolean isDamaged =
            remaining > 0 && random.nextBoolean() && RecoveryFixture.hasLog(node, groupId);
        if (node.isRunning() && (isDamaged || random.nextBoolean())) {
          isClientRestarted |= node.equals(client.node());
          node.crash();
          if (isDamaged) {
            intactVotes.put(node, RecoveryFixture.damageLogs(List.of(node), groupId));
          }
          node.ensureRunning();
        }
      }
      if (!isClientRestarted) {
        simulator.runUntil(recovery::isDone, Duration.ofMinutes(11));
      }
      simulator.runFor(Duration.ofSeconds(random.nextInt(2, 20)));
    }
    simulator.runFor(Duration.ofSeconds(15));
    if (!client.planRecovery().isEmpty()) {
      client.runRecovery();
    }

    assertRecovered(client, recoveryCase);
  }

  private static Stream<DynamicTest> createTests(
      long seed, int stepInterval, boolean restartsEveryNode) {
    return Stream.of(RecoveryCase.values())
        .flatMap(
            recoveryCase -> {
              int stepCount = runSteps(recoveryCase.startCluster(seed), Integer.MAX_VALUE);
              return IntStream.iterate(stepCount, step -> step > 0, step -> step - stepInterval)
                  .mapToObj(
                      step ->
                          DynamicTest.dynamicTest(
                              "%s, step %d".formatted(recoveryCase, step),
                              () ->
                                  assertThatCode(
                                          () ->
                                              checkInterruption(
                                                  recoveryCase, seed, step, restartsEveryNode))
                                      .as(
                                          "%s, seed %d, step %d, restartsEveryNode %b",
                                          recoveryCase, seed, step, restartsEveryNode)
                                      .doesNotThrowAnyException()));
            });
  }

  private static void checkInterruption(
      RecoveryCase recoveryCase, long seed, int step, boolean restartsEveryNode) {
    NodeClient client = recoveryCase.startCluster(seed);
    runSteps(client, step);
    client.cluster().getNodes().stream()
        .filter(node -> node.equals(client.node()) || (restartsEveryNode && node.isRunning()))
        .forEach(SimulatedNode::restart);
    client.cluster().getSimulator().runFor(Duration.ofSeconds(15));
    if (!client.planRecovery().isEmpty()) {
      client.runRecovery();
    }
    assertRecovered(client, recoveryCase);
  }

  /**
   * Runs a recovery until it ends or has reached {@code maxStepCount}, and returns its step count.
   */
  private static int runSteps(NodeClient client, int maxStepCount) {
    AtomicInteger stepCount = new AtomicInteger();
    runSteps(client, maxStepCount, stepCount);
    return stepCount.get();
  }

  private static CompletableFuture<?> runSteps(
      NodeClient client, int maxStepCount, AtomicInteger stepCount) {
    String code = client.planRecovery().computeConfirmationCode();
    client
        .cluster()
        .getNetwork()
        .addListener(
            message -> {
              if (message.fromHost().equals(client.node().getName())
                  && STEP_MESSAGE_TYPE.matcher(message.typeName()).matches()) {
                stepCount.incrementAndGet();
              }
            });
    CompletableFuture<?> recovery =
        client.node().getClusterNode().getRecoveryAdmin().recoverGroups(code);
    client
        .cluster()
        .getSimulator()
        .waitUntil(() -> recovery.isDone() || stepCount.get() >= maxStepCount);
    return recovery;
  }

  /**
   * The second run suspends the shard again, just before the first records it as recovered. Returns
   * the client of the second.
   */
  private static NodeClient runOverlappingRecoveries(NodeClient client) {
    SimulatedCluster cluster = client.cluster();
    ShardId shard = client.planRecovery().groups().getFirst().shard().id();
    Hold records = startRecoveryAndHoldItsRecord(client);
    // The network cannot hold a message from the survivor to itself.
    List<SimulatedNode> otherNodes = new ArrayList<>(cluster.getNodes());
    otherNodes.removeAll(List.of(client.node(), cluster.findLeader(shard).orElseThrow()));
    NodeClient second = new NodeClient(cluster, otherNodes.getFirst());
    AtomicInteger forceCount = new AtomicInteger();
    Hold resumptions =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().equals("recovery.force_sole_voter")
                        && forceCount.incrementAndGet() == 2);
    CompletableFuture<?> recovery = second.startRecovery();
    cluster.getSimulator().waitUntil(() -> resumptions.getHeldCount() > 0);

    records.release();
    cluster.getSimulator().runFor(Duration.ofSeconds(1));
    resumptions.release();

    assertThat(second.awaitStatus(recovery)).isEqualTo(409);
    return second;
  }

  /** The network cannot hold a request from the controller's node to itself. */
  private static NodeClient connectBesideController(NodeClient client) {
    SimulatedCluster cluster = client.cluster();
    SimulatedNode controller = cluster.findController().orElseThrow();
    return new NodeClient(
        cluster,
        Stream.concat(Stream.of(client.node()), cluster.getNodes().stream())
            .filter(node -> !node.equals(controller))
            .findFirst()
            .orElseThrow());
  }

  private static Hold startRecoveryAndHoldItsRecord(NodeClient client) {
    Hold records =
        client
            .cluster()
            .getNetwork()
            .holdMessages(message -> message.body().toString().contains("RecoveredGroup"));
    client.startRecovery();
    client.cluster().getSimulator().waitUntil(() -> records.getHeldCount() > 0);
    return records;
  }

  private static void runRecoveryUntilSuspension(NodeClient client) {
    client.startRecovery();
    client
        .cluster()
        .getSimulator()
        .waitUntil(
            () ->
                client.node().getReplicas().stream()
                    .anyMatch(
                        replica ->
                            replica
                                .getStateMachine()
                                .getMetadata()
                                .getServingState()
                                .isSuspended()));
  }

  private static void assertRecovered(NodeClient client, RecoveryCase recoveryCase) {
    client.cluster().getSimulator().runFor(Duration.ofSeconds(10));
    assertThat(client.countDocuments(INDEX)).isEqualTo(recoveryCase.expectedCount);
    client.fillIndex(INDEX, 50);
    assertThat(client.planRecovery().isEmpty()).as("the next plan is empty").isTrue();
  }
}
