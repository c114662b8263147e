package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.shard.state.ShardStateMachine;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.SimulatedNetwork.Message;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.engine.MemoryEngine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A partition moves at random between three shards, whose logs on the survivor end at random steps.
 * A recovery keeps the newest copy that the survivor has, whether or not the last move has ended.
 */
final class NewestCopyRecoveryTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final PartitionId PARTITION = Scenario.PARTITION;
  private static final int DOCUMENTS_PER_STEP = 3;
  private static final int RANDOM_WRITE_ID_COUNT = 40;

  private int sourcePaddingBytes;
  private boolean exceedsMetadataShare;
  private final Set<ShardId> stoppedShards = new HashSet<>();
  private final List<Hold> activationHolds = new ArrayList<>();
  private SimulatedCluster cluster;
  private SimulatedNode survivor;
  private NodeClient client;
  private int documentCount;

  static IntStream listSeeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void newestCopyWins(int seed) {
    assertNewestCopyWins(seed, /* losesEveryShard= */ true);
  }

  /** The other shards keep their majority, and one of them may have an unfinished import. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void newestCopyWinsIfOnlyTheStoppedShardsAreLost(int seed) {
    assertNewestCopyWins(seed, /* losesEveryShard= */ false);
  }

  private void assertNewestCopyWins(int seed, boolean losesEveryShard) {
    startCluster(seed, SimulationSettings.DEFAULT);
    Random random = new Random(new Random(seed).nextLong());
    List<ShardId> shards = cluster.getNewestMap().getShards().stream().map(ShardInfo::id).toList();
    Hold entries = cluster.getNetwork().holdMessages(this::isEntryOfAStoppedShard);
    for (int remainingCount = 1 + random.nextInt(3); remainingCount > 0; remainingCount--) {
      writeDocuments();
      ShardId owner = findOwner();
      // The first owner always stops, so that one copy remains.
      if (stoppedShards.isEmpty() || random.nextBoolean()) {
        stoppedShards.add(owner);
        writeDocuments();
      }
      List<ShardId> others = new ArrayList<>(shards);
      others.remove(owner);
      others.stream().filter(_ -> random.nextInt(3) == 0).forEach(stoppedShards::add);
      ShardId target = others.get(random.nextInt(others.size()));
      movePartition(target, /* completes= */ remainingCount > 1 || random.nextInt(4) == 0);
    }
    long expectedCount = shards.stream().mapToLong(this::countCopiedDocuments).max().orElseThrow();
    assertThat(expectedCount).isPositive();

    loseMajorityAndRecover(entries, losesEveryShard);

    assertThat(client.countDocuments(INDEX)).isEqualTo(expectedCount);
  }

  /**
   * An import lacks the writes to every id that the source has changed again after its position.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void partialImportKeepsTheWritesOfBothSurvivors(int seed) {
    assertWritesAreKept(seed, FeatureVersion.V5, /* includesImport= */ true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void writesOfTheSourceAreKeptBeforeTheFinalization(int seed) {
    assertWritesAreKept(seed, FeatureVersion.V4, /* includesImport= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "merging two copies needs feature version 5",
      withExceptions = AssertionError.class)
  void writesOfAPartialImportAreKeptBeforeTheFinalization() {
    assertWritesAreKept(/* seed= */ 1, FeatureVersion.V4, /* includesImport= */ true);
  }

  /** The survivor keeps asking to abort the move, which would drop the ids to merge. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void sourceOverItsMemoryShareIsMerged(int seed) {
    exceedsMetadataShare = true;

    assertWritesAreKept(seed, FeatureVersion.LATEST, /* includesImport= */ true);
  }

  /** Release 0.1.0 let updates grow a document to any size. */
  @Test
  void changeThatExceedsALogEntryIsMergedInParts() {
    sourcePaddingBytes = ReplicatedGroup.MAX_COMMAND_BYTES;

    assertWritesAreKept(/* seed= */ 1, FeatureVersion.V5, /* includesImport= */ true);
  }

  private void assertWritesAreKept(int seed, FeatureVersion version, boolean includesImport) {
    startCluster(
        seed, SimulationSettings.DEFAULT.withFeatureVersion(version).withDiskBytes(1L << 30));
    Random random = new Random(new Random(seed).nextLong());
    List<String> ids = streamIds().limit(RANDOM_WRITE_ID_COUNT).toList();
    ShardId source = findOwner();
    List<ShardId> shards =
        Stream.concat(
                Stream.of(source), cluster.getNewestMap().getShards().stream().map(ShardInfo::id))
            .distinct()
            .toList();
    ShardId target = shards.get(1);
    // A message between two leaders on one node cannot be held.
    for (int index = 0; index < shards.size(); index++) {
      transferLeadership(shards.get(index), cluster.getNodes().get(index));
    }
    Hold entries = cluster.getNetwork().holdMessages(this::isEntryOfAStoppedShard);
    writeAtRandom(ids, random);
    Hold imports = holdCommands(command -> command instanceof ShardCommand.Import);
    cluster.getSimulator().waitFor(client.getAdmin().startMove(INDEX, PARTITION, target));
    writeAtRandom(ids, random);
    stoppedShards.add(source);
    long importLimit = getEngine(source).getNextSequenceNumber(PARTITION) + random.nextInt(10);
    writeAtRandom(ids, random);
    activationHolds.add(
        holdCommands(
            command ->
                command instanceof ShardCommand.Activate
                    || (command instanceof ShardCommand.ChangeCommand change
                        && change.changes().firstSequenceNumber() > importLimit)));
    imports.stopHolding();
    cluster
        .getSimulator()
        .waitUntil(() -> getEngine(target).getNextSequenceNumber(PARTITION) > importLimit);
    runForSeconds(3);
    assertThat(cluster.getNewestMap().getMoves()).hasSize(1);
    Map<String, DocumentState> expectedStates = readStates(getEngine(source), ids);
    if (includesImport) {
      readStates(getEngine(target), ids)
          .forEach(
              (id, state) ->
                  expectedStates.merge(
                      id,
                      state,
                      BinaryOperator.maxBy(
                          Comparator.comparingLong(DocumentState::sequenceNumber))));
    }

    if (sourcePaddingBytes > 0) {
      Map<String, DocumentState> imported = readStates(getEngine(target), ids);
      String missingId =
          ids.stream()
              .filter(id -> expectedStates.containsKey(id) && !expectedStates.get(id).isTombstone())
              .filter(
                  id ->
                      !imported.containsKey(id)
                          || imported.get(id).sequenceNumber()
                              < expectedStates.get(id).sequenceNumber())
              .findFirst()
              .orElseThrow();
      ((MemoryEngine) getEngine(source)).setSourcePadding(sourcePaddingBytes, missingId);
    }
    if (exceedsMetadataShare) {
      ((MemoryEngine) getEngine(source)).setMetadataShareBytes(1);
    }
    loseMajorityAndRecover(entries, /* losesEveryShard= */ seed % 2 == 0);

    runForSeconds(3);
    ShardEngine owner =
        cluster.findNewestReplica(findOwner()).orElseThrow().getStateMachine().getEngine();
    assertThat(describeDocuments(readStates(owner, ids)))
        .isEqualTo(describeDocuments(expectedStates));
  }

  /** Each write has a source of a third of the smallest batch of changes, or is a deletion. */
  private void writeAtRandom(List<String> ids, Random random) {
    runForSeconds(3);
    NodeClient writer = new NodeClient(cluster, cluster.getNodes().getFirst());
    for (int count = 0; count < ids.size(); count++) {
      String json = new String(Listing.createSource(random.nextInt(1000), null), UTF_8);
      WriteAction action =
          random.nextInt(5) == 0
              ? new WriteAction.Delete()
              : new WriteAction.Index(
                  ("{" + " ".repeat(40_000) + json.substring(1)).getBytes(UTF_8));
      String id = ids.get(random.nextInt(ids.size()));
      assertThat(writer.executeBulk(new WriteRequest(INDEX, id, action, WriteCondition.NONE)))
          .containsExactly(200);
    }
    runForSeconds(1);
  }

  private void transferLeadership(ShardId shard, SimulatedNode node) {
    SimulatedNode leader = cluster.findLeader(shard).orElseThrow();
    if (!leader.equals(node)) {
      cluster
          .getSimulator()
          .waitFor(leader.findReplica(shard).getGroup().transferLeadership(node.getId()));
    }
  }

  private Hold holdCommands(Predicate<ShardCommand> isHeld) {
    return cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.body() instanceof ShardMessages.CommandRequest request
                    && isHeld.test(request.command())
                    && cluster.getNodes().getFirst().isRunning());
  }

  private static Map<String, DocumentState> readStates(ShardEngine engine, List<String> ids) {
    return ids.stream()
        .map(id -> engine.getDocumentState(PARTITION, id))
        .filter(Objects::nonNull)
        .collect(Collectors.toMap(DocumentState::id, state -> state));
  }

  /** Omits tombstones, which may expire after the recovery. */
  private static List<String> describeDocuments(Map<String, DocumentState> states) {
    return states.values().stream()
        .filter(state -> !state.isTombstone())
        .map(
            state ->
                "%s: _seq_no %d, value %d"
                    .formatted(
                        state.id(), state.sequenceNumber(), Listing.readValue(state.source())))
        .sorted()
        .toList();
  }

  private ShardEngine getEngine(ShardId shard) {
    return survivor.findReplica(shard).getStateMachine().getEngine();
  }

  private ShardId findOwner() {
    return cluster.getNewestMap().getRouting(cluster.getIndex().id()).findShard(PARTITION);
  }

  private Stream<String> streamIds() {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "id-" + number)
        .filter(id -> cluster.getIndex().computeSlot(id) == PARTITION.slot());
  }

  private void loseMajorityAndRecover(Hold entries, boolean losesEveryShard) {
    List<SimulatedNode> otherNodes = cluster.getNodes().subList(0, 2);
    otherNodes.forEach(SimulatedNode::crash);
    entries.stopHolding();
    runForSeconds(5);
    if (!losesEveryShard) {
      activationHolds.forEach(Hold::stopHolding);
      stoppedShards.forEach(
          shard -> RecoveryFixture.damageLogs(otherNodes, ShardService.toGroupId(shard)));
      otherNodes.forEach(SimulatedNode::ensureRunning);
      runForSeconds(15);
    }

    client.runRecovery();

    cluster.getSimulator().waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
  }

  /** The survivor keeps the newest map, because only messages of shards are held. */
  private void startCluster(int seed, SimulationSettings settings) {
    cluster = SimulatedCluster.start(seed, 3, settings);
    cluster.createIndex(/* slotCount= */ 6, /* shardCount= */ 3);
    survivor = cluster.getNodes().getLast();
    client = new NodeClient(cluster, survivor);
  }

  private boolean isEntryOfAStoppedShard(Message message) {
    return (message.toHost().equals(survivor.getName())
            || message.fromHost().equals(survivor.getName()))
        && stoppedShards.stream()
            .anyMatch(
                shard ->
                    message.body().toString().contains("groupId=" + ShardService.toGroupId(shard)));
  }

  /** Every write of this test adds a document, and so takes one sequence number. */
  private long countCopiedDocuments(ShardId shard) {
    ShardStateMachine machine = survivor.findReplica(shard).getStateMachine();
    return machine.getMetadata().getPartitions().getState(PARTITION).phase().hasDocuments()
        ? machine.getEngine().getNextSequenceNumber(PARTITION) - PARTITION.getFirstSequenceNumber()
        : 0;
  }

  private void writeDocuments() {
    runForSeconds(3);
    NodeClient writer = new NodeClient(cluster, cluster.getNodes().getFirst());
    WriteAction action = new WriteAction.Index(Listing.createSource(0, null));
    streamIds()
        .skip(documentCount)
        .limit(DOCUMENTS_PER_STEP)
        .forEach(
            id ->
                assertThat(
                        writer.executeBulk(
                            new WriteRequest(INDEX, id, action, WriteCondition.NONE)))
                    .containsExactly(200));
    documentCount += DOCUMENTS_PER_STEP;
    runForSeconds(1);
  }

  private void movePartition(ShardId target, boolean completes) {
    runForSeconds(3);
    if (!completes) {
      activationHolds.add(holdCommands(command -> command instanceof ShardCommand.Activate));
    }
    cluster.getSimulator().waitFor(client.getAdmin().startMove(INDEX, PARTITION, target));
    runForSeconds(5);
    if (completes) {
      cluster.getSimulator().waitUntil(() -> cluster.getNewestMap().getMoves().isEmpty());
    }
  }

  private void runForSeconds(int seconds) {
    cluster.getSimulator().runFor(Duration.ofSeconds(seconds));
  }
}
