package com.kavra.search.cluster.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.JobReceipts;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.model.document.JobTag;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobCursor;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.model.job.JobPlan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The writes of one attempt to one index. Those of a registered job carry a {@link JobTag}, so
 * shards refuse them once a later attempt has begun. Confined to the job executor.
 */
final class JobWriter {
  /** The write coordinator admits a request of this size on the smallest heap. */
  private static final int MAX_BATCH_REQUEST_BYTES = 2 << 20;

  /** Below the size from which the write coordinator paces any request. */
  private static final int MAX_ORDINARY_REQUEST_BYTES = 96 << 10;

  private static final int WRITE_OVERHEAD_BYTES = 256;

  /** A write that lacks its index and tag. */
  record Write(String id, WriteAction action, WriteCondition condition) {
    long getSizeBytes() {
      return switch (action) {
        case WriteAction.Index index -> index.source().length;
        case WriteAction.Create create -> create.source().length;
        case WriteAction.ScriptedUpdate update ->
            (long) update.program().length + update.params().length;
        case WriteAction.Update _, WriteAction.Delete _ -> 0;
      };
    }
  }

  private final JobAttempt attempt;
  private final JobContext context;
  private final JobIndex index;

  /** A live reindex writes an id again whenever its source changes. */
  private final boolean needsReceipts;

  /** The ids of the current request that have had an unknown outcome. */
  private final Set<String> uncertainIds = new HashSet<>();

  private boolean areShardsOpen;

  JobWriter(JobAttempt attempt, JobIndex index) {
    this.attempt = attempt;
    this.index = index;
    context = attempt.context;
    needsReceipts = !(attempt.plan.request().action() instanceof JobAction.Replace);
  }

  /**
   * Makes the shards of {@code plan} refuse the job's writes and drop its receipts, without
   * waiting.
   */
  static void closeShards(JobContext context, long jobId, JobPlan plan) {
    Stream.concat(plan.sources().stream(), Stream.ofNullable(plan.destination()))
        .forEach(
            index -> {
              var _ =
                  sendToShards(
                      context,
                      context.mapSource().getMap(),
                      index,
                      new ShardCommand.OpenJob(jobId, JobReceipts.ENDED));
            });
  }

  JobIndex getIndex() {
    return index;
  }

  /**
   * Admits this attempt on every shard, and returns what each knows of the job. Every write to the
   * index that was committed before the call is then quorum-applied.
   */
  CompletableFuture<List<JobReceipts>> openShards() {
    ShardCommand.OpenJob command =
        new ShardCommand.OpenJob(attempt.getJob().id(), attempt.getJob().state().attempt());
    return attempt
        .callWithRetries(
            () ->
                context
                    .mapSource()
                    .confirmLatestMap()
                    .thenCompose(map -> sendToShards(context, map, index, command)))
        .thenApply(
            results -> {
              if (results.stream().anyMatch(result -> result.attempt() != command.attempt())) {
                // The controller stores this error only if a recovery has lost the later attempt.
                throw new KavraException(
                    ErrorType.VERSION_CONFLICT, "a shard has seen a later attempt of the task");
              }
              areShardsOpen = true;
              return results;
            });
  }

  /** Passes the final outcome of each of {@code writes} to {@code listener}. */
  CompletableFuture<Void> writeAll(
      List<Write> writes, boolean isBatchWork, BiConsumer<Write, WriteOutcome> listener) {
    Deque<Write> remaining = new ArrayDeque<>(writes);
    int maxRequestBytes = isBatchWork ? MAX_BATCH_REQUEST_BYTES : MAX_ORDINARY_REQUEST_BYTES;
    return context.repeatUntil(
        remaining::isEmpty,
        () -> {
          List<Write> request = new ArrayList<>();
          for (long byteCount = 0; byteCount < maxRequestBytes && !remaining.isEmpty(); ) {
            request.add(remaining.remove());
            byteCount += WRITE_OVERHEAD_BYTES + request.getLast().getSizeBytes();
          }
          uncertainIds.clear();
          return sendWithRetries(request, isBatchWork, listener, new RetryPolicy(attempt));
        });
  }

