package com.kavra.search.server.rest.document;

import static com.kavra.search.model.codec.JsonCursor.rejectField;

import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.server.http.ErrorJson;
import com.kavra.search.server.http.RawJson;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.Parameters;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Get, exists and {@code _mget}. */
public final class GetEndpoints {
  private static final int MAX_DOCUMENT_COUNT = 10_000;
  private static final int EXPECTED_METADATA_BYTES = 160;
  private static final Set<String> NULLABLE_ITEM_KEYS =
      Set.of("_index", "_source", "stored_fields");

  private record Item(GetRequest request, SourceFilter filter) {}

  private final SearchCoordinator coordinator;

  public GetEndpoints(SearchCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  public void register(Router router) {
    router.registerScoped(
        createRoute("GET HEAD", "/{index}/_doc/{id}")
            .withParameters("version", "version_type", "stored_fields"),
        this::getDocument);
    router.registerScoped(createRoute("GET HEAD", "/{index}/_source/{id}"), this::getSource);
    router.registerScoped(
        createRoute("GET POST", "/_mget", "/{index}/_mget").withBody(), this::getDocuments);
  }

  /** Every read is real-time, so {@code realtime} and {@code refresh} change nothing. */
  private static Route createRoute(String methods, String... paths) {
    return Route.of(Role.SEARCH, methods, paths)
        .withParameters(Parameters.SOURCE_FILTER)
        .withParameters("realtime", "refresh", "preference", Parameters.ROUTING);
  }

  private static SourceFilter readSourceFilter(RestRequest request) {
    Parameters.checkPreference(request);
    return Objects.requireNonNullElse(Parameters.findSourceFilter(request), SourceFilter.ALL);
  }

  /** With {@code stored_fields}, a response has the source only if the request asks for it. */
  private static SourceFilter applyStoredFields(RestRequest request, SourceFilter filter) {
    String storedFields = request.findParameter("stored_fields");
    if (storedFields == null || request.getMethod().equals("HEAD")) {
      return filter;
    }
    Parameters.checkChoice(request, "stored_fields", "_none_", "_source");
    return storedFields.equals("_none_") && Parameters.findSourceFilter(request) == null
        ? SourceFilter.NONE
        : filter;
  }

  private CompletableFuture<RestResponse> getDocument(RestRequest request) {
    SourceFilter filter = applyStoredFields(request, readSourceFilter(request));
    Parameters.checkChoice(request, "version_type", "internal", "external", "external_gte");
    Long expectedVersion = request.findLong("version");
    return fetchOne(
        request,
        result -> {
          if (result instanceof GetResult.Found found
              && expectedVersion != null
              && expectedVersion != found.version()) {
            throw ErrorType.VERSION_CONFLICT.createException(
                "[%s]: version conflict, current version [%d] is different than the one provided [%d]",
                found.id(), found.version(), expectedVersion);
          }
          return RestResponse.ofJson(
              result instanceof GetResult.Found ? 200 : 404,
              json -> writeResult(json, result, filter));
        });
  }

  private CompletableFuture<RestResponse> getSource(RestRequest request) {
    SourceFilter filter = readSourceFilter(request);
    if (!filter.fetch()) {
      throw request.rejectParameter("_source", "true or a list of fields");
    }
    return fetchOne(
        request,
        result -> {
          if (!(result instanceof GetResult.Found found)) {
            throw ErrorType.NOT_FOUND.createException(
                "Document not found [%s]/[%s]", result.index(), result.id());
          }
          return RestResponse.ofJson(
              200, json -> RawJson.writeValue(json, found.filterSource(filter)));
        });
  }

  private CompletableFuture<RestResponse> fetchOne(
      RestRequest request, Function<GetResult, RestResponse> renderer) {
    GetRequest get =
        new GetRequest(request.getPathVariable("index"), request.getPathVariable("id"));
    return fetchAllowed(request, List.of(get))
        .thenApply(
            results ->
                results.getFirst() instanceof GetResult.Failed failed
                    ? RestResponse.ofError(failed.error())
                    : renderer
                        .apply(results.getFirst())
                        .withExpectedBytes(estimateBytes(results.getFirst())));
  }

  private CompletableFuture<RestResponse> getDocuments(RestRequest request) {
    String defaultIndex = request.findPathVariable("index");
    SourceFilter defaultFilter = readSourceFilter(request);
    List<Item> items =
        JsonCursor.parse(
            request.getRequiredBody(), cursor -> readItems(cursor, defaultIndex, defaultFilter));
    if (items.isEmpty()) {
      throw ErrorType.VALIDATION.createException("[mget] has no documents to get");
    }
    if (items.size() > MAX_DOCUMENT_COUNT) {
      throw ErrorType.VALIDATION.createException(
          "[mget] may have at most %d documents, got %d", MAX_DOCUMENT_COUNT, items.size());
    }
    return fetchAllowed(request, items.stream().map(Item::request).toList())
        .thenApply(
            results ->
                RestResponse.ofJson(200, json -> writeResults(json, results, items))
                    .withExpectedBytes(
                        results.stream().mapToLong(GetEndpoints::estimateBytes).sum()));
  }

  /** Returns a result for each of {@code gets}, which is a 403 outside the caller's scope. */
  private CompletableFuture<List<GetResult>> fetchAllowed(
      RestRequest request, List<GetRequest> gets) {
    IndexScope scope = request.getIndexScope();
    Set<String> forbiddenNames =
        gets.stream()
            .map(GetRequest::index)
            .filter(name -> !scope.allowsName(name))
            .collect(Collectors.toSet());
    List<GetRequest> allowed =
        gets.stream().filter(get -> !forbiddenNames.contains(get.index())).toList();
    return coordinator
        .getDocuments(allowed, scope, request.getMemoryAccount())
        .thenApply(
            results -> {
              Iterator<GetResult> remaining = results.iterator();
              List<GetResult> allResults = new ArrayList<>(gets.size());
              for (GetRequest get : gets) {
                allResults.add(
                    forbiddenNames.contains(get.index())
                        ? new GetResult.Failed(
                            get.index(), get.id(), scope.createForbiddenException(get.index()))
                        : remaining.next());
              }
              return allResults;
            });
  }

  private static long estimateBytes(GetResult result) {
    return EXPECTED_METADATA_BYTES
        + (result instanceof GetResult.Found found ? found.source().length : 0L);
  }

  private static List<Item> readItems(
      JsonCursor cursor, @Nullable String index, SourceFilter filter) {
    List<Item> items = new ArrayList<>();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      items.addAll(
          switch (key) {
            case "docs" -> cursor.readArray(() -> readItem(cursor, index, filter));
            case "ids" -> cursor.readArray(() -> createItem(index, cursor.readString(), filter));
            default -> throw rejectField("mget", key);
          });
    }
    return items;
  }

