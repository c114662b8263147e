package com.kavra.search.cluster.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.AsyncSteps;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.job.ChangePosition;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobCursor;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.model.job.JobLimits;
import com.kavra.search.model.job.JobPlan;
import com.kavra.search.model.job.JobProgress;
import com.kavra.search.model.job.JobResult;
import com.kavra.search.model.job.JobState;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's run of a job: its progress, checkpoints, retries and throttle.
 *
 * <p>A job whose client waits is registered in the cluster map only at its first checkpoint, so a
 * short one needs no controller. Until then it is an ordinary request, which ends with its node or
 * at a 503. Confined to the job executor, on which its futures complete.
 */
final class JobAttempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobAttempt.class);
  private static final long CHECKPOINT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Bounds the heap of the receipts that all shards together keep between two checkpoints. */
  private static final long MAX_RECEIPT_BYTES = 4 << 20;

  private static final int RECEIPT_OVERHEAD_BYTES = 128;

  /** How soon a throttled job notices a cancellation or a new rate. */
  private static final long THROTTLE_POLL_NANOS = Duration.ofMillis(100).toNanos();

  final JobContext context;
  final JobPlan plan;
  final IndexScanner scanner;
  JobCursor cursor;
  @Nullable List<ChangePosition> changePositions;

  private final Job job;
  private final Map<JobCounter, Long> counts = new EnumMap<>(JobCounter.class);
  private final List<JobResult.Failure> failures = new ArrayList<>();
  private final CompletableFuture<Job> completion = new CompletableFuture<>();
  private JobCursor storedCursor;
  private long checkpointNumber;
  private long checkpointNanos;
  private long receiptBytes;
  private long throttledNanos;
  private int batchSize;
  private boolean isRegistered;

  JobAttempt(JobContext context, Job job, boolean isRegistered) {
    this.context = context;
    this.job = job;
    this.isRegistered = isRegistered;
    plan = requireNonNull(job.plan());
    scanner = new IndexScanner(context.searches(), plan.request(), job.startEpochMillis());
    JobProgress progress = job.state().progress();
    cursor = progress.cursor();
    storedCursor = cursor;
    changePositions = progress.changePositions();
    counts.putAll(progress.counts());
    checkpointNumber = progress.number();
    checkpointNanos = context.executor().getMonotonicNanos();
    throttledNanos = TimeUnit.MILLISECONDS.toNanos(progress.getCount(JobCounter.THROTTLED_MILLIS));
    batchSize = plan.request().batchSize();
  }

  /** Returns the job as this attempt found it. */
  Job getJob() {
    return job;
  }

  /** Returns whether the cluster map has the job, or may get it. */
  boolean isRegistered() {
    return isRegistered;
  }

  /** Returns the position before which no attempt will read again. */
  JobCursor getWatermark() {
    return plan.isRemote() ? cursor : storedCursor;
  }

  int getBatchSize() {
    return batchSize;
  }

  long getNanos() {
    return context.executor().getMonotonicNanos();
  }

  long getCount(JobCounter counter) {
    return counts.getOrDefault(counter, 0L);
  }

  void incrementCount(JobCounter counter) {
    counts.merge(counter, 1L, Long::sum);
  }

  void addFailure(JobIndex index, String id, KavraException error) {
    failures.add(new JobResult.Failure(index.name(), id, JobResult.Cause.fromException(error)));
  }

  boolean shouldStop() {
    return !failures.isEmpty() || getLatestState().isCancelled() || completion.isDone();
  }

  /**
   * Runs {@code work} and stores its result. Fails if the job continues in another attempt, or if
   * the result cannot be stored.
   */
  CompletableFuture<Job> runToEnd(Supplier<CompletableFuture<Void>> work) {
    AsyncSteps.propagateFailure(
        completion,
        context
            .executor()
            .submit(work)
            .handleAsync((_, failure) -> createResult(failure), context.executor())
            .thenComposeAsync(this::storeResult, context.executor())
            .thenAccept(completion::complete));
    return completion;
  }

  /** Ends this attempt at once, so that the next one starts from the last checkpoint. */
  void abandonAttempt(String reason) {
    completion.completeExceptionally(new KavraException(ErrorType.JOB_SUPERSEDED, reason));
  }

  /** Repeats {@code operation} while it fails with an error that {@link RetryPolicy} accepts. */
  <T> CompletableFuture<T> callWithRetries(Supplier<CompletableFuture<T>> operation) {
    return new RetryPolicy(this).callWithRetries(operation, () -> {});
  }

  /** Like {@link #callWithRetries}. It also halves the batch size for a read that gets 413. */
  <T> CompletableFuture<T> readWithRetries(
      MemoryAccount account, Supplier<CompletableFuture<T>> read) {
    int startSize = batchSize;
    return new RetryPolicy(this)
        .callWithRetries(
            () -> {
              account.releaseAbove(0);
              return read.get();
            },
            () -> incrementCount(JobCounter.SEARCH_RETRIES))
        .exceptionallyCompose(
            failure -> {
              if (startSize == 1
                  || plan.isRemote()
                  || KavraException.from(failure).getType() != ErrorType.TOO_LARGE) {
                return failedFuture(failure);
              }
              // A concurrent read may have halved it already.
              batchSize = Math.min(batchSize, startSize / 2);
              return readWithRetries(account, read);
            });
  }

  /** Stores a checkpoint if one is due, and waits as {@code requests_per_second} requires. */
  CompletableFuture<Void> finishBatch(long startNanos, List<String> ids) {
    ids.forEach(id -> receiptBytes += RECEIPT_OVERHEAD_BYTES + 2L * id.length());
    LongSupplier remainingNanos =
        () -> {
          double rate = getLatestState().requestsPerSecond();
          return rate <= 0 || shouldStop()
              ? 0
              : Math.max(0, (long) (1e9 * ids.size() / rate) - (getNanos() - startNanos));
        };
    boolean isCheckpointDue =
        receiptBytes >= MAX_RECEIPT_BYTES
            || remainingNanos.getAsLong()
                >= CHECKPOINT_INTERVAL_NANOS - (getNanos() - checkpointNanos);
    return (isCheckpointDue ? storeCheckpoint() : CompletableFuture.allOf())
        .thenCompose(
            _ ->
                context.repeatUntil(
                    () -> remainingNanos.getAsLong() == 0,
                    () -> {
                      long delayNanos = Math.min(THROTTLE_POLL_NANOS, remainingNanos.getAsLong());
                      throttledNanos += delayNanos;
                      return context.awaitDelay(Duration.ofNanos(delayNanos));
                    }));
  }

  /**
   * Does nothing for an unregistered job that the cluster map cannot take, or for a stopping one,
   * whose cursor may have passed unwritten documents.
   */
  CompletableFuture<Void> storeCheckpoint() {
    checkpointNanos = getNanos();
    receiptBytes = 0;
    if (shouldStop()
        || (!isRegistered && findRegistrationRefusal(context.mapSource().getMap(), plan) != null)) {
      return completedFuture(null);
    }
    JobProgress progress = createProgress();
    JobChange change =
        isRegistered
            ? new JobChange.Checkpoint(job.id(), job.state().attempt(), progress, null)
            : new JobChange.Register(job.withState(job.state().withProgress(progress, null)));
    isRegistered = true;
    return callWithRetries(() -> context.admin().changeJob(change))
        .thenRun(() -> storedCursor = progress.cursor());
  }

  /** Returns why {@code map} cannot take a job with {@code plan} now, or null if it can. */
  static @Nullable KavraException findRegistrationRefusal(ClusterMap map, JobPlan plan) {
    String feature = "a task that runs in the background";
    try {
      map.checkSupports(FeatureVersion.V4, feature);
      Stream.concat(plan.sources().stream(), Stream.ofNullable(plan.destination()))
          .map(index -> map.resolveIndex(index.id(), index.name()).schema().featureVersion())
          .forEach(version -> version.checkSupports(FeatureVersion.V4, feature));
    } catch (KavraException e) {
      return e;
    }
    return JobLimits.ADMISSION.findRefusal(map.getJobs(), plan);
  }

  /** Throws if another attempt has replaced this one. */
  void checkCurrent() {
    if (completion.isDone() || getLatestState().attempt() != job.state().attempt()) {
      throw new KavraException(ErrorType.JOB_SUPERSEDED, "another attempt of the task has begun");
    }
  }

  JobState getLatestState() {
    return requireNonNullElse(context.mapSource().getMap().findJob(job.id()), job).state();
  }

  private JobProgress createProgress() {
    counts.put(JobCounter.THROTTLED_MILLIS, TimeUnit.NANOSECONDS.toMillis(throttledNanos));
    return new JobProgress(++checkpointNumber, cursor, counts, changePositions);
  }

  private JobResult createResult(@Nullable Throwable failure) {
    KavraException error = failure == null ? null : KavraException.from(failure);
    if (error != null && error.getType() == ErrorType.JOB_SUPERSEDED) {
      throw error;
    }
    if (error != null && error.getType() == ErrorType.INTERNAL) {
      LOGGER.warn("Task [{}] failed", job.getTaskId(), error);
    }
    return new JobResult(
        context.executor().getEpochMillis(),
        List.copyOf(failures),
        error == null ? null : JobResult.Cause.fromException(error));
  }

  private CompletableFuture<Job> storeResult(JobResult result) {
    changePositions = null;
    JobProgress progress = createProgress();
    JobChange change =
        new JobChange.Checkpoint(job.id(), job.state().attempt(), progress, result.toStoredForm());
    return (isRegistered
            ? callWithRetries(() -> context.admin().changeJob(change))
            : CompletableFuture.allOf())
        .thenApply(_ -> job.withState(getLatestState().withProgress(progress, result)));
  }
}
