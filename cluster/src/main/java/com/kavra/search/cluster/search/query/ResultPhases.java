package com.kavra.search.cluster.search.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.cluster.search.fanout.NodeReply;
import com.kavra.search.cluster.search.fanout.RetentionCheck;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.FusedRanking;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.RescoredRanking;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.result.TermsResolver;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.engine.search.result.ValueDistribution;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.ranking.RankingModel;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.Rescore;
import com.kavra.search.model.search.ScoreFusion;
import com.kavra.search.model.search.SearchRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The phases that turn the nodes' results into a response. Confined to the search's scope.
 *
 * <pre>
 * merge -- a result ends too early --&gt; extend it, and fetch the probable page --&gt; merge
 * merge -- the page and the total are certain --&gt; rescore, if requested --&gt; fetch
 * fetch -- the page has all its documents --&gt; resolve terms aggregations
 * resolve --&gt; fetch the hits of top_hits aggregations --&gt; response
 * rescore, fetch, resolve -- a result was replaced --&gt; merge
 * </pre>
 */
final class ResultPhases {
  /** A merge of more hits than this, or of any buckets, runs on a worker. */
  private static final int MAX_INLINE_MERGE_HIT_COUNT = 8192;

  private static final int MAX_INLINE_FUSION_HIT_COUNT = 1024;

  private final SearchContext context;
  private final SearchRequest request;
  private final ResultMerger merger;
  private final List<SearchedIndex> indices;
  private final int shardCount;
  private final NodeResults nodes;
  private final ScoreFusion fusion;
  private final Map<String, RankingModel> modelsByName;
  private volatile boolean needsSamples;

  /** Of the latest merge of a hybrid search. */
  private volatile @Nullable FusedRanking fused;

  /** Of the latest merge of a search with {@code rescore}. */
  private volatile @Nullable RescoredRanking rescored;

  ResultPhases(
      SearchContext context,
      List<SearchedIndex> indices,
      NodeResults nodes,
      ScoreFusion fusion,
      Map<String, RankingModel> modelsByName) {
    this.modelsByName = modelsByName;
    this.fusion = fusion;
    this.context = context;
    this.indices = indices;
    this.shardCount = SearchedIndex.countShards(indices);
    this.nodes = nodes;
    request = context.getRequest();
    merger = new ResultMerger(request);
  }

  CompletableFuture<SearchResponse> createResponse() {
    context.trace().enterPhase(SearchTrace.Phase.MERGE);
    List<NodeResult> results = nodes.getResults();
    checkRetention(results);
    return mergeResults(results)
        .thenCompose(
            merged -> {
              List<CompletableFuture<Boolean>> extensions = extendResults(results, merged);
              if (!extensions.isEmpty()) {
                // An extension rarely changes the page, so its documents need no further round
                // trip.
                if (request.rescore() == null) {
                  extensions.addAll(fetchPage(results, merged));
                }
                return Futures.collectUntilFailure(extensions).thenCompose(_ -> createResponse());
              }
              Rescore rescore = request.rescore();
              return rescore == null
                  ? finishPage(results, merged)
                  : rescoreHits(results, new RescoredRanking(rescore, merged));
            });
  }

  private CompletableFuture<SearchResponse> rescoreHits(
      List<NodeResult> results, RescoredRanking ranking) {
    rescored = ranking;
    return new RescorePhase(context, nodes, results, modelsByName, ranking)
        .runStages()
        .thenCompose(
            isFinished -> isFinished ? finishPage(results, ranking.toResult()) : createResponse());
  }

  private CompletableFuture<SearchResponse> finishPage(
      List<NodeResult> results, QueryResult merged) {
    return Futures.collectUntilFailure(fetchPage(results, merged))
        .thenCompose(
            answered ->
                answered.contains(false) ? createResponse() : reduceAggregations(results, merged));
  }

  private FetchedDocument explainHit(int pageIndex, RankedHit hit, FetchedDocument document) {
    FusedRanking fusedRanking = fused;
    RescoredRanking rescoredRanking = rescored;
    FetchedDocument explained =
        fusedRanking == null ? document : fusedRanking.explainHit(hit, document);
    return rescoredRanking == null ? explained : rescoredRanking.explainHit(pageIndex, explained);
  }

  /** Returns whether the percentiles of the finished response need a search that samples values. */
  boolean needsSamples() {
    return needsSamples;
  }

