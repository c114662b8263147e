package com.kavra.search.cluster.search;

import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads on behalf of the whole cluster. Every answer includes all writes that were
 * acknowledged before the call (I5), and covers each partition exactly once (I6). A read that
 * cannot meet this fails with a {@code KavraException}; there are no partial results.
 *
 * <p>Thread-safe, and never blocks. Futures complete on a search worker or an I/O thread.
 * Cancelling the future that {@link #search} returned cancels the search on every node.
 */
public interface SearchCoordinator {
  /**
   * Throws a 429 if this node is overloaded, or has no credit for the index. Cheap enough to call
   * before parsing a request.
   *
   * @param indexExpression as in the request's path, or null if that has none
   */
  void checkAdmission(@Nullable String indexExpression);

  /**
   * Runs a search, or a count, which is a search for no hits.
   *
   * @param memoryAccount is charged for the results, and stays open while the caller holds them
   */
  CompletableFuture<SearchResponse> search(
      IndexTarget target, ParsedSearch search, MemoryAccount memoryAccount);

  /** Runs a search whose line in the slow log names {@code origin}. */
  default CompletableFuture<SearchResponse> search(
      IndexTarget target, ParsedSearch search, MemoryAccount memoryAccount, SearchOrigin origin) {
    return search(target, search, memoryAccount);
  }

  /**
   * Reads documents by id. The future does not fail: it has one result for each request, in order,
   * and a failure such as an index that is unknown or outside {@code indexScope} is the result of
   * the requests that it affects.
   */
  CompletableFuture<List<GetResult>> getDocuments(
      List<GetRequest> requests, IndexScope indexScope, MemoryAccount memoryAccount);
}
