package com.kavra.search.cluster.search.fanout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.cluster.search.query.QueryService;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches that a node without a replica forwards to one of two coordinators. */
final class ForwardingTest {
  private static final int PAGE_SIZE = 10;

  private final ReadCluster cluster = new ReadCluster(1);
  private final FakeSearcher searcher = new FakeSearcher();
  private final List<QueryService> services = new ArrayList<>();
  private final ReadNode origin = cluster.nodes.getLast();
  private final Multiset<String> originTypeNames = HashMultiset.create();
  private final Multiset<ReadNode> receivers = HashMultiset.create();
  private ReadNode coordinator;

  @BeforeEach
  void startServices() {
    cluster.writeEverywhere();
    for (ReadNode node : cluster.nodes) {
      node.memoryBudget = new MemoryBudget(64 << 20);
      SearchEnvironment environment = node.createEnvironment(searcher);
      services.add(
          new QueryService(
              environment,
              node.dispatcher,
              node.server,
              new StatisticsService(environment, node.server)));
    }
    cluster.network.addListener(
        message -> {
          if (message.fromHost().equals(origin.id.toString())) {
            originTypeNames.add(message.typeName());
          }
          if (message.typeName().equals("search.forward")) {
            cluster.nodes.stream()
                .filter(node -> node.id.toString().equals(message.toHost()))
                .forEach(receivers::add);
          }
        });
    cluster.changeSettings("{\"search.coordinator_count\":2}");
    cluster.simulator.waitFor(startSearch());
    cluster.simulator.runFor(Duration.ofSeconds(5));
    cluster.simulator.waitFor(startSearch());
    coordinator = receivers.iterator().next();
    clearMessages();
  }

  @AfterEach
  void checkThatNothingStaysOpen() {
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(cluster.nodes)
        .filteredOn(node -> !node.process.isCrashed())
        .allMatch(
            node -> node.server.getOpenReadCount() == 0 && node.memoryBudget.getUsedBytes() == 0);
  }

  @Test
  void coordinatorReturnsThePageAndOnlyTheOriginCountsTheSearch() {
    runSearches(20);

    assertThat(originTypeNames.elementSet())
        .contains("search.forward")
        .doesNotContain("search.query", "search.frame");
    assertThat(getService(coordinator).getMetrics(SearchClass.SIMPLE).latency().getTotalNanos())
        .isZero();
  }

