package com.kavra.search.server.warmup;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.kavra.search.cluster.health.HealthMonitor;
import com.kavra.search.cluster.health.NodeCondition;
import com.kavra.search.cluster.health.NodeHealth;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.node.WarmUpSource;
import com.kavra.search.cluster.search.query.SearchSample;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.scheduler.JvmThreads;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.overload.WorkerLoad;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Router;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this process warms up, and from which searches. Thread-safe. See
 * journal/restart-warm-up.md.
 *
 * <ul>
 *   <li>At its start: the peers' searches or, if they have none, those that it has stored.
 *   <li>At its start without a replica: the peers' searches, as their coordinator.
 *   <li>When it gets its first search replica or replaces a lost disk: the peers' searches.
 *   <li>When it holds a large index that nobody searches or loads, as after a bulk load: synthetic
 *       searches. It stays in service meanwhile, because its peers are as cold.
 * </ul>
 */
public final class NodeWarmUp implements Closeable {

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeWarmUp.class);
  private static final Duration MAX_STARTUP_DELAY = Duration.ofSeconds(75);

  /** A replica that is downloading a checkpoint is awaited for longer. */
  private static final Duration REPLICA_TIMEOUT = Duration.ofMinutes(5);

  /** Loads the classes of a node without a replica, and compiles its most frequent methods. */
  private static final Duration SPARE_WARM_UP_DURATION = Duration.ofSeconds(15);

  /** After a crash of the cluster, one lost shard would keep every node unready for this long. */
  private static final Duration OUTAGE_REPLICA_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration LOAD_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration STORE_INTERVAL = Duration.ofSeconds(20);
  private static final Duration MAX_RAMP_DELAY = Duration.ofSeconds(30);
  private static final int RAMP_DURATION_DIVISOR = 3;
  private static final int MAX_RAMP_BUSY_PERCENT = 70;
  private static final Duration MAX_COMPILATION_WAIT = Duration.ofSeconds(90);
  private static final int LARGE_REPLICA_DOCUMENT_COUNT = 250_000;

  private interface WarmUpTask {
    void runSearches(WarmUpRunner runner)
        throws IOException, ExecutionException, InterruptedException;
  }

  private final ClusterNode node;
  private final WarmUpSource source;
  private final NodeHealth health;
  private final HealthMonitor healthMonitor;
  private final Router router;
  private final Scheduler scheduler;
  private final StoredSearches storedSearches;
  private final CountDownLatch startupCompletion = new CountDownLatch(1);
  private final Semaphore mapChanges = new Semaphore(0);
  private final Thread thread;

  // Confined to the thread.
  private final CompilerActivity compilerActivity = new CompilerActivity();
  private final Stopwatch sinceLoadCheck = Stopwatch.createStarted();
  private boolean hasLoweredCompilerPriority;

  /** Starts the warm-up that follows a start. The caller has marked {@code node} as cold. */
  public NodeWarmUp(
      ClusterNode node,
      HealthMonitor healthMonitor,
      Router router,
      Scheduler scheduler,
      Path dataDirectory) {
    this.node = node;
    this.healthMonitor = healthMonitor;
    this.source = node.getWarmUpSource();
    this.health = node.getHealth();
    this.router = router;
    this.scheduler = scheduler;
    storedSearches = new StoredSearches(dataDirectory);
    node.getMapSource().addListener(_ -> mapChanges.release());
    thread = Thread.ofPlatform().name("kavra-warm-up").daemon().start(this::runUntilClosed);
  }

  /** Blocks until the node should open its HTTP port, or {@code stopRequest} completes. */
  public void awaitStartup(CompletableFuture<Void> stopRequest) {
    var _ = stopRequest.thenRun(startupCompletion::countDown);
    if (!Uninterruptibles.awaitUninterruptibly(startupCompletion, MAX_STARTUP_DELAY)) {
      LOGGER.info("Opening HTTP after {} s; the warm-up continues", MAX_STARTUP_DELAY.toSeconds());
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runUntilClosed() {
    try {
      SearchSample storedSample = storedSearches.readSample();
      boolean needsSyntheticSearches = storedSample.searches().isEmpty();
      boolean hasReceivedCopy = false;
      if (waitUntilJoined()) {
        warmUpSpare();
        hasReceivedCopy = isReceivingCopy();
        warmUpOutOfService(storedSample);
      }
      Stopwatch sinceStore = Stopwatch.createStarted();
      while (true) {
        var _ = mapChanges.tryAcquire(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        mapChanges.drainPermits();
        if (compilerActivity.pollIdleWindow()
            && node.getSearchService().getReplay().hasServedManySearches()) {
          lowerCompilerPriority();
        }
        if (sinceStore.elapsed().compareTo(STORE_INTERVAL) >= 0) {
          sinceStore.reset().start();
          storeRecentSearches();
        }
        if (health.getCondition() != NodeCondition.HEALTHY
            || node.getSearchService().getReplay().hasServedManySearches()) {
          continue;
        }
        if (!hasReceivedCopy && isReceivingCopy()) {
          hasReceivedCopy = true;
          warmUpOutOfService(SearchSample.EMPTY);
        } else if (needsSyntheticSearches && !source.isLoading()) {
          needsSyntheticSearches = !tryWarmUpInService();
        }
      }
    } catch (InterruptedException _) {
      LOGGER.debug("Warm-ups have ended");
    }
  }

  private void lowerCompilerPriority() {
    if (!hasLoweredCompilerPriority) {
      hasLoweredCompilerPriority = true;
      JvmThreads.lowerCompilerPriority();
    }
  }

  private void storeRecentSearches() {
    SearchSample sample = node.getSearchService().getReplay().createSample(Integer.MAX_VALUE);
    if (sample.searchesPerSecond() >= WarmUpRunner.COLD_SEARCHES_PER_SECOND) {
      storedSearches.writeSample(sample);
    } else {
      storedSearches.deleteIfExpired();
    }
  }

  private boolean isReceivingCopy() {
    return source.hostsSearchReplica() || source.isReplacingFormerMember();
  }

  /**
   * Returns true, and leaves the node cold, unless it is a new node of a cluster without shards. A
   * new node is not cold while it waits, because it may have to lead the metadata group.
   */
  private boolean waitUntilJoined() throws InterruptedException {
    // On the control executor, so that the node has read its stored map.
    if (CompletableFuture.supplyAsync(this::hasJoined, node.getEnvironment().executor()).join()) {
      return true;
    }
    health.finishWarmUp(Duration.ZERO, () -> false);
    startupCompletion.countDown();
    while (!hasJoined()) {
      mapChanges.acquire();
    }
    boolean hasShards = !node.getMapSource().getMap().getShards().isEmpty();
    if (hasShards) {
      health.beginWarmUp();
    }
    return hasShards;
  }

  private boolean hasJoined() {
    return node.getMapSource().getMap().getVersion() > 0;
  }

  /**
   * Keeps a node without a replica unready while it coordinates its peers' searches. Ends at once
   * if they are idle.
   */
  private void warmUpSpare() throws InterruptedException {
    if (source.isSpare()
        && source.fetchPeerSample(WarmUpRunner.SAMPLE_SIZE / 4).join().searchesPerSecond()
            > WarmUpRunner.COLD_SEARCHES_PER_SECOND) {
      startupCompletion.countDown();
      runTask(
          runner -> runner.runCoordinatedSearches(runner.startTimeLimit(SPARE_WARM_UP_DURATION)));
    }
  }

  /** Ends at once if the peers are idle and {@code storedSample} is empty. */
  private void warmUpOutOfService(SearchSample storedSample) throws InterruptedException {
    health.beginWarmUp();
    SearchSample peerSample =
        source.isSpare() && !source.isReplacingFormerMember()
            ? SearchSample.EMPTY
            : source.fetchPeerSample(WarmUpRunner.SAMPLE_SIZE).join();
    boolean isClusterBusy = peerSample.searchesPerSecond() >= WarmUpRunner.BUSY_SEARCHES_PER_SECOND;
    Duration peerSearchDuration = Duration.ZERO;
    if (isClusterBusy) {
      // The peers serve the clients until this node is warm.
      lowerCompilerPriority();
    }
    if (source.isReplacingFormerMember()) {
      // Copies can take long, or need a recovery that the operator requests through this node.
      startupCompletion.countDown();
    }
    try {
      if (!isClusterBusy && !storedSample.searches().isEmpty()) {
        waitForReplicas(OUTAGE_REPLICA_TIMEOUT);
        runTask(runner -> runner.runStoredSearches(storedSample));
      } else if (!peerSample.searches().isEmpty()) {
        if (isReceivingCopy()) {
          runTask(runner -> runner.runCoordinatedSearches(() -> !areReplicasSettled()));
        }
        do {
          waitForReplicas(REPLICA_TIMEOUT);
        } while (!areReplicasSettled() && source.isCopyingCheckpoint());
        peerSearchDuration = runTask(runner -> runner.runPeerSearches(isClusterBusy));
      }
    } finally {
      health.setCompiling(isClusterBusy);
      health.finishWarmUp(
          peerSearchDuration.dividedBy(RAMP_DURATION_DIVISOR), this::areWorkersCongested);
      startupCompletion.countDown();
    }
    if (isClusterBusy) {
      waitForCompiler(peerSearchDuration);
    }
  }

  private void waitForCompiler(Duration peerSearchDuration) throws InterruptedException {
    // A warm-up that ends before its time limit has found the compiler idle.
    if (peerSearchDuration.compareTo(WarmUpRunner.MAX_DURATION) >= 0) {
      waitUntil(new CompilerActivity()::pollIdleWindow, MAX_RAMP_DELAY);
    }
    health.setCompiling(false);
    // The ramp has started. Clients that follow /_ready arrive after it, and reach code that the
    // warm-up cannot, such as that of successful writes.
    health.setCompiling(true);
    Thread.sleep(peerSearchDuration.dividedBy(RAMP_DURATION_DIVISOR));
    waitUntil(new CompilerActivity()::pollIdleWindow, MAX_COMPILATION_WAIT);
    health.setCompiling(false);
  }

  /**
   * Returns false if there is no large index, or a load prevents or interrupts the searches. They
   * reach every shard, and a node that is still loading would yield to them.
   */
  private boolean tryWarmUpInService() throws InterruptedException {
    Optional<IndexMetadata> index = source.findLargeIndex(LARGE_REPLICA_DOCUMENT_COUNT);
    if (index.isEmpty() || sinceLoadCheck.elapsed().compareTo(LOAD_CHECK_INTERVAL) < 0) {
      return false;
    }
    sinceLoadCheck.reset().start();
    if (source.isAnyNodeLoading().join()) {
      return false;
    }
    scheduler.setSearchesSynthetic(true);
    try {
      runTask(runner -> runner.runSyntheticSearches(index.get()));
    } finally {
      scheduler.setSearchesSynthetic(false);
    }
    return !source.isLoading();
  }

  private void waitForReplicas(Duration timeout) throws InterruptedException {
    waitUntil(this::areReplicasSettled, timeout);
  }

  private boolean areReplicasSettled() {
    return source.areReplicasServing() || node.getIdentityLoss().isDone();
  }

  /** A node whose workers have a queue is not ready for a larger share of the searches. */
  private boolean areWorkersCongested() {
    WorkerLoad load = scheduler.getWorkerLoad();
    return load.standingDelayNanos() >= WorkerLoad.MIN_STANDING_DELAY_NANOS
        || load.busyPercent() > MAX_RAMP_BUSY_PERCENT;
  }

  /** Returns how long {@code task} took. */
  @CanIgnoreReturnValue
  private Duration runTask(WarmUpTask task) throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (WarmUpClient client = new WarmUpClient(router, scheduler, Role.SEARCH);
        WarmUpWriter writer =
            new WarmUpWriter(
                node.getWriteCoordinator()::write, node.getMapSource()::getMap, scheduler)) {
      task.runSearches(
          new WarmUpRunner(node, healthMonitor, client, writer, scheduler.getWorkerCount()));
      LOGGER.info("Warmed up with {} searches in {}", client.getSentCount(), stopwatch);
    } catch (IOException | ExecutionException e) {
      LOGGER.info("The warm-up ended early: {}", e.toString());
    }
    return stopwatch.elapsed();
  }

  private static void waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!condition.getAsBoolean() && stopwatch.elapsed().compareTo(timeout) < 0) {
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
