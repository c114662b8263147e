package com.kavra.search.server.rest.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.cluster.job.RemoteSource;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A script that enlarges each document of a large batch takes bounded, accounted memory. */
final class ReindexScriptTest {
  private static final int DOCUMENT_COUNT = 1000;
  private static final int PARAMETER_BYTES = 60_000;

  private final MemoryBudget budget = new MemoryBudget(64 << 20);
  private final AtomicLong maxUsedBytes = new AtomicLong();
  private final AtomicLong maxUnaccountedBytes = new AtomicLong();
  @AutoClose private final RemoteJobRunner runner = new RemoteJobRunner(budget, this::recordMemory);

  @Test
  void resultsAreCreatedInSlicesAndAccounted() {
    Job job = startReindex().join();

    assertThat(job.state().progress().getCount(JobCounter.CREATED)).isEqualTo(DOCUMENT_COUNT);
    assertThat(job.state().progress().getCount(JobCounter.BATCHES)).isEqualTo(1);
    assertThat(maxUnaccountedBytes).hasValue(0);
    assertThat(maxUsedBytes).hasValueBetween(PARAMETER_BYTES, 3 << 20);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void jobWaitsForMemory() {
    CompletableFuture<Job> job;
    try (MemoryAccount others = budget.openAccount()) {
      others.reserveUnconditionally(budget.getLimitBytes());
      job = startReindex();
      await().until(() -> budget.getRefusalCount() > 0);
    }

    assertThat(job.join().state().progress().getCount(JobCounter.CREATED))
        .isEqualTo(DOCUMENT_COUNT);
  }

  /** The timer that lifts the fence of a live reindex runs on the job executor. */
  @Test
  void scriptDoesNotRunOnTheJobExecutor() {
    CompletableFuture<Void> isReleased = new CompletableFuture<>();
    runner.writeExecutor.execute(isReleased::join);
    CompletableFuture<Job> job = startReindex();
    for (int i = 0; i < 1000; i++) {
      runner.executor.submit(() -> completedFuture(null)).join();
    }

    assertThat(budget.getUsedBytes()).isZero();
    assertThat(job).isNotDone();
    isReleased.complete(null);
    assertThat(job.join().state().progress().getCount(JobCounter.CREATED))
        .isEqualTo(DOCUMENT_COUNT);
  }

  private CompletableFuture<Job> startReindex() {
    ScriptRequest script =
        ScriptRequest.create(
            "ctx._source.terms = params.terms", Map.of("terms", "x".repeat(PARAMETER_BYTES)));
    return runner.startJob(
        new JobRequest(
            new JobAction.Copy(RemoteJobRunner.DESTINATION, JobAction.CopyMode.ALWAYS, script),
            "{}",
            DOCUMENT_COUNT,
            Long.MAX_VALUE,
            /* proceedsAfterConflicts= */ false,
            /* timeoutMillis= */ 1000),
        new OnePageSource());
  }

  private void recordMemory(List<WriteRequest> requests) {
    long byteCount =
        requests.stream()
            .mapToLong(request -> ((WriteAction.Index) request.action()).source().length)
            .sum();
    maxUsedBytes.accumulateAndGet(budget.getUsedBytes(), Math::max);
    maxUnaccountedBytes.accumulateAndGet(byteCount - budget.getUsedBytes(), Math::max);
  }

  private static final class OnePageSource implements RemoteSource {
    private final AtomicBoolean isRead = new AtomicBoolean();

    @Override
    public CompletableFuture<Void> checkSourceFilters() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Long> startSearch(double requestsPerSecond) {
      return completedFuture((long) DOCUMENT_COUNT);
    }

    @Override
    public CompletableFuture<List<FetchedDocument>> readPage(double requestsPerSecond) {
      return completedFuture(
          IntStream.range(0, isRead.getAndSet(true) ? 0 : DOCUMENT_COUNT)
              .mapToObj(id -> new FetchedDocument("id" + id, 1, 0, "{}".getBytes(UTF_8), Map.of()))
              .toList());
    }

    @Override
    public void releasePage() {}

    @Override
    public Duration getMaxPause() {
      return Duration.ZERO;
    }

    @Override
    public String getDescription() {
      return "[one page]";
    }

    @Override
    public void close() {}
  }
}
