package com.kavra.search.cluster.search.query;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.search.serving.ActiveRead;
import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.cluster.search.statistics.ShardProgress;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.TimeSlice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One search on the node that holds some of its shards: a task for each shard, a merge of their
 * results, and the fetch of the hits that the coordinator selects. Thread-safe.
 */
final class NodeSearch {
  /** A shard counts this much beyond its even share, so that chance rarely forces a second run. */
  private static final double HIT_COUNT_SHARE_FACTOR = 1.5;

  private static final int HIT_COUNT_SHARE_MARGIN = 64;

  private final SnapshotSearcher searcher;
  private final ActiveRead read;
  private final QueryRequest request;
  private final long executionId;
  private final boolean finalResult;
  private volatile @Nullable CompiledSearch compiled;

  NodeSearch(SnapshotSearcher searcher, ActiveRead read, QueryRequest request, long executionId) {
    this.executionId = executionId;
    this.searcher = searcher;
    this.read = read;
    this.request = request;
    compiled = request.compiled();
    finalResult = request.soleRequest() && read.isCoverComplete();
  }

  /** Runs the query phase, and also the fetch phase if this node's result is the final one. */
  CompletableFuture<QueryReply> runQuery() {
    read.setShapeFunction(() -> SearchShape.computeShape(request.json()));
    List<ShardView> views = read.getViews();
    if (finalResult && views.size() == 1) {
      return read.submitTask(views.getFirst(), request.searchClass(), QueryAndFetchTask::new);
    }
    return read.submitTaskForEachView(request.searchClass(), this::startQuery)
        .thenCompose(this::mergeResults);
  }

  /** Serves a fetch, unless its hits are addresses in the snapshots of another execution. */
  CompletableFuture<List<FetchedDocument>> serveFetch(QueryMessages.FetchRequest fetch) {
    return fetch.executionId() == executionId
        ? fetchDocuments(fetch.hits())
        : CompletableFuture.failedFuture(
            new KavraException(ErrorType.UNAVAILABLE, "the query's snapshots have been replaced"));
  }

  /** Returns the documents of {@code hits}, whose source ordinals are indexes of views. */
  private CompletableFuture<List<FetchedDocument>> fetchDocuments(List<RankedHit> hits) {
    return new HitGroups(hits, RankedHit::sourceOrdinal)
        .fetchAll(
            (viewIndex, viewHits) -> {
              ShardView view = read.getViews().get(viewIndex);
              return read.submitTask(view, SearchClass.SIMPLE, () -> startFetch(view, viewHits));
            });
  }

  private ResumableTask<QueryResult> startQuery(int viewIndex) {
    ShardView view = read.getViews().get(viewIndex);
    CompiledSearch search = getCompiledSearch();
    SearchScope scope =
        new SearchScope(
            view.getPartitionFilter(),
            computeHitCountLimit(search.getRequest(), view),
            finalResult && read.getViews().size() == 1);
    return searcher.startSearch(search, request.statistics(), view.snapshot().engine(), scope);
  }

  private ResumableTask<List<FetchedDocument>> startFetch(ShardView view, List<RankedHit> hits) {
    return searcher.startFetch(getCompiledSearch(), view.snapshot().engine(), hits);
  }

  private int computeHitCountLimit(SearchRequest search, ShardView view) {
    int limit = search.trackTotalHitsUpTo();
    if (request.sharingPartitionCount() == 0
        || limit == SearchRequest.TRACK_NO_HITS
        || limit == SearchRequest.TRACK_ALL_HITS) {
      return limit;
    }
    double share = (double) view.partitions().getSize() / request.sharingPartitionCount();
    return (int) Math.min(limit, HIT_COUNT_SHARE_FACTOR * share * limit + HIT_COUNT_SHARE_MARGIN);
  }

  private CompletableFuture<QueryReply> mergeResults(List<QueryResult> shardResults) {
    ResultMerger merger = new ResultMerger(getCompiledSearch().getRequest());
    QueryResult merged = shardResults.getFirst();
    for (int i = 1; i < shardResults.size(); i++) {
      int viewIndex = i;
      merged = merger.merge(merged, shardResults.get(i).mapSourceOrdinals(_ -> viewIndex));
    }
    QueryResult result = merged;
    if (finalResult) {
      return fetchDocuments(merger.getPage(result))
          .thenApply(documents -> createReply(result, documents));
    }
    if (!result.hits().isEmpty()) {
      read.pinSnapshots(Duration.ofMillis(request.leaseMillis()), this);
    }
    return CompletableFuture.completedFuture(createReply(result, null));
  }

  private QueryReply createReply(QueryResult result, @Nullable List<FetchedDocument> documents) {
    List<ShardProgress> shards = new ArrayList<>(read.getViews().size());
    for (ShardView view : read.getViews()) {
      shards.add(ShardProgress.of(view));
    }
    return new QueryReply(executionId, result, shards, documents);
  }

  /** Compiles on a worker, not on the I/O thread. Racing tasks get equivalent results. */
  private CompiledSearch getCompiledSearch() {
    CompiledSearch search = compiled;
    if (search == null) {
      search =
          CompiledSearch.compile(
              SearchRequestParser.parse(request.json()),
              read.getIndexId(),
              read.getViews().getFirst().snapshot().schema(),
              request.nowMillis());
      compiled = search;
    }
    return search;
  }

  /** Both phases on one shard in one task, which saves a hand-off between workers. */
  private final class QueryAndFetchTask implements ResumableTask<QueryReply> {
    private final ResumableTask<QueryResult> query = startQuery(0);
    private @Nullable QueryResult result;
    private @Nullable ResumableTask<List<FetchedDocument>> fetch;

    @Override
    public boolean run(TimeSlice slice) {
      if (fetch == null) {
        if (!query.run(slice)) {
          return false;
        }
        result = query.getResult();
        List<RankedHit> page = new ResultMerger(getCompiledSearch().getRequest()).getPage(result);
        fetch = startFetch(read.getViews().getFirst(), page);
      }
      return fetch.run(slice);
    }

    @Override
    public QueryReply getResult() {
      return createReply(requireNonNull(result), requireNonNull(fetch).getResult());
    }
  }
}
