package com.kavra.search.cluster.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.fanout.FrameBatcher;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.cluster.search.protocol.ItemOutcome;
import com.kavra.search.cluster.search.serving.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The query phase of a search that may travel in a frame. Confined to the search's scope, except
 * for {@link #createItem}.
 */
record FramedQuery(SearchContext context, QueryPhase phase, SearchedIndex index, QueryLimits limits)
    implements FrameBatcher.Candidate<QueryRequest, QueryReply, List<NodeResult>> {

  @Override
  public Frame.Item<QueryRequest> createItem(boolean coversPlan) {
    QueryRequest request =
        phase
            .createBodyFactory(index, index.plan(), () -> limits, QueryPhase.SHORT_LEASE)
            .createBody(coversPlan);
    return new Frame.Item<>(context.scope().getSearchId(), request.computeShape(), request);
  }

  @Override
  public CompletableFuture<List<NodeResult>> readAlone() {
    return phase.searchAlone(index, limits);
  }

  @Override
  public CompletableFuture<List<NodeResult>> continueRead(
      List<NodeReply<ItemOutcome<QueryReply>>> replies, long waitNanos) {
    context.trace().recordBatchingWait(waitNanos);
    List<NodeResult> results = new ArrayList<>(replies.size());
    long replyBytes = 0;
    boolean areAllAnswered = true;
    for (NodeReply<ItemOutcome<QueryReply>> itemReply : replies) {
      NodeReply<QueryReply> reply = convertReply(itemReply);
      if (!limits.isCountsOnly()) {
        context.trace().recordReply(reply);
      }
      results.add(new NodeResult(index, reply));
      replyBytes += reply.body().estimateMemoryBytes();
      areAllAnswered &= itemReply.body() instanceof ItemOutcome.Answered;
    }
    // Before the reservation, whose failure then cancels the deferred items.
    CompletableFuture<List<NodeResult>> completion =
        areAllAnswered ? completedFuture(results) : completeResults(replies, results);
    context.scope().reserveReply(replyBytes);
    return completion;
  }

  private static NodeReply<QueryReply> convertReply(NodeReply<ItemOutcome<QueryReply>> reply) {
    return switch (reply.body()) {
      case ItemOutcome.Answered<QueryReply> answered ->
          reply.withBody(answered.body(), answered.timing());
      case ItemOutcome.Deferred<QueryReply> deferred ->
          reply.withBody(QueryReply.createPlaceholder(deferred.executionId()), reply.timing());
      case ItemOutcome.Failed<QueryReply> _ ->
          reply.withBody(QueryReply.createPlaceholder(/* executionId= */ 0), reply.timing());
    };
  }

  /**
   * Completes when no placeholder is left among {@code results}, which are parallel to {@code
   * replies}.
   */
  private CompletableFuture<List<NodeResult>> completeResults(
      List<NodeReply<ItemOutcome<QueryReply>>> replies, List<NodeResult> results) {
    NodeResults nodes = new NodeResults(context, phase, results);
    List<CompletableFuture<Boolean>> completions = new ArrayList<>();
    for (int i = 0; i < replies.size(); i++) {
      NodeResult result = results.get(i);
      switch (replies.get(i).body()) {
        case ItemOutcome.Answered<QueryReply> _ -> {}
        case ItemOutcome.Deferred<QueryReply> _ ->
            completions.add(
                nodes.sendFollowUp(
                    result,
                    QueryMessages.DEFERRED_ITEM,
                    true,
                    QueryReply::estimateMemoryBytes,
                    result::completeDeferredReply));
        case ItemOutcome.Failed<QueryReply> failed ->
            completions.add(nodes.replaceFailedResult(result, failed.failure()));
      }
    }
    return Futures.collectUntilFailure(completions).thenApply(_ -> nodes.getResults());
  }
}
