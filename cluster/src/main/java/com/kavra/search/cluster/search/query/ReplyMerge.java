package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.scheduler.MemoryAccount;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Merges the replies of all nodes. It is a task because the buckets of a facet over many nodes are
 * too much work for the I/O thread that received the last reply.
 */
final class ReplyMerge implements SearchTask {
  /** The low bits of a source ordinal name a node's shard, and the others name the node's reply. */
  private static final int SHARD_ORDINAL_BITS = 16;

  private final ResultMerger merger;
  private final List<NodeReply<QueryReply>> replies;
  private final ReadScope scope;
  private final MemoryAccount memoryAccount;
  private final CompletableFuture<Merged> outcome = new CompletableFuture<>();
  private QueryResult result;
  private List<AggregationResult> aggregations = List.of();
  private int mergedCount = 1;

  record Merged(QueryResult result, List<AggregationResult> aggregations) {}

  ReplyMerge(
      ResultMerger merger,
      List<NodeReply<QueryReply>> replies,
      ReadScope scope,
      MemoryAccount memoryAccount) {
    this.scope = scope;
    this.memoryAccount = memoryAccount;
    this.merger = merger;
    this.replies = replies;
    result = replies.isEmpty() ? merger.createEmptyResult() : replies.getFirst().body().result();
  }

  /** Returns the index of the reply that a merged hit came from. */
  static int getReplyIndex(RankedHit hit) {
    return hit.sourceOrdinal() >>> SHARD_ORDINAL_BITS;
  }

  /** Returns a merged hit as its node knows it. */
  static RankedHit toNodeHit(RankedHit hit) {
    return hit.withSourceOrdinal(hit.sourceOrdinal() & ((1 << SHARD_ORDINAL_BITS) - 1));
  }

  CompletableFuture<Merged> getOutcome() {
    return outcome;
  }

  @Override
  public boolean runSlice(TimeSlice slice) {
    while (mergedCount < replies.size()) {
      int replyBits = mergedCount << SHARD_ORDINAL_BITS;
      QueryResult next = replies.get(mergedCount++).body().result();
      result = merger.merge(result, next.mapSourceOrdinals(ordinal -> replyBits | ordinal));
      if (slice.isExpired()) {
        return false;
      }
    }
    aggregations = merger.reduceAggregations(result);
    return true;
  }

  @Override
  public void complete() {
    outcome.complete(new Merged(result, aggregations));
  }

  @Override
  public void abort(Throwable cause) {
    outcome.completeExceptionally(cause);
  }

  @Override
  public boolean isCancelled() {
    return scope.isClosed();
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return memoryAccount;
  }
}
