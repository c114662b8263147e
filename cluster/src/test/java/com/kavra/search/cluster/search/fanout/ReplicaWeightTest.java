package com.kavra.search.cluster.search.fanout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.query.QueryService;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.scheduler.overload.WorkerLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A search each millisecond, on three shards of two replicas. A replica has one worker, which they
 * keep 70% busy.
 */
class ReplicaWeightTest {
  private static final Duration TASK_TIME = Duration.ofNanos(700_000);
  private static final int SEARCH_COUNT = 3000;

  private final ReadCluster cluster = new ReadCluster(1);
  private QueryService coordinator;
  private ReadNode usualNode;

  /** What the searches of one period have met. */
  private record Period(double usualNodeShare, long p99Millis) {}

  @BeforeEach
  void startServices() {
    for (int firstNode = 0; firstNode < 6; firstNode += 2) {
      FakeShard shard = cluster.addShard(firstNode, 2);
      cluster.startMove(new PartitionId(0, firstNode), shard).forEach(Runnable::run);
      cluster.startMove(new PartitionId(0, firstNode + 1), shard).forEach(Runnable::run);
    }
    for (ReadNode node : cluster.nodes) {
      node.refreshMap();
      node.hasOneWorker = true;
      node.sliceDelay = TASK_TIME;
      SearchEnvironment environment = node.createEnvironment(new FakeSearcher());
      coordinator =
          new QueryService(
              environment,
              node.dispatcher,
              node.server,
              new StatisticsService(environment, node.server));
    }
    runSearches(100);
    usualNode =
        Collections.max(
            cluster.nodes.subList(0, 2), Comparator.comparingInt(node -> node.sliceCount));
  }

  @Test
  void slowNodeKeepsTheShareThatItCanServe() {
    Period healthy = measurePeriod();
    usualNode.sliceDelay = TASK_TIME.multipliedBy(2);
    runSearches(1000);
    Period slow = measurePeriod();
    usualNode.sliceDelay = TASK_TIME;
    runSearches(1000);
    Period recovered = measurePeriod();

    assertThat(healthy.usualNodeShare).isGreaterThan(0.95);
    assertThat(slow.usualNodeShare).isBetween(0.15, 0.6);
    assertThat(slow.p99Millis).isLessThan(3 * healthy.p99Millis);
    assertThat(recovered.usualNodeShare).isGreaterThan(0.95);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 90})
  void nodeThatLosesCpuTimeIsAvoidedUnlessItsPeerIsBusy(int busyPercent) {
    cluster.nodes.forEach(
        node ->
            node.reportedLoad =
                new WorkerLoad(
                    busyPercent,
                    /* standingDelayNanos= */ 0,
                    /* idleNanos= */ 0,
                    /* isOverloaded= */ false));
    recordCpuSamples(/* receivedShare= */ 0.75);
    runSearches(100);
    assertThat(measurePeriod().usualNodeShare).isCloseTo(busyPercent < 50 ? 0 : 1, within(0.1));

    recordCpuSamples(/* receivedShare= */ 0.95);
    runSearches(1000);
    assertThat(measurePeriod().usualNodeShare).isGreaterThan(0.95);
  }

  @Test
  void nodeWithASlowBarrierGetsFewReads() {
    usualNode.barrierDelay = Duration.ofMillis(30);
    runSearches(1000);

    assertThat(measurePeriod().usualNodeShare).isLessThan(0.03);
    usualNode.barrierDelay = Duration.ofMillis(1);
    runSearches(5000);
    assertThat(measurePeriod().usualNodeShare).isGreaterThan(0.95);
  }

  @Test
  void excludedNodeServesOnlyWhileItsPeerCannotKeepUp() {
    ReadNode peer = cluster.nodes.get(1 - cluster.nodes.indexOf(usualNode));
    usualNode.sliceDelay = TASK_TIME.multipliedBy(2);
    usualNode.server.setServingShare(ReadMessages.SLOW_NODE_PERCENT / 100.0);
    runSearches(100);
    assertThat(measurePeriod().usualNodeShare).isZero();

    peer.sliceDelay = Duration.ofNanos(1_200_000);
    runSearches(1000);
    Period overloaded = measurePeriod();

    assertThat(overloaded.usualNodeShare).isBetween(0.2, 0.6);
    assertThat(overloaded.p99Millis).isLessThan(50);
  }

  private void recordCpuSamples(double receivedShare) {
    for (int i = 0; i < 10; i++) {
      usualNode.server.getJitterMeter().recordCpuSample(/* requestedShare= */ 0.5, receivedShare);
    }
  }

  private Period measurePeriod() {
    int firstSliceCount = usualNode.sliceCount;
    List<Long> latencies = runSearches(SEARCH_COUNT);
    Collections.sort(latencies);
    return new Period(
        (double) (usualNode.sliceCount - firstSliceCount) / SEARCH_COUNT,
        latencies.get(SEARCH_COUNT * 99 / 100));
  }

  /** Returns the latencies in milliseconds. */
  private List<Long> runSearches(int searchCount) {
    ParsedSearch search = ParsedSearch.parse("{\"size\":0}".getBytes(UTF_8));
    List<Long> latencies = new ArrayList<>();
    for (int i = 0; i < searchCount; i++) {
      long startNanos = cluster.simulator.getNowNanos();
      var _ =
          coordinator
              .search(() -> "listings", search, MemoryBudget.createUnlimited().openAccount())
              .thenRun(
                  () ->
                      latencies.add(
                          Duration.ofNanos(cluster.simulator.getNowNanos() - startNanos)
                              .toMillis()));
      cluster.simulator.runFor(Duration.ofMillis(1));
    }
    cluster.simulator.waitUntil(() -> latencies.size() == searchCount);
    return latencies;
  }
}
