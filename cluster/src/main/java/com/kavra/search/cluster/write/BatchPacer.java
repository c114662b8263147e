package com.kavra.search.cluster.write;

import com.google.common.primitives.Doubles;
import com.kavra.search.scheduler.SearchLoad;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Gives batch writes the capacity that searches and ordinary writes leave. A replica must apply
 * what is committed, before any search, so the only time to delay a write is before it is sent.
 * While the node serves searches, the large requests take turns to send small chunks at the {@link
 * BatchRate}. Their clients see slower responses, and no error. See journal/admission.md.
 *
 * <p>Confined to the coordinator's executor.
 */
final class BatchPacer {
  /**
   * By {@link PendingWrite#estimateSizeBytes}. The bulk helpers of clients send 500 items or more.
   */
  static final int MIN_BATCH_BYTES = 120 << 10;

  /** One document cannot be divided into chunks, and usually has a user who waits for it. */
  static final int MIN_BATCH_DOCUMENT_BYTES = 1 << 20;

  /** With more requests, finishing each in time would leave nothing to pace. */
  static final int MAX_REQUEST_COUNT = 16;

  /** Below the 10 s after which the Python client times out. */
  private static final long MAX_PACING_NANOS = Duration.ofSeconds(8).toNanos();

  /** A chunk is applied in one step, for which searches and other writes wait. */
  private static final double CHUNK_SECONDS = 0.02;

  private static final int MIN_CHUNK_BYTES = 16 << 10;

  /** A chunk that takes this long waits for an unavailable shard, not for capacity. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

  /** Bounds the pause after one large document. */
  private static final double MAX_PAUSE_SECONDS = 0.25;

  /**
   * A request that waits to send its next chunk.
   *
   * @param endNanos the time by which all of {@code remainingBytes} are sent, whatever the load
   * @param chunkSender sends a chunk of at most the given size, and returns its size
   */
  record Request(long remainingBytes, long endNanos, LongUnaryOperator chunkSender) {
    double computeRequiredBytesPerSecond(long nowNanos) {
      return 1e9 * (double) remainingBytes / (double) Math.max(1, endNanos - nowNanos);
    }
  }

  private final SerialExecutor executor;
  private final Supplier<SearchLoad> searchLoad;
  private final BatchRate rate;
  private final FeedRate feedRate;
  private final Queue<Request> requests = new ArrayDeque<>();
  private final AtomicInteger stalledCount = new AtomicInteger();
  private long nextChunkNanos;
  private long lastLatencyNanos;
  private boolean isSendScheduled;

  BatchPacer(SerialExecutor executor, Supplier<SearchLoad> searchLoad) {
    this.executor = executor;
    this.searchLoad = searchLoad;
    nextChunkNanos = executor.getMonotonicNanos();
    rate = new BatchRate(nextChunkNanos);
    feedRate = new FeedRate(nextChunkNanos);
  }

  /** Returns for how long a request with {@code timeout} may be paced. */
  static long computePacingNanos(Duration timeout) {
    return Math.min(MAX_PACING_NANOS, timeout.toNanos() / 3);
  }

  /** Counts a client's request for the {@link FeedRate} until {@code end}. For any thread. */
  void trackClientRequest(long sizeBytes, CompletableFuture<?> end) {
    feedRate.recordRequestStart(
        sizeBytes, searchLoad.get() != SearchLoad.IDLE, executor.getMonotonicNanos());
    var _ = end.whenComplete((_, _) -> feedRate.recordRequestEnd(executor.getMonotonicNanos()));
  }

  void addRequest(Request request) {
    requests.add(request);
    sendDueChunks();
  }

  /** Counts a request as stalled from {@link #STALL_TIMEOUT} until {@code chunkEnd} completes. */
  void watchChunk(CompletableFuture<Void> chunkEnd) {
    executor.schedule(
        STALL_TIMEOUT,
        () -> {
          if (!chunkEnd.isDone()) {
            stalledCount.incrementAndGet();
            var _ = chunkEnd.thenRun(stalledCount::decrementAndGet);
          }
        });
  }

  /** Returns how many requests may be pending. Stalled ones do not count. For any thread. */
  int getMaxRequestCount() {
    return searchLoad.get() == SearchLoad.IDLE
        ? Integer.MAX_VALUE
        : MAX_REQUEST_COUNT + stalledCount.get();
  }

  /** Records that all shards have answered a chunk that was sent at {@code startNanos}. */
  void recordChunkEnd(long startNanos) {
    SearchLoad load = searchLoad.get();
    if (load != SearchLoad.IDLE) {
      long nowNanos = executor.getMonotonicNanos();
      lastLatencyNanos = nowNanos - startNanos;
      rate.recordChunk(lastLatencyNanos, load == SearchLoad.CONGESTED, nowNanos);
    }
  }

  private void sendDueChunks() {
    while (!requests.isEmpty()) {
      long nowNanos = executor.getMonotonicNanos();
      if (searchLoad.get() == SearchLoad.IDLE || nowNanos - requests.element().endNanos >= 0) {
        var _ = requests.remove().chunkSender.applyAsLong(Long.MAX_VALUE);
      } else if (nowNanos - nextChunkNanos >= 0) {
        sendPacedChunk(nowNanos);
      } else {
        scheduleSend(Duration.ofNanos(nextChunkNanos - nowNanos));
        return;
      }
    }
  }

  private void sendPacedChunk(long nowNanos) {
    double bytesPerSecond = computeBytesPerSecond(nowNanos);
    Request request = requests.remove();
    // A request sends one chunk in each round trip.
    double requiredBytes =
        request.computeRequiredBytesPerSecond(nowNanos) * (lastLatencyNanos / 1e9);
    long maxBytes =
        (long) Doubles.max(MIN_CHUNK_BYTES, bytesPerSecond * CHUNK_SECONDS, requiredBytes);
    long sentBytes = request.chunkSender.applyAsLong(maxBytes);
    nextChunkNanos =
        nowNanos + (long) (1e9 * Math.min(MAX_PAUSE_SECONDS, sentBytes / bytesPerSecond));
  }

  private void scheduleSend(Duration delay) {
    if (!isSendScheduled) {
      isSendScheduled = true;
      executor.schedule(
          delay,
          () -> {
            isSendScheduled = false;
            sendDueChunks();
          });
    }
  }

  private double computeBytesPerSecond(long nowNanos) {
    double requiredBytesPerSecond = 0;
    for (Request request : requests) {
      requiredBytesPerSecond += request.computeRequiredBytesPerSecond(nowNanos);
    }
    return Doubles.max(
        requiredBytesPerSecond,
        rate.getBytesPerSecond(nowNanos),
        feedRate.getGuaranteedBytesPerSecond());
  }
}
