package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.statistics.SearchStatistics;
import com.kavra.search.cluster.search.statistics.ShardProgress;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.cluster.search.statistics.StatisticsVersion;
import com.kavra.search.cluster.shard.protocol.EmptiedShard;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The replacement of the statistics of an index that is large enough for the old ones to serve,
 * under feature version 4.
 */
final class VersionSwitchTest {
  private final ReadCluster cluster = new ReadCluster(1);
  private final FakeSearcher searcher = new FakeSearcher();
  private final Map<ReadNode, StatisticsService> services = new LinkedHashMap<>();
  private final ReadNode lastNode = cluster.nodes.getLast();

  @BeforeEach
  void buildFirstVersion() {
    cluster.changeMap(
        new MapChange.PutIndex(
            cluster.map.getIndex(ReadCluster.INDEX_ID).withFeatureVersion(FeatureVersion.V4)));
    cluster.nodes.forEach(ReadNode::receiveMap);
    cluster.shards.forEach(shard -> shard.documentCount = 100_000);
    cluster.nodes.forEach(this::startService);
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
  @ExpectedToFail(
      value = "before feature version 5, statistics lag behind the documents",
      withExceptions = AssertionError.class)
  void statisticsAreThoseOfTheDocuments() {
    editDocuments(90_000);

    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(600L);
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
    moveFirstPartitionAndBack(temporaryOwnerIndex);

    confirmVersion(/* textChangeCount= */ 0);

    assertThat(cluster.nodes.stream().map(this::resolveTokenCount))
        .containsOnly(expectedTokenCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"statistics.stage", "statistics.schedule"})
  void nodeThatMissedAWaitingVersionSwitchesWithTheOthers(String lostTypeName) {
    cluster.nodes.forEach(ReadNode::receiveMap);
    Hold lostMessages =
        cluster.network.holdMessages(
            message ->
                message.typeName().equals(lostTypeName)
                    && message.toHost().equals(lastNode.id.toString()));
    editDocuments(90_000);
    runSearch(cluster.nodes.getFirst());
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(lostMessages.getHeldCount()).isPositive();
    lostMessages.stopHolding();
    cluster.simulator.runFor(Duration.ofSeconds(30));

    editDocuments(1);

    assertThat(cluster.nodes.reversed().stream().map(this::runSearch)).containsOnly(600L);
  }

  @Test
  void versionDoesNotWaitForAWriteThatAnEmptiedShardHasApplied() {
    editDocuments(90_000);
    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(300L);

    cluster.shards.get(2).textChangeCount++;
    searcher.tokenCount = 500;
    emptyShardWithoutItsCount(2);

    assertThat(searchOnAllNodesFor10Seconds()).endsWith(1000L);
  }

  @Test
  void writeThatAnEmptiedShardHasAppliedActivatesTheWaitingVersion() {
    editDocuments(90_000);
    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(300L);

    cluster.shards.get(2).textChangeCount++;
    emptyShard(2);

    assertPagesAgree(600);
  }

  @Test
  void waitingVersionIsReplacedIfAShardWasFilledAndEmptied() {
    editDocuments(90_000);
    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(300L);
    searcher.tokenCount = 300;

    moveFirstPartitionAndBack(/* temporaryOwnerIndex= */ 3);
    editDocuments(1);

    assertThat(searchOnAllNodesFor10Seconds()).endsWith(900L);
  }

  @Test
  void pagesAgreeAfterALargeIndexHasGrown() {
    addDocuments(900_000);
    searchOnAllNodesFor10Seconds();

    addDocuments(110_000);
    searcher.tokenCount = 300;

    assertPagesAgree(runSearch(lastNode));
  }

  @Test
  void pagesAgreeAfterARewriteDuringSearches() {
    editDocuments(60_000);
    cluster.nodes.forEach(this::runSearch);

    editDocuments(40_000);

    assertPagesAgree(runSearch(lastNode));
  }

  @Test
  void pagesAgreeAfterAShardIsEmptied() {
    emptyShard(2);

    assertPagesAgree(runSearch(lastNode));
  }

  @Test
  void pagesAgreeIfAShardIsEmptiedBetweenThem() {
    editDocuments(1);
    long firstPageValue = runSearch(lastNode);

    emptyShard(2);

    // The two remaining shards hold the 600 tokens that the three had after the edit.
    searcher.tokenCount = 300;
    assertPagesAgree(firstPageValue);
  }

  @Test
  void pagesAgreeOnANodeThatHasJustStarted() {
    ReadNode newNode = new ReadNode(cluster, new NodeId(cluster.nodes.size()));
    for (ReadNode peer : cluster.nodes) {
      newNode.transport.setAddress(peer.id, SimulatedNetwork.getAddress(peer.id.toString()));
      peer.transport.setAddress(newNode.id, SimulatedNetwork.getAddress(newNode.id.toString()));
    }
    startService(newNode);
    Hold transfers =
        cluster.network.holdMessages(message -> message.body() instanceof StatisticsVersion);
    cluster.simulator.schedule(Duration.ofMillis(500), transfers::release);

    assertPagesAgree(runSearch(newNode));
  }

  @Test
  void pagesAgreeIfTheLastWriteOvertakesTheActivationPoint() {
    Hold points =
        cluster.network.holdMessages(message -> message.typeName().equals("statistics.schedule"));
    requestNextVersion();
    editDocuments(1);
    long firstPageValue = runSearch(lastNode);

    points.release();

    assertPagesAgree(firstPageValue);
  }

  @Test
  void largeIndexThatHasDoubledHasItsNewStatisticsFromTheFirstPage() {
    addDocuments(900_000);
    searchOnAllNodesFor10Seconds();

    addDocuments(1_000_001);
    searcher.tokenCount = 300;

    assertPagesAgree(900);
  }

  @Test
  void searchContinuesIfTheBuilderPausesDuringAScheduleChange() {
    ReadNode builder = cluster.nodes.getFirst();
    Hold progressReads =
        cluster.network.holdMessages(
            message -> message.typeName().equals("statistics.read_progress"));
    requestNextVersion();
    assertThat(progressReads.getHeldCount()).isPositive();
    builder.process.pause();

    assertThat(runSearch(lastNode)).isEqualTo(300);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void statisticsChangeOnlyAtAWrite(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster.nodes.forEach(ReadNode::receiveMap);
    cluster.network.setMaxDelay(Duration.ofMillis(20));
    cluster.network.setLateMessages(0.02, Duration.ofMillis(500));
    Set<Long> distinctValues = new HashSet<>();
    for (int writeIndex = 0; writeIndex < 300; writeIndex++) {
      long documentCount = cluster.shards.getFirst().documentCount;
      long growth = random.nextInt(4) == 0 ? documentCount * random.nextInt(-15, 25) / 100 : 0;
      cluster.shards.forEach(shard -> shard.documentCount += growth);
      editDocuments(1 + Math.abs(growth) + (documentCount >> random.nextInt(6)));
      searcher.tokenCount++;
      long firstPageValue = runSearch(lastNode);
      distinctValues.add(firstPageValue);

      for (int pageCount = random.nextInt(8); pageCount > 0; pageCount--) {
        cluster.simulator.runFor(Duration.ofMillis(random.nextInt(100)));
        assertThat(runSearch(cluster.nodes.get(random.nextInt(cluster.nodes.size()))))
            .as("after write %d", writeIndex)
            .isEqualTo(firstPageValue);
      }
    }
    assertThat(distinctValues).hasSizeGreaterThan(30);
  }

  @Test
  void finalizationEndsTheVersions() {
    assertThat(resolveStatistics(lastNode).version()).isNotNull();

    cluster.changeMap(
        new MapChange.PutIndex(
            cluster.map.getIndex(ReadCluster.INDEX_ID).withFeatureVersion(FeatureVersion.V5)));
    cluster.nodes.forEach(ReadNode::receiveMap);
    int scanCount = searcher.statisticsScanCount;

    assertPagesAgree(600);
    assertThat(searcher.statisticsScanCount).isEqualTo(scanCount);
  }

  private void assertPagesAgree(long firstPageValue) {
    assertThat(searchOnAllNodesFor10Seconds()).containsOnly(firstPageValue);
  }

  private void startService(ReadNode node) {
    SearchEnvironment environment = node.createEnvironment(searcher);
    services.put(node, new StatisticsService(environment, node.dispatcher, node.server));
  }

  private void moveFirstPartitionAndBack(int temporaryOwnerIndex) {
    cluster.nodes.forEach(ReadNode::receiveMap);
    for (int ownerIndex : new int[] {temporaryOwnerIndex, 0}) {
      cluster
          .startMove(new PartitionId(0, 0), cluster.shards.get(ownerIndex))
          .forEach(Runnable::run);
      cluster.nodes.forEach(ReadNode::receiveMap);
    }
  }

  private void emptyShard(int shardIndex) {
    cluster
        .shards
        .getFirst()
        .emptiedShards
        .add(
            new EmptiedShard(
                new ShardId(shardIndex), cluster.shards.get(shardIndex).textChangeCount));
    emptyShardWithoutItsCount(shardIndex);
  }

  private void emptyShardWithoutItsCount(int shardIndex) {
    cluster.nodes.forEach(ReadNode::receiveMap);
    for (int slot : new int[] {shardIndex, shardIndex + 3}) {
      cluster.startMove(new PartitionId(0, slot), cluster.shards.getFirst()).forEach(Runnable::run);
    }
    cluster.shards.getFirst().documentCount += cluster.shards.get(shardIndex).documentCount;
    cluster.nodes.forEach(ReadNode::receiveMap);
  }

  private void addDocuments(long countPerShard) {
    cluster.shards.forEach(shard -> shard.documentCount += countPerShard);
    editDocuments(countPerShard);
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
    List<ShardProgress> shards = readProgress();
    service.recordProgress(ReadCluster.INDEX_ID, shards);
    boolean isValid =
        !service.isSuperseded(ReadCluster.INDEX_ID, statistics, shards)
            && (statistics.version() == null
                || service.confirmVersion(statistics.version(), shards));
    return isValid ? statistics.values()[0] : runSearch(node);
  }

  private List<ShardProgress> readProgress() {
    return cluster.map.getRouting(ReadCluster.INDEX_ID).getPartitionsByShard().keySet().stream()
        .flatMap(
            shardId -> {
              FakeShard shard = cluster.shards.get(shardId.value());
              return Stream.concat(
                  Stream.of(
                      new ShardProgress(shardId, shard.textChangeCount, shard.documentCount, true)),
                  shard.emptiedShards.stream()
                      .map(
                          emptied ->
                              new ShardProgress(
                                  emptied.shardId(), emptied.textChangeCount(), 0, true)));
            })
        .toList();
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
