package com.kavra.search.server.rest.search;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.rest.common.Responses;
import com.kavra.search.server.rest.document.WriteEndpoints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JsonGenerator;

/**
 * One {@code _delete_by_query}: it scrolls through the matches, and deletes each unless it has
 * changed since it matched. One batch runs at a time, so its state needs no lock.
 */
final class QueryDeletion {
  private static final int MAX_RETRY_COUNT = 10;
  private static final long FIRST_RETRY_DELAY_MILLIS = 20;

  /**
   * @param timeout applies to the deletes of one batch
   */
  record Options(
      ParsedSearch search,
      long maxDocumentCount,
      boolean proceedsAfterConflicts,
      Duration timeout) {}

  private record Failure(WriteRequest request, KavraException error) {}

  private final SearchSequence searches;
  private final WriteEndpoints.Coordinator writes;
  private final Options options;
  private final MemoryAccount account;
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<RestResponse> response = new CompletableFuture<>();
  private final List<Failure> failures = new ArrayList<>();
  private long totalCount;
  private long deletedCount;
  private long conflictCount;
  private int batchCount;
  private int bulkRetryCount;
  private int searchRetryCount;

  QueryDeletion(
      SearchCoordinator coordinator,
      WriteEndpoints.Coordinator writes,
      Options options,
      MemoryAccount account,
      IndexTarget indices) {
    this.searches =
        new SearchSequence(
            (target, searchFactory) -> coordinator.search(target, searchFactory.get(), account),
            indices);
    this.writes = writes;
    this.options = options;
    this.account = account;
  }

  CompletableFuture<RestResponse> start() {
    runBatch(ScrollCursor.create(options.search()), 0);
    return response;
  }