  private static Item readItem(
      JsonCursor cursor, @Nullable String defaultIndex, SourceFilter defaultFilter) {
    String index = defaultIndex;
    String id = null;
    SourceFilter filter = defaultFilter;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      // The Java high-level client writes every option, as null or -3 if it is unset.
      if (cursor.isNull() && NULLABLE_ITEM_KEYS.contains(key)) {
        continue;
      }
      switch (key) {
        case "_index" -> index = cursor.readString();
        case "_id" -> id = cursor.readString();
        case "_source" -> filter = SourceFilter.read(cursor);
        case "version" -> cursor.readConstant(Long.toString(WriteBuilder.ANY_VERSION));
        case "version_type" -> cursor.readConstant("internal");
        case Parameters.ROUTING -> cursor.skipValue();
        default -> throw rejectField("docs", key);
      }
    }
    return createItem(index, id, filter);
  }

  private static Item createItem(@Nullable String index, @Nullable String id, SourceFilter filter) {
    if (index == null || id == null) {
      throw ErrorType.VALIDATION.createException(
          "in a document of [mget], the %s is missing", index == null ? "index" : "id");
    }
    return new Item(new GetRequest(index, id), filter);
  }

  private static void writeResults(JsonGenerator json, List<GetResult> results, List<Item> items) {
    json.writeStartObject().writeArrayPropertyStart("docs");
    for (int index = 0; index < results.size(); index++) {
      writeResult(json, results.get(index), items.get(index).filter());
    }
    json.writeEndArray().writeEndObject();
  }

  private static void writeResult(JsonGenerator json, GetResult result, SourceFilter filter) {
    json.writeStartObject()
        .writeStringProperty("_index", result.index())
        .writeStringProperty("_id", result.id());
    switch (result) {
      case GetResult.Found found -> {
        json.writeNumberProperty("_version", found.version())
            .writeNumberProperty("_seq_no", found.seqNo())
            .writeNumberProperty("_primary_term", found.primaryTerm())
            .writeBooleanProperty("found", true);
        if (filter.fetch()) {
          RawJson.writeValue(json.writeName("_source"), found.filterSource(filter));
        }
      }
      case GetResult.Missing _ -> json.writeBooleanProperty("found", false);
      case GetResult.Failed failed -> ErrorJson.writeErrorWithRootCause(json, failed.error());
    }
    json.writeEndObject();
  }
}
