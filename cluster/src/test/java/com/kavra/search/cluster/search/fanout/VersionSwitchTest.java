package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.WaveSettings;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.statistics.SearchStatistics;
import com.kavra.search.cluster.search.statistics.ShardProgress;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.cluster.search.statistics.StatisticsVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The replacement of the statistics of an index that is large enough for the old ones to serve. */
final class VersionSwitchTest {
  private final ReadCluster cluster = new ReadCluster(1);
  private final FakeSearcher searcher = new FakeSearcher();
  private final Map<ReadNode, StatisticsService> services = new LinkedHashMap<>();
  private final ReadNode lastNode = cluster.nodes.getLast();

  @BeforeEach
  void buildFirstVersion() {
    cluster.shards.forEach(shard -> shard.documentCount = 100_000);
    for (ReadNode node : cluster.nodes) {
      SearchEnvironment environment =
          new SearchEnvironment(
              node.transport,
              node.process.createSerialExecutor(),
              node,
              node.process.getFileExecutor(),
              node,
              searcher,
              WaveSettings.DEFAULT,
              /* tombstoneRetention= */ Duration.ofSeconds(1),
              cluster.simulator.getRandom());
      services.put(node, new StatisticsService(environment, node.dispatcher, node.server));
    }
    searcher.tokenCount = 100;
    resolveStatistics(lastNode);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    searcher.tokenCount = 200;
  }

  @Test
  void nodesAgreeWhileANewVersionIsTransferred() {
    AtomicInteger transferCount = new AtomicInteger();
    Hold lastTransfer =
        cluster.network.holdMessages(
            message ->
                message.body() instanceof StatisticsVersion
                    && transferCount.incrementAndGet() == cluster.nodes.size() - 1);

    requestNextVersion();

    assertThat(lastTransfer.getHeldCount()).isEqualTo(1);
    assertThat(cluster.nodes.stream().map(this::resolveTokenCount)).containsOnly(300L);
    lastTransfer.release();
    cluster.simulator.runFor(Duration.ofMillis(10));
    assertThat(cluster.nodes.stream().map(this::resolveTokenCount)).containsOnly(600L);
  }

  @Test
  @ExpectedToFail(
      value = "a search does not name the statistics version of its previous page",
      withExceptions = AssertionError.class)
  void pagesWithNoWriteBetweenThemHaveTheSameStatistics() {
    long firstPageValue = resolveTokenCount(lastNode);

    requestNextVersion();

    assertThat(resolveTokenCount(lastNode)).isEqualTo(firstPageValue);
  }

  /** Shard 1 keeps other partitions. Shard 3 is in neither the version nor the later search. */
  @ParameterizedTest
  @CsvSource({"1, 300", "3, 600"})
  void versionIsReplacedIfAShardWasFilledAndEmptiedBetweenTwoSearches(
      int temporaryOwnerIndex, long expectedTokenCount) {
    cluster.nodes.forEach(ReadNode::receiveMap);
    for (int ownerIndex : new int[] {temporaryOwnerIndex, 0}) {
      cluster
          .startMove(new PartitionId(0, 0), cluster.shards.get(ownerIndex))
          .forEach(Runnable::run);
      cluster.nodes.forEach(ReadNode::receiveMap);
    }

    confirmVersion(/* textChangeCount= */ 0);

    assertThat(cluster.nodes.stream().map(this::resolveTokenCount))
        .containsOnly(expectedTokenCount);
  }

  /** Does what a search does that finds most documents edited. */
  private void requestNextVersion() {
    confirmVersion(/* textChangeCount= */ 90_000);
  }

  private void confirmVersion(long textChangeCount) {
    services
        .get(lastNode)
        .confirmVersion(
            resolveStatistics(lastNode).version(),
            IntStream.range(0, 3)
                .mapToObj(
                    shard -> new ShardProgress(new ShardId(shard), textChangeCount, 100_000, true))
                .toList());
    cluster.simulator.runFor(Duration.ofSeconds(1));
  }

  private long resolveTokenCount(ReadNode node) {
    return resolveStatistics(node).values()[0];
  }

  private SearchStatistics resolveStatistics(ReadNode node) {
    return cluster.simulator.waitFor(
        node.dispatcher.runRead(
            ReadMessages.DEFAULT_TIMEOUT,
            (scope, map) ->
                services
                    .get(node)
                    .resolveKeys(
                        scope,
                        node.dispatcher.getPlan(map, map.getIndex(ReadCluster.INDEX_ID)),
                        List.of(FakeSearcher.TOKEN_COUNT_KEY),
                        /* mayUseVersion= */ true)));
  }
}
