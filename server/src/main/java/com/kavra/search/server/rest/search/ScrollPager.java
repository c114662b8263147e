package com.kavra.search.server.rest.search;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.pointintime.PointInTimeService;
import com.kavra.search.cluster.search.pointintime.PointInTimeTarget;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.search.PointInTimeId;
import com.kavra.search.model.search.PointInTimeReference;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.search.ScrollCursor.Page;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Fetches the page of one scroll request, and manages the scroll's point in time.
 *
 * <p>Some clients stop at the page that reaches {@code hits.total}. A {@link PointInTimeScroll} has
 * no hit after that page. Without a point in time, new matches can displace the original ones, so
 * that page also returns all remaining hits, and a new point in time keeps them from growing.
 */
record ScrollPager(
    RestRequest request, SearchCoordinator coordinator, PointInTimeService pointsInTime) {

  /** The hits of one search for those after the total, unless the window is smaller. */
  private static final int REMAINDER_BATCH_SIZE = 1000;

  CompletableFuture<Page> fetchFirstPage(ScrollCursor cursor) {
    ScrollProgress progress =
        new ScrollProgress(0, request.getDuration("scroll", Duration.ZERO).toMillis());
    return SearchSequence.runWithRestarts(
            SearchSequence.createSearcher(coordinator, request),
            IndexSelector.of(request),
            cursor::fetchPage)
        .thenCompose(
            page ->
                needsPointInTime(page)
                    ? repeatInPointInTime(cursor, page, progress)
                        .thenApply(first -> countHits(first, progress))
                    : completedFuture(page));
  }

  CompletableFuture<Page> fetchLaterPage(ScrollCursor cursor) {
    ScrollProgress progress = cursor.progress();
    return fetchPage(cursor)
        .thenCompose(
            page -> {
              int hitCount = page.response().hits().size();
              if (hitCount == 0) {
                deletePointInTime(page.next());
                return completedFuture(page.withNext(page.next().withPointInTime(null)));
              }
              if (progress == null || progress.returnedHitCount() >= cursor.totalHitCount()) {
                return completedFuture(page);
              }
              return (progress.returnedHitCount() + hitCount < cursor.totalHitCount()
                      ? restorePointInTime(page, progress)
                      : appendRemainingHits(page, new ArrayList<>(page.response().hits()))
                          .exceptionallyCompose(ScrollPager::explainOversizedPage))
                  .thenApply(complete -> countHits(complete, progress));
            });
  }

  private static Page countHits(Page page, ScrollProgress progress) {
    return page.withNext(page.next().withProgress(progress.addHits(page.response().hits().size())));
  }

  private boolean needsPointInTime(Page firstPage) {
    return !FixedOrderScroll.isNeeded(firstPage.search().request().sort())
        && firstPage.next().totalHitCount() > firstPage.response().hits().size();
  }

  /**
   * Returns the first page from a new point in time, whose count is then the total, or {@code
   * firstPage} if there is none.
   */
  private CompletableFuture<Page> repeatInPointInTime(
      ScrollCursor cursor, Page firstPage, ScrollProgress progress) {
    return tryCreatePointInTime(IndexSelector.of(request), progress)
        .thenCompose(
            id -> {
              if (id.isEmpty()) {
                return completedFuture(firstPage);
              }
              ScrollCursor pinned = cursor.withPointInTime(id.get());
              return pinned
                  .fetchPage(createPinnedSearches(id.get()))
                  .exceptionallyCompose(
                      failure -> {
                        deletePointInTime(pinned);
                        return PointInTimeScroll.isPointInTimeUsable(failure)
                            ? CompletableFuture.failedFuture(failure)
                            : completedFuture(firstPage);
                      });
            });
  }

  private CompletableFuture<Page> restorePointInTime(Page page, ScrollProgress progress) {
    ScrollCursor next = page.next();
    return next.pointInTimeId() != null
        ? completedFuture(page)
        : tryCreatePointInTime(next.indices().withIndexScope(request.getIndexScope()), progress)
            .thenApply(id -> page.withNext(next.withPointInTime(id.orElse(null))));
  }

  /** A scroll does not fail for lack of one, as at the limit of points in time. */
  private CompletableFuture<Optional<PointInTimeId>> tryCreatePointInTime(
      IndexTarget target, ScrollProgress progress) {
    // An owner may hold only as much as stays free, so scrolls leave room for points in time.
    String ownerName = "scrolls of " + requireNonNullElse(request.findKeyName(), "anonymous");
    return request
        .cancelOnDisconnect(
            pointsInTime.createPointInTime(target, progress.keepAliveMillis(), ownerName))
        .handle(
            (summary, failure) -> failure == null ? Optional.of(summary.id()) : Optional.empty());
  }

  /** Returns {@code page} with {@code hits} and every hit after its cursor. */
  private CompletableFuture<Page> appendRemainingHits(Page page, List<SearchResponse.Hit> hits) {
    ScrollCursor next = page.next();
    int batchSize =
        page.response().indices().stream()
            .mapToInt(index -> index.schema().maxResultWindow())
            .reduce(REMAINDER_BATCH_SIZE, Math::min);
    return fetchPage(next.withSize(batchSize))
        .thenCompose(
            batch -> {
              hits.addAll(batch.response().hits());
              Page advanced =
                  page.withNext(
                      next.withPositionOf(batch.next())
                          .withPointInTime(batch.next().pointInTimeId()));
              return batch.response().hits().size() < batchSize
                  ? completedFuture(advanced.withHits(hits))
                  : appendRemainingHits(advanced, hits);
            });
  }

  private static CompletableFuture<Page> explainOversizedPage(Throwable failure) {
    KavraException error = KavraException.from(failure);
    return CompletableFuture.failedFuture(
        error.getType() == ErrorType.TOO_LARGE
            ? ErrorType.TOO_LARGE.createException(
                "the page that reaches [hits.total] must return all remaining hits, and too many documents started to match while the scroll had no point in time; start the scroll again, or use [search_after]: %s",
                error.getMessage())
            : failure);
  }

  private CompletableFuture<Page> fetchPage(ScrollCursor cursor) {
    SearchSequence searches =
        new SearchSequence(
            SearchSequence.createSearcher(coordinator, request),
            cursor.indices().withIndexScope(request.getIndexScope()));
    PointInTimeId id = cursor.pointInTimeId();
    if (id == null) {
      return cursor.fetchPage(searches);
    }
    return new PointInTimeScroll(cursor, createPinnedSearches(id), searches)
        .fetchPage()
        .thenApply(
            page -> {
              if (page.next().pointInTimeId() == null) {
                deletePointInTime(cursor);
              }
              return page;
            });
  }

  private SearchSequence createPinnedSearches(PointInTimeId id) {
    return new SearchSequence(
        SearchSequence.createSearcher(coordinator, request),
        new PointInTimeTarget(
            new PointInTimeReference(id, /* keepAliveMillis= */ 0), request.getIndexScope()));
  }

  /** One that stays, because a node is unreachable, expires. */
  private void deletePointInTime(ScrollCursor cursor) {
    if (cursor.pointInTimeId() != null) {
      var _ = pointsInTime.deletePointsInTime(List.of(cursor.pointInTimeId()));
    }
  }
}
