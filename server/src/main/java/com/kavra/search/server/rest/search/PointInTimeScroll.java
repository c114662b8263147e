package com.kavra.search.server.rest.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.server.rest.search.ScrollCursor.HitKey;
import com.kavra.search.server.rest.search.ScrollCursor.Page;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One page of an {@link IdOrderScroll} that must not let new matches displace the original ones,
 * because some clients stop after {@code hits.total} hits. A point in time of the first page lists
 * the ids, and the page has their current versions. A new match appears only in place of a document
 * that has stopped matching. Both have the same order, so the scroll continues without the point in
 * time if that ends.
 *
 * @param pinnedSearches read the point in time of {@code cursor}
 * @param currentSearches read the latest state
 */
record PointInTimeScroll(
    ScrollCursor cursor, SearchSequence pinnedSearches, SearchSequence currentSearches) {
  CompletableFuture<Page> fetchPage() {
    return cursor
        .withBody(ScrollCursor.createListingBody(cursor.body()))
        .fetchPage(pinnedSearches)
        .handle(
            (listing, failure) -> {
              if (failure == null) {
                return fetchCurrentHits(listing);
              }
              return isPointInTimeUsable(failure)
                  ? CompletableFuture.<Page>failedFuture(failure)
                  : cursor.withPointInTime(null).fetchPage(currentSearches);
            })
        .thenCompose(page -> page);
  }

  /**
   * Returns whether {@code failure} is of this request alone, so that a repetition can succeed. A
   * short {@code timeout} ends every search of a point in time whose node is paused.
   */
  static boolean isPointInTimeUsable(Throwable failure) {
    ErrorType type = KavraException.from(failure).getType();
    return (type.getHttpStatus() == 429 && type != ErrorType.SEARCH_TIMEOUT)
        || KavraException.unwrap(failure) instanceof CancellationException;
  }

  private CompletableFuture<Page> fetchCurrentHits(Page listing) {
    SearchResponse listed = listing.response();
    List<HitKey> keys =
        listed.hits().stream().map(hit -> HitKey.fromHit(hit, listed.indices())).toList();
    ScrollCursor next = cursor.withPositionOf(listing.next());
    return cursor
        .fetchListedHits(keys, currentSearches)
        .thenCompose(
            page -> {
              int missingCount = keys.size() - page.response().hits().size();
              return missingCount == 0
                  ? completedFuture(new Page(page.search(), page.response(), next))
                  : fillPage(page, next, missingCount);
            });
  }

  /** A short page could end the client's loop. */
  private CompletableFuture<Page> fillPage(Page page, ScrollCursor next, int missingCount) {
    return next.withSize(missingCount)
        .fetchPage(currentSearches)
        .thenApply(
            rest ->
                page.withHits(
                        Stream.concat(
                                page.response().hits().stream(), rest.response().hits().stream())
                            .toList())
                    .withNext(next.withPositionOf(rest.next())));
  }
}
