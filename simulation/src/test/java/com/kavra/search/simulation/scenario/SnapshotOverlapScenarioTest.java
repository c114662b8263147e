package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.job.JobState;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot restores a state that existed, although its parts are from different moments. */
final class SnapshotOverlapScenarioTest {
  /**
   * The controller hosts only one of the two shards, so the network can delay the other's capture.
   */
  private final ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 6);

  @BeforeEach
  void fillIndex() {
    shop.createIndex("source", /* shardCount= */ 2, /* replicaCount= */ 2, ALIAS);
    shop.cluster.waitUntilSettled();
    ShopFixture.writeAll(shop.client, ALIAS, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aliasesAndWriteBlockAreThoseOfTheRequest(boolean isQueued) {
    shop.createIndex("destination", /* shardCount= */ 1, /* replicaCount= */ 2);
    Hold captures =
        shop.cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("snapshot.capture"));
    if (isQueued) {
      shop.simulator.waitFor(shop.startSnapshot("earlier", ALIAS));
    }
    shop.simulator.waitFor(shop.startSnapshot("overlapping", ALIAS));
    shop.simulator.waitFor(
        shop.startLiveReindex("destination", /* deletesSource= */ false, JobState.UNTHROTTLED));
    shop.waitUntilTasksEnd();
    assertThat(shop.client.getIndex(ALIAS).name()).isEqualTo("destination");
    assertThat(shop.cluster.getNewestMap().getSnapshotJobs()).hasSize(isQueued ? 2 : 1);
    captures.release();
    SnapshotInfo snapshot = shop.awaitSnapshots().getLast();
    shop.deleteIndex("source,destination");

    shop.restoreSnapshot(snapshot, "source");

    assertThat(shop.readValues(ALIAS)).hasSize(ShopFixture.DOCUMENT_COUNT);
    ShopFixture.writeAll(shop.client, ALIAS, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tombstoneThatExpiredBetweenCheckpointsDoesNotDuplicateItsId(boolean isOpenedByRecovery) {
    IndexMetadata index = shop.client.getIndex(ALIAS);
    ClusterMap map = shop.cluster.getNewestMap();
    List<ShardId> shards =
        map.getShards().stream()
            .sorted(
                Comparator.comparing(
                    shard -> !shard.membership().isHostedBy(shop.client.node().getId())))
            .map(ShardInfo::id)
            .toList();
    ShardId firstShard = shards.getFirst();
    ShardId secondShard = shards.getLast();
    PartitionId sealed =
        map.getRouting(index.id()).getPartitionsByShard().get(firstShard).getFirst();
    List<Integer> numbers =
        IntStream.range(0, ShopFixture.DOCUMENT_COUNT)
            .filter(number -> index.computeSlot("id-" + number) == sealed.slot())
            .boxed()
            .toList();
    String id = "id-" + numbers.getFirst();
    shop.simulator.waitFor(shop.client.getAdmin().rollOverIndex("source"));
    shop.cluster.waitUntilSettled();
    shop.simulator.waitFor(
        shop.client.getAdmin().startMove("source", sealed.getSuccessor(), secondShard));
    shop.cluster.waitUntilSettled();
    long expiredSequenceNumber = applyWrite(NodeClient.createDeleteRequest(ALIAS, id)).seqNo();
    applyWrite(NodeClient.createDeleteRequest(ALIAS, "id-" + numbers.getLast()));
    Hold captures =
        shop.cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().equals("snapshot.capture")
                        && message.body().toString().contains("shardId=" + secondShard));
    shop.simulator.waitFor(shop.startSnapshot("overlapping", ALIAS));
    shop.simulator.runFor(Duration.ofSeconds(2));
    assertThat(captures.getHeldCount()).isPositive();
    shop.simulator.waitFor(
        shop.cluster
            .findLeader(firstShard)
            .orElseThrow()
            .findReplica(firstShard)
            .appendCommand(
                new ShardCommand.ExpireTombstonesBelow(
                    List.of(
                        new ShardCommand.SequenceNumberLimit(sealed, expiredSequenceNumber + 1)),
                    /* retainedSinceMillis= */ null)));
    applyWrite(ShopFixture.createWrite(ALIAS, numbers.getFirst(), 2));
    captures.release();
    SnapshotInfo snapshot = shop.awaitSnapshots().getFirst();
    shop.deleteIndex("source");

    if (isOpenedByRecovery) {
      restoreWithRecovery(snapshot);
    } else {
      shop.restoreSnapshot(snapshot, "source");
    }

    assertThat(shop.readValues(ALIAS)).containsEntry(id, 2L);
    applyWrite(ShopFixture.createWrite(ALIAS, numbers.getFirst(), 3));
    assertThat(shop.readValues(ALIAS)).containsEntry(id, 3L);
    assertThat(applyWrite(ShopFixture.createWrite(ALIAS, numbers.getLast(), 3)).version())
        .as("the version after a tombstone that had not expired")
        .isEqualTo(3);
  }

  @Test
  void restoreWhoseOpeningIsRecordedDoesNotFail() {
    shop.simulator.waitFor(shop.startSnapshot("first", ALIAS));
    SnapshotInfo snapshot = shop.awaitSnapshots().getFirst();
    Set<ShardId> aliasShards =
        shop.cluster.getNewestMap().getShards().stream()
            .map(ShardInfo::id)
            .collect(Collectors.toSet());
    Hold changes =
        shop.cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body()
                            instanceof
                            ShardMessages.CommandRequest(
                                ShardId shardId,
                                ShardCommand.ChangeSchema _)
                        && aliasShards.contains(shardId));

    CompletableFuture<Void> restore = shop.startRestore(snapshot, "restored");
    shop.simulator.runFor(Duration.ofMinutes(2));

    assertThat(restore).isNotDone();
    changes.release();
    shop.simulator.waitFor(restore);
    assertThat(shop.readValues("restored")).hasSize(ShopFixture.DOCUMENT_COUNT);
  }

  @Test
  void indexOfOneShardIsRestored() {
    shop.createIndex("single", /* shardCount= */ 1, /* replicaCount= */ 5);
    ShopFixture.writeAll(shop.client, "single", 1);
    assertThat(shop.cluster.getNewestMap().getShards(shop.client.getIndex("single").id()))
        .hasSize(1);
    shop.simulator.waitFor(shop.startSnapshot("first", "single"));

    shop.restoreSnapshot(shop.awaitSnapshots().getFirst(), "restored");

    assertThat(shop.readValues("restored")).isEqualTo(shop.readValues("single"));
  }

  /**
   * Loses the metadata group before the restore has removed duplicates. The new controller cannot
   * resume the restore, because its requests for downloads are held.
   */
  private void restoreWithRecovery(SnapshotInfo snapshot) {
    Hold removals =
        shop.cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().equals("recovery.remove_duplicates")
                        || message.body().toString().contains("FindIds"));
    var _ = shop.startRestore(snapshot, "source");
    shop.simulator.runFor(Duration.ofSeconds(35));
    assertThat(removals.getHeldCount()).isPositive();
    RecoveryOverlapScenarioTest.loseMetadataLogs(shop, shop.cluster.getNodes());
    removals.stopHolding();
    shop.cluster
        .getNetwork()
        .holdMessages(message -> message.typeName().equals("snapshot.download"));

    shop.client.runRecovery();
  }

  private WriteOutcome.Success applyWrite(WriteRequest request) {
    return (WriteOutcome.Success) shop.simulator.waitFor(shop.client.startBulk(request)).getFirst();
  }
}
