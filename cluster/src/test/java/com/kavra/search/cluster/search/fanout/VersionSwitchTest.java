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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    cluster.simulator.runFor(Duration.ofMillis(100));
    editDocuments(1);
    runSearch(lastNode);
    cluster.simulator.runFor(Duration.ofMillis(10));
    assertThat(cluster.nodes.stream().map(this::resolveTokenCount)).containsOnly(600L);
  }

  @Test
  void pagesWithNoWriteBetweenThemHaveTheSameStatistics() {
    long firstPageValue = resolveTokenCount(lastNode);

    requestNextVersion();

    assertThat(resolveTokenCount(lastNode)).isEqualTo(firstPageValue);
  }

  @Test
  void versionTakesEffectAtTheNextWriteOnEveryNode() {
    editDocuments(90_000);
    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(300L);
    int scanCount = searcher.statisticsScanCount;
    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(300L);

    editDocuments(1);

    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(600L);
    assertThat(searcher.statisticsScanCount).isEqualTo(scanCount);
  }

  @Test
  void rewrittenIndexHasItsNewStatisticsFromTheFirstPage() {
    editDocuments(100_000);

    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(600L);
    assertThat(resolveStatistics(lastNode).version()).isNotNull();
  }

  @Test
  void rewriteEndsBothTheVersionInUseAndTheOneThatWaited() {
    editDocuments(90_000);
    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(300L);

    editDocuments(100_000);
    searcher.tokenCount = 300;

    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(900L);
  }

  @Test
  void versionThatMissedTheLastWriteDoesNotReplaceExactCounts() {
    editDocuments(100_000);
    Hold transfers =
        cluster.network.holdMessages(message -> message.body() instanceof StatisticsVersion);
    cluster.nodes.forEach(this::runSearch);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    editDocuments(1);
    searcher.tokenCount = 201;
    assertThat(runSearch(lastNode)).isEqualTo(603);

    transfers.release();

    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(603L);
    assertThat(resolveStatistics(lastNode).version()).isNotNull();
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

  private void editDocuments(long countPerShard) {
    cluster.shards.forEach(shard -> shard.textChangeCount += countPerShard);
  }

  private List<Long> searchOnAllNodesFor10Seconds() {
    List<Long> tokenCounts = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      cluster.nodes.forEach(node -> tokenCounts.add(runSearch(node)));
      cluster.simulator.runFor(Duration.ofMillis(500));
    }
    return tokenCounts;
  }

  /** Calls the service as a search does, and returns the token count of its response. */
  private long runSearch(ReadNode node) {
    StatisticsService service = services.get(node);
    SearchStatistics statistics = resolveStatistics(node);
    List<ShardProgress> shards = createProgress(cluster.shards.getFirst().textChangeCount);
    service.recordProgress(ReadCluster.INDEX_ID, shards);
    boolean isValid =
        !service.isSuperseded(ReadCluster.INDEX_ID, statistics, shards)
            && (statistics.version() == null
                || service.confirmVersion(statistics.version(), shards));
    return isValid ? statistics.values()[0] : runSearch(node);
  }

  private static List<ShardProgress> createProgress(long textChangeCount) {
    return IntStream.range(0, 3)
        .mapToObj(shard -> new ShardProgress(new ShardId(shard), textChangeCount, 100_000, true))
        .toList();
  }

  /** Does what a search does that finds most documents edited. */
  private void requestNextVersion() {
    confirmVersion(/* textChangeCount= */ 90_000);
  }

  private void confirmVersion(long textChangeCount) {
    services
        .get(lastNode)
        .confirmVersion(resolveStatistics(lastNode).version(), createProgress(textChangeCount));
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
