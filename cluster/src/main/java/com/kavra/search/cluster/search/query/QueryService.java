package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.SearchOrigin;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.fanout.FrameBatcher;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadTimeoutException;
import com.kavra.search.cluster.search.neighbor.NeighborReads;
import com.kavra.search.cluster.search.pointintime.PointInTimeService;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.serving.ActiveRead;
import com.kavra.search.cluster.search.serving.ReadHandler;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.cluster.search.statistics.StatisticsHints;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.PointInTimeReference;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Starts the searches that this node coordinates, and serves those of all nodes. Thread-safe. */
public final class QueryService {
  private static final int EXPENSIVE_SEARCHES_PER_WORKER = 2;
  private static final int TYPICAL_COPY_COUNT = 3;
  private static final Duration REHEARSAL_TIMEOUT = Duration.ofSeconds(2);

  private final SearchEnvironment environment;
  private final ReadDispatcher dispatcher;
  private final ReadServer server;
  private final StatisticsService statistics;
  private final StatisticsHints hints;
  private final ExpensiveAdmission admission;
  private final SearchReplay replay;
  private final FanOutRehearsal rehearsal;
  private final SlowLog slowLog;
  private final PointInTimeService pointsInTime;
  private final SearchCompiler compiler;
  private final NeighborReads neighborReads;
  private final SearchForwarder forwarder;
  private final FrameBatcher<QueryRequest, QueryReply> batcher;
  private final DocumentSizes documentSizes = new DocumentSizes();
  private final QueryMetrics simpleMetrics = new QueryMetrics();
  private final QueryMetrics expensiveMetrics = new QueryMetrics();

  public QueryService(
      SearchEnvironment environment,
      ReadDispatcher dispatcher,
      ReadServer server,
      StatisticsService statistics) {
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.server = server;
    this.statistics = statistics;
    hints = statistics.getHints();
    compiler = new SearchCompiler(environment.executor(), environment.blockingExecutor());
    batcher =
        new FrameBatcher<>(
            dispatcher,
            environment.executor(),
            QueryMessages.FRAME,
            environment.waves().maxFrameDelay(),
            environment.waves().forcesFrames());
    environment.mapSource().addListener(batcher::retainIndices);
    slowLog = new SlowLog(environment.mapSource());
    replay = new SearchReplay(environment, dispatcher);
    rehearsal = new FanOutRehearsal(environment.transport().getLocalNodeId());
    admission = new ExpensiveAdmission(environment.executor(), this::computeExpensivePermitCount);
    pointsInTime = new PointInTimeService(environment, dispatcher, server);
    statistics.registerPointsInTime(server, pointsInTime.getViewSource());
    neighborReads =
        new NeighborReads(
            dispatcher,
            server,
            pointsInTime.getViewSource(),
            environment.searcher(),
            environment.codebooks());
    // A replay reads the latest schema, which a search of a point in time need not fit.
    server.registerPointInTime(
        QueryMessages.POINT_IN_TIME_QUERY,
        pointsInTime.getViewSource(),
        new QueryHandler(/* recordsSearches= */ false));
    QueryHandler handler = new QueryHandler(/* recordsSearches= */ true);
    server.register(QueryMessages.QUERY, handler);
    server.registerPrepared(QueryMessages.PREPARED_QUERY, handler);
    server.registerFrame(QueryMessages.FRAME, handler, QueryReply::estimateMemoryBytes);
    environment
        .transport()
        .register(
            QueryMessages.DEFERRED_ITEM,
            (sender, followUp) ->
                server.awaitDeferredItem(
                    sender, followUp.queryRequestId(), followUp.executionId(), QueryReply.class));
    registerFollowUp(QueryMessages.EXTEND, NodeSearch::extendResult);
    registerFollowUp(QueryMessages.AGGREGATE, NodeSearch::aggregateTerms);
    registerFollowUp(QueryMessages.FETCH, NodeSearch::fetchDocuments);
    registerFollowUp(QueryMessages.RESCORE, NodeSearch::scoreWindow);
    registerFollowUp(QueryMessages.SEARCH_GROUPS, NodeSearch::searchGroups);
    registerFollowUp(QueryMessages.FETCH_GROUP_HITS, NodeSearch::fetchGroupHits);
    environment.mapSource().addListener(documentSizes::retainIndices);
    forwarder = new SearchForwarder(environment, dispatcher, documentSizes);
    ForwardingServer forwardingServer = new ForwardingServer(this, server);
    server.setExternalReads(forwardingServer);
    environment.transport().register(QueryMessages.FORWARD, forwardingServer::coordinateSearch);
  }

