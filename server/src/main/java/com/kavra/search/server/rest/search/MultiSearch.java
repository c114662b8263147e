package com.kavra.search.server.rest.search;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.server.http.ErrorJson;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.common.LineReader;
import com.kavra.search.server.rest.common.Parameters;
import com.kavra.search.server.rest.common.Responses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * One {@code _msearch}. A malformed line fails the request before any search starts; after that,
 * each search succeeds or fails alone.
 */
final class MultiSearch {
  private static final int MAX_SEARCH_COUNT = 512;

  /** All results are held until the last search ends. Past this size, no further search starts. */
  private static final long MAX_RESULT_BYTES = 32 << 20;

  private static final int DEFAULT_CONCURRENCY = 8;

  private record Item(IndexTarget target, ParsedSearch search) {}

  private record Header(IndexSelector selector, @Nullable String searchType) {}

  /** The result of one search, as the fields of its entry in {@code responses}. */
  private sealed interface Outcome {
    record Success(SearchResponseWriter writer) implements Outcome {}

    record Failure(KavraException error) implements Outcome {}
  }

  private final long startNanos = System.nanoTime();
  private final BiFunction<IndexTarget, ParsedSearch, CompletableFuture<SearchResponse>> searcher;
  private final AtomicLong resultBytes = new AtomicLong();
  private final ResponseFormat format;
  private final RestRequest request;
  private final ClusterMap map;
  private final List<Item> items;
  private final int concurrency;

  MultiSearch(
      RestRequest request,
      ClusterMap map,
      BiFunction<IndexTarget, ParsedSearch, CompletableFuture<SearchResponse>> searcher) {
    this.request = request;
    this.map = map;
    this.searcher = searcher;
    this.format = ResponseFormat.read(request);
    this.items = readItems(request, format, map);
    Long requested = request.findLong("max_concurrent_searches");
    if (requested != null && requested < 1) {
      throw request.rejectParameter("max_concurrent_searches", "at least 1");
    }
    this.concurrency =
        (int) Math.min(requested == null ? DEFAULT_CONCURRENCY : requested, DEFAULT_CONCURRENCY);
  }

