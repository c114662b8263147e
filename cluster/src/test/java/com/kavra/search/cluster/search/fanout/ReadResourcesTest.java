package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.cluster.search.get.GetService;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads hold bounded resources, and return them. */
final class ReadResourcesTest {
  private final ReadCluster cluster = new ReadCluster(1);
  private final ReadNode coordinator = cluster.nodes.getLast();

  @ParameterizedTest
  @CsvSource({"100, 3", "600, 0"})
  void readsOfADeadCoordinatorEndOnceTheyHoldTooManyOverwrittenValues(
      long overwrittenBytes, int expectedSnapshotCount) {
    cluster.nodes.forEach(node -> node.memoryBudget = new MemoryBudget(1000));
    var _ = coordinator.read(/* slicesPerShard= */ 60_000, ReadMessages.MAX_TIMEOUT);
    cluster.simulator.runFor(Duration.ofMillis(100));
    coordinator.process.crash();

    cluster.shards.forEach(shard -> shard.overwrittenBytes += overwrittenBytes);
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.countOpenSnapshots()).isEqualTo(expectedSnapshotCount);
  }

  @Test
  void restartReturnsTheMemoryOfTheEarlierAttempt() {
    IndexMetadata index = cluster.map.getIndex(ReadCluster.INDEX_ID);
    IndexMetadata changed =
        index.createSuccessor(index.settings(), index.schema().mapping(), List.of("live"));
    cluster.shards.forEach(shard -> shard.schema = changed.schema());
    coordinator.reservedBytesPerAttempt = 300_000;
    coordinator.memoryBudget = new MemoryBudget(1_000_000);
    CompletableFuture<List<ReadNode.Finding>> read =
        coordinator.read(1, ReadMessages.DEFAULT_TIMEOUT);
    cluster.simulator.runFor(Duration.ofSeconds(1));

    cluster.changeMap(new MapChange.PutIndex(changed));

    assertThat(cluster.simulator.waitFor(read)).hasSize(ReadCluster.SLOT_COUNT);
  }

  @Test
  void unknownIndicesOfOneRequestShareOneConfirmationOfTheMap() {
    GetService gets =
        new GetService(
            coordinator.dispatcher, coordinator.server, new RetentionCheck(Duration.ofMinutes(10)));
    List<GetRequest> requests =
        IntStream.range(0, 10_000)
            .mapToObj(number -> new GetRequest("missing-" + number, "1"))
            .toList();

    List<GetResult> results =
        cluster.simulator.waitFor(
            gets.getDocuments(requests, IndexScope.ALL, coordinator.memoryBudget.openAccount()));

    assertThat(results)
        .hasSize(10_000)
        .allMatch(
            result -> ((GetResult.Failed) result).error().getType() == ErrorType.INDEX_NOT_FOUND);
    assertThat(coordinator.mapConfirmationCount).isEqualTo(1);
  }
}
