package com.kavra.search.benchmark.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.http.ConnectionPool;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.benchmark.workload.SeenTexts;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Sends one thread's share of a run at the intended times, whatever the responses do. Confined to
 * its event loop, except for {@link #startRun} and {@link #stopSending}.
 */
final class LoadWorker {
  /** Lets the event loop read responses while it catches up. */
  private static final int MAX_SENDS_PER_TURN = 64;

  private static final int TIMEOUT_CHECK_MILLIS = 20;

  private final RunContext context;
  private final EventLoop eventLoop;
  private final ClusterClient client;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final Map<RequestClass, ConnectionPool> pools;
  private final ArrivalProcess searchArrivals;
  private final ArrivalProcess writeArrivals;
  private final SearchSender searchSender;
  private final WriteSender writeSender;
  private volatile boolean isSending = true;

  LoadWorker(
      RunContext context,
      EventLoop eventLoop,
      ClusterClient client,
      SeenTexts seenTexts,
      long seed) {
    this.context = context;
    this.eventLoop = eventLoop;
    this.client = client;
    int threadCount = context.settings().threadCount();
    int connectionCount = context.settings().connectionCount() / threadCount;
    this.pools =
        Recorder.mapClasses(
            _ ->
                new ConnectionPool(
                    eventLoop,
                    client.getUrls(),
                    connectionCount,
                    completion::completeExceptionally));
    SplittableRandom seeds = new SplittableRandom(seed);
    TrafficPlan plan = context.plan();
    Duration leadIn = context.settings().leadIn();
    int workerCount = threadCount * context.state().getListings().getCorpus().shareCount();
    double writeRate =
        plan.getUpdateRate(context.settings()) / WriteSender.getUpdatesPerRequest(context);
    this.searchArrivals =
        new ArrivalProcess(
            plan.getSearchRate() / workerCount,
            false,
            plan::getRateFactorAt,
            leadIn,
            seeds.nextLong());
    this.writeArrivals =
        new ArrivalProcess(
            writeRate / workerCount, true, plan::getRateFactorAt, leadIn, seeds.nextLong());
    this.searchSender =
        new SearchSender(
            context,
            new SearchGenerator(context.state().getListings(), seeds.nextLong(), seenTexts),
            seeds.nextLong(),
            getPool(RequestClass.SIMPLE_SEARCH),
            getPool(RequestClass.EXPENSIVE_SEARCH));
    ProbeSender probes = new ProbeSender(context, getPool(RequestClass.PROBE), seeds.nextLong());
    this.writeSender =
        new WriteSender(context, seeds.nextLong(), getPool(RequestClass.WRITE), probes);
  }

  /** Returns a future that completes when sending has ended and every request has its outcome. */
  CompletableFuture<Void> startRun() {
    Future<?> timeouts =
        eventLoop.scheduleWithFixedDelay(
            this::enforceTimeouts, TIMEOUT_CHECK_MILLIS, TIMEOUT_CHECK_MILLIS, MILLISECONDS);
    eventLoop.execute(
        () -> {
          pools.values().forEach(ConnectionPool::openInitialConnections);
          sendDueRequests();
        });
    return completion.whenCompleteAsync(
        (_, _) -> {
          isSending = false;
          timeouts.cancel(false);
          pools.values().forEach(ConnectionPool::closeConnections);
        },
        eventLoop);
  }

  void stopSending() {
    isSending = false;
  }

  private void sendDueRequests() {
    try {
      for (int count = 0; count < MAX_SENDS_PER_TURN && isNextRequestDue(); count++) {
        sendNextRequest();
      }
      if (getNextOffsetNanos() >= context.plan().duration().toNanos()) {
        isSending = false;
      }
      if (isSending) {
        // A positive delay defers the task until the loop has polled its sockets.
        long delayNanos = Math.max(1, getNextOffsetNanos() - context.getOffsetNanos());
        eventLoop.schedule(this::sendDueRequests, delayNanos, NANOSECONDS);
      }
    } catch (RuntimeException e) {
      completion.completeExceptionally(e);
    }
  }

  private boolean isNextRequestDue() {
    return isSending
        && getNextOffsetNanos()
            < Math.min(context.getOffsetNanos(), context.plan().duration().toNanos());
  }

  private void sendNextRequest() {
    long intendedNanos = getNextOffsetNanos();
    context.recorder().recordSendLag(intendedNanos, context.getOffsetNanos());
    if (intendedNanos == searchArrivals.getNextOffsetNanos()) {
      searchSender.sendSearch(intendedNanos);
      searchArrivals.advanceArrival();
    } else {
      writeSender.sendWrite(intendedNanos);
      writeArrivals.advanceArrival();
    }
  }

  private long getNextOffsetNanos() {
    return Math.min(searchArrivals.getNextOffsetNanos(), writeArrivals.getNextOffsetNanos());
  }

  private void enforceTimeouts() {
    for (ConnectionPool pool : pools.values()) {
      pool.setUrls(client.getUrls());
      pool.enforceTimeouts();
    }
    if (!isSending && pools.values().stream().noneMatch(ConnectionPool::hasIncompleteExchanges)) {
      completion.complete(null);
    }
  }

  private ConnectionPool getPool(RequestClass requestClass) {
    return Objects.requireNonNull(pools.get(requestClass));
  }
}