  /** A batch that is repeated after a 429 finds only the documents that it has not deleted yet. */
  private void runBatch(ScrollCursor cursor, int retryCount) {
    long reservedBytes = account.getReservedBytes();
    long delayMillis = retryCount == 0 ? 0 : FIRST_RETRY_DELAY_MILLIS << retryCount;
    var _ =
        CompletableFuture.supplyAsync(
                () -> cursor, CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS))
            .thenCompose(current -> current.fetchPage(searches))
            .thenCompose(
                page -> {
                  account.release(account.getReservedBytes() - reservedBytes);
                  return deleteHits(cursor, page, page.response().hits(), retryCount);
                })
            .exceptionally(
                failure -> {
                  handleSearchFailure(KavraException.from(failure), cursor, retryCount);
                  return null;
                });
  }

  private void handleSearchFailure(KavraException error, ScrollCursor cursor, int retryCount) {
    if (shouldRetry(error, retryCount)) {
      searchRetryCount++;
      runBatch(cursor, retryCount + 1);
    } else if (deletedCount == 0) {
      response.completeExceptionally(error);
    } else {
      // A 429 or 503 would promise that nothing was deleted.
      response.completeExceptionally(
          ErrorType.WRITE_OUTCOME_UNKNOWN.createException(
              "the search failed after %d documents were deleted: %s",
              deletedCount, error.getMessage()));
    }
  }

  /** Deletes {@code hits}, which are the rest of {@code page}. */
  private CompletableFuture<Void> deleteHits(
      ScrollCursor cursor, ScrollCursor.Page page, List<SearchResponse.Hit> hits, int retryCount) {
    totalCount =
        Math.max(totalCount, Math.min(page.next().totalHitCount(), options.maxDocumentCount()));
    List<WriteRequest> deletes =
        hits.stream()
            .limit(options.maxDocumentCount() - deletedCount)
            .map(
                hit ->
                    new WriteRequest(
                        hit.index(),
                        hit.document().id(),
                        new WriteAction.Delete(),
                        new WriteCondition.IfSeqNo(
                            hit.document().seqNo(), WriteCondition.PRIMARY_TERM),
                        hit.rank().indexId()))
            .toList();
    batchCount += deletes.isEmpty() ? 0 : 1;
    return writes
        .write(deletes, options.timeout())
        .thenComposeAsync(
            outcomes -> {
              boolean needsRetry = recordOutcomes(deletes, outcomes, retryCount);
              if (deletes.isEmpty()
                  || deletedCount == options.maxDocumentCount()
                  || !failures.isEmpty()) {
                response.complete(renderResponse());
              } else if (needsRetry) {
                bulkRetryCount++;
                runBatch(cursor, retryCount + 1);
              } else if (deletes.size() < hits.size()) {
                return deleteHits(
                    cursor, page, hits.subList(deletes.size(), hits.size()), retryCount);
              } else {
                runBatch(page.next(), 0);
              }
              return CompletableFuture.completedFuture(null);
            });
  }

  /** Returns whether the batch must be repeated. */
  private boolean recordOutcomes(
      List<WriteRequest> deletes, List<WriteOutcome> outcomes, int retryCount) {
    boolean needsRetry = false;
    for (int i = 0; i < outcomes.size(); i++) {
      if (!(outcomes.get(i) instanceof WriteOutcome.Failure(KavraException error))) {
        deletedCount++;
      } else if (shouldRetry(error, retryCount)) {
        needsRetry = true;
      } else {
        boolean isConflict = error.getType() == ErrorType.VERSION_CONFLICT;
        conflictCount += isConflict ? 1 : 0;
        if (!isConflict || !options.proceedsAfterConflicts()) {
          failures.add(new Failure(deletes.get(i), error));
        }
      }
    }
    return needsRetry;
  }

  private static boolean shouldRetry(KavraException error, int retryCount) {
    return error.getType() == ErrorType.BUSY && retryCount < MAX_RETRY_COUNT;
  }

  private RestResponse renderResponse() {
    return RestResponse.ofJson(computeStatus(), this::writeResponse);
  }

  /**
   * Any status but 409 and 500 promises that nothing was or will be deleted. After a 429 or 503, a
   * client would also repeat the request, and so exceed {@code max_docs}.
   */
  private int computeStatus() {
    boolean mayHaveDeleted =
        deletedCount > 0
            || failures.stream()
                .anyMatch(failure -> failure.error().getType() == ErrorType.WRITE_OUTCOME_UNKNOWN);
    return failures.stream()
        .map(failure -> failure.error().getType())
        .map(
            type ->
                mayHaveDeleted && type != ErrorType.VERSION_CONFLICT
                    ? ErrorType.WRITE_OUTCOME_UNKNOWN
                    : type)
        .mapToInt(ErrorType::getHttpStatus)
        .max()
        .orElse(200);
  }

  private void writeResponse(JsonGenerator json) {
    json.writeStartObject()
        .writeNumberProperty("took", Responses.computeTookMillis(startNanos))
        .writeBooleanProperty("timed_out", false)
        .writeNumberProperty("total", Math.max(totalCount, deletedCount + conflictCount))
        .writeNumberProperty("deleted", deletedCount)
        .writeNumberProperty("batches", batchCount)
        .writeNumberProperty("version_conflicts", conflictCount)
        .writeNumberProperty("noops", 0)
        .writeObjectPropertyStart("retries")
        .writeNumberProperty("bulk", bulkRetryCount)
        .writeNumberProperty("search", searchRetryCount)
        .writeEndObject()
        .writeNumberProperty("throttled_millis", 0)
        .writeNumberProperty("requests_per_second", -1.0)
        .writeNumberProperty("throttled_until_millis", 0)
        .writeArrayPropertyStart("failures");
    for (Failure failure : failures) {
      json.writeStartObject()
          .writeStringProperty("index", failure.request().index())
          .writeStringProperty("id", failure.request().id())
          .writeObjectPropertyStart("cause")
          .writeStringProperty("type", failure.error().getType().getTypeName())
          .writeStringProperty("reason", failure.error().getMessage())
          .writeEndObject()
          .writeNumberProperty("status", failure.error().getType().getHttpStatus())
          .writeEndObject();
    }
    json.writeEndArray().writeEndObject();
  }
}
