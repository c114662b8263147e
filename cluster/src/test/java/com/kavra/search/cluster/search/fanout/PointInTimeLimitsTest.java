package com.kavra.search.cluster.search.fanout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.pointintime.PointInTimeSummary;
import com.kavra.search.cluster.search.pointintime.PointInTimeTarget;
import com.kavra.search.cluster.search.protocol.PointInTimeRequest;
import com.kavra.search.cluster.search.query.QueryService;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.PointInTimeId;
import com.kavra.search.model.search.PointInTimeReference;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What points in time keep on their nodes, and when they let it go. */
final class PointInTimeLimitsTest {
  private static final long GIB = 1L << 30;

  private final ReadCluster cluster = new ReadCluster(1);
  private final FakeShard shard = cluster.shards.get(2);
  private QueryService coordinator;

  @BeforeEach
  void startServices() {
    cluster.writeEverywhere();
    for (ReadNode node : cluster.nodes) {
      SearchEnvironment environment = node.createEnvironment(new FakeSearcher());
      QueryService service =
          new QueryService(
              environment,
              node.dispatcher,
              node.server,
              new StatisticsService(environment, node.server));
      // It prefers its own replica of the shard, so all points in time share that.
      coordinator = node.id.equals(shard.location.replicas().getFirst()) ? service : coordinator;
    }
  }

  @AfterEach
  void assertThatDeletionReleasesEverySnapshot() {
    cluster.simulator.waitFor(coordinator.getPointsInTime().deletePointsInTime(listIds()));
    runSeconds(1);
    assertThat(cluster.countOpenSnapshots()).isZero();
  }

  @Test
  void eachSearchRenewsTheKeepAliveAndCanOnlyLengthenIt() {
    PointInTimeId id = createPointInTime(Duration.ofSeconds(10));
    for (long keepAliveMillis : new long[] {0, 1, 0, 20_000}) {
      runSeconds(9);
      assertThat(runSearch(id, keepAliveMillis)).isEqualTo("200");
    }
    runSeconds(19);
    assertThat(cluster.countOpenSnapshots()).isEqualTo(3);

    runSeconds(2);

    assertThat(cluster.countOpenSnapshots()).isZero();
    assertThat(runSearch(id, 0)).startsWith("404").contains("[keep_alive] of 20000 ms");
  }

  @Test
  void renewalsEndAfterADay() {
    PointInTimeId id = createPointInTime(Duration.ofDays(1));
    cluster.simulator.runFor(Duration.ofHours(23));
    assertThat(runSearch(id, 0)).isEqualTo("200");

    cluster.simulator.runFor(Duration.ofMinutes(61));

    assertThat(runSearch(id, 0)).startsWith("404").contains("older than 24 hours");
  }

  @Test
  void sharedUndoLogCountsOnceAndEndsOnlyItsOldestReader() {
    shard.retentionLimitBytes = 1000;
    PointInTimeId oldest = createPointInTime(Duration.ofHours(1));
    shard.overwrittenBytes += 200;
    List<PointInTimeId> newer =
        Stream.generate(() -> createPointInTime(Duration.ofHours(1))).limit(3).toList();

    shard.overwrittenBytes += 900;
    runSeconds(1);

    assertThat(runSearch(oldest, 0)).startsWith("404").contains("1100 bytes of a node's heap");
    assertThat(newer).map(id -> runSearch(id, 0)).containsOnly("200");
    runSeconds(1);
    assertThat(listIds()).containsExactlyInAnyOrderElementsOf(newer);
    assertThat(runSearch(oldest, 0)).contains("1100 bytes of a node's heap");
  }

  @ParameterizedTest
  @CsvSource({"600, 0, heap", "0, 15, disk"})
  void replacedLeavesAreLimited(long memoryBytes, long diskGib, String resource) {
    shard.retentionLimitBytes = 1000;
    shard.freeDiskBytes = 100 * GIB;
    List<PointInTimeId> ids =
        Stream.generate(() -> createPointInTime(Duration.ofHours(1))).limit(3).toList();
    shard.removedLeaves.add(new EngineSnapshot.RemovedLeaf("first", memoryBytes, diskGib * GIB));
    runSeconds(2);
    assertThat(ids).map(id -> runSearch(id, 0)).containsOnly("200");

    shard.removedLeaves.add(new EngineSnapshot.RemovedLeaf("second", memoryBytes, diskGib * GIB));
    runSeconds(2);

    assertThat(ids)
        .map(id -> runSearch(id, 0))
        .allMatch(outcome -> outcome.matches("404.* a node's " + resource + ".*"));
  }

  @Test
  void flushedChunksHaveTheirOwnLimit() {
    shard.retentionLimitBytes = 1000;
    shard.flushedChunkLimitBytes = 4000;
    PointInTimeId id = createPointInTime(Duration.ofHours(1));
    shard.removedLeaves.add(new EngineSnapshot.RemovedLeaf("first", 3900, 0, true));
    shard.overwrittenBytes += 900;
    runSeconds(2);
    assertThat(runSearch(id, 0)).isEqualTo("200");

    shard.removedLeaves.add(new EngineSnapshot.RemovedLeaf("second", 200, 0, true));
    runSeconds(2);
    assertThat(runSearch(id, 0)).startsWith("404").contains("write buffers", "4100 bytes");
  }