  private CompletableFuture<Void> sendWithRetries(
      List<Write> writes,
      boolean isBatchWork,
      BiConsumer<Write, WriteOutcome> listener,
      RetryPolicy policy) {
    attempt.checkCurrent();
    Duration timeout = Duration.ofMillis(attempt.plan.request().timeoutMillis());
    return (attempt.isRegistered() && !areShardsOpen ? openShards() : CompletableFuture.allOf())
        .thenCompose(
            _ ->
                context
                    .writer()
                    .write(createRequests(writes), timeout, attempt.isRegistered() && isBatchWork))
        .thenComposeAsync(
            outcomes -> {
              List<Write> repeated = new ArrayList<>();
              for (int i = 0; i < writes.size(); i++) {
                if (outcomes.get(i) instanceof WriteOutcome.Failure(KavraException error)
                    && prepareRetry(error, policy)) {
                  repeated.add(writes.get(i));
                  if (error.getType() == ErrorType.WRITE_OUTCOME_UNKNOWN) {
                    uncertainIds.add(writes.get(i).id());
                  }
                } else {
                  listener.accept(writes.get(i), resolveOutcome(writes.get(i), outcomes.get(i)));
                }
              }
              if (repeated.isEmpty()) {
                return completedFuture(null);
              }
              attempt.incrementCount(JobCounter.BULK_RETRIES);
              return policy
                  .awaitBackoff()
                  .thenCompose(_ -> sendWithRetries(repeated, isBatchWork, listener, policy));
            },
            context.executor());
  }

  /**
   * The refusal of a repeated write says nothing of the earlier one. A conflict follows the shard's
   * check for a receipt.
   */
  private WriteOutcome resolveOutcome(Write write, WriteOutcome outcome) {
    return outcome instanceof WriteOutcome.Failure(KavraException error)
            && error.getType() != ErrorType.VERSION_CONFLICT
            && uncertainIds.contains(write.id())
        ? new WriteOutcome.Failure(
            new KavraException(ErrorType.WRITE_OUTCOME_UNKNOWN, error.getMessage()))
        : outcome;
  }

  /** Returns whether a write that has failed with {@code error} is sent again. */
  private boolean prepareRetry(KavraException error, RetryPolicy policy) {
    switch (error.getType()) {
      case JOB_SUPERSEDED -> areShardsOpen = false;
      case WRITE_OUTCOME_UNKNOWN -> {
        if (!needsReceipts) {
          // It could still apply, after a newer write of this attempt.
          throw new KavraException(ErrorType.JOB_SUPERSEDED, error.getMessage());
        }
      }
      default -> {
        return policy.allowsRetry(error.getType());
      }
    }
    return policy.allowsRetry(ErrorType.UNAVAILABLE);
  }

  private List<WriteRequest> createRequests(List<Write> writes) {
    Job job = attempt.getJob();
    JobCursor watermark = attempt.getWatermark();
    JobTag tag =
        new JobTag(
            job.id(),
            job.state().attempt(),
            watermark.stage(),
            watermark.computeMinOrderValue(),
            needsReceipts);
    return writes.stream()
        .map(
            write ->
                new WriteRequest(
                    index.name(),
                    write.id(),
                    write.action(),
                    attempt.isRegistered()
                        ? new WriteCondition.InJob(tag, write.condition())
                        : write.condition(),
                    index.id()))
        .toList();
  }

  private static CompletableFuture<List<JobReceipts>> sendToShards(
      JobContext context, ClusterMap map, JobIndex index, ShardCommand.OpenJob command) {
    return Futures.collectAll(
        map.getShards(index.id()).stream()
            .filter(shard -> shard.state() != ShardState.CREATING)
            .map(
                shard ->
                    context
                        .shardClient()
                        .execute(ShardLocation.of(shard), command, CommandResult.JobOpened.class)
                        .thenApply(CommandResult.JobOpened::job))
            .toList());
  }
}