  private <B, R> void registerFollowUp(
      MessageType<QueryMessages.FollowUp<B>, R> type,
      BiFunction<NodeSearch, B, CompletableFuture<R>> handler) {
    environment
        .transport()
        .register(
            type,
            (sender, followUp) ->
                server.continuePinnedRead(
                    sender,
                    followUp.queryRequestId(),
                    NodeSearch.class,
                    search -> {
                      search.checkExecution(followUp.executionId());
                      return handler.apply(search, followUp.body());
                    }));
  }

  /** See {@link com.kavra.search.cluster.search.SearchCoordinator#checkAdmission}. */
  public void checkAdmission(@Nullable String indexExpression) {
    ClusterMap map = environment.mapSource().getMap();
    List<IndexMetadata> indices =
        indexExpression == null ? List.of() : map.getNameResolver().findIndices(indexExpression);
    boolean takesCredit =
        indices.size() == 1
            && ReadDispatcher.takesCredit(dispatcher.getPlan(map, indices.getFirst()));
    // In a large cluster other nodes do nearly all of a search, whatever its indices.
    boolean toleratesQueue =
        map.getNodes().size() >= TYPICAL_COPY_COUNT * ReadMessages.MIN_WIDE_READ_SHARD_COUNT;
    // With credit, this node's own queue is no reason to refuse, since its peers may be idle.
    if (takesCredit
        ? !dispatcher.hasCredit(indices.getFirst().id())
            || forwarder
                .getForwarding(indices.getFirst().id())
                .shouldThrottle(environment.executor().getMonotonicNanos())
        : server.shouldReject(toleratesQueue)) {
      simpleMetrics.rejectedSearches().increment();
      throw new KavraException(ErrorType.BUSY, "the node has more searches than it can serve");
    }
  }

  /**
   * Throws a 429 if a search of {@code index} that another node has forwarded would get no credit.
   */
  void checkCredit(ClusterMap map, IndexMetadata index) {
    if (ReadDispatcher.takesCredit(dispatcher.getPlan(map, index))
        && !dispatcher.hasCredit(index.id())) {
      throw ErrorType.BUSY.createException(
          "the nodes that hold index [%s] are overloaded", index.name());
    }
  }

  /** Runs a search that no client has sent. */
  public CompletableFuture<SearchResponse> search(
      IndexTarget target, ParsedSearch search, MemoryAccount memoryAccount) {
    return search(target, search, memoryAccount, SearchOrigin.UNKNOWN);
  }

  /** Runs a search. Cancelling the returned future cancels it on every node. */
  public CompletableFuture<SearchResponse> search(
      IndexTarget target, ParsedSearch search, MemoryAccount memoryAccount, SearchOrigin origin) {
    long startNanos = environment.executor().getMonotonicNanos();
    Duration requestedTimeout = search.request().timeout();
    Duration timeout = requestedTimeout == null ? ReadMessages.DEFAULT_TIMEOUT : requestedTimeout;
    if (timeout.compareTo(ReadMessages.MAX_TIMEOUT) > 0) {
      timeout = ReadMessages.MAX_TIMEOUT;
    }
    CoordinatedSearch coordinated = new CoordinatedSearch(this, target, search);
    CompletableFuture<SearchResponse> response =
        dispatcher.runRead(timeout, memoryAccount, coordinated);
    PointInTimeReference pointInTime = target.findPointInTime();
    if (pointInTime != null) {
      pointsInTime.renewDuringSearch(pointInTime, response);
    }
    response.whenComplete(
        (_, failure) -> {
          long endNanos = environment.executor().getMonotonicNanos();
          recordOutcome(
              coordinated.classifyOutcome(endNanos - startNanos, failure),
              endNanos - startNanos,
              failure);
          IndexId forwardableIndexId = coordinated.findForwardableIndex();
          if (failure == null && forwardableIndexId != null) {
            forwarder.getForwarding(forwardableIndexId).recordClientSearch(endNanos);
            if (coordinated.getSearchClass() == SearchClass.SIMPLE) {
              rehearseSplit(forwardableIndexId, target, search);
            }
          }
          if (failure != null && pointInTime != null) {
            pointsInTime.recordSearchFailure(pointInTime.id(), failure);
          }
          slowLog.recordSearch(
              target.expression(), search, origin, coordinated, startNanos, endNanos, failure);
        });
    return response;
  }

