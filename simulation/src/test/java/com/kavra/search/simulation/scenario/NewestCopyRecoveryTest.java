package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.shard.state.ShardStateMachine;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.SimulatedNetwork.Message;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A partition moves at random between three shards, whose logs on the survivor end at random steps.
 * A recovery keeps the newest copy that the survivor has, whether or not the last move has ended.
 */
final class NewestCopyRecoveryTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final PartitionId PARTITION = Scenario.PARTITION;
  private static final int DOCUMENTS_PER_STEP = 3;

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
    startCluster(seed);
    Random random = new Random(new Random(seed).nextLong());
    List<ShardId> shards = cluster.getNewestMap().getShards().stream().map(ShardInfo::id).toList();
    Hold entries = cluster.getNetwork().holdMessages(this::isEntryOfAStoppedShard);
    for (int remainingCount = 1 + random.nextInt(3); remainingCount > 0; remainingCount--) {
      writeDocuments();
      ShardId owner =
          cluster.getNewestMap().getRouting(cluster.getIndex().id()).findShard(PARTITION);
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
    assertThat(client.countDocuments(INDEX)).isEqualTo(expectedCount);
  }

  /** The survivor keeps the newest map, because only messages of shards are held. */
  private void startCluster(int seed) {
    cluster = SimulatedCluster.start(seed, 3, SimulationSettings.DEFAULT);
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
    IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "id-" + number)
        .filter(id -> cluster.getIndex().computeSlot(id) == PARTITION.slot())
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
      activationHolds.add(
          cluster
              .getNetwork()
              .holdMessages(
                  message ->
                      message.body() instanceof ShardMessages.CommandRequest request
                          && request.command() instanceof ShardCommand.Activate
                          && cluster.getNodes().getFirst().isRunning()));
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
