package com.kavra.search.server.metrics;

import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.scheduler.DurationHistogram;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/** Counts and times the write requests that this node coordinates. Thread-safe. */
public final class WriteMetrics {
  private final WriteCoordinator coordinator;
  private final DurationHistogram latency = new DurationHistogram();
  private final LongAdder acknowledgedCount = new LongAdder();
  private final LongAdder invalidCount = new LongAdder();
  private final LongAdder busyCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();

  public WriteMetrics(WriteCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  /** Calls {@link WriteCoordinator#write}, and records the outcomes. */
  public CompletableFuture<List<WriteOutcome>> writeDocuments(
      List<WriteRequest> requests,
      Duration timeout,
      IndexScope indexScope,
      BooleanSupplier isDisconnected) {
    long startNanos = System.nanoTime();
    return coordinator
        .write(requests, timeout, indexScope, isDisconnected)
        .thenApply(
            outcomes -> {
              latency.recordDuration(System.nanoTime() - startNanos);
              countOutcomes(outcomes);
              return outcomes;
            });
  }

  /** Counts items that were refused before they reached the coordinator. */
  public void countInvalidItems(int itemCount) {
    invalidCount.add(itemCount);
  }

  NodeStatistics.Writes getStatistics() {
    return new NodeStatistics.Writes(
        coordinator.getPendingBytes(),
        coordinator.getRejectedWriteCount(),
        coordinator.getTruncatedWriteCount(),
        NodeStatistics.Histogram.copyOf(latency),
        Map.of(
            "acknowledged",
            acknowledgedCount.sum(),
            "invalid",
            invalidCount.sum(),
            "busy",
            busyCount.sum(),
            "failed",
            failedCount.sum()));
  }

  private void countOutcomes(List<WriteOutcome> outcomes) {
    int successCount = 0;
    for (WriteOutcome outcome : outcomes) {
      if (!(outcome instanceof WriteOutcome.Failure(KavraException error))) {
        successCount++;
      } else if (error.getType() == ErrorType.BUSY) {
        busyCount.increment();
      } else {
        (error.getType().getHttpStatus() >= 500 ? failedCount : invalidCount).increment();
      }
    }
    acknowledgedCount.add(successCount);
  }
}
