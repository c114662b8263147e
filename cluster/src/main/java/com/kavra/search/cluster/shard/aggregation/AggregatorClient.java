package com.kavra.search.cluster.shard.aggregation;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.shard.protocol.AggregationMessages;
import com.kavra.search.cluster.shard.protocol.AggregationMessages.AggregatorResponse;
import com.kavra.search.cluster.shard.protocol.AggregationMessages.BatchReply;
import com.kavra.search.cluster.shard.protocol.AggregationMessages.RoutedBatch;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * On a coordinator, sends batches through a {@link WriteAggregator} while their leaders advise it.
 * After any failure of such a route, the shard's batches go directly for a while. Thread-safe.
 */
public final class AggregatorClient {
  private static final Duration TIMEOUT = WriteAggregator.LEADER_TIMEOUT.plusMillis(200);
  private static final long ADVICE_VALIDITY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long DIRECT_PERIOD_NANOS = Duration.ofSeconds(3).toNanos();

  /** With fewer batches in each request, an aggregator would receive more than a leader did. */
  private static final int MIN_BATCH_COUNT = 3;

  private static final int MAX_BATCH_COUNT = 32;

  private record QueuedBatch(
      RoutedBatch routed,
      Duration directTimeout,
      CompletableFuture<LeaderReply<BatchResult>> reply) {}

  private final Transport transport;
  private final ClusterMapSource mapSource;
  private final SerialExecutor timerExecutor;
  private final int minBatchCount;

  // Guarded by this.
  private final AggregatorSelector selector;
  private final Map<ShardId, Long> adviceEndNanosByShard = new HashMap<>();
  private final Map<ShardId, Long> directEndNanosByShard = new HashMap<>();
  private Map<NodeId, List<QueuedBatch>> queuesByAggregator = new LinkedHashMap<>();

  /** Registers the message handler. */
  public AggregatorClient(
      Transport transport,
      ClusterMapSource mapSource,
      SerialExecutor timerExecutor,
      AggregationMode mode) {
    this.transport = transport;
    this.mapSource = mapSource;
    this.timerExecutor = timerExecutor;
    minBatchCount = mode == AggregationMode.ALWAYS ? 1 : MIN_BATCH_COUNT;
    selector = new AggregatorSelector(transport.getLocalNodeId());
    transport.registerOneWay(
        AggregationMessages.ADVISE_AGGREGATION, (_, shardId) -> recordAdvice(shardId));
    mapSource.addListener(this::removeDeletedShards);
  }

  /**
   * Makes one attempt to apply a batch, or returns null if the caller should send it directly. The
   * future never fails.
   *
   * @param directTimeout applies if too few batches share the aggregator, so that none is used
   * @param flushExecutor sends the batches that its earlier tasks have passed to this method
   */
  public synchronized @Nullable CompletableFuture<LeaderReply<BatchResult>> trySendBatch(
      RoutedBatch routed, Duration directTimeout, Executor flushExecutor) {
    ShardId shardId = routed.request().shardId();
    long nowNanos = timerExecutor.getMonotonicNanos();
    if (nowNanos - adviceEndNanosByShard.getOrDefault(shardId, nowNanos) >= 0
        || nowNanos - directEndNanosByShard.getOrDefault(shardId, nowNanos) < 0
        || routed.request().batch().getSizeBytes() > AggregationMessages.MAX_BATCH_BYTES) {
      return null;
    }
    NodeId aggregator = selector.selectAggregator(mapSource.getMap(), shardId, nowNanos);
    if (aggregator == null) {
      return null;
    }
    if (queuesByAggregator.isEmpty()) {
      flushExecutor.execute(this::flushQueues);
    }
    QueuedBatch queued = new QueuedBatch(routed, directTimeout, new CompletableFuture<>());
    queuesByAggregator.computeIfAbsent(aggregator, _ -> new ArrayList<>()).add(queued);
    return queued.reply;
  }

  private synchronized void recordAdvice(ShardId shardId) {
    adviceEndNanosByShard.put(shardId, timerExecutor.getMonotonicNanos() + ADVICE_VALIDITY_NANOS);
  }

  private synchronized void removeDeletedShards(ClusterMap map) {
    adviceEndNanosByShard.keySet().removeIf(map::isShardDeleted);
    directEndNanosByShard.keySet().removeIf(map::isShardDeleted);
  }

  private void flushQueues() {
    Map<NodeId, List<QueuedBatch>> queues;
    synchronized (this) {
      queues = queuesByAggregator;
      queuesByAggregator = new LinkedHashMap<>();
    }
    queues.forEach(
        (aggregator, queue) -> {
          if (queue.size() < minBatchCount) {
            queue.forEach(this::sendDirectly);
          } else {
            Lists.partition(queue, MAX_BATCH_COUNT)
                .forEach(batches -> sendBatches(aggregator, batches));
          }
        });
  }

  private void sendDirectly(QueuedBatch queued) {
    var _ =
        transport
            .send(
                queued.routed.leader(),
                ShardMessages.WRITE,
                queued.routed.request(),
                queued.directTimeout)
            .exceptionally(LeaderReply::fromFailure)
            .thenAccept(queued.reply::complete);
  }

  private void sendBatches(NodeId aggregator, List<QueuedBatch> batches) {
    long startNanos = timerExecutor.getMonotonicNanos();
    var _ =
        transport
            .send(
                aggregator,
                AggregationMessages.AGGREGATE,
                batches.stream().map(QueuedBatch::routed).toList(),
                TIMEOUT)
            .handle(
                (response, failure) ->
                    failure == null
                        ? recordResponse(aggregator, response, startNanos)
                        : recordFailure(aggregator, failure, batches.size()))
            .thenAccept(
                replies -> {
                  for (int i = 0; i < batches.size(); i++) {
                    QueuedBatch queued = batches.get(i);
                    queued.reply.complete(
                        recordReply(queued.routed.request().shardId(), replies.get(i)));
                  }
                });
  }

  private synchronized List<BatchReply> recordResponse(
      NodeId aggregator, AggregatorResponse response, long startNanos) {
    long nowNanos = timerExecutor.getMonotonicNanos();
    selector.recordTransitTime(
        aggregator, nowNanos - startNanos - response.serviceNanos(), nowNanos);
    return response.replies();
  }

  private synchronized List<BatchReply> recordFailure(
      NodeId aggregator, Throwable failure, int batchCount) {
    selector.excludeAggregator(aggregator, timerExecutor.getMonotonicNanos());
    return Collections.nCopies(batchCount, BatchReply.fromFailure(failure));
  }

  /** A full queue on this route says nothing about the direct one, so the batch is sent again. */
  private synchronized LeaderReply<BatchResult> recordReply(ShardId shardId, BatchReply reply) {
    if (reply.reply() instanceof LeaderReply.Failed<BatchResult> failed) {
      directEndNanosByShard.put(shardId, timerExecutor.getMonotonicNanos() + DIRECT_PERIOD_NANOS);
      return failed.reason() == LeaderReply.Reason.QUEUE_FULL
          ? new LeaderReply.Failed<>(LeaderReply.Reason.NOT_LEADER, failed.message())
          : failed;
    }
    if (reply.isAggregationAdvised()) {
      recordAdvice(shardId);
    } else {
      adviceEndNanosByShard.remove(shardId);
    }
    return reply.reply();
  }
}