  private void checkRetention(List<NodeResult> results) {
    RetentionCheck check =
        new RetentionCheck(context.service().getEnvironment().tombstoneRetention());
    Map<IndexId, List<NodeReply<?>>> repliesByIndex = new HashMap<>();
    for (NodeResult result : results) {
      // A point in time was checked at its creation.
      if (result.getIndex().plan().pointInTime() == null) {
        repliesByIndex
            .computeIfAbsent(result.getIndex().getIndexId(), _ -> new ArrayList<>())
            .add(result.getReply());
      }
    }
    repliesByIndex.values().forEach(check::checkReplies);
  }

  private CompletableFuture<QueryResult> mergeResults(List<NodeResult> results) {
    ReplyMerge merge = new ReplyMerge(request, results);
    if (request.hybrid() != null) {
      return fuseRankings(merge, results);
    }
    boolean isLarge =
        results.size() > 1
            && (!request.aggregations().isEmpty()
                || (long) results.size() * (request.from() + request.size())
                    > MAX_INLINE_MERGE_HIT_COUNT);
    return isLarge ? context.scope().submitTask(merge) : completedFuture(merge.runToCompletion());
  }

  /** Completes with the fused hits, which the later phases treat as those of any other search. */
  private CompletableFuture<QueryResult> fuseRankings(ReplyMerge merge, List<NodeResult> results) {
    ResumableTask<QueryResult> task =
        merge.mapResult(
            merged -> {
              FusedRanking ranking = new FusedRanking(request, fusion, merged);
              fused = ranking;
              return ranking.toResult();
            });
    long hitCount =
        results.stream()
            .mapToLong(result -> result.getPartialResult().result().hits().size())
            .sum();
    return request.aggregations().isEmpty() && hitCount <= MAX_INLINE_FUSION_HIT_COUNT
        ? completedFuture(task.runToCompletion())
        : context.scope().submitTask(task);
  }

  private List<CompletableFuture<Boolean>> extendResults(
      List<NodeResult> results, QueryResult merged) {
    List<CompletableFuture<Boolean>> extensions = new ArrayList<>(0);
    for (NodeResult result : results) {
      boolean needsHits = result.getPartialResult().mayLackHits(request, merged);
      boolean needsCount = result.getPartialResult().mayLackCount(request, merged);
      if (needsHits || needsCount) {
        QueryMessages.Extension extension =
            new QueryMessages.Extension(
                needsHits, PartialResult.findLastHit(request, merged), needsCount);
        context.recordRepeatedRequest();
        extensions.add(
            nodes.sendFollowUp(
                result,
                QueryMessages.EXTEND,
                extension,
                extended -> extended.result().estimateMemoryBytes(),
                extended -> result.applyExtension(extension, extended)));
      }
    }
    return extensions;
  }

  private List<CompletableFuture<Boolean>> fetchPage(List<NodeResult> results, QueryResult merged) {
    context.trace().enterPhase(SearchTrace.Phase.FETCH);
    Map<NodeResult, List<Integer>> missingHits = new LinkedHashMap<>();
    for (RankedHit hit : merger.getPage(merged)) {
      NodeResult result = results.get(ReplyMerge.getResultIndex(hit));
      if (result.findDocument(ReplyMerge.getHitIndex(hit)) == null) {
        missingHits
            .computeIfAbsent(result, _ -> new ArrayList<>())
            .add(ReplyMerge.getHitIndex(hit));
      }
    }
    List<CompletableFuture<Boolean>> fetches = new ArrayList<>(missingHits.size());
    missingHits.forEach(
        (result, hitIndexes) -> {
          List<RankedHit> hits =
              Lists.transform(hitIndexes, result.getPartialResult().result().hits()::get);
          fetches.add(
              nodes.sendFollowUp(
                  result,
                  QueryMessages.FETCH,
                  hits,
                  QueryReply::sumMemoryBytes,
                  documents -> result.addDocuments(hitIndexes, documents)));
        });
    return fetches;
  }

