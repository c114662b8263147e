package com.kavra.search.server.node;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.cluster.health.NodeCondition;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.node.WarmUpSource;
import com.kavra.search.cluster.search.query.SearchSample;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.server.http.Router;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a new process compile its read path and fill its caches before it takes load, by running the
 * searches that its peers are serving. It runs after a restart, or when a node that has served few
 * searches gets a search replica. If the peers are idle, it ends at once. Thread-safe. See
 * journal/restart-warm-up.md.
 */
final class NodeWarmUp implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeWarmUp.class);
  private static final Duration MAX_STARTUP_DELAY = Duration.ofSeconds(75);
  private static final Duration REPLICA_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_SEARCH_DURATION = Duration.ofSeconds(45);
  private static final Duration MAX_COMPILATION_WAIT = Duration.ofSeconds(90);
  private static final int SAMPLE_SIZE = 512;
  private static final int CONNECTION_COUNT = 8;

  /** A process serves this rate as soon as its classes are loaded. */
  private static final int COLD_SEARCHES_PER_SECOND = 200;

  /** The warm-up runs as many searches as a peer serves beyond that rate in this time. */
  private static final int SECONDS_OF_PEER_LOAD = 15;

  /** From this rate of a peer on, the warm-up ends when the compiler is idle, not after a count. */
  private static final int BUSY_SEARCHES_PER_SECOND = 1000;

  private static final int MIN_SEARCH_COUNT = 100;
  private static final double MIN_SEARCHES_PER_SECOND = 300;

  /** Leaves the compiler, which has a lower priority than searches, about half of the CPU. */
  private static final double MAX_SEARCHES_PER_CORE_SECOND = 350;

  private final ClusterNode node;
  private final WarmUpSource state;
  private final Router router;
  private final Scheduler scheduler;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("kavra-warm-up-", 0).daemon().factory());
  private final CountDownLatch firstCompletion = new CountDownLatch(1);
  private final AtomicBoolean hasHostedSearchReplica;

  /** Starts the warm-up that follows a restart. */
  NodeWarmUp(ClusterNode node, Router router, Scheduler scheduler) {
    this.node = node;
    this.state = node.getWarmUpSource();
    this.router = router;
    this.scheduler = scheduler;
    hasHostedSearchReplica = new AtomicBoolean(state.hostsSearchReplica());
    startWarmUp();
    node.getMapSource().addListener(_ -> checkForFirstSearchReplica());
  }

  /** Blocks until the node should open its HTTP port, or {@code stopRequest} completes. */
  void awaitStartup(CompletableFuture<Void> stopRequest) {
    var _ = stopRequest.thenRun(firstCompletion::countDown);
    if (!Uninterruptibles.awaitUninterruptibly(firstCompletion, MAX_STARTUP_DELAY)) {
      LOGGER.info("Opening HTTP after {} s; the warm-up continues", MAX_STARTUP_DELAY.toSeconds());
    }
  }

  @Override
  public void close() {
    hasHostedSearchReplica.set(true);
    executor.shutdownNow();
  }

  private void checkForFirstSearchReplica() {
    if (!hasHostedSearchReplica.get()
        && state.hostsSearchReplica()
        && !hasHostedSearchReplica.getAndSet(true)
        && node.getHealth().getCondition() == NodeCondition.HEALTHY
        && !node.getSearchService().getReplay().hasServedManySearches()) {
      startWarmUp();
    }
  }

  private void startWarmUp() {
    node.getHealth().beginWarmUp();
    executor.execute(this::runWarmUp);
  }

  private void runWarmUp() {
    Duration searchDuration = Duration.ZERO;
    boolean isClusterBusy = false;
    try {
      boolean isHttpOpen = firstCompletion.getCount() == 0;
      if (isHttpOpen || !state.fetchPeerSample(1).join().searches().isEmpty()) {
        waitForReplicas();
        isClusterBusy =
            state.fetchPeerSample(SAMPLE_SIZE).get().searchesPerSecond()
                >= BUSY_SEARCHES_PER_SECOND;
        searchDuration = runSearches(isClusterBusy);
      }
    } catch (IOException | ExecutionException e) {
      LOGGER.info("The warm-up ended early: {}", e.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      node.getHealth().setCompiling(isClusterBusy);
      node.getHealth().finishWarmUp(searchDuration.dividedBy(3));
      firstCompletion.countDown();
    }
    if (isClusterBusy) {
      waitForCompiler();
    }
  }

  /** Clients reach code that the warm-up cannot, such as the write endpoints. */
  private void waitForCompiler() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    CompilerActivity compiler = new CompilerActivity();
    try {
      while (!compiler.pollIdleWindow()
          && stopwatch.elapsed().compareTo(MAX_COMPILATION_WAIT) < 0) {
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    node.getHealth().setCompiling(false);
  }

  private void waitForReplicas() throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!state.areReplicasServing()
        && !node.getIdentityLoss().isDone()
        && stopwatch.elapsed().compareTo(REPLICA_TIMEOUT) < 0) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Returns how long the searches took. Each sample is new, so that few are answered from a cache.
   */
  private Duration runSearches(boolean isClusterBusy)
      throws IOException, ExecutionException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    CompilerActivity compiler = new CompilerActivity();
    int searchCount = 0;
    try (WarmUpClient client = new WarmUpClient(router, scheduler)) {
      while (!node.getIdentityLoss().isDone()
          && stopwatch.elapsed().compareTo(MAX_SEARCH_DURATION) < 0) {
        SearchSample sample =
            state.fetchPeerSample(searchCount == 0 ? MIN_SEARCH_COUNT : SAMPLE_SIZE).get();
        sendSample(client, sample);
        searchCount += sample.searches().size();
        double excessRate = sample.searchesPerSecond() - COLD_SEARCHES_PER_SECOND;
        if (isClusterBusy && excessRate > 0
            ? compiler.pollIdleWindow()
            : searchCount >= SECONDS_OF_PEER_LOAD * excessRate) {
          break;
        }
      }
    }
    LOGGER.info("Warmed up with {} searches in {}", searchCount, stopwatch);
    return stopwatch.elapsed();
  }

  /**
   * Keeps to half of a peer's rate, because a search also visits the shards of other nodes. Search
   * replicas join many at a time, so they share that rate, and run the rest on their own shards.
   */
  private void sendSample(WarmUpClient client, SearchSample sample)
      throws ExecutionException, InterruptedException {
    double rate =
        Math.clamp(
            sample.searchesPerSecond() / 2,
            MIN_SEARCHES_PER_SECOND,
            MAX_SEARCHES_PER_CORE_SECOND * scheduler.getWorkerCount());
    int nodeCount = 1 + (state.hostsSearchReplica() ? state.countRemoteSearchReplicas() : 0);
    Future<Void> localReplay = state.replayLocally(nodeCount == 1 ? SearchSample.EMPTY : sample);
    List<SearchSample.Search> searches = sample.searches();
    sendSearches(
        client,
        searches.subList(0, Math.ceilDiv(searches.size(), nodeCount)),
        RateLimiter.create(rate / nodeCount));
    localReplay.get();
  }

  private void sendSearches(
      WarmUpClient client, List<SearchSample.Search> searches, RateLimiter limiter)
      throws ExecutionException, InterruptedException {
    Queue<SearchSample.Search> pending = new ConcurrentLinkedQueue<>(searches);
    Callable<Boolean> sender =
        () -> {
          for (SearchSample.Search search; (search = pending.poll()) != null; ) {
            limiter.acquire();
            client.sendSearch(search);
          }
          return true;
        };
    for (Future<Boolean> result :
        executor.invokeAll(Collections.nCopies(CONNECTION_COUNT, sender))) {
      result.get();
    }
  }
}
