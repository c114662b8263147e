package com.kavra.search.cluster.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.fanout.ReadOperation;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.search.statistics.SearchStatistics;
import com.kavra.search.cluster.search.statistics.ShardProgress;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.cluster.search.statistics.StatisticsVersion;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.TimeSlice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One pass through the phases of a search: statistics, admission, query, merge and fetch.
 *
 * <p>A run takes three shortcuts: a shared statistics version, a share of the hit count limit for
 * each shard, and a short lease on the snapshots. If one of them fails, or a node stops between
 * query and fetch, the run starts a successor that avoids the cause. A stalled run stays in the
 * race, and the first to finish answers. Thread-safe: futures order the phases.
 */
final class SearchRun {
  /** A search that is estimated to visit at most this many documents is never expensive. */
  private static final long MAX_CHEAP_COST = 1_000_000;

  /** A search that is estimated to visit more documents than this on each shard is expensive. */
  private static final long EXPENSIVE_COST_PER_SHARD = 10_000_000;

  private static final Duration SHORT_LEASE = Duration.ofSeconds(2);
  private static final int MAX_HEDGED_RUN_COUNT = 4;
  private static final int MAX_RUN_COUNT = 8;

  /** A merge of more hits than this, or of any buckets, runs on a worker. */
  private static final int MAX_INLINE_MERGE_HIT_COUNT = 4096;

  private final CoordinatedSearch search;
  private final ReadScope scope;
  private final List<SearchedIndex> indices;
  private final Options options;
  private final CompletableFuture<SearchResponse> response;
  private final StatisticsService statistics;
  private final ResultMerger merger;
  private final AtomicBoolean successorStarted = new AtomicBoolean();

  private record Options(int runNumber, boolean exactStatistics, boolean fullHitCount) {}

  private SearchRun(
      CoordinatedSearch search,
      ReadScope scope,
      List<SearchedIndex> indices,
      Options options,
      CompletableFuture<SearchResponse> response) {
    this.search = search;
    this.scope = scope;
    this.indices = indices;
    this.options = options;
    this.response = response;
    statistics = search.getService().getStatistics();
    merger = new ResultMerger(search.getSearch().request());
  }

  static CompletableFuture<SearchResponse> startFirstRun(
      CoordinatedSearch search, ReadScope scope, List<SearchedIndex> indices) {
    CompletableFuture<SearchResponse> response = new CompletableFuture<>();
    new SearchRun(search, scope, indices, new Options(1, false, false), response).start();
    return response;
  }

  private void start() {
    List<CompletableFuture<SearchStatistics>> pending = new ArrayList<>(indices.size());
    for (SearchedIndex index : indices) {
      pending.add(
          statistics.resolveKeys(
              scope,
              index.plan(),
              index.compiled().getStatisticsKeys(),
              !options.exactStatistics()));
    }
    Futures.collectUntilFailure(pending)
        .thenCompose(
            inputs ->
                isExpensive(inputs)
                    ? search.admitAsExpensive(scope).thenCompose(_ -> runQueryPhase(inputs))
                    : runQueryPhase(inputs))
        .whenComplete((_, failure) -> failResponse(failure));
  }

  private boolean isExpensive(List<SearchStatistics> inputs) {
    for (int i = 0; i < indices.size(); i++) {
      SearchedIndex index = indices.get(i);
      long documentCount = statistics.estimateDocumentCount(index.getIndexId());
      long cost = index.compiled().estimateCost(inputs.get(i).values(), documentCount);
      // A scan of most of the index takes the same CPU from the cluster however small its shards
      // are.
      long limit =
          Math.min(documentCount / 2, EXPENSIVE_COST_PER_SHARD * index.plan().routes().size());
      if (cost > Math.max(MAX_CHEAP_COST, limit)) {
        return true;
      }
    }
    return false;
  }

  private CompletableFuture<Void> runQueryPhase(List<SearchStatistics> inputs) {
    List<CompletableFuture<List<NodeReply<QueryReply>>>> pending = new ArrayList<>(indices.size());
    for (int i = 0; i < indices.size(); i++) {
      SearchedIndex index = indices.get(i);
      long[] values = inputs.get(i).values();
      pending.add(
          scope.readPartitions(
              index.plan(),
              new ReadOperation<>(
                  QueryMessages.QUERY,
                  coversPlan -> createRequest(index, values, coversPlan),
                  this::reserveReply)));
    }
    return Futures.collectUntilFailure(pending)
        .thenCompose(replies -> mergeReplies(inputs, replies));
  }

  private void reserveReply(QueryReply reply) {
    search.getMemoryAccount().reserve(reply.result().estimateMemoryBytes());
    if (reply.documents() != null) {
      reserveDocuments(reply.documents());
    }
  }

  private List<FetchedDocument> reserveDocuments(List<FetchedDocument> documents) {
    long byteCount = 0;
    for (FetchedDocument document : documents) {
      byteCount += document.estimateMemoryBytes();
    }
    search.getMemoryAccount().reserve(byteCount);
    return documents;
  }

  private QueryRequest createRequest(SearchedIndex index, long[] values, boolean coversPlan) {
    SearchClass searchClass = search.getSearchClass();
    boolean shortLease = searchClass == SearchClass.SIMPLE && options.runNumber() == 1;
    return new QueryRequest(
        search.getSearch().json(),
        search.getNowMillis(),
        values,
        searchClass,
        options.fullHitCount() ? 0 : index.plan().partitionCount(),
        coversPlan && indices.size() == 1,
        (shortLease ? SHORT_LEASE : ReadMessages.MAX_TIMEOUT).toMillis(),
        index.compiled());
  }