  @Test
  void profileHasTheCoordinatorsPhasesAndSubRequests() {
    long startNanos = cluster.simulator.getNowNanos();
    SearchTrace trace = cluster.simulator.waitFor(startSearch("{\"profile\":true}")).trace();

    assertThat(trace.phaseNanos().get(SearchTrace.Phase.FORWARDING)).isPositive();
    assertThat(trace.phaseNanos().get(SearchTrace.Phase.QUERY)).isPositive();
    assertThat(trace.phaseNanos().values().stream().mapToLong(nanos -> nanos).sum())
        .isEqualTo(cluster.simulator.getNowNanos() - startNanos);
    assertThat(trace.queries().stream().flatMap(query -> query.shardIds().stream())).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchSurvivesAKillOrAPauseOfItsCoordinator(boolean isKill) {
    long startNanos = cluster.simulator.getNowNanos();
    CompletableFuture<SearchResponse> search = startSearch();
    cluster.simulator.schedule(
        Duration.ofMillis(2), isKill ? coordinator.process::crash : coordinator.process::pause);
    assertPage(cluster.simulator.waitFor(search));
    assertThat(Duration.ofNanos(cluster.simulator.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(100));

    clearMessages();
    runSearches(10);
    assertThat(receivers).hasSize(10).doesNotContain(coordinator);

    if (!isKill) {
      coordinator.process.resume();
      cluster.simulator.runFor(Duration.ofSeconds(2));
      runSearches(10);
      assertThat(receivers).contains(coordinator);
    }
  }

  @Test
  void coordinatorThatCannotReachAShardLeavesTheSearchToTheAlternate() {
    cluster.nodes.stream()
        .filter(node -> node != origin && node != coordinator)
        .forEach(
            node -> cluster.network.cutBothWays(coordinator.id.toString(), node.id.toString()));
    long startNanos = cluster.simulator.getNowNanos();

    runSearches(1);

    assertThat(Duration.ofNanos(cluster.simulator.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(300));
    assertThat(receivers.elementSet()).hasSize(2);
  }

  @Test
  void slowCoordinatorLosesItsSearchesToTheAlternateUntilItRecovers() {
    AtomicBoolean isSlow = new AtomicBoolean(true);
    cluster.network.addListener(
        message -> {
          if (isSlow.get()
              && message.typeName().equals("search.forward")
              && message.toHost().equals(coordinator.id.toString())) {
            cluster.simulator.schedule(
                Duration.ofMillis(5), cluster.network.holdMessages(message::equals)::release);
          }
        });
    runSearches(600);
    clearMessages();
    runSearches(100);
    assertThat(receivers.count(coordinator)).isLessThan(10);

    isSlow.set(false);
    runSearches(2500);
    clearMessages();
    runSearches(100);
    assertThat(receivers.count(coordinator)).isGreaterThan(90);
  }

  @Test
  void nodeThatWarmsUpCoordinatesNoForwardedSearch() {
    coordinator.server.setServingShare(0.5);

    runSearches(10);

    assertThat(receivers.count(coordinator)).isOne();
    assertThat(coordinator.dispatcher.getMetrics().subRequests().sum()).isLessThanOrEqualTo(6);
  }

  @Test
  void originCoordinatesWhileBothCoordinatorsWarmUp() {
    cluster.nodes.forEach(node -> node.server.setServingShare(0.5));

    runSearches(10);

    assertThat(origin.dispatcher.getMetrics().returnedSearches().sum()).isEqualTo(10);
  }

  @Test
  void searchThatWorksForSecondsIsCountedAsExpensive() {
    searcher.sliceCountFunction = _ -> 2000;

    runSearches(1);

    assertThat(getService(origin).getMetrics(SearchClass.EXPENSIVE).latency().getTotalNanos())
        .isGreaterThan(2_000_000_000L);
    assertThat(getService(origin).getMetrics(SearchClass.SIMPLE).latency().getTotalNanos())
        .isLessThan(1_000_000_000L);
  }

  @Test
  void longSearchIsNotRepeated() {
    searcher.sliceCountFunction = _ -> 1000;

    runSearches(1);

    assertThat(origin.dispatcher.getMetrics().returnedSearches().sum()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationAndTimeoutStopTheShards(boolean isTimeout) {
    searcher.sliceCountFunction = _ -> 100_000;
    CompletableFuture<SearchResponse> search =
        startSearch(isTimeout ? "{\"timeout\":\"50ms\"}" : "{}");
    cluster.simulator.runFor(Duration.ofMillis(70));
    if (isTimeout) {
      assertThat(search.exceptionNow()).isInstanceOf(ReadTimeoutException.class);
    } else {
      search.cancel(/* mayInterruptIfRunning= */ false);
    }
    cluster.simulator.runFor(Duration.ofMillis(10));
    int sliceCount = cluster.countSlices();
    cluster.simulator.runFor(Duration.ofMillis(50));

    assertThat(cluster.countSlices()).isEqualTo(sliceCount);
  }

  @Test
  void errorOfTheSearchIsReportedByItsOrigin() {
    searcher.sliceCountFunction =
        _ -> {
          throw new ArithmeticException("injected");
        };
    CompletableFuture<SearchResponse> search = startSearch();
    cluster.simulator.waitUntil(search::isDone);

    assertThat(search.exceptionNow()).hasMessageContaining("injected");
    assertThat(origin.dispatcher.getMetrics().returnedSearches().sum()).isOne();
  }

  @Test
  void refusalOfTheShardsIsNotRepeatedAndThrottlesTheOrigin() {
    cluster.nodes.subList(0, 6).forEach(node -> node.refusesOneCost = true);
    int throttledCount = 0;
    for (int i = 0; i < 1000; i++) {
      try {
        getService(origin).checkAdmission("listings");
        CompletableFuture<SearchResponse> search = startSearch();
        cluster.simulator.waitUntil(search::isDone);
        assertThat(KavraException.from(search.exceptionNow()).getType()).isEqualTo(ErrorType.BUSY);
      } catch (KavraException _) {
        throttledCount++;
        cluster.simulator.runFor(Duration.ofMillis(1));
      }
    }

    assertThat(originTypeNames.elementSet()).doesNotContain("search.query", "search.frame");
    assertThat(throttledCount).isGreaterThan(800);
  }

  /** The new epoch could be an alias swap, so the coordinator must not answer under it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void originWithAnOldEpochResolvesTheSearchAgain(boolean isCoordinatorStale) {
    IndexMetadata index = cluster.map.getIndex(ReadCluster.INDEX_ID);
    IndexSchema schema =
        new IndexSchema(
            index.schema().epoch() + 1, index.schema().mapping(), index.schema().analysis());
    cluster.changeMap(new MapChange.PutIndex(index.withSchema(schema)));
    cluster.shards.forEach(shard -> shard.schema = schema);
    if (!isCoordinatorStale) {
      coordinator.receiveMap();
    }

    SearchResponse response = cluster.simulator.waitFor(startSearch());

    assertPage(response);
    assertThat(response.indices().getFirst().schema().epoch()).isEqualTo(schema.epoch());
  }

  @Test
  void nothingIsForwardedBelowVersion6OrWithAsManyCoordinatorsAsNodes() {
    cluster.setFeatureVersion(FeatureVersion.V5);
    assertNothingIsForwarded();

    cluster.setFeatureVersion(FeatureVersion.V6);
    cluster.changeSettings("{\"search.coordinator_count\":7}");
    assertNothingIsForwarded();
  }

  @Test
  void busyCoordinatorReadsOnlyThePageAndSendsItsFetchesTogether() {
    cluster.changeSettings(
        "{\"search.max_prefetch_mb_per_second\":0,\"search.frame_interval_millis\":5}");
    searcher.isCached = _ -> false;
    searcher.diskReadCount = 0;
    Set<String> frameSends = new HashSet<>();
    List<String> fetchSends = new ArrayList<>();
    cluster.network.addListener(
        message -> {
          String send =
              message.fromHost() + message.toHost() + "@" + cluster.simulator.getNowNanos();
          if (message.typeName().equals("search.frame")) {
            frameSends.add(send);
          } else if (message.typeName().equals("search.fetch")
              && !message.fromHost().equals(message.toHost())) {
            fetchSends.add(send);
          }
        });
    List<CompletableFuture<SearchResponse>> searches = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      searches.add(startSearch());
      cluster.simulator.runFor(Duration.ofMillis(1));
    }

    searches.forEach(search -> assertPage(cluster.simulator.waitFor(search)));
    assertThat(searcher.diskReadCount).isEqualTo(searches.size() * PAGE_SIZE);
    assertThat(fetchSends).hasSizeGreaterThanOrEqualTo(searches.size());
    assertThat(Set.copyOf(fetchSends).size())
        .isLessThanOrEqualTo(frameSends.size() + searches.size() / 20);
    assertThat(Sets.intersection(Set.copyOf(fetchSends), frameSends)).isNotEmpty();
  }

  @Test
  void coordinatorNearItsLimitAsksForFewerCandidates() {
    searcher.isCached = _ -> false;
    cluster.shards.forEach(shard -> shard.documentCount = 100);
    int unlimitedCount = countDocumentReads();
    cluster.changeSettings("{\"search.max_prefetch_mb_per_second\":1}");

    assertThat(countDocumentReads()).isBetween(PAGE_SIZE, unlimitedCount - 1);
  }

  /** Returns the documents that the shards read for a search, at 1,000 searches a second. */
  private int countDocumentReads() {
    int searchCount = 1000;
    searcher.diskReadCount = 0;
    List<CompletableFuture<SearchResponse>> searches = new ArrayList<>();
    for (int i = 0; i < searchCount; i++) {
      searches.add(startSearch());
      cluster.simulator.runFor(Duration.ofMillis(1));
    }
    searches.forEach(search -> assertPage(cluster.simulator.waitFor(search)));
    return searcher.diskReadCount / searchCount;
  }

  private void assertNothingIsForwarded() {
    cluster.simulator.runFor(Duration.ofSeconds(1));
    runSearches(1);
    cluster.simulator.runFor(Duration.ofSeconds(5));
    clearMessages();
    runSearches(5);
    assertThat(receivers).isEmpty();
  }

  private void clearMessages() {
    originTypeNames.clear();
    receivers.clear();
  }

  private void runSearches(int searchCount) {
    for (int i = 0; i < searchCount; i++) {
      assertPage(cluster.simulator.waitFor(startSearch()));
    }
  }

  private QueryService getService(ReadNode node) {
    return services.get(cluster.nodes.indexOf(node));
  }

  private CompletableFuture<SearchResponse> startSearch() {
    return startSearch("{\"size\":%d}".formatted(PAGE_SIZE));
  }

  private CompletableFuture<SearchResponse> startSearch(String json) {
    return getService(origin)
        .search(
            () -> "listings",
            ParsedSearch.parse(json.getBytes(UTF_8)),
            MemoryBudget.createUnlimited().openAccount());
  }

  private void assertPage(SearchResponse response) {
    List<RankedHit> matches = searcher.rankDocuments(cluster.writeCounts.keySet().stream());
    assertThat(response.hits().stream().map(hit -> Long.parseLong(hit.document().id())))
        .isEqualTo(matches.stream().limit(PAGE_SIZE).map(RankedHit::address).toList());
    assertThat(response.totalHits().value()).isEqualTo(matches.size());
  }
}
