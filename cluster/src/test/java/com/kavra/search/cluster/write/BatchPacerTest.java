package com.kavra.search.cluster.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.SearchLoad;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends chunks to a simulated shard, which applies them in order at a fixed rate. */
final class BatchPacerTest {
  private static final long SHARD_BYTES_PER_SECOND = 8 << 20;
  private static final long REQUEST_BYTES = 1 << 20;

  private final Simulator simulator = new Simulator(1);
  private final SerialExecutor executor = simulator.startProcess("node").createSerialExecutor();
  private SearchLoad searchLoad = SearchLoad.SERVING;
  private final BatchPacer pacer = new BatchPacer(executor, () -> searchLoad);
  private Duration roundTrip = Duration.ofMillis(5);
  private long shardIdleNanos = executor.getMonotonicNanos();
  private long maxShardBacklogNanos;
  private long sentBytes;

  @Test
  void sendsWholeRequestsAtOnceWithoutSearches() {
    searchLoad = SearchLoad.IDLE;

    startLoader(4);

    assertThat(sentBytes).isEqualTo(4 * REQUEST_BYTES);
  }

  @Test
  void usesMostOfAShardWithoutQueueingAtIt() {
    startLoader(8);
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(measureBytesPerSecond()).isGreaterThan(SHARD_BYTES_PER_SECOND * 3 / 10);
    assertThat(Duration.ofNanos(maxShardBacklogNanos)).isLessThan(Duration.ofMillis(25));
  }

  @Test
  void slowsDownWhileSearchesQueueAndThenRecovers() {
    startLoader(2);
    simulator.runFor(Duration.ofSeconds(20));
    searchLoad = SearchLoad.CONGESTED;
    simulator.runFor(Duration.ofSeconds(2));
    long congestedRate = measureBytesPerSecond();
    searchLoad = SearchLoad.SERVING;
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(congestedRate).isBetween(1L, SHARD_BYTES_PER_SECOND / 20);
    assertThat(measureBytesPerSecond()).isGreaterThan(8 * congestedRate);
  }

  @Test
  void finishesLargeRequestsWithinTheTimeoutOfClientsUnderLastingCongestion() {
    searchLoad = SearchLoad.CONGESTED;
    roundTrip = Duration.ofMillis(200);
    AtomicInteger finishedCount = new AtomicInteger();

    for (int i = 0; i < 5; i++) {
      startRequest(5 << 20, finishedCount::incrementAndGet);
    }
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(finishedCount).hasValue(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4, 12})
  void loaderKeepsNoRateWhileSearchesQueue(int connectionCount) {
    startLoader(connectionCount);
    simulator.runFor(Duration.ofSeconds(20));

    searchLoad = SearchLoad.CONGESTED;
    simulator.runFor(Duration.ofSeconds(2));

    // It finishes each request within 8 s, with its last chunks at twice the mean rate.
    assertThat(measureBytesPerSecond()).isLessThan(connectionCount * REQUEST_BYTES / 4);
  }

  @ParameterizedTest
  @CsvSource({"5, 4", "10, 4", "20, 4", "10, 0"})
  void feedKeepsItsRateInEveryWindowWhileSearchesQueue(
      int requestsPerSecond, int usualWindowCount) {
    long requestBytes = 150 << 10;
    AtomicInteger pendingCount = new AtomicInteger();
    for (int window = 0; window < 10; window++) {
      searchLoad = window < usualWindowCount ? SearchLoad.SERVING : SearchLoad.CONGESTED;
      sentBytes = 0;
      for (int i = 0; i < 5 * requestsPerSecond; i++) {
        if (pendingCount.get() < pacer.getMaxRequestCount()) {
          pendingCount.incrementAndGet();
          startRequest(requestBytes, pendingCount::decrementAndGet);
        }
        simulator.runFor(Duration.ofSeconds(1).dividedBy(requestsPerSecond));
      }
      if (window >= Math.max(1, usualWindowCount)) {
        assertThat(sentBytes)
            .as("window %d", window)
            .isGreaterThan(5L * requestsPerSecond * requestBytes * 8 / 10);
      }
    }
  }

  private long measureBytesPerSecond() {
    sentBytes = 0;
    simulator.runFor(Duration.ofSeconds(20));
    return sentBytes / 20;
  }

  private void startLoader(int connectionCount) {
    for (int i = 0; i < connectionCount; i++) {
      startRequest(REQUEST_BYTES, () -> startLoader(1));
    }
  }

  private void startRequest(long sizeBytes, Runnable endAction) {
    long pacingNanos = BatchPacer.computePacingNanos(WriteCoordinator.DEFAULT_TIMEOUT);
    CompletableFuture<Void> end = new CompletableFuture<>();
    pacer.trackClientRequest(sizeBytes, end);
    sendRemainder(
        sizeBytes,
        executor.getMonotonicNanos() + pacingNanos,
        () -> {
          end.complete(null);
          endAction.run();
        });
  }

  private void sendRemainder(long remainingBytes, long endNanos, Runnable endAction) {
    if (remainingBytes == 0) {
      endAction.run();
      return;
    }
    pacer.addRequest(
        new BatchPacer.Request(
            remainingBytes,
            endNanos,
            maxBytes -> {
              long chunkBytes = Math.min(maxBytes, remainingBytes);
              applyChunk(
                  chunkBytes,
                  () -> sendRemainder(remainingBytes - chunkBytes, endNanos, endAction));
              return chunkBytes;
            }));
  }

  private void applyChunk(long chunkBytes, Runnable replyAction) {
    long startNanos = executor.getMonotonicNanos();
    long backlogNanos =
        Math.max(0, shardIdleNanos - startNanos)
            + 1_000_000_000 * chunkBytes / SHARD_BYTES_PER_SECOND;
    sentBytes += chunkBytes;
    shardIdleNanos = startNanos + backlogNanos;
    maxShardBacklogNanos = Math.max(maxShardBacklogNanos, backlogNanos);
    executor.schedule(
        roundTrip.plusNanos(backlogNanos),
        () -> {
          pacer.recordChunkEnd(startNanos);
          replyAction.run();
        });
  }
}
