package com.kavra.search.cluster.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobCursor;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.model.job.JobPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * The work of {@code _update_by_query}, {@code _delete_by_query} and {@code _reindex}: reads the
 * matches in id order, and writes each once. Confined to the job executor.
 */
final class QueryJob {
  private static final List<JobCounter> PROCESSED_COUNTERS =
      List.of(JobCounter.CREATED, JobCounter.UPDATED, JobCounter.DELETED, JobCounter.NOOPS);

  private final JobAttempt attempt;
  private final JobContext context;
  private final JobPlan plan;
  private final WriteFactory writeFactory;

  /**
   * What earlier attempts have written after the cursor. Each is counted when the cursor passes it,
   * so that a checkpoint and the later receipts never overlap.
   */
  private final Map<String, WriteResult> earlierResults = new HashMap<>();

  QueryJob(JobAttempt attempt) {
    this.attempt = attempt;
    context = attempt.context;
    plan = attempt.plan;
    writeFactory = WriteFactory.forAction(plan.request().action());
  }

  CompletableFuture<Void> processSources() {
    // Also a cancelled job must fence the earlier attempts, and count their writes.
    return (attempt.isRegistered() && !hasReadAllSources()
            ? collectReceipts()
            : CompletableFuture.allOf())
        .thenCompose(
            _ ->
                context.repeatUntil(() -> hasReadAllSources() || shouldStop(), this::processSource))
        .whenCompleteAsync((_, _) -> countEarlierResults(_ -> true), context.executor());
  }

  CompletableFuture<Void> processRemote(RemoteSource source) {
    JobWriter writer = createWriter();
    AtomicBoolean isExhausted = new AtomicBoolean();
    return context.repeatUntil(
        () -> isExhausted.get() || shouldStop(),
        () -> {
          long startNanos = attempt.getNanos();
          return context
              .callWithAccount(account -> attempt.readWithRetries(account, source::readPage))
              .thenCompose(
                  page ->
                      writeRemotePage(page, writer)
                          .thenCompose(
                              _ -> {
                                isExhausted.set(page.isEmpty());
                                return attempt.finishBatch(
                                    startNanos, Lists.transform(page, FetchedDocument::id));
                              }));
        });
  }

  /**
   * Each batch is a stage, because the remote order is unknown. A stage writes an id once, so the
   * documents of several remote indices that share an id go into successive batches.
   */
  private CompletableFuture<Void> writeRemotePage(List<FetchedDocument> page, JobWriter writer) {
    Multiset<String> seenIds = HashMultiset.create();
    Deque<List<FetchedDocument>> batches =
        new ArrayDeque<>(
            Multimaps.asMap(Multimaps.index(page, document -> seenIds.add(document.id(), 1)))
                .values());
    return context.repeatUntil(
        batches::isEmpty,
        () ->
            writePage(batches.remove(), writer)
                .thenRun(() -> attempt.cursor = new JobCursor(attempt.cursor.stage() + 1, null)));
  }

  private CompletableFuture<Void> collectReceipts() {
    return createWriter()
        .openShards()
        .thenAccept(
            shards ->
                shards.stream()
                    .filter(shard -> shard.stage() == attempt.cursor.stage())
                    .flatMap(shard -> shard.receipts().stream())
                    .filter(receipt -> !attempt.cursor.hasPassed(receipt.id()))
                    .forEach(receipt -> earlierResults.put(receipt.id(), receipt.result())));
  }

  private CompletableFuture<Void> processSource() {
    int stage = attempt.cursor.stage();
    JobWriter writer = createWriter();
    // A write of the next stage makes its shard drop the receipts of this one.
    return context
        .repeatUntil(
            () -> attempt.cursor.stage() > stage || shouldStop(), () -> processPage(writer))
        .thenCompose(
            _ ->
                attempt.isRegistered() && !hasReadAllSources() && !shouldStop()
                    ? attempt.storeCheckpoint()
                    : completedFuture(null));
  }

