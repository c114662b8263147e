package com.kavra.search.benchmark.node;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import com.kavra.search.benchmark.check.Check;
import com.kavra.search.benchmark.check.ExpectedState;
import com.kavra.search.benchmark.check.Probe;
import com.kavra.search.benchmark.engine.EmbeddedShard;
import com.kavra.search.benchmark.workload.Update;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.ItemResult;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Sends the write batches of one coordinator's session, and reports every outcome to the {@link
 * ExpectedState}. Only a refusal for lack of leadership is retried. Confined to the I/O thread of
 * its transport.
 */
final class BatchSender {
  /**
   * A probe follows the acknowledgement of one batch in {@code PROBE_PERIOD}, and of each batch of
   * the first period, so that a short run on a slow node also checks read-after-write.
   */
  private static final int PROBE_PERIOD = 32;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private final TrafficContext context;
  private final ExpectedState state;
  private final Transport transport;
  private final SubRequestSender searches;
  private final UpdateGenerator generator;
  private final int partitionCount;
  private final long sessionId;
  private final SortedSet<Long> outstandingNumbers = new TreeSet<>();
  private long nextSequenceNumber;

  /** Blocks until the session is open. */
  BatchSender(TrafficContext context, Transport transport, SubRequestSender searches, long seed) {
    this.context = context;
    this.transport = transport;
    this.searches = searches;
    state = context.state();
    generator = new UpdateGenerator(state.getListings(), UpdateMix.MARKETPLACE, seed, state);
    partitionCount = EmbeddedShard.countPartitions(state.getListings());
    CommandResult result =
        sendToLeader(
                ShardMessages.COMMAND,
                new ShardMessages.CommandRequest(getShardId(), new ShardCommand.OpenSession()))
            .join();
    sessionId = ((CommandResult.SessionOpened) result).sessionId();
  }

  void sendBatch(int updateCount, long arrivalNanos) {
    List<Update> updates = new ArrayList<>(updateCount);
    BinaryWriter writer = new BinaryWriter();
    boolean hasColumnUpdate = false;
    while (updates.size() < updateCount) {
      Update update = generator.generateUpdate();
      state.recordSent(update);
      updates.add(update);
      WriteOperation operation = EmbeddedShard.createOperation(update);
      hasColumnUpdate |= operation.isColumnUpdate();
      writer.writeVarInt(
          EmbeddedShard.computePartition(operation.id(), partitionCount).toOrdinal());
      WriteOperation.CODEC.write(writer, operation);
    }
    long sequenceNumber = nextSequenceNumber++;
    outstandingNumbers.add(sequenceNumber);
    WriteBatch batch =
        new WriteBatch(
            sessionId,
            sequenceNumber,
            outstandingNumbers.getFirst(),
            context.shard().getIndex().schema().epoch(),
            hasColumnUpdate,
            updateCount,
            writer.toByteArray());
    sendToLeader(ShardMessages.WRITE, new ShardMessages.WriteBatchRequest(getShardId(), batch))
        .thenApply(result -> decodeOutcomes(result, updateCount))
        .whenComplete(
            (outcomes, failure) -> {
              outstandingNumbers.remove(sequenceNumber);
              if (failure != null) {
                updates.forEach(
                    update -> recordFailure(update, failure, /* mayHaveApplied= */ true));
                return;
              }
              Streams.forEachPair(
                  updates.stream(),
                  outcomes.stream(),
                  (update, outcome) -> recordOutcome(update, outcome, arrivalNanos));
              if ((sequenceNumber < PROBE_PERIOD || sequenceNumber % PROBE_PERIOD == 0)
                  && outcomes.getLast() instanceof OperationOutcome.Success) {
                sendProbe(updates.getLast());
              }
            });
  }

  private static List<OperationOutcome> decodeOutcomes(BatchResult result, int updateCount) {
    checkState(result.status() == BatchResult.Status.APPLIED, "batch status %s", result.status());
    BinaryReader reader = new BinaryReader(result.encodedResults());
    return Stream.generate(() -> ((ItemResult.Finished) ItemResult.CODEC.read(reader)).outcome())
        .limit(updateCount)
        .toList();
  }

  private void recordOutcome(Update update, OperationOutcome outcome, long arrivalNanos) {
    if (outcome instanceof OperationOutcome.Failure(KavraException error)
        && error.getType() != ErrorType.DOCUMENT_MISSING) {
      recordFailure(update, error, /* mayHaveApplied= */ false);
      return;
    }
    context.recorder().recordDuration(Stage.WRITE, System.nanoTime() - arrivalNanos);
    if (outcome instanceof OperationOutcome.Success success
        && success.result() != WriteResult.NOT_FOUND) {
      state.recordAcknowledged(update, Math.toIntExact(success.version()));
    } else {
      context
          .checks()
          .recordCheck(
              Check.WRITE_RESULT,
              state.recordNotFound(update),
              () -> "a write did not find the live listing " + update.getId());
    }
  }

  private void recordFailure(Update update, Throwable failure, boolean mayHaveApplied) {
    state.recordFailed(update, mayHaveApplied);
    context.recorder().recordFailure("write", failure);
  }

  private void sendProbe(Update update) {
    if (update instanceof Update.Delete) {
      searches.sendProbe(Probe.expectDeleted(update.number()), () -> true);
    } else {
      state
          .findQuietRow(state.getListings().getRow(update.number()))
          .ifPresent(
              row ->
                  searches.sendProbe(
                      Probe.expectListing(row.listing()), () -> state.isUnchanged(row)));
    }
  }

  private <Q, R> CompletableFuture<R> sendToLeader(MessageType<Q, LeaderReply<R>> type, Q request) {
    return sendUntilNodeLeads(type, request, System.nanoTime() + TIMEOUT.toNanos())
        .thenApply(
            reply ->
                switch (reply) {
                  case LeaderReply.Accepted<R>(R value) -> value;
                  case LeaderReply.Failed<R> failed ->
                      throw new KavraException(ErrorType.UNAVAILABLE, failed.message());
                });
  }

  /** A node that has stalled gets its leadership back from {@link ShardVoters}. */
  private <Q, R> CompletableFuture<LeaderReply<R>> sendUntilNodeLeads(
      MessageType<Q, LeaderReply<R>> type, Q request, long deadlineNanos) {
    return transport
        .send(context.shard().getNode().id(), type, request, TIMEOUT)
        .thenCompose(
            reply ->
                reply instanceof LeaderReply.Failed<R> failed
                        && failed.reason() == LeaderReply.Reason.NOT_LEADER
                        && System.nanoTime() - deadlineNanos < 0
                    ? completedFuture(reply)
                        .thenComposeAsync(
                            _ -> sendUntilNodeLeads(type, request, deadlineNanos), RETRY_EXECUTOR)
                    : completedFuture(reply));
  }

  private ShardId getShardId() {
    return context.shard().getTarget().shardId();
  }
}
