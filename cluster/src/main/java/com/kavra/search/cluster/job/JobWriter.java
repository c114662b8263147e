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
 * The writes of one attempt to one index. If they carry a {@link JobTag}, shards refuse them once a
 * later attempt has begun. Confined to the job executor.
 */
final class JobWriter {
  /** The write coordinator admits a request of this size on the smallest heap. */
  static final int MAX_IN_FLIGHT_BYTES = 2 << 20;

  /** Below the size from which the write coordinator paces any request. */
  private static final int MAX_ORDINARY_REQUEST_BYTES = 96 << 10;

  private static final int WRITE_OVERHEAD_BYTES = 256;

  /** A write that lacks its index and tag. */
  record Write(String id, WriteAction action, WriteCondition condition) {
    long getSizeBytes() {
      return WRITE_OVERHEAD_BYTES
          + switch (action) {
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

  private boolean areShardsOpen;

  /** Whether a write has had an unknown outcome, and so may still reach its shard. */
  private boolean hasUncertainWrite;

  /** The writes of one request that have no final outcome yet. */
  private static final class Request {
    final boolean isBatchWork;
    final BiConsumer<Write, WriteOutcome> listener;
    final RetryPolicy policy;
    final Set<String> uncertainIds = new HashSet<>();
    List<Write> writes = new ArrayList<>();

    Request(boolean isBatchWork, BiConsumer<Write, WriteOutcome> listener, RetryPolicy policy) {
      this.isBatchWork = isBatchWork;
      this.listener = listener;
      this.policy = policy;
    }
  }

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
    return openShards(new RetryPolicy(attempt));
  }

  /**
   * Like {@link #openShards()}, but a cancellation does not end the wait of a resumed job. Until
   * the shards have answered, an earlier attempt can write.
   */
  CompletableFuture<List<JobReceipts>> fenceEarlierAttempts() {
    return openShards(
        new RetryPolicy(attempt, /* isCancellable= */ attempt.getJob().state().attempt() == 1));
  }

  /** A shard that has evicted an ended job admits it again, so the map must confirm the attempt. */
  private CompletableFuture<List<JobReceipts>> openShards(RetryPolicy policy) {
    ShardCommand.OpenJob command =
        new ShardCommand.OpenJob(attempt.getJob().id(), attempt.getJob().state().attempt());
    attempt.hasOpenedShards = true;
    return policy
        .callWithRetries(
            () ->
                attempt
                    .confirmCurrent()
                    .thenCompose(
                        _ -> sendToShards(context, context.mapSource().getMap(), index, command))
                    .thenComposeAsync(
                        results -> attempt.confirmCurrent().thenApply(_ -> results),
                        context.executor()),
            () -> {})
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

  /**
   * Passes the final outcome of each of {@code writes}, whose ids differ, to {@code listener}.
   * Ordinary writes go in several small requests at a time.
   */
  CompletableFuture<Void> writeAll(
      List<Write> writes, boolean isBatchWork, BiConsumer<Write, WriteOutcome> listener) {
    Deque<Write> remaining = new ArrayDeque<>(writes);
    int maxRequestBytes = isBatchWork ? MAX_IN_FLIGHT_BYTES : MAX_ORDINARY_REQUEST_BYTES;
    return context.repeatUntil(
        remaining::isEmpty,
        () -> {
          List<Request> requests = new ArrayList<>();
          for (long byteCount = 0; byteCount < MAX_IN_FLIGHT_BYTES && !remaining.isEmpty(); ) {
            Request request = new Request(isBatchWork, listener, new RetryPolicy(attempt));
            for (long endByteCount = byteCount + maxRequestBytes;
                byteCount < endByteCount && !remaining.isEmpty(); ) {
              request.writes.add(remaining.remove());
              byteCount += request.writes.getLast().getSizeBytes();
            }
            requests.add(request);
          }
          return ensureShardsOpen()
              .thenCompose(
                  _ ->
                      CompletableFuture.allOf(
                          requests.stream()
                              .map(this::sendWithRetries)
                              .toArray(CompletableFuture<?>[]::new)));
        });
  }

  private CompletableFuture<?> ensureShardsOpen() {
    return attempt.isTagged() && !areShardsOpen ? openShards() : completedFuture(null);
  }

  private CompletableFuture<Void> sendWithRetries(Request request) {
    Duration timeout = Duration.ofMillis(attempt.plan.request().timeoutMillis());
    return ensureShardsOpen()
        .thenCompose(
            _ -> {
              attempt.checkCurrent();
              List<WriteRequest> requests = createRequests(request.writes);
              boolean isPaced = attempt.isRegistered() && request.isBatchWork;
              return context
                  .writeExecutor()
                  .submit(() -> context.writer().write(requests, timeout, isPaced));
            })
        .thenComposeAsync(outcomes -> handleOutcomes(request, outcomes), context.executor());
  }

  private CompletableFuture<Void> handleOutcomes(Request request, List<WriteOutcome> outcomes) {
    List<Write> repeated = new ArrayList<>();
    for (int i = 0; i < outcomes.size(); i++) {
      Write write = request.writes.get(i);
      if (outcomes.get(i) instanceof WriteOutcome.Failure(KavraException error)
          && prepareRetry(error, request.policy)) {
        repeated.add(write);
        if (error.getType() == ErrorType.WRITE_OUTCOME_UNKNOWN) {
          request.uncertainIds.add(write.id());
        }
      } else {
        request.listener.accept(
            write,
            request.uncertainIds.contains(write.id())
                ? resolveRepeatedOutcome(outcomes.get(i))
                : outcomes.get(i));
      }
    }
    if (repeated.isEmpty()) {
      return completedFuture(null);
    }
    if (!areShardsOpen && hasUncertainWrite && attempt.isRegistered() && !attempt.plan.isRemote()) {
      // Opening a shard that has evicted the job would admit that write before the confirmation.
      throw new KavraException(
          ErrorType.JOB_SUPERSEDED, "a shard has not opened this attempt of the task");
    }
    request.writes = repeated;
    attempt.incrementCount(JobCounter.BULK_RETRIES);
    return request
        .policy
        .awaitBackoff()
        .thenCompose(
            _ ->
                areShardsOpen || !attempt.isTagged()
                    ? completedFuture(null)
                    : context.mapSource().refreshMap())
        .thenComposeAsync(_ -> sendWithRetries(request), context.executor());
  }

  /**
   * The refusal of a repeated write says nothing of the earlier one. A conflict and a missing
   * document follow the shard's check for a receipt.
   */
  private static WriteOutcome resolveRepeatedOutcome(WriteOutcome outcome) {
    return outcome instanceof WriteOutcome.Failure(KavraException error) && !isConflict(error)
        ? new WriteOutcome.Failure(
            new KavraException(ErrorType.WRITE_OUTCOME_UNKNOWN, error.getMessage()))
        : outcome;
  }

  /** Returns whether another client has changed or deleted the document. */
  static boolean isConflict(KavraException error) {
    return error.getType() == ErrorType.VERSION_CONFLICT
        || error.getType() == ErrorType.DOCUMENT_MISSING;
  }

  /** Returns whether a write that has failed with {@code error} is sent again. */
  private boolean prepareRetry(KavraException error, RetryPolicy policy) {
    return switch (error.getType()) {
      case JOB_SUPERSEDED -> {
        // The shard may be newer than the attempt.
        areShardsOpen = false;
        yield policy.allowsRetry(ErrorType.BUSY);
      }
      case WRITE_OUTCOME_UNKNOWN -> {
        if (!needsReceipts) {
          // It could still apply, after a newer write of this attempt.
          throw new KavraException(ErrorType.JOB_SUPERSEDED, error.getMessage());
        }
        hasUncertainWrite = true;
        yield policy.allowsRetry(ErrorType.UNAVAILABLE);
      }
      default -> policy.allowsRetry(error.getType());
    };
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
                    attempt.isTagged()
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