  private CompletableFuture<SearchResponse> reduceAggregations(
      List<NodeResult> results, QueryResult merged) {
    if (request.aggregations().isEmpty()) {
      return completedFuture(assembleResponse(results, merged, List.of(), Map.of()));
    }
    context.trace().enterPhase(SearchTrace.Phase.MERGE);
    TermsResolver resolver =
        new TermsResolver(
            request.aggregations(),
            merged.aggregations(),
            shardCount,
            TermsSelection.computeBucketLimit(shardCount));
    return new TermsPasses(context, nodes, resolver)
        .runPasses()
        .thenCompose(
            isResolved ->
                isResolved
                    ? context
                        .scope()
                        .submitTask(
                            ResumableTask.fromStep(
                                () ->
                                    reduceResolved(
                                        merged.withAggregations(resolver.getAggregations()))))
                        .thenCompose(
                            aggregations -> fetchAggregatedHits(results, merged, aggregations))
                    : createResponse());
  }

  private List<AggregationResult> reduceResolved(QueryResult resolved) {
    FeatureVersion version = computeMinFeatureVersion();
    needsSamples =
        !context.samplesValues() && ValueDistribution.needsSamples(resolved.aggregations());

    return merger.reduceAggregations(resolved, context.nowMillis(), version);
  }

  private FeatureVersion computeMinFeatureVersion() {
    return indices.stream()
        .map(index -> index.plan().index().schema().featureVersion())
        .reduce(FeatureVersion.LATEST, Comparators::min);
  }

  private CompletableFuture<SearchResponse> fetchAggregatedHits(
      List<NodeResult> results, QueryResult merged, List<AggregationResult> aggregations) {
    if (!Aggregation.hasTopHits(request.aggregations())) {
      return completedFuture(assembleResponse(results, merged, aggregations, Map.of()));
    }
    context.trace().enterPhase(SearchTrace.Phase.FETCH);
    Map<RankedHit, SearchResponse.Hit> fetched = new HashMap<>();
    List<CompletableFuture<Boolean>> fetches = new ArrayList<>();
    AggregationResult.listHits(aggregations)
        .distinct()
        .collect(Collectors.groupingBy(ReplyMerge::getResultIndex))
        .forEach(
            (resultIndex, hits) -> fetches.add(fetchHits(results.get(resultIndex), hits, fetched)));
    return Futures.collectUntilFailure(fetches)
        .thenCompose(
            answered ->
                answered.contains(false)
                    ? createResponse()
                    : completedFuture(assembleResponse(results, merged, aggregations, fetched)));
  }

  private CompletableFuture<Boolean> fetchHits(
      NodeResult result, List<RankedHit> hits, Map<RankedHit, SearchResponse.Hit> fetched) {

    return nodes.sendFollowUp(
        result,
        QueryMessages.FETCH,
        hits.stream().map(hit -> hit.withSourceOrdinal(ReplyMerge.getHitIndex(hit))).toList(),
        QueryReply::sumMemoryBytes,
        documents ->
            Streams.forEachPair(
                hits.stream(),
                documents.stream(),
                (hit, document) -> fetched.put(hit, createHit(result, hit, document))));
  }

  static SearchResponse.Hit createHit(NodeResult result, RankedHit hit, FetchedDocument document) {
    IndexMetadata index = result.getIndex().plan().index();
    return new SearchResponse.Hit(index.name(), index.getPrimaryTerm(), hit, document);
  }

  private SearchResponse assembleResponse(
      List<NodeResult> results,
      QueryResult merged,
      List<AggregationResult> aggregations,
      Map<RankedHit, SearchResponse.Hit> aggregatedHits) {
    List<RankedHit> page = merger.getPage(merged);
    List<SearchResponse.Hit> hits = new ArrayList<>(page.size());
    for (RankedHit hit : page) {
      NodeResult result = results.get(ReplyMerge.getResultIndex(hit));
      FetchedDocument document = requireNonNull(result.findDocument(ReplyMerge.getHitIndex(hit)));

      hits.add(
          createHit(
              result, hit, request.explain() ? explainHit(hits.size(), hit, document) : document));
    }
    if (results.size() > 1 && !hits.isEmpty() && request.source().fetch()) {
      context.service().getDocumentSizes().recordPage(page.getFirst().indexId(), hits);
    }
    return new SearchResponse(
        indices.stream().map(index -> index.plan().index()).toList(),
        indices.stream().map(SearchedIndex::getUsedStatistics).toList(),
        SearchedIndex.collectAliasFilters(indices),
        shardCount,
        merger.getTotalHits(merged),
        merged.maxScore(),
        hits,
        aggregations,
        aggregatedHits,
        context.search().isProfiled()
            ? context.trace().createTrace(context.scope().getRequestCount())
            : SearchTrace.EMPTY,
        /* suggestions= */ Map.of());
  }
}
