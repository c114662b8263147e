package com.kavra.search.cluster.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.serving.ActiveRead;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.cluster.search.statistics.ShardCounts;
import com.kavra.search.cluster.search.statistics.ShardProgress;
import com.kavra.search.cluster.search.statistics.StatisticsHints;
import com.kavra.search.engine.search.CompactSearch;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.ShardLimits;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.result.TermsResolver;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.SearchClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One search on the node that holds some of its shards: a task for each shard, a merge of their
 * results, and the follow-ups of the coordinator. A follow-up changes no state, so it may be
 * repeated. Thread-safe.
 */
final class NodeSearch {
  private final SnapshotSearcher searcher;
  private final StatisticsHints hints;
  private final ActiveRead read;
  private final QueryRequest request;
  private final boolean isFinalResult;
  private volatile @Nullable CompiledSearch compiled;

  /** Those of the request, unless they are a guess and one snapshot holds the whole index. */
  private volatile long[] statistics;

  /** Set before the first task is submitted. */
  private boolean learnsHints;

  /** The results of the query, by view. */
  private volatile List<PartialResult> shardResults = List.of();

  /** By view, if the request asks for them. The tasks' futures publish the elements. */
  private final ShardCounts[] counts;

  NodeSearch(
      SnapshotSearcher searcher, StatisticsHints hints, ActiveRead read, QueryRequest request) {
    this.hints = hints;
    counts = new ShardCounts[request.limits().reportsCounts() ? read.getViews().size() : 0];
    this.searcher = searcher;
    this.read = read;
    this.request = request;
    compiled = request.compiled();
    statistics = request.statistics();
    isFinalResult =
        request.limits().fetchMode() == QueryLimits.FetchMode.PAGE && read.isCoverComplete();
  }

  /**
   * Runs the query, and fetches the documents that its limits ask for.
   *
   * @param readsLatestState false in a point in time, whose statistics are no hint for others
   */
  CompletableFuture<QueryReply> runQuery(boolean readsLatestState) {
    // The coordinator learns by itself, and needs no hints for an index of one shard.
    learnsHints =
        readsLatestState
            && request.compiled() == null
            && request.searchClass() == SearchClass.SIMPLE
            && !isOnlyShard();
    List<ShardView> views = read.getViews();
    if (views.size() == 1) {
      return read.submitTask(views.getFirst(), request.searchClass(), this::startQueryAndFetch);
    }
    return read.submitTaskForEachView(request.searchClass(), this::startQuery)
        .thenCompose(
            results -> {
              shardResults = results;
              return mergeResults(results);
            })
        .thenCompose(
            merged ->
                fetchFromViews(selectHitsToFetch(merged))
                    .thenApply(documents -> createReply(merged, documents)));
  }

  /** Counts the statistics keys, and searches nothing. */
  CompletableFuture<QueryReply> runCounts() {
    return read.submitTaskForEachView(
            SearchClass.SIMPLE,
            viewIndex ->
                hints.startCounts(
                    getCompiledSearch().getStatisticsKeys(),
                    read.getViews().get(viewIndex),
                    /* isWholeIndex= */ false))
        .thenApply(viewCounts -> QueryReply.createWithoutHits(read.getArrivalNanos(), viewCounts));
  }

  /** Throws a 503 unless this is the execution whose snapshots a follow-up refers to. */
  void checkExecution(long executionId) {
    if (executionId != read.getArrivalNanos()) {
      throw new KavraException(ErrorType.UNAVAILABLE, "the query's snapshots have been replaced");
    }
  }

  /** Searches again those shards whose results lack something that {@code extension} needs. */
  CompletableFuture<PartialResult> extendResult(QueryMessages.Extension extension) {
    List<CompletableFuture<PartialResult>> results = new ArrayList<>();
    for (int viewIndex = 0; viewIndex < shardResults.size(); viewIndex++) {
      results.add(
          extendShardResult(
              read.getViews().get(viewIndex), shardResults.get(viewIndex), extension));
    }
    return Futures.collectAll(results).thenCompose(this::mergeResults);
  }

  /** Computes the scores or the features of some hits of a rescore window. */
  CompletableFuture<QueryMessages.WindowScores> scoreWindow(QueryMessages.WindowPart part) {
    ShardView view = read.getViews().get(part.viewIndex());
    return read.submitTask(
            view,
            request.searchClass(),
            () ->
                searcher.startRescore(
                    getCompiledSearch(),
                    statistics,
                    view.snapshot().engine(),
                    part.stageIndex(),
                    part.addresses()))
        .thenApply(
            rows -> {
              QueryMessages.WindowScores scores = new QueryMessages.WindowScores(List.of(rows));
              read.releaseLocalReply(scores::estimateMemoryBytes);
              return scores;
            });
  }

