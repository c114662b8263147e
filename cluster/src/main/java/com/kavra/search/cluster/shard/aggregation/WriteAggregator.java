package com.kavra.search.cluster.shard.aggregation;

import com.kavra.search.cluster.shard.protocol.AggregationMessages;
import com.kavra.search.cluster.shard.protocol.AggregationMessages.AggregatorResponse;
import com.kavra.search.cluster.shard.protocol.AggregationMessages.BatchReply;
import com.kavra.search.cluster.shard.protocol.AggregationMessages.RoutedBatch;
import com.kavra.search.cluster.shard.protocol.AggregationMessages.ShardBatches;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Collects the batches of many coordinators, and sends each leader one message in each tick.
 *
 * <p>A batch is forwarded unchanged and at most once, and its reply says whether the leader may
 * have received it. So retries and refusals (I3, I4) work as on a direct route, and an aggregator
 * has no state that a crash could lose.
 *
 * <p>Ticks are aligned to the wall clock. All batches of a bulk request then leave in the same
 * tick, and those of all aggregators share a log entry. Only the latency depends on that.
 * Thread-safe.
 */
public final class WriteAggregator {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(10);

  /** Short, because a coordinator's batches for other shards wait for the same response. */
  static final Duration LEADER_TIMEOUT = Duration.ofMillis(400);

  private static final long MAX_PENDING_BYTES = Runtime.getRuntime().maxMemory() / 128;

  /** The futures, records and reply of a pending batch. */
  private static final int BATCH_OVERHEAD_BYTES = 256;

  private static final BatchReply FULL_REFUSAL =
      new BatchReply(
          new LeaderReply.Failed<>(LeaderReply.Reason.QUEUE_FULL, "the aggregator's queue is full"),
          /* isAggregationAdvised= */ false);

  private record Destination(NodeId leader, ShardId shardId) {}

  private record QueuedBatch(WriteBatch batch, CompletableFuture<BatchReply> reply) {}

  private final Transport transport;
  private final SerialExecutor timerExecutor;
  private final HeapAccount queueAccount;
  private final AtomicLong pendingBytes = new AtomicLong();

  // Guarded by this.
  private Map<Destination, List<QueuedBatch>> queues = new LinkedHashMap<>();

  private WriteAggregator(
      Transport transport, SerialExecutor timerExecutor, HeapAccount queueAccount) {
    this.transport = transport;
    this.timerExecutor = timerExecutor;
    this.queueAccount = queueAccount;
  }

  /** Registers the message handler. */
  public static void start(
      Transport transport, SerialExecutor timerExecutor, HeapAccount queueAccount) {
    WriteAggregator aggregator = new WriteAggregator(transport, timerExecutor, queueAccount);
    transport.register(
        AggregationMessages.AGGREGATE, (_, batches) -> aggregator.forwardBatches(batches));
  }

  private CompletableFuture<AggregatorResponse> forwardBatches(List<RoutedBatch> batches) {
    if (pendingBytes.get() >= MAX_PENDING_BYTES) {
      return CompletableFuture.completedFuture(
          new AggregatorResponse(
              /* serviceNanos= */ 0, Collections.nCopies(batches.size(), FULL_REFUSAL)));
    }
    long arrivalNanos = timerExecutor.getMonotonicNanos();
    long sizeBytes =
        batches.stream()
            .mapToLong(routed -> routed.request().batch().getSizeBytes() + BATCH_OVERHEAD_BYTES)
            .sum();
    addPendingBytes(sizeBytes);
    List<CompletableFuture<BatchReply>> replies = enqueueBatches(batches);
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              addPendingBytes(-sizeBytes);
              return new AggregatorResponse(
                  timerExecutor.getMonotonicNanos() - arrivalNanos,
                  replies.stream().map(CompletableFuture::resultNow).toList());
            });
  }

  private void addPendingBytes(long byteCount) {
    pendingBytes.addAndGet(byteCount);
    queueAccount.addBytes(byteCount);
  }

  private synchronized List<CompletableFuture<BatchReply>> enqueueBatches(
      List<RoutedBatch> batches) {
    if (queues.isEmpty()) {
      long tickMillis = TICK_INTERVAL.toMillis();
      timerExecutor.schedule(
          Duration.ofMillis(tickMillis - Math.floorMod(timerExecutor.getEpochMillis(), tickMillis)),
          this::flushQueues);
    }
    List<CompletableFuture<BatchReply>> replies = new ArrayList<>(batches.size());
    for (RoutedBatch routed : batches) {
      CompletableFuture<BatchReply> reply = new CompletableFuture<>();
      queues
          .computeIfAbsent(
              new Destination(routed.leader(), routed.request().shardId()), _ -> new ArrayList<>())
          .add(new QueuedBatch(routed.request().batch(), reply));
      replies.add(reply);
    }
    return replies;
  }

  private void flushQueues() {
    Map<Destination, List<QueuedBatch>> fullQueues;
    synchronized (this) {
      fullQueues = queues;
      queues = new LinkedHashMap<>();
    }
    fullQueues.forEach(this::sendBatches);
  }

  private void sendBatches(Destination destination, List<QueuedBatch> queue) {
    ShardBatches request =
        new ShardBatches(destination.shardId, queue.stream().map(QueuedBatch::batch).toList());
    var _ =
        transport
            .send(destination.leader, AggregationMessages.WRITE_BATCHES, request, LEADER_TIMEOUT)
            .exceptionally(
                failure -> Collections.nCopies(queue.size(), BatchReply.fromFailure(failure)))
            .thenAccept(
                replies -> {
                  for (int i = 0; i < queue.size(); i++) {
                    queue.get(i).reply.complete(replies.get(i));
                  }
                });
  }
}