  private CompletableFuture<Void> processPage(JobWriter writer) {
    long startNanos = attempt.getNanos();
    JobCursor start = attempt.cursor;
    JobIndex source = plan.sources().get(start.stage());
    return context
        .callWithAccount(
            account ->
                attempt
                    .readWithRetries(
                        account,
                        () ->
                            attempt.scanner.readPage(
                                source,
                                start,
                                attempt.getBatchSize(),
                                attempt.isRegistered(),
                                account))
                    .thenCompose(
                        page ->
                            writePage(page, writer)
                                .thenApply(_ -> page.stream().map(FetchedDocument::id).toList())))
        .thenCompose(
            ids -> {
              boolean isLastPage = ids.size() < attempt.getBatchSize();
              attempt.cursor =
                  isLastPage
                      ? new JobCursor(start.stage() + 1, null)
                      : new JobCursor(start.stage(), ids.getLast());
              countEarlierResults(id -> isLastPage || attempt.cursor.hasPassed(id));
              return hasReadAllSources() || shouldStop()
                  ? completedFuture(null)
                  : attempt.finishBatch(startNanos, ids);
            });
  }

  /** A conflict does not count towards {@code max_docs}, so a page can need several batches. */
  private CompletableFuture<Void> writePage(List<FetchedDocument> page, JobWriter writer) {
    Deque<FetchedDocument> remaining = new ArrayDeque<>(page);
    remaining.removeIf(document -> earlierResults.containsKey(document.id()));
    return context.repeatUntil(
        () -> remaining.isEmpty() || shouldStop(),
        () -> {
          attempt.incrementCount(JobCounter.BATCHES);
          List<JobWriter.Write> writes = new ArrayList<>();
          for (long count = Math.min(remaining.size(), computeRemainingCount());
              count > 0;
              count--) {
            addWrite(remaining.remove(), writer.getIndex(), writes);
          }
          return writer.writeAll(
              writes,
              /* isBatchWork= */ true,
              (write, outcome) -> recordOutcome(writer.getIndex(), write.id(), outcome));
        });
  }

  private void addWrite(FetchedDocument document, JobIndex index, List<JobWriter.Write> writes) {
    try {
      JobWriter.Write write = writeFactory.createWrite(document);
      if (write == null) {
        attempt.incrementCount(JobCounter.NOOPS);
      } else {
        writes.add(write);
      }
    } catch (KavraException e) {
      attempt.addFailure(index, document.id(), e);
    }
  }

  private void recordOutcome(JobIndex index, String id, WriteOutcome outcome) {
    switch (outcome) {
      case WriteOutcome.Success success ->
          attempt.incrementCount(JobCounter.fromResult(success.result()));
      case WriteOutcome.Failure(KavraException error)
          when error.getType() == ErrorType.VERSION_CONFLICT
              || error.getType() == ErrorType.DOCUMENT_MISSING -> {
        attempt.incrementCount(JobCounter.VERSION_CONFLICTS);
        if (!plan.request().proceedsAfterConflicts()) {
          attempt.addFailure(
              index, id, new KavraException(ErrorType.VERSION_CONFLICT, error.getMessage()));
        }
      }
      case WriteOutcome.Failure(KavraException error) -> attempt.addFailure(index, id, error);
    }
  }

  private void countEarlierResults(Predicate<String> isPassed) {
    Map<String, WriteResult> passed = Maps.filterKeys(earlierResults, isPassed::test);
    passed.values().forEach(result -> attempt.incrementCount(JobCounter.fromResult(result)));
    passed.clear();
  }

  private JobWriter createWriter() {
    return new JobWriter(
        attempt,
        plan.destination() != null
            ? plan.destination()
            : plan.sources().get(attempt.cursor.stage()));
  }

  private long computeRemainingCount() {
    return plan.request().maxDocumentCount()
        - earlierResults.size()
        - PROCESSED_COUNTERS.stream().mapToLong(attempt::getCount).sum();
  }

  private boolean hasReadAllSources() {
    return attempt.cursor.stage() >= plan.sources().size();
  }

  private boolean shouldStop() {
    return attempt.shouldStop() || computeRemainingCount() <= 0;
  }
}
