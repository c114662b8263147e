package com.kavra.search.cluster.node;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.IndexingControl;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.SearchOrigin;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.changes.ChangeFeed;
import com.kavra.search.cluster.search.fanout.FanOutMetrics;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.RetentionCheck;
import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.cluster.search.get.GetService;
import com.kavra.search.cluster.search.neighbor.NeighborReads;
import com.kavra.search.cluster.search.pointintime.PointInTimeService;
import com.kavra.search.cluster.search.query.QueryMetrics;
import com.kavra.search.cluster.search.query.QueryService;
import com.kavra.search.cluster.search.query.SearchReplay;
import com.kavra.search.cluster.search.serving.JitterMeter;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.cluster.shard.ReadableReplica;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.search.HitFields;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Assembles one node's read path, as a coordinator and as a server of sub-requests. Thread-safe.
 */
public final class SearchService implements SearchCoordinator {
  private final ReadDispatcher dispatcher;
  private final ReadServer server;
  private final StatisticsService statistics;
  private final QueryService queries;
  private final GetService gets;
  private final ChangeFeed changeFeed;
  private final IndexingControl indexingControl;

  /** Creates the services and registers their message handlers. */
  public SearchService(SearchEnvironment environment, ReadableReplica.Directory replicas) {
    dispatcher =
        new ReadDispatcher(
            environment.transport(),
            environment.executor(),
            environment.scheduler(),
            environment.mapSource(),
            environment.random());
    server =
        new ReadServer(
            environment.transport(),
            environment.executor(),
            environment.scheduler(),
            environment.mapSource(),
            replicas);
    statistics = new StatisticsService(environment, server);
    queries = new QueryService(environment, dispatcher, server, statistics);
    gets = new GetService(dispatcher, server, new RetentionCheck(environment.tombstoneRetention()));
    changeFeed = new ChangeFeed(dispatcher, server);
    indexingControl =
        new IndexingControl(
            environment.transport(), environment.mapSource(), environment.scheduler());
  }

  @Override
  public void checkAdmission(@Nullable String indexExpression) {
    queries.checkAdmission(indexExpression);
  }

  @Override
  public CompletableFuture<SearchResponse> search(
      IndexTarget target, ParsedSearch search, MemoryAccount memoryAccount) {
    return search(target, search, memoryAccount, SearchOrigin.UNKNOWN);
  }

  @Override
  public CompletableFuture<SearchResponse> search(
      IndexTarget target, ParsedSearch search, MemoryAccount memoryAccount, SearchOrigin origin) {
    // A client can edit the derived search in a scroll id.
    if (search.request().fields().readsHiddenSource() && !target.mayReadHiddenSource()) {
      return CompletableFuture.failedFuture(
          JsonCursor.rejectField("search", HitFields.HIDDEN_SOURCE_KEY));
    }
    return queries.search(target, search, memoryAccount, origin);
  }

  /** Runs a search whose results are not charged to the node's memory budget. */
  public CompletableFuture<SearchResponse> search(String indexExpression, ParsedSearch search) {
    return search(() -> indexExpression, search, MemoryBudget.createUnlimited().openAccount());
  }

  @Override
  public CompletableFuture<List<GetResult>> getDocuments(
      List<GetRequest> requests, IndexScope indexScope, MemoryAccount memoryAccount) {
    return gets.getDocuments(requests, indexScope, memoryAccount);
  }

  /** Reads documents that are not charged to the node's memory budget. */
  public CompletableFuture<List<GetResult>> getDocuments(List<GetRequest> requests) {
    return getDocuments(requests, IndexScope.ALL, MemoryBudget.createUnlimited().openAccount());
  }

  /** See {@link ReadServer#setServingShare}. */
  void setServingShare(double share) {
    server.setServingShare(share);
  }

  public JitterMeter getJitterMeter() {
    return server.getJitterMeter();
  }

  public PointInTimeService getPointsInTime() {
    return queries.getPointsInTime();
  }

  GetService getGetService() {
    return gets;
  }

  ChangeFeed getChangeFeed() {
    return changeFeed;
  }

  NeighborReads getNeighborReads() {
    return queries.getNeighborReads();
  }

  public SearchReplay getReplay() {
    return queries.getReplay();
  }

  public IndexingControl getIndexingControl() {
    return indexingControl;
  }

  public QueryMetrics getQueryMetrics(SearchClass searchClass) {
    return queries.getMetrics(searchClass);
  }

  public FanOutMetrics getFanOutMetrics() {
    return dispatcher.getMetrics();
  }

  public StatisticsService getStatistics() {
    return statistics;
  }

  /** Returns the sub-requests on this node that are in progress or have pinned snapshots. */
  public int getOpenReadCount() {
    return server.getOpenReadCount();
  }
}
