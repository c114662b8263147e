package com.kavra.search.cluster.search.query;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.MemoryAccount;
import com.kavra.search.scheduler.SearchClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One client's search on its coordinator. It resolves and compiles the request, and holds what the
 * search's {@link SearchRun}s share: the class and the admission. Thread-safe.
 */
final class CoordinatedSearch implements ReadDispatcher.Read<SearchResponse> {
  private final QueryService service;
  private final String indexExpression;
  private final ParsedSearch search;
  private final MemoryAccount memoryAccount;
  private final long nowMillis;
  private volatile SearchClass searchClass = SearchClass.SIMPLE;

  @GuardedBy("this")
  private @Nullable CompletableFuture<Void> admissionTicket;

  CoordinatedSearch(
      QueryService service,
      String indexExpression,
      ParsedSearch search,
      MemoryAccount memoryAccount) {
    this.memoryAccount = memoryAccount;
    this.service = service;
    this.indexExpression = indexExpression;
    this.search = search;
    nowMillis = service.getEnvironment().executor().getEpochMillis();
  }

  @Override
  public CompletableFuture<SearchResponse> start(ReadScope scope, ClusterMap map) {
    if (!IndexNameResolver.isPattern(indexExpression)) {
      return startRuns(scope, map);
    }
    // No shard could tell that this map lacks an index which the pattern matches.
    return service
        .getEnvironment()
        .mapSource()
        .confirmLatestMap()
        .thenCompose(latestMap -> startRuns(scope, latestMap));
  }

  /**
   * Makes the search expensive, and completes when it may fan out. Later calls share the permit.
   */
  synchronized CompletableFuture<Void> admitAsExpensive(ReadScope scope) {
    if (admissionTicket == null) {
      searchClass = SearchClass.EXPENSIVE;
      scope.markExpensive();
      CompletableFuture<Void> ticket = service.getAdmission().acquireTicket();
      scope.runOnClose(() -> service.getAdmission().releaseTicket(ticket));
      admissionTicket = ticket;
    }
    return admissionTicket;
  }

  QueryService getService() {
    return service;
  }

  ParsedSearch getSearch() {
    return search;
  }

  MemoryAccount getMemoryAccount() {
    return memoryAccount;
  }

  long getNowMillis() {
    return nowMillis;
  }

  SearchClass getSearchClass() {
    return searchClass;
  }

  private CompletableFuture<SearchResponse> startRuns(ReadScope scope, ClusterMap map) {
    List<SearchedIndex> indices = new ArrayList<>(1);
    for (IndexMetadata index : map.getNameResolver().resolveExpression(indexExpression)) {
      indices.add(
          new SearchedIndex(
              service.getDispatcher().getPlan(map, index),
              CompiledSearch.compile(search.request(), index.id(), index.schema(), nowMillis)));
    }
    return SearchRun.startFirstRun(this, scope, indices);
  }
}