  /**
   * Starts each search when the one {@code concurrency} positions before it has ended. While the
   * workers are contended it also waits for the previous one, so the request counts as one client.
   */
  CompletableFuture<RestResponse> start() {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (Item item : items) {
      if (outcomes.size() < concurrency) {
        outcomes.add(runSearch(item));
      } else {
        CompletableFuture<Outcome> earlier = outcomes.get(outcomes.size() - concurrency);
        CompletableFuture<Outcome> previous = outcomes.getLast();
        outcomes.add(
            earlier
                .thenCompose(_ -> request.areWorkersContended() ? previous : earlier)
                .thenCompose(_ -> runSearch(item)));
      }
    }
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new))
        .thenApply(_ -> render(outcomes.stream().map(CompletableFuture::resultNow).toList()));
  }

  @SuppressWarnings("ReferenceEquality") // Two searches may be equal.
  private CompletableFuture<Outcome> runSearch(Item item) {
    if (resultBytes.get() > MAX_RESULT_BYTES) {
      return CompletableFuture.completedFuture(
          new Outcome.Failure(
              ErrorType.TOO_LARGE.createException(
                  "the earlier results of this msearch already have %d bytes", MAX_RESULT_BYTES)));
    }
    try {
      if (item != items.getFirst()) {
        request.acquireSearchPermit();
      }
    } catch (KavraException e) {
      return CompletableFuture.completedFuture(new Outcome.Failure(e));
    }
    long searchStartNanos = System.nanoTime();
    return searcher
        .apply(item.target(), item.search())
        .handle(
            (response, failure) ->
                failure != null
                    ? new Outcome.Failure(KavraException.from(failure))
                    : recordResult(
                        new SearchResponseWriter(
                            item.search(),
                            format,
                            response,
                            Responses.computeTookMillis(searchStartNanos),
                            map)));
  }

  private Outcome recordResult(SearchResponseWriter writer) {
    resultBytes.addAndGet(writer.estimateBytes());
    return new Outcome.Success(writer);
  }

  private RestResponse render(List<Outcome> outcomes) {
    long tookMillis = Responses.computeTookMillis(startNanos);

    return RestResponse.ofJson(
            200,
            json -> {
              json.writeStartObject()
                  .writeNumberProperty("took", tookMillis)
                  .writeArrayPropertyStart("responses");
              outcomes.forEach(outcome -> writeOutcome(json, outcome));
              json.writeEndArray().writeEndObject();
            })
        .withExpectedBytes(resultBytes.get());
  }

  private static void writeOutcome(JsonGenerator json, Outcome outcome) {
    json.writeStartObject();
    switch (outcome) {
      case Outcome.Success(SearchResponseWriter writer) -> {
        writer.writeFields(json);
        json.writeNumberProperty("status", 200);
      }
      case Outcome.Failure(KavraException error) -> {
        ErrorJson.writeErrorWithRootCause(json, error);
        json.writeNumberProperty("status", error.getType().getHttpStatus());
      }
    }
    json.writeEndObject();
  }

  private static List<Item> readItems(RestRequest request, ResponseFormat format, ClusterMap map) {
    byte[] body = request.getRequiredBody();
    SearchRequestParser.checkBodySize(body.length);
    Header defaults =
        new Header(IndexSelector.of(request), request.findParameter(SearchType.PARAMETER));
    LineReader lines = new LineReader(body, "msearch");
    List<Item> items = new ArrayList<>();

    while (lines.advance()) {
      // As in OpenSearch, a leading newline is not an empty header.
      if (lines.getOffset() == 0 && body[0] == '\n') {
        continue;
      }
      boolean hasHeader = !lines.isBlank();
      Header header =
          hasHeader
              ? JsonCursor.parse(
                  body,
                  lines.getOffset(),
                  lines.getLength(),
                  cursor -> readHeader(cursor, defaults))
              : defaults;
      if (!lines.advance()) {
        if (hasHeader) {
          throw ErrorType.ILLEGAL_ARGUMENT.createException(
              "the header on line [%d] is not followed by a search", lines.getLineNumber());
        }
        break;
      }
      byte[] line =
          Arrays.copyOfRange(body, lines.getOffset(), lines.getOffset() + lines.getLength());
      ParsedSearch search =
          SearchType.applySearchType(
              SearchBodies.parseSearch(line, request, format), header.searchType(), () -> map);
      items.add(new Item(PointInTimeEndpoints.selectTarget(header.selector(), search), search));

      if (items.size() > MAX_SEARCH_COUNT) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "an msearch may have at most %d searches", MAX_SEARCH_COUNT);
      }
    }
    if (items.isEmpty()) {
      throw ErrorType.VALIDATION.createException("the msearch request has no search");
    }
    return items;
  }

  private static Header readHeader(JsonCursor cursor, Header defaultHeader) {
    IndexSelector defaults = defaultHeader.selector();
    String searchType = defaultHeader.searchType();
    String expression = defaults.expression();
    boolean ignoreUnavailable = defaults.ignoreUnavailable();
    boolean allowNoIndices = defaults.allowNoIndices();
    boolean expandWildcards = defaults.expandWildcards();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "index", "indices" -> {
          List<String> names = cursor.readList(cursor::readString);
          expression = names.isEmpty() ? expression : String.join(",", names);
        }
        case "ignore_unavailable" -> ignoreUnavailable = cursor.readBoolean();
        case "allow_no_indices" -> allowNoIndices = cursor.readBoolean();
        case "expand_wildcards" ->
            expandWildcards =
                IndexSelector.includesOpenIndices(
                    String.join(",", cursor.readList(cursor::readString)));
        case "ignore_throttled", Parameters.ROUTING -> cursor.skipValue();
        case SearchType.PARAMETER -> searchType = cursor.readString();
        case "preference" -> {
          if (Parameters.isShardSubset(cursor.readString())) {
            throw cursor.rejectValue("a value that selects all shards");
          }
        }
        default -> {
          if (!SearchEndpoints.TUNING_PARAMETERS.contains(key)) {
            throw JsonCursor.rejectField("msearch header", key);
          }
          cursor.skipValue();
        }
      }
    }
    return new Header(
        new IndexSelector(
            expression, ignoreUnavailable, allowNoIndices, expandWildcards, defaults.indexScope()),
        searchType);
  }
}
