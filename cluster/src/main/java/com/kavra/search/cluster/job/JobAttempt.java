package com.kavra.search.cluster.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.AsyncSteps;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.job.CancellationCause;
import com.kavra.search.model.job.ChangePosition;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobCursor;
import com.kavra.search.model.job.JobIndex;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's run of a job: its progress, checkpoints, retries and throttle.
 *
 * <p>A job whose client waits is registered in the cluster map only after a second, so a short one
 * needs no controller. Until then it is an ordinary request, which ends with its node or at a 503.
 * Confined to the job executor, on which its futures complete.
 */
final class JobAttempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobAttempt.class);
  private static final long CHECKPOINT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** How soon a throttled job notices a cancellation or a new rate. */
  private static final long THROTTLE_POLL_NANOS = Duration.ofMillis(100).toNanos();

  /** An untagged job pauses while it tries to register, for at most a tenth of its time. */
  private static final int REGISTRATION_INTERVAL_FACTOR = 9;

  /** A job that ends each node that runs it must not be resumed for ever. */
  private static final int MAX_LOST_ATTEMPT_COUNT = 5;

  private static final long LOST_ATTEMPT_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  /** When a job becomes a task. */
  enum Start {
    /** It is one. */
    REGISTERED,
    /** It is one, and its last attempt has ended with its node. */
    RESUMED,
    /** After a second, whatever it waits for. Its writes have tags from the start. */
    TAGGED,
    /** Before its first write, if it can. */
    REGISTERING,
    /** At a checkpoint, if it can. */
    UNTAGGED
  }

  final JobContext context;
  final JobPlan plan;
  final IndexScanner scanner;
  final ReceiptBudget receipts = new ReceiptBudget(this);
  JobCursor cursor;
  @Nullable List<ChangePosition> changePositions;
  boolean hasOpenedShards;

  private final Job job;
  private final Map<JobCounter, Long> counts = new EnumMap<>(JobCounter.class);
  private final List<JobResult.Failure> failures = new ArrayList<>();
  private final CompletableFuture<Job> completion = new CompletableFuture<>();
  private final Start start;
  private final JobRegistration registration;

  /** Null if the job was a task before this attempt, so that a recovery cancels it. */
  private final @Nullable RecoveryDetector recoveryDetector;

  /** Where the next attempt would start. Only this node has it until the registration. */
  private JobProgress storedProgress;

  private long checkpointNumber;
  private long checkpointNanos;
  private long throttledNanos;
  private int batchSize;
  private long nextRegistrationNanos;

  JobAttempt(JobContext context, Job job, Start start) {
    this.context = context;
    this.job = job;
    this.start = start;
    plan = requireNonNull(job.plan());
    scanner = new IndexScanner(context.searches(), plan.request(), job.startEpochMillis());
    JobProgress progress = job.state().progress();
    cursor = progress.cursor();
    storedProgress = progress;
    changePositions = progress.changePositions();
    counts.putAll(progress.counts());
    checkpointNumber = progress.number();
    checkpointNanos = context.executor().getMonotonicNanos();
    throttledNanos = TimeUnit.MILLISECONDS.toNanos(progress.getCount(JobCounter.THROTTLED_MILLIS));
    batchSize = plan.request().batchSize();
    nextRegistrationNanos = checkpointNanos;
    boolean isTask = start == Start.REGISTERED || start == Start.RESUMED;
    registration = new JobRegistration(this, isTask);
    recoveryDetector = isTask ? null : new RecoveryDetector(context.mapSource().getMap(), plan);
  }

  /** Returns the job as this attempt found it. */
  Job getJob() {
    return job;
  }

  /** Returns whether the cluster map has the job, or may get it. */
  boolean isRegistered() {
    return registration.isSent();
  }

  /** Returns whether writes carry a tag, by which shards fence and deduplicate them. */
  boolean isTagged() {
    return start == Start.TAGGED || isRegistered();
  }

  Job getCheckpointedJob() {
    return job.withState(job.state().withProgress(storedProgress, null));
  }

  /** Returns the position before which no attempt will read again. */
  JobCursor getWatermark() {
    return plan.isRemote() ? cursor : storedProgress.cursor();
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
    addCount(counter, 1);
  }

  void addCount(JobCounter counter, long count) {
    counts.merge(counter, count, Long::sum);
  }

  void addFailure(JobIndex index, String id, KavraException error) {
    failures.add(JobResult.Failure.create(index.name(), id, error));
  }

  boolean shouldStop() {
    return !failures.isEmpty() || isInterrupted();
  }

  /** Returns whether even the current batch is not to be finished. */
  boolean isInterrupted() {
    return getLatestState().isCancelled() || completion.isDone() || hasMissedRecovery();
  }

  /** Returns whether a recovery may have lost writes of the job, and has not cancelled it. */
  boolean hasMissedRecovery() {
    return recoveryDetector != null
        && recoveryDetector.detectRecovery(context.mapSource().getMap())
        && !getLatestState().isCancelled();
  }

  /**
   * Runs {@code work} and stores its result. Fails if the job continues in another attempt, or if
   * the result cannot be stored.
   */
  CompletableFuture<Job> runToEnd(Supplier<CompletableFuture<Void>> work) {
    if (start == Start.TAGGED) {
      Duration age =
          Duration.ofMillis(
              Math.clamp(
                  context.executor().getEpochMillis() - job.startEpochMillis(),
                  0,
                  JobRegistration.DELAY.toMillis()));
      registration.scheduleSend(JobRegistration.DELAY.minus(age));
    }
    AsyncSteps.propagateFailure(
        completion,
        (start == Start.REGISTERING ? storeCheckpoint() : CompletableFuture.allOf())
            .thenComposeAsync(_ -> work.get(), context.executor())
            .handleAsync((_, failure) -> createResult(failure), context.executor())
            .thenComposeAsync(this::storeResult, context.executor())
            .thenAccept(completion::complete));
    return completion;
  }

  /** Ends this attempt at once, so that the next one starts from the last checkpoint. */
  void abandonAttempt(String reason) {
    completion.completeExceptionally(new KavraException(ErrorType.JOB_SUPERSEDED, reason));
  }

  /**
   * Completes once this node's map has the cancellation. Fails if another attempt has begun, since
   * that lifts the fence under which this one has compared its reads.
   */
  CompletableFuture<Void> cancelJob(CancellationCause cause) {
    JobChange change = new JobChange.Cancel(job.id(), cause);
    return callWithRetries(this::confirmCurrent)
        .thenCompose(_ -> callWithRetries(() -> context.admin().changeJob(change)));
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
    return finishBatch(startNanos, ids, Long.MAX_VALUE);
  }

  /** Waits until at most {@code maxPauseNanos} after {@code startNanos}. */
  CompletableFuture<Void> finishBatch(long startNanos, List<String> ids, long maxPauseNanos) {
    LongSupplier remainingNanos =
        () -> {
          double rate = getLatestState().requestsPerSecond();
          return rate <= 0 || shouldStop()
              ? 0
              : Math.max(
                  0,
                  Math.min(maxPauseNanos, (long) (1e9 * ids.size() / rate))
                      - (getNanos() - startNanos));
        };
    boolean isCheckpointDue =
        getCount(JobCounter.LOST_ATTEMPTS) > 0
            || remainingNanos.getAsLong()
                >= CHECKPOINT_INTERVAL_NANOS - (getNanos() - checkpointNanos);
    return (isCheckpointDue ? storeCheckpoint() : CompletableFuture.allOf())
        .thenCompose(
            _ ->
                context.repeatUntil(
                    () -> remainingNanos.getAsLong() == 0,
                    () -> {
                      checkCurrent();
                      long delayNanos = Math.min(THROTTLE_POLL_NANOS, remainingNanos.getAsLong());
                      throttledNanos += delayNanos;
                      return context.awaitDelay(Duration.ofNanos(delayNanos));
                    }));
  }

  /** Does nothing for a stopping job, whose cursor may have passed unwritten documents. */
  CompletableFuture<Void> storeCheckpoint() {
    checkpointNanos = getNanos();
    receipts.releaseAll();
    if (shouldStop()) {
      return completedFuture(null);
    }
    counts.remove(JobCounter.LOST_ATTEMPTS);
    JobProgress progress = createProgress();
    if (isRegistered()) {
      return sendCheckpoint(progress, null).thenRun(() -> storedProgress = progress);
    }
    storedProgress = progress;
    if (isTagged() || getNanos() - nextRegistrationNanos < 0) {
      return completedFuture(null);
    }
    return registration
        .trySend()
        .thenCompose(
            _ -> {
              nextRegistrationNanos =
                  getNanos() + REGISTRATION_INTERVAL_FACTOR * (getNanos() - checkpointNanos);
              return registration.awaitAcknowledgement();
            });
  }

  /**
   * Stores the loss of the last attempt before the work that may have caused it is repeated. From
   * the third loss on it first waits, so that lost nodes can return, and other faults can end.
   */
  CompletableFuture<Void> recordLostAttempt() {
    if (start != Start.RESUMED || shouldStop()) {
      return completedFuture(null);
    }
    long endNanos =
        getNanos() + (getCount(JobCounter.LOST_ATTEMPTS) < 2 ? 0 : LOST_ATTEMPT_DELAY_NANOS);
    return context
        .repeatUntil(
            () -> getNanos() - endNanos >= 0 || shouldStop(),
            () -> {
              checkCurrent();
              return context.awaitDelay(Duration.ofNanos(THROTTLE_POLL_NANOS));
            })
        .thenCompose(_ -> shouldStop() ? completedFuture(null) : storeLostAttempt());
  }

  private CompletableFuture<Void> storeLostAttempt() {
    incrementCount(JobCounter.LOST_ATTEMPTS);
    if (getCount(JobCounter.LOST_ATTEMPTS) >= MAX_LOST_ATTEMPT_COUNT) {
      throw ErrorType.INTERNAL.createException(
          "the task lost its node %d times without progress, and may be the cause",
          MAX_LOST_ATTEMPT_COUNT);
    }
    return sendCheckpoint(createProgress(), null);
  }

  /** Stores {@code count} as the number of lost attempts, if that differs. */
  CompletableFuture<Void> storeLostAttemptCount(long count) {
    if (count == getCount(JobCounter.LOST_ATTEMPTS) || shouldStop()) {
      return completedFuture(null);
    }
    if (count == 0) {
      return storeCheckpoint();
    }
    counts.put(JobCounter.LOST_ATTEMPTS, count);
    return sendCheckpoint(createProgress(), null);
  }

  /** Throws if another attempt has replaced this one, even if the map has dropped its result. */
  void checkCurrent() {
    Job latest = context.mapSource().getMap().findJob(job.id());
    if (completion.isDone()
        || (latest == null
            ? registration.isAcknowledged()
            : latest.state().attempt() != job.state().attempt())) {
      throw new KavraException(ErrorType.JOB_SUPERSEDED, "another attempt of the task has begun");
    }
  }

  /** Like {@link #checkCurrent}, for every attempt that has begun before this call. */
  CompletableFuture<Void> confirmCurrent() {
    if (!isRegistered()) {
      return completedFuture(null);
    }
    return registration
        .awaitAcknowledgement()
        .thenCompose(_ -> context.mapSource().confirmLatestMap())
        .thenRunAsync(this::checkCurrent, context.executor());
  }

  JobState getLatestState() {
    return requireNonNullElse(context.mapSource().getMap().findJob(job.id()), job).state();
  }

  private JobProgress createProgress() {
    counts.put(JobCounter.THROTTLED_MILLIS, TimeUnit.NANOSECONDS.toMillis(throttledNanos));
    return new JobProgress(++checkpointNumber, cursor, counts, changePositions);
  }

  private JobResult createResult(@Nullable Throwable failure) {
    registration.close();
    KavraException error = failure == null ? null : KavraException.from(failure);
    if (error != null && error.getType() == ErrorType.JOB_SUPERSEDED) {
      throw error;
    }
    if (error == null && hasMissedRecovery()) {
      error =
          ErrorType.UNAVAILABLE.createException(
              "a recovery from a lost majority may have lost the progress of the job; start it again");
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
    return (isRegistered()
            ? sendCheckpoint(progress, result.toStoredForm())
            : CompletableFuture.allOf())
        .thenApply(_ -> job.withState(getLatestState().withProgress(progress, result)));
  }

  private CompletableFuture<Void> sendCheckpoint(JobProgress progress, @Nullable JobResult result) {
    JobChange change = new JobChange.Checkpoint(job.id(), job.state().attempt(), progress, result);
    return registration
        .awaitAcknowledgement()
        .thenCompose(_ -> callWithRetries(() -> context.admin().changeJob(change)));
  }
}