  @Test
  void creationIsRefusedUntilALargeBacklogIsFlushed() {
    shard.flushedChunkLimitBytes = 4000;
    shard.frozenChunkBytes = 2001;
    assertThat(awaitOutcome(startCreation(Duration.ofHours(1))))
        .startsWith("429")
        .contains("flush");

    shard.frozenChunkBytes = 2000;
    assertThat(awaitOutcome(startCreation(Duration.ofHours(1)))).isEqualTo("200");
  }

  @Test
  void keepAliveStartsOnEveryNodeWhenASlowPageEnds() {
    PointInTimeId id = createPointInTime(Duration.ofSeconds(1));
    Hold slowPage =
        cluster.network.holdMessages(message -> message.body() instanceof PointInTimeRequest<?>);
    CompletableFuture<?> page = startSearch(id, 0);
    runSeconds(3);
    assertThat(page).isNotDone();
    slowPage.release();
    assertThat(awaitOutcome(page)).isEqualTo("200");

    cluster.simulator.runFor(Duration.ofMillis(900));
    assertThat(runSearch(id, 0)).isEqualTo("200");
    cluster.simulator.runFor(Duration.ofMillis(1600));
    assertThat(cluster.countOpenSnapshots()).isZero();
  }

  @Test
  void closedEngineIsNotRead() {
    PointInTimeId id = createPointInTime(Duration.ofHours(1));

    shard.isEngineClosed = true;

    assertThat(runSearch(id, 0)).startsWith("404").contains("was moved, rebuilt or deleted");
  }

  @Test
  void refusedCreationKeepsNothing() {
    for (int i = 0; i < 1000; i++) {
      createPointInTime(Duration.ofHours(1));
    }

    assertThat(awaitOutcome(startCreation(Duration.ofHours(1))))
        .startsWith("429")
        .contains("limit of 1000 points in time");

    runSeconds(1);
    assertThat(cluster.countOpenSnapshots()).isEqualTo(3000);
  }

  @Test
  void oneApiKeyLeavesHalfOfTheLimitToOthers() {
    for (int i = 0; i < 500; i++) {
      cluster.simulator.waitFor(startCreationWithKey("export"));
    }

    assertThat(awaitOutcome(startCreationWithKey("export")))
        .startsWith("429")
        .contains("500 points in time of API key [export]");
    assertThat(awaitOutcome(startCreationWithKey("shop"))).isEqualTo("200");
  }

  @Test
  void cancelledCreationKeepsNothing() {
    Hold retention =
        cluster.network.holdMessages(message -> message.typeName().equals("point_in_time.retain"));
    CompletableFuture<?> creation = startCreation(Duration.ofHours(1));
    cluster.simulator.waitUntil(() -> retention.getHeldCount() > 0);

    creation.cancel(false);
    runSeconds(1);
    retention.release();
    runSeconds(1);

    assertThat(cluster.countOpenSnapshots()).isZero();
  }

  private CompletableFuture<PointInTimeSummary> startCreation(Duration keepAlive) {
    return coordinator
        .getPointsInTime()
        .createPointInTime(() -> "listings", keepAlive.toMillis(), null);
  }

  private CompletableFuture<PointInTimeSummary> startCreationWithKey(String keyName) {
    return coordinator
        .getPointsInTime()
        .createPointInTime(() -> "listings", Duration.ofHours(1).toMillis(), keyName);
  }

  private PointInTimeId createPointInTime(Duration keepAlive) {
    return cluster.simulator.waitFor(startCreation(keepAlive)).id();
  }

  private List<PointInTimeId> listIds() {
    return cluster.simulator.waitFor(coordinator.getPointsInTime().listPointsInTime()).stream()
        .map(PointInTimeSummary::id)
        .toList();
  }

  private String runSearch(PointInTimeId id, long keepAliveMillis) {
    return awaitOutcome(startSearch(id, keepAliveMillis));
  }

  private CompletableFuture<?> startSearch(PointInTimeId id, long keepAliveMillis) {
    return coordinator.search(
        new PointInTimeTarget(new PointInTimeReference(id, keepAliveMillis)),
        ParsedSearch.parse("{}".getBytes(UTF_8)),
        MemoryBudget.createUnlimited().openAccount());
  }

  /** Returns the HTTP status, followed by the message of an error. */
  private String awaitOutcome(CompletableFuture<?> request) {
    return cluster.simulator.waitFor(
        request
            .thenApply(_ -> "200")
            .exceptionally(
                failure -> {
                  KavraException error = KavraException.from(failure);
                  return error.getType().getHttpStatus() + " " + error.getMessage();
                }));
  }

  private void runSeconds(int seconds) {
    cluster.simulator.runFor(Duration.ofSeconds(seconds));
  }
}
