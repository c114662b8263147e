package com.kavra.search.server.rest.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.job.JobContext;
import com.kavra.search.cluster.job.JobService;
import com.kavra.search.cluster.job.RemoteSource;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.scheduler.ThreadSerialExecutor;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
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

  @AutoClose private final ThreadSerialExecutor executor = new ThreadSerialExecutor("jobs");
  @AutoClose private final ThreadSerialExecutor writeExecutor = new ThreadSerialExecutor("writes");
  private final MemoryBudget budget = new MemoryBudget(64 << 20);
  private final AtomicLong maxUsedBytes = new AtomicLong();
  private final AtomicLong maxUnaccountedBytes = new AtomicLong();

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
    writeExecutor.execute(isReleased::join);
    CompletableFuture<Job> job = startReindex();
    for (int i = 0; i < 1000; i++) {
      executor.submit(() -> completedFuture(null)).join();
    }

    assertThat(budget.getUsedBytes()).isZero();
    assertThat(job).isNotDone();
    isReleased.complete(null);
    assertThat(job.join().state().progress().getCount(JobCounter.CREATED))
        .isEqualTo(DOCUMENT_COUNT);
  }

  private CompletableFuture<Job> startReindex() {
    IndexMetadata index =
        IndexMetadata.create(new IndexId(1), "copy", 0, IndexSettings.DEFAULTS, Mapping.EMPTY);
    // The map has no feature version with tasks, so the job is never registered.
    ClusterMap map =
        ClusterMap.EMPTY.applyChanges(List.of(new MapChange.PutIndex(index.asOpen(List.of()))));
    JobContext context =
        new JobContext(
            new NodeId(1),
            executor,
            writeExecutor,
            Reflection.newProxy(ClusterMapSource.class, (_, _, _) -> map),
            Reflection.newProxy(ClusterAdmin.class, (_, _, _) -> completedFuture(null)),
            null,
            null,
            null,
            (requests, _, _) -> completedFuture(applyWrites(requests)),
            budget);
    ScriptRequest script =
        ScriptRequest.create(
            "ctx._source.terms = params.terms", Map.of("terms", "x".repeat(PARAMETER_BYTES)));
    return new JobService(context, new Random(1))
        .startJob(
            new JobRequest(
                new JobAction.Copy(index.name(), JobAction.CopyMode.ALWAYS, script),
                "{}",
                DOCUMENT_COUNT,
                Long.MAX_VALUE,
                /* proceedsAfterConflicts= */ false,
                /* timeoutMillis= */ 1000),
            new OnePageSource(),
            new JobService.Options(JobState.UNTHROTTLED, /* waitsForCompletion= */ true));
  }

  private List<WriteOutcome> applyWrites(List<WriteRequest> requests) {
    long byteCount =
        requests.stream()
            .mapToLong(request -> ((WriteAction.Index) request.action()).source().length)
            .sum();
    maxUsedBytes.accumulateAndGet(budget.getUsedBytes(), Math::max);
    maxUnaccountedBytes.accumulateAndGet(byteCount - budget.getUsedBytes(), Math::max);
    return requests.stream()
        .map(
            request ->
                new OperationOutcome.Success(WriteResult.CREATED, 1, 0)
                    .toWriteOutcome(request.index(), request.id(), WriteCondition.PRIMARY_TERM))
        .toList();
  }

  private static final class OnePageSource implements RemoteSource {
    private final AtomicBoolean isRead = new AtomicBoolean();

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
