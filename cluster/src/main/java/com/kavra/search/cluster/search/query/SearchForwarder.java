package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.forwarding.Coordinator;
import com.kavra.search.cluster.search.forwarding.IndexForwarding;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequest;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Passes searches of this node's clients to the coordinator that {@link IndexForwarding} selects.
 * That starts each search after it began here, so the answer has the same guarantees. If it fails
 * in any way but a 429, its alternate and then this node coordinate the search. Thread-safe.
 */
final class SearchForwarder {
  /** The coordinator parses a search on an I/O thread. */
  private static final int MAX_JSON_BYTES = 2048;

  /** A larger page would delay the other searches of the coordinator. */
  private static final long MAX_PAGE_BYTES = 256 << 10;

  private static final int MAX_HIT_COUNT = 200;

  private final SearchEnvironment environment;
  private final ReadDispatcher dispatcher;
  private final DocumentSizes documentSizes;
  private final Map<IndexId, IndexForwarding> indices = new ConcurrentHashMap<>();

  SearchForwarder(
      SearchEnvironment environment, ReadDispatcher dispatcher, DocumentSizes documentSizes) {
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.documentSizes = documentSizes;
    environment
        .mapSource()
        .addListener(map -> indices.keySet().removeIf(indexId -> map.findIndex(indexId) == null));
  }

  /**
   * Returns whether a {@link ForwardedSearch} holds all that decides the answer, and a {@link
   * ForwardedResult} all of the answer.
   */
  static boolean isForwardable(IndexTarget target, ParsedSearch search) {
    SearchRequest request = search.request();
    return !(target instanceof ForwardedSearch)
        && target.findPointInTime() == null
        && target.findDistinctReplicas() == null
        && target.pinnedStatistics().isEmpty()
        && !target.isBatchWork()
        && search.json().length <= MAX_JSON_BYTES
        && search.suggestions().isEmpty()
        && search.moreLikeThisClauses().isEmpty()
        && search.knnClauses().isEmpty()
        && search.ltrClauses().isEmpty()
        && search.pipeline() == null
        && !request.isDerived()
        && request.aggregations().isEmpty()
        && !request.hasCollapsedInnerHits()
        && request.from() + request.size() <= MAX_HIT_COUNT;
  }

  IndexForwarding getForwarding(IndexId indexId) {
    IndexForwarding forwarding = indices.get(indexId);
    return forwarding != null
        ? forwarding
        : indices.computeIfAbsent(
            indexId,
            _ ->
                new IndexForwarding(
                    dispatcher,
                    environment.transport().getLocalNodeId(),
                    environment.scheduler().getWorkerCount(),
                    environment.waves().forcesForwarding(),
                    getNowNanos()));
  }

  /**
   * Returns the coordinator of a {@linkplain #isForwardable forwardable} search, or null for this
   * node.
   */
  @Nullable Coordinator selectCoordinator(ClusterMap map, ReadPlan plan, SearchRequest request) {
    IndexId indexId = plan.index().id();
    return request.source().fetch()
            && request.size() * documentSizes.estimateTypicalBytes(indexId) > MAX_PAGE_BYTES
        ? null
        : getForwarding(indexId).selectCoordinator(map, plan, getNowNanos());
  }

  /** Completes in the search's scope, and with nothing if this node must coordinate the search. */
  CompletableFuture<Optional<SearchResponse>> forwardSearch(
      SearchContext context,
      Coordinator coordinator,
      ReadPlan plan,
      SearchCompiler.IndexSearch search) {
    context.trace().enterPhase(SearchTrace.Phase.FORWARDING);
    return sendSearch(context, coordinator, plan, search, /* isFirstAttempt= */ true)
        .exceptionallyCompose(
            failure -> {
              // One more item in the alternate's frame costs far less than a frame of this node.
              Coordinator alternate =
                  isRefusal(failure)
                      ? null
                      : selectCoordinator(dispatcher.getMap(), plan, context.getRequest());
              return alternate == null || alternate.nodeId().equals(coordinator.nodeId())
                  ? CompletableFuture.failedFuture(failure)
                  : sendSearch(context, alternate, plan, search, /* isFirstAttempt= */ false);
            })
        .handle(
            (result, failure) -> {
              if (failure == null && result.isPresent()) {
                return Optional.of(createResponse(context, plan, search, result.get()));
              }
              if (failure != null && isRefusal(failure)) {
                throw KavraException.from(failure);
              }
              dispatcher.getMetrics().returnedSearches().increment();
              context.trace().enterPhase(SearchTrace.Phase.RESOLVE);
              return Optional.empty();
            });
  }

  private CompletableFuture<Optional<ForwardedResult>> sendSearch(
      SearchContext context,
      Coordinator coordinator,
      ReadPlan plan,
      SearchCompiler.IndexSearch search,
      boolean isFirstAttempt) {
    IndexForwarding forwarding = getForwarding(plan.index().id());
    long startNanos = getNowNanos();
    return context
        .scope()
        .forwardRead(
            coordinator.nodeId(),
            QueryMessages.FORWARD,
            (requestId, timeoutMillis) ->
                new ForwardedSearch(
                    requestId,
                    plan.index().id(),
                    plan.index().schema().epoch(),
                    search.aliasFilter(),
                    context.search().json(),
                    context.nowMillis(),
                    timeoutMillis,
                    coordinator.rank(),
                    coordinator.count()),
            // If two coordinators wait for a shard, this node would too.
            /* failsWithoutProgress= */ isFirstAttempt)
        .whenComplete(
            (result, failure) -> {
              long nowNanos = getNowNanos();
              if (failure == null) {
                result.ifPresent(
                    answer ->
                        forwarding.recordAnswer(
                            coordinator,
                            nowNanos - startNanos,
                            answer.excessLossPercent(),
                            answer.coordinatedRate(),
                            nowNanos));
              } else if (isRefusal(failure)) {
                forwarding.recordRefusal(nowNanos);
              } else {
                forwarding.recordFailure(coordinator, nowNanos);
              }
            });
  }

  private static boolean isRefusal(Throwable failure) {
    return KavraException.from(failure).getType() == ErrorType.BUSY;
  }

  private SearchResponse createResponse(
      SearchContext context,
      ReadPlan plan,
      SearchCompiler.IndexSearch search,
      ForwardedResult result) {
    context.scope().reserveReply(result.estimateMemoryBytes());
    context.trace().recordForwardedTrace(result.trace());
    SearchResponse response =
        result.toResponse(
            plan.index(),
            search,
            context.search().isProfiled()
                ? context.trace().createTrace(context.scope().getRequestCount())
                : SearchTrace.EMPTY);
    if (!response.hits().isEmpty() && context.getRequest().source().fetch()) {
      documentSizes.recordPage(plan.index().id(), response.hits());
    }
    return response;
  }

  private long getNowNanos() {
    return environment.executor().getMonotonicNanos();
  }
}