  /** Computes the buckets of {@code selection}. */
  CompletableFuture<QueryResult> aggregateTerms(TermsSelection selection) {
    read.releaseMemoryBeyond(estimateRetainedBytes());
    return aggregateViews(selection, SearchClass.EXPENSIVE);
  }

  /** Runs the {@link GroupSearch} of this collapsed search on the same snapshots. */
  CompletableFuture<QueryResult> searchGroups(QueryMessages.GroupSelection groups) {
    return compileGroupSearch(groups)
        .thenCompose(search -> search.aggregateViews(TermsSelection.ALL, request.searchClass()));
  }

  /** Like {@link #fetchDocuments}, for hits of {@link #searchGroups}. */
  CompletableFuture<List<FetchedDocument>> fetchGroupHits(QueryMessages.GroupHits groupHits) {
    return compileGroupSearch(groupHits.groups())
        .thenCompose(search -> search.fetchDocuments(groupHits.hits()));
  }

  private CompletableFuture<NodeSearch> compileGroupSearch(QueryMessages.GroupSelection groups) {
    read.releaseMemoryBeyond(estimateRetainedBytes());
    ShardView view = read.getViews().getFirst();
    Supplier<NodeSearch> step =
        () ->
            new NodeSearch(
                searcher,
                hints,
                read,
                request.toGroupRequest(
                    getCompiledSearch(), statistics, view.snapshot().schema(), groups));
    return read.submitTask(view, request.searchClass(), () -> ResumableTask.fromStep(step));
  }

  private CompletableFuture<QueryResult> aggregateViews(
      TermsSelection selection, SearchClass searchClass) {
    return read.submitTaskForEachView(
            searchClass,
            viewIndex -> {
              ShardView view = read.getViews().get(viewIndex);
              return startSearch(
                  view,
                  new SearchScope(
                      view.getPartitionFilter(),
                      SearchRequest.TRACK_NO_HITS,
                      isOnlyShard(),
                      0,
                      null,
                      selection,
                      view.snapshotOrdinal(),
                      request.limits().samplesValues()));
            })
        .thenCompose(this::mergeResults)
        .thenApply(
            merged -> {
              read.releaseLocalReply(merged.result()::estimateMemoryBytes);
              return merged.result();
            });
  }

  /** Returns the documents of {@code hits}, whose source ordinals are indexes of views. */
  CompletableFuture<List<FetchedDocument>> fetchDocuments(List<RankedHit> hits) {
    return fetchFromViews(hits)
        .thenApply(
            documents -> {
              read.releaseLocalReply(() -> QueryReply.sumMemoryBytes(documents));
              return documents;
            });
  }

  private CompletableFuture<List<FetchedDocument>> fetchFromViews(List<RankedHit> hits) {
    return new HitGroups(hits, RankedHit::sourceOrdinal)
        .fetchAll(
            (viewIndex, viewHits) -> {
              ShardView view = read.getViews().get(viewIndex);
              return read.submitTask(view, SearchClass.SIMPLE, () -> startFetch(view, viewHits));
            });
  }

  /** Both phases on the only shard in one task, which saves a hand-off between workers. */
  private ResumableTask<QueryReply> startQueryAndFetch() {
    return startQuery(0)
        .thenRun(
            result -> {
              shardResults = List.of(result);
              return startFetch(read.getViews().getFirst(), selectHitsToFetch(result))
                  .mapResult(documents -> createReply(result, documents));
            });
  }

  private ResumableTask<PartialResult> startQuery(int viewIndex) {
    ShardView view = read.getViews().get(viewIndex);
    List<StatisticsKey> keys = getCompiledSearch().getStatisticsKeys();
    boolean isGuessed = counts.length > 0;
    if (learnsHints
        && viewIndex == 0
        && view.snapshot().schema().featureVersion().isAtLeast(FeatureVersion.V6)) {
      hints.recordServedValues(read.getIndexId(), keys, statistics, isGuessed);
    }
    if (!isGuessed) {
      return startLimitedSearch(viewIndex);
    }
    return hints
        .startCounts(keys, view, isOnlyShard())
        .thenRun(
            viewCounts -> {
              counts[viewIndex] = viewCounts;
              if (viewCounts.isScoredWithOwnCounts()) {
                statistics = viewCounts.computeOwnStatistics(keys);
              }
              return startLimitedSearch(viewIndex);
            });
  }

