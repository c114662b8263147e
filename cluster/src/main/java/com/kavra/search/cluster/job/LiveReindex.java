package com.kavra.search.cluster.job;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.engine.DocumentRevision;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobCursor;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.job.LiveStage;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Copies an index that takes writes, and then replaces it. Confined to the job executor.
 *
 * <pre>
 * COPYING   -> FOLLOWING  after the last document
 * FOLLOWING -> cutover    after a short round of changes: fence, copy the rest, compare the counts
 * cutover   -> end        if the counts are equal: swap the aliases
 * cutover   -> SWEEPING   if they differ, because a tombstone has expired before it was read
 * cutover   -> FOLLOWING  in a new attempt, if the fence has lasted too long or the node is lost
 * SWEEPING  -> FOLLOWING  after the last document
 * </pre>
 *
 * <p>{@link SourceReader} confirms what it reads on a second replica. The copies of the source are
 * also compared before the first read and before the cutover.
 */
final class LiveReindex {
  /** Far below the retention of tombstones. A round reads every {@code _seq_no} of the source. */
  private static final long FOLLOW_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** The round under the fence has the changes made during the one before it. */
  private static final long MAX_LAST_ROUND_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long SHORT_ROUND_NANOS = Duration.ofMillis(100).toNanos();

  /** Well below the default timeout of the writes that wait. */
  private static final Duration MAX_FENCE_DURATION = Duration.ofSeconds(8);

  /** Leaves writes most of the time if every cutover times out. */
  private static final long CUTOVER_RETRY_DELAY_NANOS = Duration.ofSeconds(15).toNanos();

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final JobAttempt attempt;
  private final long earliestCutoverNanos;
  private final JobContext context;
  private final JobIndex source;
  private final JobIndex destination;
  private final SourceReader reader;
  private final JobWriter writer;
  private final SourceComparison firstComparison;
  private SourceComparison finalComparison;
  private long lastRoundEndNanos;

  /**
   * The duration of the last round, or the maximum if it has left changes unread. It omits the scan
   * of the second replicas, which would halve the size of the sources that reach a cutover.
   */
  private long lastRoundNanos = Long.MAX_VALUE;

  private boolean isSwapRecorded;

  /** A round of changes clears the count of lost attempts, and a cutover must start with it. */
  private long lostCutoverCount;

  LiveReindex(JobAttempt attempt) {
    this.attempt = attempt;
    context = attempt.context;
    source = attempt.plan.sources().getFirst();
    destination = requireNonNull(attempt.plan.destination());
    reader = new SourceReader(attempt, source);
    writer = new JobWriter(attempt, destination);
    firstComparison = new SourceComparison(attempt, source);
    finalComparison = new SourceComparison(attempt, source);
    lastRoundEndNanos = attempt.getNanos();
    earliestCutoverNanos =
        lastRoundEndNanos
            + (LiveStage.fromCursor(attempt.cursor) == LiveStage.FOLLOWING
                ? CUTOVER_RETRY_DELAY_NANOS
                : 0);
    isSwapRecorded = attempt.getJob().state().cutover() == JobState.Cutover.SWAPPING;
  }

  CompletableFuture<Void> replaceIndex() {
    // Also a cancelled job must fence the earlier attempts. A swap follows their last write.
    return (isSwapRecorded
            ? CompletableFuture.allOf()
            : writer.fenceEarlierAttempts().thenCompose(_ -> recordLostAttempt()))
        .thenCompose(
            _ -> context.repeatUntil(() -> isSwapRecorded || attempt.shouldStop(), this::runStep));
  }

  private CompletableFuture<Void> recordLostAttempt() {
    return attempt
        .recordLostAttempt()
        .thenRun(
            () -> {
              if (LiveStage.fromCursor(attempt.cursor) == LiveStage.FOLLOWING) {
                lostCutoverCount = attempt.getCount(JobCounter.LOST_ATTEMPTS);
              }
            });
  }