  private void rehearseSplit(IndexId indexId, IndexTarget target, ParsedSearch search) {
    ClusterMap map = dispatcher.getMap();
    IndexMetadata index = map.getMoves().isEmpty() ? null : map.findIndex(indexId);
    if (index != null) {
      rehearsal.offerSearch(
          map,
          dispatcher.getPlan(map, index),
          plan ->
              dispatcher.runRead(
                  REHEARSAL_TIMEOUT, new CoordinatedSearch(this, target, search).withPlan(plan)));
    }
  }

  public QueryMetrics getMetrics(SearchClass searchClass) {
    return searchClass == SearchClass.SIMPLE ? simpleMetrics : expensiveMetrics;
  }

  public PointInTimeService getPointsInTime() {
    return pointsInTime;
  }

  public NeighborReads getNeighborReads() {
    return neighborReads;
  }

  public SearchReplay getReplay() {
    return replay;
  }

  SearchEnvironment getEnvironment() {
    return environment;
  }

  ReadDispatcher getDispatcher() {
    return dispatcher;
  }

  StatisticsService getStatistics() {
    return statistics;
  }

  FrameBatcher<QueryRequest, QueryReply> getBatcher() {
    return batcher;
  }

  SearchForwarder getForwarder() {
    return forwarder;
  }

  StatisticsHints getHints() {
    return hints;
  }

  SearchCompiler getCompiler() {
    return compiler;
  }

  DocumentSizes getDocumentSizes() {
    return documentSizes;
  }

  ExpensiveAdmission getAdmission() {
    return admission;
  }

  /**
   * Returns this coordinator's part of what the cluster can run. Each search occupies one of the
   * copies of the data, so more nodes mean more coordinators but no more searches at once.
   */
  private int computeExpensivePermitCount() {
    int nodeCount = Math.max(1, environment.mapSource().getMap().getNodes().size());
    int clusterPermitCount =
        EXPENSIVE_SEARCHES_PER_WORKER
            * environment.scheduler().getWorkerCount()
            * Math.min(TYPICAL_COPY_COUNT, nodeCount);
    return Math.max(EXPENSIVE_SEARCHES_PER_WORKER, clusterPermitCount / nodeCount);
  }

  private void recordOutcome(SearchClass searchClass, long tookNanos, @Nullable Throwable failure) {
    QueryMetrics metrics = getMetrics(searchClass);
    if (failure == null) {
      metrics.latency().recordDuration(tookNanos);
    } else if (!(failure instanceof CancellationException)) {
      KavraException error = KavraException.from(failure);
      if (error.getType() == ErrorType.BUSY || error instanceof ReadTimeoutException) {
        metrics.rejectedSearches().increment();
      }
      if (error.getType().getHttpStatus() >= 500) {
        metrics.failedSearches().increment();
      }
    }
  }

  private final class QueryHandler implements ReadHandler<QueryRequest, QueryReply> {
    private final boolean recordsSearches;

    QueryHandler(boolean recordsSearches) {
      this.recordsSearches = recordsSearches;
    }

    @Override
    public CompletableFuture<QueryReply> executeRead(ActiveRead read, QueryRequest request) {
      if (request.limits().isCountsOnly()) {
        return new NodeSearch(environment.searcher(), hints, read, request).runCounts();
      }
      if (recordsSearches) {
        replay.recordSearch(read, request);
      }

      return new NodeSearch(environment.searcher(), hints, read, request)
          .runQuery(/* readsLatestState= */ recordsSearches);
    }

    /** An expensive search has been admitted, and does not use the queue that is too long. */
    @Override
    public boolean isSheddable(QueryRequest request) {
      return request.searchClass() == SearchClass.SIMPLE;
    }

    @Override
    public int computeShape(QueryRequest request) {
      return request.computeShape();
    }
  }
}