  private CompletableFuture<Void> mergeReplies(
      List<SearchStatistics> inputs, List<List<NodeReply<QueryReply>>> repliesByIndex) {
    List<NodeReply<QueryReply>> replies = new ArrayList<>();
    boolean scoresValid = true;
    for (int i = 0; i < indices.size(); i++) {
      replies.addAll(repliesByIndex.get(i));
      scoresValid &= checkStatistics(indices.get(i), inputs.get(i), repliesByIndex.get(i));
    }
    if (!scoresValid) {
      startSuccessor(true, false);
      return completedFuture(null);
    }
    ReplyMerge merge = new ReplyMerge(merger, replies, scope, search.getMemoryAccount());
    if (isMergeLarge(replies.size())) {
      search.getService().getEnvironment().scheduler().submit(merge, SearchClass.SIMPLE, 0);
    } else {
      merge.runSlice(TimeSlice.UNLIMITED);
      merge.complete();
    }
    return merge.getOutcome().thenAccept(merged -> runFetchPhase(replies, merged));
  }

  private boolean isMergeLarge(int replyCount) {
    SearchRequest request = search.getSearch().request();
    return !request.aggregations().isEmpty()
        || (replyCount > 1
            && replyCount * (request.from() + request.size()) > MAX_INLINE_MERGE_HIT_COUNT);
  }

  private void runFetchPhase(List<NodeReply<QueryReply>> replies, ReplyMerge.Merged merged) {
    QueryResult result = merged.result();
    if (merger.getTotalHits(result) != null && !merger.isHitCountSufficient(result)) {
      startSuccessor(false, true);
      return;
    }
    List<RankedHit> page = merger.getPage(result);
    List<FetchedDocument> fetched =
        replies.size() == 1 ? replies.getFirst().body().documents() : null;
    if (fetched != null) {
      response.complete(createResponse(merged, page, fetched));
    } else {
      new HitGroups(page, ReplyMerge::getReplyIndex)
          .fetchAll((replyIndex, hits) -> fetchDocuments(replies.get(replyIndex), hits))
          .thenAccept(documents -> response.complete(createResponse(merged, page, documents)))
          .whenComplete((_, failure) -> failUnlessSuperseded(failure));
    }
  }

  /** Returns false if the scores came from a version that no longer describes the index. */
  private boolean checkStatistics(
      SearchedIndex index, SearchStatistics input, List<NodeReply<QueryReply>> replies) {
    List<ShardProgress> shards = new ArrayList<>(index.plan().routes().size());
    for (NodeReply<QueryReply> reply : replies) {
      shards.addAll(reply.body().shards());
    }
    statistics.recordDocumentCount(index.getIndexId(), shards);
    StatisticsVersion version = input.version();
    return version == null || statistics.confirmVersion(version, shards);
  }

  private CompletableFuture<List<FetchedDocument>> fetchDocuments(
      NodeReply<QueryReply> reply, List<RankedHit> hits) {
    List<RankedHit> nodeHits = Lists.transform(hits, ReplyMerge::toNodeHit);
    return scope
        .sendFollowUp(
            reply.request(),
            QueryMessages.FETCH,
            new QueryMessages.FetchRequest(
                reply.request().getRequestId(), reply.body().executionId(), nodeHits),
            this::hedgeFetch)
        .thenApply(this::reserveDocuments)
        .whenComplete((_, failure) -> handleFetchFailure(failure));
  }

  /** Only the stalled node has the snapshots, so the hedge is a whole run. */
  private void hedgeFetch() {
    if (options.runNumber() < MAX_HEDGED_RUN_COUNT) {
      startSuccessor(false, false);
    }
  }

  private void handleFetchFailure(@Nullable Throwable failure) {
    if (failure == null) {
      return;
    }
    if (ReadScope.isRetryable(failure)) {
      startSuccessor(false, false);
    } else {
      failResponse(failure);
    }
  }

  private void startSuccessor(boolean exactStatistics, boolean fullHitCount) {
    if (response.isDone() || scope.isClosed() || !successorStarted.compareAndSet(false, true)) {
      return;
    }
    if (options.runNumber() == MAX_RUN_COUNT) {
      failResponse(
          ErrorType.UNAVAILABLE.createException(
              "the search lost a node between its query and fetch phases in %d runs",
              MAX_RUN_COUNT));
      return;
    }
    search.getService().getMetrics(search.getSearchClass()).repeatedSearches().increment();
    Options next =
        new Options(
            options.runNumber() + 1,
            options.exactStatistics() || exactStatistics,
            options.fullHitCount() || fullHitCount);
    new SearchRun(search, scope, indices, next, response).start();
  }

  private void failUnlessSuperseded(@Nullable Throwable failure) {
    if (!successorStarted.get()) {
      failResponse(failure);
    }
  }

  private void failResponse(@Nullable Throwable failure) {
    if (failure != null) {
      response.completeExceptionally(KavraException.from(failure));
    }
  }

  private SearchResponse createResponse(
      ReplyMerge.Merged merged, List<RankedHit> page, List<FetchedDocument> documents) {
    List<SearchResponse.Hit> hits = new ArrayList<>(page.size());
    for (int i = 0; i < page.size(); i++) {
      hits.add(new SearchResponse.Hit(getIndexName(page.get(i)), page.get(i), documents.get(i)));
    }
    int shardCount = 0;
    for (SearchedIndex index : indices) {
      shardCount += index.plan().routes().size();
    }
    return new SearchResponse(
        shardCount,
        merger.getTotalHits(merged.result()),
        merged.result().maxScore(),
        hits,
        merged.aggregations());
  }

  private String getIndexName(RankedHit hit) {
    for (SearchedIndex index : indices) {
      if (index.getIndexId().equals(hit.indexId())) {
        return index.plan().index().name();
      }
    }
    throw new IllegalStateException(
        "a hit names index " + hit.indexId() + ", which was not searched");
  }
}