  private CompletableFuture<Void> runStep() {
    if (attempt.changePositions == null) {
      // Clients could write to the destination until the registration. The job has not written yet.
      return countDocuments(destination)
          .thenAccept(count -> JobResolver.checkEmpty(destination, count))
          .thenCompose(_ -> copyChanges())
          .thenCompose(_ -> attempt.storeCheckpoint());
    }
    if (attempt.cursor.equals(JobCursor.START) && !firstComparison.isComplete()) {
      // The positions are stored first, so that the task copies the deletes of this time.
      return awaitComparison(firstComparison, () -> false);
    }
    LiveStage stage = LiveStage.fromCursor(attempt.cursor);
    if (stage != LiveStage.FOLLOWING) {
      return lastRoundNanos == Long.MAX_VALUE || isRoundDue()
          ? copyChanges().thenCompose(_ -> scanPage(stage))
          : scanPage(stage);
    }
    long previousRoundNanos = lastRoundNanos;
    return copyChanges()
        .thenCompose(
            _ -> {
              if (attempt.getNanos() - earliestCutoverNanos < 0) {
                return attempt
                    .storeLostAttemptCount(0)
                    .thenCompose(_ -> context.awaitDelay(Duration.ofSeconds(1)));
              }
              boolean isConverging =
                  lastRoundNanos > SHORT_ROUND_NANOS && lastRoundNanos < previousRoundNanos / 4 * 3;
              if (lastRoundNanos > MAX_LAST_ROUND_NANOS || isConverging || attempt.shouldStop()) {
                return attempt.finishBatch(attempt.getNanos(), List.of());
              }
              if (!finalComparison.isComplete()) {
                return awaitComparison(finalComparison, this::isRoundDue)
                    .thenCompose(_ -> attempt.finishBatch(attempt.getNanos(), List.of()));
              }
              return attempt.storeLostAttemptCount(lostCutoverCount).thenCompose(_ -> runCutover());
            });
  }

  private boolean isRoundDue() {
    return attempt.getNanos() - lastRoundEndNanos >= FOLLOW_INTERVAL_NANOS;
  }

  /** Polls {@code comparison} until it is complete, or {@code isInterrupted} holds. */
  private CompletableFuture<Void> awaitComparison(
      SourceComparison comparison, BooleanSupplier isInterrupted) {
    return context.repeatUntil(
        () -> comparison.isComplete() || isInterrupted.getAsBoolean() || attempt.shouldStop(),
        () ->
            comparison
                .pollShards()
                .thenCompose(
                    _ ->
                        comparison.isComplete()
                            ? completedFuture(null)
                            : context.awaitDelay(POLL_INTERVAL)));
  }

  private CompletableFuture<Void> scanPage(LiveStage stage) {
    long startNanos = attempt.getNanos();
    boolean isCopying = stage == LiveStage.COPYING;
    JobIndex index = isCopying ? source : destination;
    int maxSize = context.getMaxResultWindow(index);
    return context
        .callWithAccount(
            account ->
                attempt.readWithRetries(
                    account,
                    () ->
                        attempt.scanner.readPage(
                            index,
                            attempt.cursor,
                            Math.min(maxSize, attempt.getBatchSize()),
                            /* isBatchWork= */ true,
                            account)))
        .thenApply(page -> page.stream().map(FetchedDocument::id).toList())
        .thenCompose(
            ids ->
                copyDocuments(
                        ids,
                        /* isBatchWork= */ true,
                        isCopying ? LiveReindex::createCopy : LiveReindex::createDeletionIfMissing)
                    .thenCompose(
                        _ -> {
                          if (ids.isEmpty()) {
                            attempt.cursor = LiveStage.FOLLOWING.createCursor();
                            lastRoundNanos = Long.MAX_VALUE;
                            return attempt.storeCheckpoint();
                          }
                          attempt.cursor = new JobCursor(attempt.cursor.stage(), ids.getLast());
                          return attempt.finishBatch(startNanos, ids);
                        }));
  }

  /**
   * Runs one round. The feed can return a write that is not acknowledged yet, which another replica
   * may lack. So the round first makes the source's logs quorum-applied, for all later reads.
   */
  private CompletableFuture<Void> copyChanges() {
    long startNanos = attempt.getNanos();
    return context.callWithAccount(
        account ->
            reader
                .readChanges(account)
                .thenCompose(
                    read ->
                        new JobWriter(attempt, source)
                            .openShards()
                            .thenCompose(_ -> applyRevisions(read.changes().revisions()))
                            .thenRun(
                                () -> {
                                  attempt.changePositions = read.changes().positions();
                                  lastRoundEndNanos = attempt.getNanos();
                                  lastRoundNanos =
                                      read.changes().isComplete()
                                          ? lastRoundEndNanos
                                              - startNanos
                                              - read.confirmationNanos()
                                          : Long.MAX_VALUE;
                                })));
  }

  private CompletableFuture<Void> applyRevisions(List<DocumentRevision> revisions) {
    boolean isCopying = LiveStage.fromCursor(attempt.cursor) == LiveStage.COPYING;
    Map<String, Long> tombstoneVersions = new HashMap<>();
    Set<String> ids = new LinkedHashSet<>();
    for (DocumentRevision revision : revisions) {
      if (revision.isTombstone()) {
        tombstoneVersions.put(revision.id(), revision.version());
      }
      // The scan will copy the later documents, but an earlier attempt may have copied a deleted
      // one.
      if (revision.isTombstone() || !isCopying || attempt.cursor.hasPassed(revision.id())) {
        ids.add(revision.id());
      }
    }
    // Changes arrive as ordinary writes, so at the rate of batch writes the job might never catch
    // up.
    return copyDocuments(
        List.copyOf(ids),
        /* isBatchWork= */ false,
        document -> {
          Long version = tombstoneVersions.get(document.id());
          return document instanceof GetResult.Missing && version != null
              ? Optional.of(createVersionedWrite(document.id(), new WriteAction.Delete(), version))
              : createCopy(document);
        });
  }