  private ResumableTask<PartialResult> startLimitedSearch(int viewIndex) {
    ShardView view = read.getViews().get(viewIndex);
    SearchRequest search = getCompiledSearch().getRequest();
    // Aggregations visit every match, so a share limits only the documents of their reply.
    double share = search.aggregations().isEmpty() ? computeShare(List.of(view)) : 1;
    return startSearch(
        view,
        new SearchScope(
            view.getPartitionFilter(),
            ShardLimits.computeCountLimit(search.trackTotalHitsUpTo(), share),
            isOnlyShard(),
            ShardLimits.computeHitLimit(search.getRankingDepth(), share),
            request.limits().threshold(),
            TermsSelection.selectAll(request.limits().bucketLimit()),
            view.snapshotOrdinal(),
            request.limits().samplesValues()));
  }

  private CompletableFuture<PartialResult> extendShardResult(
      ShardView view, PartialResult result, QueryMessages.Extension extension) {
    SearchRequest search = getCompiledSearch().getRequest();
    boolean lacksHits = extension.needsHits() && result.endsBefore(search, extension.threshold());
    if (!lacksHits && (!extension.needsCount() || result.result().isHitCountExact())) {
      return completedFuture(result);
    }
    SearchScope scope =
        new SearchScope(
            view.getPartitionFilter(),
            extension.needsCount() ? search.trackTotalHitsUpTo() : SearchRequest.TRACK_NO_HITS,
            /* isOnlyResult= */ false,
            extension.needsHits() ? search.from() + search.size() : 0,
            extension.threshold(),
            TermsSelection.ALL,
            view.snapshotOrdinal());
    return read.submitTask(view, request.searchClass(), () -> startSearch(view, scope));
  }

  private ResumableTask<PartialResult> startSearch(ShardView view, SearchScope scope) {
    CompiledSearch search = getCompiledSearch();
    CurrentTask.reserveMemory(search.estimateMemoryBytes());
    return searcher
        .startSearch(search, statistics, view.snapshot().engine(), scope)
        .mapResult(result -> PartialResult.fromShard(search.getRequest(), scope, result));
  }

  private ResumableTask<List<FetchedDocument>> startFetch(ShardView view, List<RankedHit> hits) {
    CompiledSearch search = getCompiledSearch();
    ResumableTask<List<FetchedDocument>> fetch =
        searcher.startFetch(search, view.snapshot().engine(), hits);
    return search.hasHitDetails()
        ? fetch.thenRun(
            documents ->
                searcher.startHitDetails(
                    search, statistics, view.snapshot().engine(), hits, documents))
        : fetch;
  }

  private boolean isOnlyShard() {
    return isFinalResult && read.getViews().size() == 1;
  }

  private long estimateRetainedBytes() {
    return shardResults.stream().mapToLong(shard -> shard.result().estimateMemoryBytes()).sum();
  }

  private double computeShare(List<ShardView> views) {
    if (isFinalResult && views.size() == read.getViews().size()) {
      return 1;
    }
    long documentCount = 0;
    for (ShardView view : views) {
      documentCount += view.snapshot().engine().getLiveDocumentCount();
    }
    return request.limits().computeShare(documentCount);
  }

  /** Buckets are merged in a task, so that their time and memory are charged to the read. */
  private CompletableFuture<PartialResult> mergeResults(List<PartialResult> results) {
    SearchRequest search = getCompiledSearch().getRequest();
    Supplier<PartialResult> merge =
        () -> {
          PartialResult merged = results.getFirst();
          for (int i = 1; i < results.size(); i++) {
            int viewIndex = i;
            PartialResult next = results.get(i);
            merged =
                merged.merge(
                    search,
                    new PartialResult(
                        next.result()
                            .mapSourceOrdinals(_ -> viewIndex)
                            .mapAggregatedOrdinals(search, _ -> viewIndex),
                        next.cutoff()));
          }
          return merged;
        };
    return search.aggregations().isEmpty()
        ? completedFuture(merge.get())
        : read.submitTask(
            read.getViews().getFirst(), request.searchClass(), () -> ResumableTask.fromStep(merge));
  }

