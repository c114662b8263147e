package com.kavra.search.cluster.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.aggregation.FallbackFields;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.search.SearchRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Finds the {@code inner_hits} of a collapsed page on the snapshots that the page came from. If one
 * of those snapshots is replaced, the page is computed again. Needs feature version 6. Confined to
 * the search's scope.
 */
record GroupPhase(SearchContext context, ResultPhases pagePhases, NodeResults nodes) {
  /** Returns the response of {@code pagePhases}, with the inner hits of its collapsed groups. */
  CompletableFuture<SearchResponse> createResponse() {
    CompletableFuture<SearchResponse> response = pagePhases.createResponse();
    return context.getRequest().hasCollapsedInnerHits()
        ? response.thenCompose(this::expandGroups)
        : response;
  }

  private CompletableFuture<SearchResponse> expandGroups(SearchResponse page) {
    if (page.hits().isEmpty() || !GroupSearch.supportsVersion(page, FeatureVersion.V6)) {
      return completedFuture(page);
    }
    context.trace().enterPhase(SearchTrace.Phase.QUERY);
    return context
        .scope()
        .submitTask(
            ResumableTask.fromStep(
                () -> GroupSearch.createSearch(context.search().json(), page).request()))
        .thenCompose(request -> searchGroups(page, request));
  }

  private CompletableFuture<SearchResponse> searchGroups(
      SearchResponse page, SearchRequest request) {
    QueryMessages.GroupSelection groups =
        new QueryMessages.GroupSelection(
            GroupSearch.listKeys(page),
            FallbackFields.selectFields(
                request, Lists.transform(page.indices(), index -> index.schema().mapping())));
    List<QueryResult> results = new ArrayList<>();
    List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
    for (NodeResult node : nodes.getResults()) {
      int resultIndex = outcomes.size();
      outcomes.add(
          nodes.sendFollowUp(
              node,
              QueryMessages.SEARCH_GROUPS,
              groups,
              QueryResult::estimateMemoryBytes,
              result -> results.add(ReplyMerge.labelAggregatedHits(request, result, resultIndex))));
    }
    return Futures.collectUntilFailure(outcomes)
        .thenCompose(
            answered ->
                answered.contains(false)
                    ? createResponse()
                    : context
                        .scope()
                        .submitTask(ResumableTask.fromStep(() -> reduceResults(request, results)))
                        .thenCompose(aggregations -> fetchInnerHits(page, groups, aggregations)));
  }

  private List<AggregationResult> reduceResults(SearchRequest request, List<QueryResult> results) {
    ResultMerger merger = new ResultMerger(request);
    return merger.reduceAggregations(merger.merge(results), context.nowMillis(), FeatureVersion.V6);
  }

  private CompletableFuture<SearchResponse> fetchInnerHits(
      SearchResponse page,
      QueryMessages.GroupSelection groups,
      List<AggregationResult> aggregations) {
    context.trace().enterPhase(SearchTrace.Phase.FETCH);
    Map<RankedHit, SearchResponse.Hit> fetched = new HashMap<>();
    List<NodeResult> results = nodes.getResults();
    List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
    AggregationResult.listHits(aggregations)
        .distinct()
        .collect(Collectors.groupingBy(ReplyMerge::getResultIndex))
        .forEach(
            (resultIndex, hits) ->
                outcomes.add(fetchFromNode(results.get(resultIndex), groups, hits, fetched)));
    return Futures.collectUntilFailure(outcomes)
        .thenCompose(
            answered ->
                answered.contains(false)
                    ? createResponse()
                    : completedFuture(
                        GroupSearch.addInnerHits(
                            context.getRequest(), page, aggregations, fetched)));
  }

  private CompletableFuture<Boolean> fetchFromNode(
      NodeResult node,
      QueryMessages.GroupSelection groups,
      List<RankedHit> hits,
      Map<RankedHit, SearchResponse.Hit> fetched) {
    return nodes.sendFollowUp(
        node,
        QueryMessages.FETCH_GROUP_HITS,
        new QueryMessages.GroupHits(
            groups,
            hits.stream().map(hit -> hit.withSourceOrdinal(ReplyMerge.getHitIndex(hit))).toList()),
        QueryReply::sumMemoryBytes,
        documents ->
            Streams.forEachPair(
                hits.stream(),
                documents.stream(),
                (hit, document) -> fetched.put(hit, ResultPhases.createHit(node, hit, document))));
  }
}
