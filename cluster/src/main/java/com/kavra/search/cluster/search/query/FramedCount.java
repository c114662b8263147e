package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.fanout.FrameBatcher;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.cluster.search.protocol.ItemOutcome;
import com.kavra.search.cluster.search.statistics.SearchStatistics;
import com.kavra.search.cluster.search.statistics.ShardCounts;
import com.kavra.search.cluster.search.statistics.StatisticsHints;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The counting round of a search whose guess is probably wrong, as an item among the queries of a
 * frame. On a small, busy index that is a third of all searches. Confined to the search's scope.
 *
 * @param query asks only for counts
 * @param countingRound counts without a frame
 */
record FramedCount(
    FramedQuery query,
    Frame.Item<QueryRequest> item,
    Supplier<CompletableFuture<SearchStatistics>> countingRound)
    implements FrameBatcher.Candidate<QueryRequest, QueryReply, SearchStatistics> {

  /** Completes with the true statistics of {@code guessed}, the only index of a search. */
  static CompletableFuture<SearchStatistics> countStatistics(
      SearchContext context,
      SearchedIndex guessed,
      Supplier<CompletableFuture<SearchStatistics>> countingRound) {
    QueryPhase phase = new QueryPhase(context, List.of(guessed));
    if (!phase.mayUseFrame()) {
      return countingRound.get();
    }
    FramedQuery query = new FramedQuery(context, phase, guessed, QueryLimits.COUNTS_ONLY);
    Frame.Item<QueryRequest> item = query.createItem(/* coversPlan= */ false);
    // Without a compact form, each shard would compile the search only to learn its keys.
    return item.body().compactSearch().get().isEmpty()
        ? countingRound.get()
        : context
            .service()
            .getBatcher()
            .readPartitions(
                context.scope(), guessed.plan(), new FramedCount(query, item, countingRound));
  }

  @Override
  public Frame.Item<QueryRequest> createItem(boolean coversPlan) {
    return item;
  }

  @Override
  public CompletableFuture<SearchStatistics> readAlone() {
    return countingRound.get();
  }

  @Override
  public CompletableFuture<SearchStatistics> continueRead(
      List<NodeReply<ItemOutcome<QueryReply>>> replies, long waitNanos) {
    return query.continueRead(replies, waitNanos).thenCompose(this::sumCounts);
  }

  private CompletableFuture<SearchStatistics> sumCounts(List<NodeResult> results) {
    SearchContext context = query.context();
    SearchedIndex index = query.index();
    List<ShardCounts> counts = new ArrayList<>(results.size());
    results.forEach(result -> counts.addAll(result.getReply().body().counts()));
    // The query needs a frame of its own.
    context.scope().discardReplies();
    context.service().getStatistics().recordCountingRound();
    return context
        .service()
        .getHints()
        .verifyGuess(
            context.scope(),
            index.getIndexId(),
            index.compiled().getStatisticsKeys(),
            index.statistics(),
            counts)
        .thenApply(StatisticsHints.Verification::statistics);
  }
}
