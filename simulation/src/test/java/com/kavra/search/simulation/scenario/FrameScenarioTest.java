package com.kavra.search.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.cluster.node.SearchService;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.WaveSettings;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.simulation.check.Checkers;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.fault.FaultInjector;
import com.kavra.search.simulation.fault.RandomOperator;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches that travel in frames and guess their statistics, under the invariant checkers. */
final class FrameScenarioTest {
  private static final int WIDE_SHARD_COUNT = 13;
  private static final Duration ROUND_TRIP = Duration.ofMillis(20);

  private final Multiset<String> sentTypeNames = HashMultiset.create();
  private SimulatedCluster cluster;
  private Simulator simulator;
  private Workload workload;
  private Checkers checkers;
  private int taskCount;

  /** Counts work, not time: a search is one round with its barrier, and one task on each shard. */
  @Test
  void searchCostsOneRoundAndAShareOfItsMessages() {
    startCluster(1, 3 * WIDE_SHARD_COUNT, WIDE_SHARD_COUNT, SimulationSettings.DEFAULT);
    SimulatedNode coordinator = cluster.getNodes().getLast();
    for (int i = 0; i < 300; i++) {
      simulator.waitFor(workload.indexDocument(coordinator, "id-" + i));
    }
    cluster.getNetwork().setMinDelay(ROUND_TRIP.dividedBy(2));
    cluster.getNetwork().setMaxDelay(Duration.ofNanos(100_000));
    // The hedge delays adapt to the network, and the coordinator learns the statistics.
    runScoredSearches(coordinator, 400);
    sentTypeNames.clear();
    taskCount = 0;
    int searchCount = 800;

    List<Long> roundTripCounts = runScoredSearches(coordinator, searchCount);

    assertThat(roundTripCounts).filteredOn(count -> count > 2).hasSizeLessThan(searchCount / 10);
    assertThat(sentTypeNames.elementSet()).noneMatch(name -> name.startsWith("statistics."));
    int messageCount =
        Stream.of("search.", "read.", "group.applied_indexes").mapToInt(this::countMessages).sum();
    assertThat(messageCount).as("%s", sentTypeNames).isLessThan(searchCount * WIDE_SHARD_COUNT / 2);
    assertThat(countMessages("search."))
        .as("%s", sentTypeNames)
        .isLessThan(searchCount * WIDE_SHARD_COUNT / 6);
    assertThat(taskCount)
        .isBetween(searchCount * WIDE_SHARD_COUNT, searchCount * (WIDE_SHARD_COUNT + 1));
  }

  /** Each write changes the counts, while generations open and a node is paused. */
  @Test
  void wrongGuessesNeverDecideAScore() {
    startCluster(2, 6, 3, SimulationSettings.DEFAULT.withWaves(WaveSettings.ALWAYS));
    SimulatedNode coordinator = cluster.getNodes().getFirst();
    for (int i = 0; i < 40; i++) {
      simulator.waitFor(workload.indexDocument(coordinator, "id-" + i));
      if (i % 8 == 7) {
        var _ = coordinator.getClusterNode().getAdmin().rollOverIndex(SimulatedCluster.INDEX_NAME);
      }

      simulator.runFor(Duration.ofSeconds(1));
      SimulatedNode pausedNode = cluster.getNodes().get(1 + i % 5);
      pausedNode.getProcess().pause();

      List<CompletableFuture<SearchResponse>> searches =
          Stream.generate(() -> startScoredSearch(coordinator, 100)).limit(3).toList();

      for (CompletableFuture<SearchResponse> search : searches) {
        assertScores(simulator.waitFor(search), /* expectedHitCount= */ i + 1);
      }
      pausedNode.getProcess().resume();
    }
    SearchService searches = coordinator.getClusterNode().getSearchService();
    assertThat(searches.getQueryMetrics(SearchClass.SIMPLE).wrongGuesses().sum()).isPositive();
    assertThat(searches.getFanOutMetrics().hedgedSubRequests().sum()).isPositive();
    checkers.checkSettledState();
  }

