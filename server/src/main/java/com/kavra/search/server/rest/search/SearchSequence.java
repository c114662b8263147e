package com.kavra.search.server.rest.search;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.fanout.ReadTimeoutException;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.server.http.RestRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The searches of one request, which run one at a time. The first resolves the names, and the
 * others read the same indices with the same alias filters, or get 404 if one has been deleted.
 * They also score at the same time and with the same term statistics, so that a request's own
 * deletes cannot lift other documents over a {@code min_score}.
 */
final class SearchSequence {
  private static final int MAX_RESTART_COUNT = 8;

  /** Starts one search. */
  interface Searcher {
    CompletableFuture<SearchResponse> startSearch(
        IndexTarget target, Supplier<ParsedSearch> searchFactory);
  }

  private final Searcher searcher;
  private IndexTarget target;
  private List<IndexMetadata> indices = List.of();

  /** Null for the creation time of the target's point in time. */
  private @Nullable Long nowMillis;

  SearchSequence(Searcher searcher, IndexTarget target) {
    this.searcher = searcher;
    this.target = target;
    nowMillis = target.findPointInTime() == null ? System.currentTimeMillis() : null;
  }

  /**
   * Returns a searcher whose searches are charged to {@code request}, and end with its connection.
   */
  static Searcher createSearcher(SearchCoordinator coordinator, RestRequest request) {
    return (target, searchFactory) ->
        request
            .startPart(
                () ->
                    request.cancelOnDisconnect(
                        coordinator.search(
                            target,
                            searchFactory.get(),
                            request.getMemoryAccount(),
                            request.getOrigin())))
            .exceptionallyCompose(SearchSequence::translateTimeout);
  }

  private static CompletableFuture<SearchResponse> translateTimeout(Throwable failure) {
    return CompletableFuture.failedFuture(
        KavraException.unwrap(failure) instanceof ReadTimeoutException timeout
            ? new KavraException(ErrorType.SEARCH_TIMEOUT, timeout.getMessage())
            : failure);
  }

  /**
   * Runs {@code read}, and runs it again if an index is deleted, or leaves the caller's scope,
   * between two of its searches.
   */
  static <T> CompletableFuture<T> runWithRestarts(
      Searcher searcher, IndexTarget target, Function<SearchSequence, CompletableFuture<T>> read) {
    return runAttempt(searcher, target, read, 0);
  }

  CompletableFuture<SearchResponse> runSearch(Supplier<ParsedSearch> searchFactory) {
    return searcher
        .startSearch(target, () -> searchFactory.get().withNowMillis(nowMillis))
        .thenApply(
            response -> {
              indices = response.indices();
              if (target.findPointInTime() != null) {
                return response;
              }
              target = pinIndices(indices, response);
              return response;
            });
  }

  CompletableFuture<SearchResponse> runSearch(ObjectNode body) {
    return runSearch(() -> ParsedSearch.parseDerived(body));
  }

  /**
   * Returns a sequence that reads the latest state of some of the indices of {@code response}, with
   * its alias filters and statistics.
   */
  SearchSequence narrowToIndices(List<IndexMetadata> selectedIndices, SearchResponse response) {
    SearchSequence narrowed = new SearchSequence(searcher, pinIndices(selectedIndices, response));
    narrowed.nowMillis = nowMillis;
    return narrowed;
  }

  private IndexTarget pinIndices(List<IndexMetadata> selectedIndices, SearchResponse response) {
    return PinnedIndices.fromMetadata(selectedIndices)
        .withStatistics(response.statistics())
        .withAliasFilters(response.aliasFilters())
        .withIndexScope(target.indexScope());
  }

  void setNowMillis(long epochMillis) {
    nowMillis = epochMillis;
  }

  /** Returns the indices that the last search has read, always in the same order. */
  List<IndexMetadata> getIndices() {
    return indices;
  }

  /** Returns the lowest {@code index.max_result_window} of {@link #getIndices}. */
  int getMaxResultWindow() {
    return indices.stream().mapToInt(index -> index.schema().maxResultWindow()).min().orElseThrow();
  }

  private static <T> CompletableFuture<T> runAttempt(
      Searcher searcher,
      IndexTarget target,
      Function<SearchSequence, CompletableFuture<T>> read,
      int restartCount) {
    SearchSequence searches = new SearchSequence(searcher, target);
    return read.apply(searches)
        .exceptionallyCompose(
            failure -> {
              KavraException error = KavraException.from(failure);
              if (searches.indices.isEmpty()
                  || (error.getType() != ErrorType.INDEX_NOT_FOUND
                      && error.getType() != ErrorType.FORBIDDEN)) {
                return CompletableFuture.failedFuture(failure);
              }
              if (restartCount == MAX_RESTART_COUNT) {
                throw ErrorType.UNAVAILABLE.createException(
                    "the indices of [%s] changed during each of %d attempts",
                    target.expression(), restartCount + 1);
              }
              return runAttempt(searcher, target, read, restartCount + 1);
            });
  }
}
