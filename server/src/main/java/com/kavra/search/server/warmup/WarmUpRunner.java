package com.kavra.search.server.warmup;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.kavra.search.cluster.health.HealthMonitor;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.search.query.SearchSample;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Json;
import com.kavra.search.scheduler.SearchClass;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs the searches of one warm-up, from one of three sources. Each method blocks. */
record WarmUpRunner(
    ClusterNode node,
    HealthMonitor healthMonitor,
    WarmUpClient client,
    WarmUpWriter writer,
    int workerCount) {

  /** From this rate of a node on, its warm-up ends when the compiler is idle, not after a count. */
  static final int BUSY_SEARCHES_PER_SECOND = 1000;

  static final int SAMPLE_SIZE = 1024;

  static final Duration MAX_DURATION = Duration.ofSeconds(45);

  /** While no peer serves searches, a warm-up may lengthen an outage. */
  private static final Duration MAX_OUTAGE_DURATION = Duration.ofSeconds(10);

  /** A process serves this rate as soon as its classes are loaded. */
  static final int COLD_SEARCHES_PER_SECOND = 200;

  /** The warm-up runs as many searches as a peer serves beyond that rate in this time. */
  private static final int SECONDS_OF_PEER_LOAD = 15;

  private static final int SEARCHES_PER_BULK_REQUEST = 50;
  private static final int MIN_SEARCH_COUNT = 100;
  private static final double MIN_SEARCHES_PER_SECOND = 300;

  /** Leaves the compiler, which has a lower priority than searches, about half of the CPU. */
  private static final double MAX_SEARCHES_PER_CORE_SECOND = 350;

  /** All nodes that warm up together add this share to the searches that a peer serves. */
  private static final double PEER_LOAD_SHARE = 0.25;

  /** A shard that lacks a copy may have no capacity to spare, and then gets a fraction of that. */
  private static final int MAX_PEER_BUSY_PERCENT = 70;

  private static final int BUSY_PEER_RATE_DIVISOR = 5;
  private static final double MIN_SHARED_SEARCHES_PER_SECOND = 20;

  /** Each sample takes at least this long, which bounds the peers' work for the samples. */
  private static final double MIN_SAMPLE_SECONDS = 0.25;

  /** The sub-requests that each node gets if all send synthetic searches. */
  private static final double SYNTHETIC_SEARCHES_PER_SECOND = 600;

  /** Twice the calls after which the JVM optimizes a method. */
  private static final int OPTIMIZED_SEARCH_COUNT = 10_000;

  private static final Duration MAX_SYNTHETIC_DURATION = Duration.ofMinutes(1);
  private static final Duration SYNTHETIC_RETRY_DELAY = Duration.ofSeconds(1);

  /** Synthetic searches end when clients have sent this many, so that they delay few. */
  private static final int MAX_CLIENT_SEARCH_COUNT = 10;

  /**
   * Runs the peers' current searches, on this node's replicas and through its HTTP code. Each
   * sample is new, so that few are answered from a cache.
   */
  void runPeerSearches(boolean isClusterBusy)
      throws IOException, ExecutionException, InterruptedException {
    BooleanSupplier mayContinue = startTimeLimit(MAX_DURATION);
    CompilerActivity compiler = new CompilerActivity();
    int searchCount = 0;
    while (mayContinue.getAsBoolean()) {
      SearchSample sample = fetchSample(searchCount == 0 ? MIN_SEARCH_COUNT : SAMPLE_SIZE);
      Future<Void> localReplay = node.getWarmUpSource().replayLocally(sample);
      List<SearchSample.Search> sent = sendPeerSample(sample, mayContinue);
      localReplay.get();
      searchCount += sample.searches().size();
      double excessRate = sample.searchesPerSecond() - COLD_SEARCHES_PER_SECOND;
      if (isClusterBusy && excessRate > 0
          ? compiler.pollIdleWindow()
          : searchCount >= SECONDS_OF_PEER_LOAD * excessRate) {
        return;
      }
      sendWrites(sent, mayContinue);
    }
  }

  /**
   * Coordinates the peers' current searches and some writes, while {@code mayContinue} holds. For a
   * node whose replicas do not serve yet.
   */
  void runCoordinatedSearches(BooleanSupplier mayContinue)
      throws IOException, ExecutionException, InterruptedException {
    while (mayContinue.getAsBoolean() && client.getSentCount() < OPTIMIZED_SEARCH_COUNT) {
      SearchSample sample = fetchSample(SAMPLE_SIZE / 4);
      if (sample.searchesPerSecond() <= COLD_SEARCHES_PER_SECOND) {
        return;
      }
      sendWrites(sendPeerSample(sample, mayContinue), mayContinue);
    }
  }

  private SearchSample fetchSample(int maxCount) throws ExecutionException, InterruptedException {
    return node.getWarmUpSource().fetchPeerSample(maxCount).get();
  }

  /** Repeats the searches of {@code sample}. */
  void runStoredSearches(SearchSample sample)
      throws IOException, ExecutionException, InterruptedException {
    BooleanSupplier mayContinue = startTimeLimit(MAX_OUTAGE_DURATION);
    CompilerActivity compiler = new CompilerActivity();
    for (List<SearchSample.Search> searches :
        Iterables.cycle(Lists.partition(sample.searches(), MIN_SEARCH_COUNT))) {
      if (!mayContinue.getAsBoolean() || compiler.pollIdleWindow()) {
        return;
      }
      client.sendSearches(searches, computeRate(sample), mayContinue);
      sendWrites(searches, mayContinue);
    }
  }

  /**
   * Searches for the documents of {@code index}, until clients search or load. Indexing yields to
   * searches, so they would slow a load.
   */
  void runSyntheticSearches(IndexMetadata index)
      throws IOException, ExecutionException, InterruptedException {
    BooleanSupplier hasTime = startTimeLimit(MAX_SYNTHETIC_DURATION);
    BooleanSupplier mayContinue =
        () -> hasTime.getAsBoolean() && !node.getWarmUpSource().isLoading();
    SyntheticSearches generator =
        new SyntheticSearches(index.name(), index.schema().mapping(), new SplittableRandom());
    double rate =
        SYNTHETIC_SEARCHES_PER_SECOND
            / Math.max(1, node.getMapSource().getMap().getShards(index.id()).size());
    long maxClientSearchCount = countClientSearches() + MAX_CLIENT_SEARCH_COUNT;
    while (mayContinue.getAsBoolean()
        && client.getSentCount() < OPTIMIZED_SEARCH_COUNT
        && countClientSearches() < maxClientSearchCount
        && !isNodeBusy()) {
      List<SearchSample.Search> searches =
          generator.deriveSearches(
              Json.MAPPER.readTree(client.sendSearch(generator.createDocumentRequest())));
      if (searches.isEmpty()) {
        Thread.sleep(SYNTHETIC_RETRY_DELAY);
      }
      client.sendSearches(searches, rate, mayContinue);
    }
  }

  private boolean isNodeBusy() {
    return node.getSearchService().getReplay().createSample(SAMPLE_SIZE).searchesPerSecond()
        >= BUSY_SEARCHES_PER_SECOND;
  }

  /** Sends the bulk requests that are due after {@code searches}, which have just been sent. */
  private void sendWrites(List<SearchSample.Search> searches, BooleanSupplier mayContinue)
      throws IOException {
    for (int i = (int) (client.getSentCount() % SEARCHES_PER_BULK_REQUEST);
        i < searches.size() && mayContinue.getAsBoolean();
        i += SEARCHES_PER_BULK_REQUEST) {
      writer.sendUpdates(searches.get(i).indexName());
    }
  }

  /** Returns a condition that holds for {@code limit}, unless the node is expelled. */
  BooleanSupplier startTimeLimit(Duration limit) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    return () -> !node.getIdentityLoss().isDone() && stopwatch.elapsed().compareTo(limit) < 0;
  }

  private long countClientSearches() {
    return Stream.of(SearchClass.values())
            .flatMapToLong(
                searchClass ->
                    LongStream.of(
                        node.getSearchService()
                            .getQueryMetrics(searchClass)
                            .latency()
                            .getBucketCounts()))
            .sum()
        - client.getSentCount();
  }

  /** Sends some searches of {@code sample} through this node's HTTP code, and returns them. */
  private List<SearchSample.Search> sendPeerSample(SearchSample sample, BooleanSupplier mayContinue)
      throws ExecutionException, InterruptedException {
    double rate = computeRate(sample);
    if (!node.getWarmUpSource().hostsEveryShard()) {
      long coldNodeCount =
          node.getWarmUpSource().countSpareNodes() + healthMonitor.getView().degradedNodeCount();
      double sharedRate = PEER_LOAD_SHARE * sample.searchesPerSecond() / Math.max(1, coldNodeCount);
      if (node.getSearchService().getReplay().findHighestBusyPercent() > MAX_PEER_BUSY_PERCENT) {
        sharedRate /= BUSY_PEER_RATE_DIVISOR;
      }
      rate = Math.clamp(sharedRate, MIN_SHARED_SEARCHES_PER_SECOND, rate);
    }
    List<SearchSample.Search> searches =
        repeatElements(
            sample.listSearchesWithJson(), (int) Math.ceil(rate * MIN_SAMPLE_SECONDS) + 1);
    client.sendSearches(searches, rate, mayContinue);
    return searches;
  }

  /** Returns {@code count} elements in a cycle, or none if {@code elements} is empty. */
  static <T> List<T> repeatElements(List<T> elements, int count) {
    // A stream of an empty cycle never ends, whereas its iterator does.
    return Lists.newArrayList(Iterators.limit(Iterators.cycle(elements), count));
  }

  /** Keeps to half of the sampled rate, because a search also visits the shards of other nodes. */
  private double computeRate(SearchSample sample) {
    return Math.clamp(
        sample.searchesPerSecond() / 2,
        MIN_SEARCHES_PER_SECOND,
        MAX_SEARCHES_PER_CORE_SECOND * workerCount);
  }
}