  private List<RankedHit> selectHitsToFetch(PartialResult merged) {
    SearchRequest search = getCompiledSearch().getRequest();
    if (isAnswer(merged)) {
      return new ResultMerger(search).getPage(merged.result());
    }
    if (request.limits().fetchMode() != QueryLimits.FetchMode.CANDIDATES
        || search.rescore() != null) {
      return List.of();
    }
    List<RankedHit> hits = merged.result().hits();
    int hitLimit =
        ShardLimits.computeHitLimit(search.from() + search.size(), computeShare(read.getViews()));
    int candidateCount =
        Math.min(
            PartialResult.countHitsUpTo(search, hits, request.limits().fetchThreshold()),
            // The page rarely reaches the last hit of a share, or else the result must be extended
            // anyway.
            hitLimit < search.from() + search.size() ? hitLimit - 1 : hitLimit);
    if (request.limits().maxCandidateCount() > 0) {
      candidateCount = Math.min(candidateCount, request.limits().maxCandidateCount());
    }
    // Most candidates miss the page, but a fetch costs two messages and a second wait for the
    // slowest node.
    if (!read.getViews().getFirst().snapshot().engine().hasSourceReadBacklog()) {
      return hits.subList(0, candidateCount);
    }
    int cachedCount = 0;
    while (cachedCount < candidateCount && isHitCached(hits.get(cachedCount))) {
      cachedCount++;
    }
    return hits.subList(0, cachedCount);
  }

  private boolean isHitCached(RankedHit hit) {
    ShardView view = read.getViews().get(hit.sourceOrdinal());
    return searcher.isHitCached(getCompiledSearch(), view.snapshot().engine(), hit);
  }

  /** Returns whether {@code merged} is the result of the whole search, with nothing left out. */
  private boolean isAnswer(PartialResult merged) {
    SearchRequest search = getCompiledSearch().getRequest();
    return isFinalResult
        && search.rescore() == null
        && search.hybrid() == null
        && !merged.mayLackHits(search, merged.result())
        && !merged.mayLackCount(search, merged.result())
        && hasFinalAggregations(merged);
  }

  private boolean hasFinalAggregations(PartialResult merged) {
    List<Aggregation> aggregations = getCompiledSearch().getRequest().aggregations();
    return !Aggregation.hasTopHits(aggregations)
        && TermsResolver.isComplete(aggregations, merged.result().aggregations());
  }

  private QueryReply createReply(PartialResult merged, List<FetchedDocument> documents) {
    SearchRequest search = getCompiledSearch().getRequest();
    boolean isAnswer = isAnswer(merged);
    boolean isCountFinal =
        merged.result().isHitCountExact()
            || search.trackTotalHitsUpTo() == SearchRequest.TRACK_NO_HITS;
    if (!search.aggregations().isEmpty()) {
      read.releaseMemoryBeyond(estimateRetainedBytes() + QueryReply.sumMemoryBytes(documents));
    }
    // The buckets that another node leaves out can require a further pass on this one.
    if (search.hasCollapsedInnerHits()
        || (!isAnswer
            && (!search.aggregations().isEmpty()
                || merged.cutoff() != null
                || !isCountFinal
                || documents.size() < merged.result().hits().size()))) {
      read.pinSnapshots(Duration.ofMillis(request.leaseMillis()), this);
      // The merge of several shards is a new result, beside those that this search retains.
      read.releaseLocalReply(
          () ->
              (shardResults.size() == 1 ? estimateRetainedBytes() : 0)
                  + QueryReply.sumMemoryBytes(documents));
    }
    List<ShardProgress> shards = ShardProgress.readFromViews(read.getViews());
    return new QueryReply(
        read.getArrivalNanos(),
        merged,
        shards,
        isAnswer ? search.from() : 0,
        documents,
        Arrays.asList(counts));
  }

  /** Compiles on a worker, not on the I/O thread. Racing tasks get equivalent results. */
  private CompiledSearch getCompiledSearch() {
    CompiledSearch search = compiled;
    if (search == null) {
      IndexSchema schema = read.getViews().getFirst().snapshot().schema();
      byte[] compact = request.compactSearch().get().orElse(null);
      if (compact == null) {
        CurrentTask.reserveMemory(Json.estimateParsedBytes(request.json()));
      }
      search =
          compact != null
              ? CompactSearch.decodeSearch(compact, read.getIndexId(), schema)
              : CompiledSearch.compile(
                  SearchRequestParser.parse(request.json()),
                  read.getIndexId(),
                  schema,
                  request.fallbackFields(),
                  request.nowMillis());
      compiled = search;
    }
    return search;
  }
}