  @Test
  void onlyShardScoresWithItsOwnCountsAndIsNeverSearchedAgain() {
    startCluster(3, 4, 1, SimulationSettings.DEFAULT);
    for (int i = 0; i < 20; i++) {
      simulator.waitFor(workload.indexDocument(cluster.getNodes().getFirst(), "id-" + i));
      for (SimulatedNode node : cluster.getNodes()) {
        assertScores(
            simulator.waitFor(startScoredSearch(node, 100)), /* expectedHitCount= */ i + 1);
      }
    }

    for (SimulatedNode node : cluster.getNodes()) {
      SearchService searches = node.getClusterNode().getSearchService();
      assertThat(searches.getQueryMetrics(SearchClass.SIMPLE).wrongGuesses().sum()).isZero();
      assertThat(searches.getStatistics().getExactRoundCount()).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void nodesLearnStatisticsFromTheSearchesThatTheyServe() {
    startCluster(4, 9, 3, SimulationSettings.DEFAULT);
    for (int i = 0; i < 20; i++) {
      simulator.waitFor(workload.indexDocument(cluster.getNodes().getFirst(), "id-" + i));
    }
    SimulatedNode coordinator = cluster.getNodes().getFirst();
    Set<String> servingHosts = new HashSet<>();
    cluster
        .getNetwork()
        .addListener(
            message -> {
              if (message.typeName().equals("search.query")
                  && message.fromHost().equals(coordinator.getName())) {
                servingHosts.add(message.toHost());
              }
            });
    simulator.waitFor(startScoredSearch(coordinator, 100));
    List<SimulatedNode> servingNodes =
        cluster.getNodes().stream()
            .filter(node -> node != coordinator && servingHosts.contains(node.getName()))
            .toList();

    // At once, so before the coordinator has sent its hints to all nodes.
    servingNodes.stream()
        .map(node -> startScoredSearch(node, 100))
        .toList()
        .forEach(simulator::waitFor);

    assertThat(servingNodes).isNotEmpty().allMatch(node -> countCountingRounds(node) == 0);
  }

  @Test
  void unreliableGuessIsRefreshedInOneRoundTripWithoutABarrier() {
    startCluster(6, 9, 3, SimulationSettings.DEFAULT);
    SimulatedNode coordinator = cluster.getNodes().getFirst();
    cluster.getNetwork().setMinDelay(ROUND_TRIP.dividedBy(2));
    cluster.getNetwork().setMaxDelay(Duration.ofNanos(100_000));
    List<Long> roundTripCounts = new ArrayList<>();

    for (int i = 0; i < 20; i++) {
      simulator.waitFor(workload.indexDocument(coordinator, "id-" + i));
      simulator.runFor(Duration.ofSeconds(1));
      sentTypeNames.clear();
      long startNanos = simulator.getNowNanos();
      assertScores(
          simulator.waitFor(startScoredSearch(coordinator, 100)), /* expectedHitCount= */ i + 1);
      if (sentTypeNames.contains("statistics.estimate_keys")) {
        roundTripCounts.add((simulator.getNowNanos() - startNanos) / ROUND_TRIP.toNanos());
      }
    }

    // The query and its barrier take two.
    assertThat(roundTripCounts).isNotEmpty().containsOnly(3L);
  }

  @Test
  void oneCountingRoundGivesEveryNodeTheHintsOfANewTerm() {
    startCluster(5, 9, 3, SimulationSettings.DEFAULT);
    for (int i = 0; i < 20; i++) {
      simulator.waitFor(workload.indexDocument(cluster.getNodes().getFirst(), "id-" + i));
    }
    long countingRoundCount = 0;

    for (SimulatedNode node : cluster.getNodes()) {
      assertScores(simulator.waitFor(startScoredSearch(node, 100)), /* expectedHitCount= */ 20);
      simulator.runFor(Duration.ofSeconds(1));
      countingRoundCount += countCountingRounds(node);
    }

    assertThat(countingRoundCount).isEqualTo(1);
  }

  /** After a few writes the guesses of this index count as probably wrong. */
  @Test
  void countingRoundsShareTheFramesOfQueries() {
    startCluster(3, 6, 3, SimulationSettings.DEFAULT.withWaves(WaveSettings.ALWAYS));
    SimulatedNode coordinator = cluster.getNodes().getFirst();
    long earlierRoundCount = 0;
    for (int i = 0; i < 100; i++) {
      simulator.waitFor(workload.indexDocument(coordinator, "id-" + i));
      assertScores(
          simulator.waitFor(startScoredSearch(coordinator, 100)), /* expectedHitCount= */ i + 1);
      if (i == 79) {
        // Until unreliable guesses prove to be common, they are refreshed outside the frames.
        sentTypeNames.clear();
        earlierRoundCount = countCountingRounds(coordinator);
      }
    }

    assertThat(countCountingRounds(coordinator)).isGreaterThan(earlierRoundCount + 1);
    assertThat(sentTypeNames.elementSet())
        .noneMatch(name -> name.matches("statistics.(count|estimate).*"));
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("kavra.seed.count", 4));
  }

  /** Bursts of searches meet random faults, moves and rollovers. Slow workers defer items. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheInvariantsUnderFaults(long seed) {
    startCluster(
        seed,
        6,
        3,
        SimulationSettings.DEFAULT.withWaves(
            seed % 2 == 0 ? WaveSettings.ALWAYS : WaveSettings.DEFAULT));
    runBurstsUnderFaults(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void forwardedSearchesKeepTheInvariantsUnderFaults(long seed) {
    startCluster(seed, 6, 3, SimulationSettings.DEFAULT.withWaves(WaveSettings.ALWAYS_FORWARDED));
    runBurstsUnderFaults(seed);
    assertThat(sentTypeNames).contains("search.forward", "search.fetch");
  }

  private void runBurstsUnderFaults(long seed) {
    FaultInjector faults = new FaultInjector(cluster);
    RandomOperator operator = new RandomOperator(cluster);
    workload.start(Duration.ofMillis(30));
    faults.degradeNetwork();
    for (int step = 0; step < 20; step++) {
      if (step % 3 == 0) {
        faults.injectFault();
      } else {
        operator.sendRandomRequest();
      }
      cluster
          .getNodes()
          .forEach(
              node ->
                  node.getProcess().setMaxTaskDelay(Duration.ofMillis(1 + 15 * (seed / 2 % 2))));
      for (int burst = 0; burst < 4; burst++) {
        cluster.getServingNodes().stream().skip(burst).limit(1).forEach(this::startBurst);
        simulator.runFor(Duration.ofNanos(simulator.drawSkewedNanos(Duration.ofMillis(500))));
      }
    }
    faults.endAllFaults();
    workload.stop();
    faults.waitForFreeSpaceDetection();
    operator.stop();

    checkers.checkSettledState();
    assertThat(sentTypeNames).contains("search.frame");
    simulator.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getServingNodes())
        .allMatch(node -> node.getClusterNode().getSearchService().getOpenReadCount() == 0);
  }

  private void startCluster(long seed, int nodeCount, int shardCount, SimulationSettings settings) {
    cluster = SimulatedCluster.start(seed, nodeCount, settings);
    cluster.createIndex(shardCount, shardCount);
    simulator = cluster.getSimulator();
    workload = new Workload(cluster);
    checkers = Checkers.attach(cluster, workload);
    cluster.getNetwork().addListener(message -> sentTypeNames.add(message.typeName()));
    for (SimulatedNode node : cluster.getNodes()) {
      node.interceptSearchTasks(
          () -> {
            taskCount++;
            return false;
          });
    }
  }

  private void startBurst(SimulatedNode node) {
    workload.searchAll(node);
    workload.countAll(node);
    for (int pageSize = 1; pageSize < 9; pageSize += 2) {
      workload.searchPage(node, pageSize);
      startScoredSearch(node, pageSize);
    }
  }

  /** Starts a search each millisecond, and returns how many whole round trips each took. */
  private List<Long> runScoredSearches(SimulatedNode coordinator, int searchCount) {
    List<Long> roundTripCounts = new ArrayList<>();
    for (int i = 0; i < searchCount; i++) {
      long startNanos = simulator.getNowNanos();
      var _ =
          startScoredSearch(coordinator, 1 + i % 40)
              .thenRun(
                  () ->
                      roundTripCounts.add(
                          (simulator.getNowNanos() - startNanos) / ROUND_TRIP.toNanos()));
      simulator.runFor(Duration.ofMillis(1));
    }
    simulator.waitUntil(() -> roundTripCounts.size() == searchCount);
    return roundTripCounts;
  }

  private static long countCountingRounds(SimulatedNode node) {
    return node.getClusterNode().getSearchService().getStatistics().getExactRoundCount();
  }

  private int countMessages(String prefix) {
    return (int) sentTypeNames.stream().filter(name -> name.startsWith(prefix)).count();
  }

  private static CompletableFuture<SearchResponse> startScoredSearch(SimulatedNode node, int size) {
    String json = "{\"size\":%d,\"query\":{\"match\":{\"title\":\"red blue\"}}}".formatted(size);
    return node.getClusterNode()
        .getSearchService()
        .search(SimulatedCluster.INDEX_NAME, ParsedSearch.parse(json.getBytes(UTF_8)));
  }

  /** The simulated score is a function of the number of documents that have the hit's word. */
  private static void assertScores(SearchResponse response, int expectedHitCount) {
    Multiset<String> words = HashMultiset.create();
    response.hits().forEach(hit -> words.add(getWord(hit)));
    assertThat(response.hits())
        .hasSize(expectedHitCount)
        .allMatch(hit -> hit.rank().score() == 1f / (1 + words.count(getWord(hit))));
  }

  private static String getWord(SearchResponse.Hit hit) {
    return Listing.getTitleWord(Listing.readValue(hit.document().source()));
  }
}
