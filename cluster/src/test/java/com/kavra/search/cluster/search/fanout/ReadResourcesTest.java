package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.cluster.search.get.GetService;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.time.Duration;
import java.util.ArrayList;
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

  /** One request may hold 64 MiB, and all large ones 96 MiB. */
  @ParameterizedTest
  @CsvSource({"1, 50, 200, 2", "2, 50, 429, 2", "1, 65, 413, 2", "2, 65, 413, 2", "0, 65, 413, 1"})
  void duplicateReplyOfAHedgeIsNeverTheCauseOfA413(
      int hedgedAttemptCount, int replyMebibytes, int expectedStatus, int expectedAttemptCount) {
    coordinator.memoryBudget = new MemoryBudget(128 << 20);
    List<Boolean> expensiveByAttempt = new ArrayList<>();

    CompletableFuture<Integer> status =
        coordinator
            .dispatcher
            .runRead(
                ReadMessages.DEFAULT_TIMEOUT,
                (scope, _) -> {
                  expensiveByAttempt.add(scope.isExpensive());
                  try (MemoryAccount duplicate = coordinator.memoryBudget.openAccount()) {
                    if (expensiveByAttempt.size() <= hedgedAttemptCount) {
                      scope.recordHedge();
                      duplicate.joinGroup(scope.getSearchId());
                      duplicate.reserve((long) replyMebibytes << 20);
                    }
                    scope.reserveReply((long) replyMebibytes << 20);
                  }
                  return CompletableFuture.completedFuture(200);
                })
            .exceptionally(failure -> KavraException.from(failure).getType().getHttpStatus());

    assertThat(cluster.simulator.waitFor(status)).isEqualTo(expectedStatus);
    assertThat(expensiveByAttempt).isEqualTo(List.of(false, true).subList(0, expectedAttemptCount));
    assertThat(coordinator.memoryBudget.getUsedBytes()).isZero();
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