  private CompletableFuture<Void> copyDocuments(
      List<String> ids,
      boolean isBatchWork,
      Function<GetResult, Optional<JobWriter.Write>> writeFactory) {
    return reader.readDocuments(
        ids,
        documents -> {
          attempt.incrementCount(JobCounter.BATCHES);
          return writeDocuments(
              documents.stream().map(writeFactory).flatMap(Optional::stream).toList(), isBatchWork);
        });
  }

  private CompletableFuture<Void> writeDocuments(
      List<JobWriter.Write> writes, boolean isBatchWork) {
    return writer.writeAll(
        writes,
        isBatchWork,
        (write, outcome) -> {
          switch (outcome) {
            case WriteOutcome.Success success ->
                attempt.incrementCount(JobCounter.fromResult(success.result()));
            case WriteOutcome.Failure(KavraException error) ->
                attempt.addFailure(destination, write.id(), error);
          }
        });
  }

  private CompletableFuture<Void> runCutover() {
    Job job = attempt.getJob();
    // Finds an unavailable destination before any write waits for it.
    return writer
        .openShards()
        .thenCompose(
            _ -> {
              SerialExecutor.ScheduledTask timer =
                  context
                      .executor()
                      .schedule(
                          MAX_FENCE_DURATION,
                          () ->
                              attempt.abandonAttempt(
                                  "the cutover did not finish within %d s"
                                      .formatted(MAX_FENCE_DURATION.toSeconds())));
              return sendCutoverStep(new JobChange.FenceSource(job.id(), job.state().attempt()))
                  .thenCompose(
                      _ -> {
                        lastRoundNanos = Long.MAX_VALUE;
                        return context.repeatUntil(
                            () -> lastRoundNanos != Long.MAX_VALUE || attempt.shouldStop(),
                            this::copyChanges);
                      })
                  .thenCompose(
                      _ -> attempt.shouldStop() ? completedFuture(null) : swapIfCountsAgree())
                  .whenComplete((_, _) -> timer.cancel());
            });
  }

  /** The destination has every document of the source, so with equal counts it has no other. */
  private CompletableFuture<Void> swapIfCountsAgree() {
    Job job = attempt.getJob();
    return countDocuments(destination)
        .thenCombine(
            reader.countDocuments(),
            (destinationCount, sourceCount) -> sourceCount.map(count -> destinationCount - count))
        .thenCompose(
            surplus -> {
              if (surplus.isEmpty()) {
                return completedFuture(null);
              }
              long surplusCount = surplus.get();
              if (surplusCount < 0) {
                throw ErrorType.VERSION_CONFLICT.createException(
                    "index [%s] lacks %d documents, which another client has deleted from it, or which a copy of the source lacked",
                    destination.name(), -surplusCount);
              }
              if (surplusCount > 0) {
                attempt.cursor = LiveStage.SWEEPING.createCursor();
                finalComparison = new SourceComparison(attempt, source);
                return attempt.storeCheckpoint();
              }
              return sendCutoverStep(new JobChange.SwapAliases(job.id(), job.state().attempt()))
                  .thenRun(() -> isSwapRecorded = true);
            });
  }

  /**
   * The repeat of a step that has taken effect ends the attempt, and the next one reads its state.
   */
  private CompletableFuture<Void> sendCutoverStep(JobChange step) {
    return attempt.callWithRetries(() -> context.admin().changeJob(step));
  }

  private CompletableFuture<Long> countDocuments(JobIndex index) {
    return context.callWithAccount(
        account ->
            attempt.readWithRetries(account, () -> attempt.scanner.countMatches(index, account)));
  }

  private static Optional<JobWriter.Write> createCopy(GetResult document) {
    return document instanceof GetResult.Found found
        ? Optional.of(
            createVersionedWrite(
                found.id(), new WriteAction.Index(found.source()), found.version()))
        : Optional.empty();
  }

  private static Optional<JobWriter.Write> createDeletionIfMissing(GetResult document) {
    return document instanceof GetResult.Missing
        ? Optional.of(
            new JobWriter.Write(document.id(), new WriteAction.Delete(), WriteCondition.NONE))
        : Optional.empty();
  }

  /**
   * Keeps {@code _version}, by which pipelines with external versions refuse late events. It
   * decreases if an id is created again after its tombstone has expired.
   */
  private static JobWriter.Write createVersionedWrite(String id, WriteAction action, long version) {
    return new JobWriter.Write(id, action, new WriteCondition.CopiedVersion(version));
  }
}
