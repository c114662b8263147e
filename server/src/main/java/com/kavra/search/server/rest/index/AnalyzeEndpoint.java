package com.kavra.search.server.rest.index;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.engine.analysis.Token;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** {@code _analyze}: shows the tokens that an analyzer, a field or an ad hoc chain produces. */
public final class AnalyzeEndpoint {
  private static final int MAX_BODY_BYTES = 64 << 10;
  private static final int MAX_FILTER_COUNT = 32;

  private record AnalyzeRequest(
      List<String> texts,
      @Nullable String analyzer,
      @Nullable String field,
      List<Definition> charFilters,
      @Nullable Definition tokenizer,
      List<Definition> filters) {}

  private final ClusterMapSource mapSource;

  public AnalyzeEndpoint(ClusterMapSource mapSource) {
    this.mapSource = mapSource;
  }

  public void register(Router router) {
    router.register(
        Route.of(Role.SEARCH, "GET POST", "/_analyze", "/{index}/_analyze").withBody(),
        this::analyze);
  }

  private CompletableFuture<RestResponse> analyze(RestRequest request) {
    byte[] body = request.getRequiredBody();
    if (body.length > MAX_BODY_BYTES) {
      throw ErrorType.TOO_LARGE.createException(
          "an analyze request may have at most %d bytes, got %d", MAX_BODY_BYTES, body.length);
    }
    AnalyzeRequest analysis = JsonCursor.parse(body, AnalyzeEndpoint::readRequest);
    String indexName = request.findPathVariable("index");
    if (indexName == null) {
      if (analysis.field() != null) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException("[field] requires an index in the path");
      }
      return renderTokens(
              analysis, Mapping.EMPTY, AnalysisSettings.EMPTY.withRules(FeatureVersion.LATEST))
          .toFuture();
    }
    return mapSource
        .confirmLatestMap()
        .thenCompose(
            map -> {
              IndexMetadata index = map.getNameResolver().findSingleIndex(indexName);
              if (index == null) {
                throw IndexNameResolver.createNotFoundException(indexName);
              }
              // A synonym list takes seconds to build, for which a worker must not wait.
              AnalysisSettings settings = index.schema().analysis();
              return CompletableFuture.runAsync(
                      () -> IndexAnalyzers.forSettings(settings), Thread::startVirtualThread)
                  .thenApply(_ -> renderTokens(analysis, index.schema().mapping(), settings));
            });
  }

  /** The analysis runs while the response is rendered, which a worker does. */
  private static RestResponse renderTokens(
      AnalyzeRequest request, Mapping mapping, AnalysisSettings settings) {
    return RestResponse.ofJson(
            200, json -> writeTokens(json, listTokens(request, mapping, settings)))
        .asSlow();
  }

  private static List<Token> listTokens(
      AnalyzeRequest request, Mapping mapping, AnalysisSettings settings) {
    IndexAnalyzers analyzers = IndexAnalyzers.forSettings(settings);
    if (request.tokenizer() != null) {
      return IndexAnalyzers.listTokens(
          settings, request.charFilters(), request.tokenizer(), request.filters(), request.texts());
    }
    FieldMapping field = request.field() == null ? null : mapping.findField(request.field());
    if (request.analyzer() == null && field != null) {
      return analyzers.getIndexAnalyzer(field).listTokens(request.texts());
    }
    return analyzers
        .getAnalyzer(
            Objects.requireNonNullElse(request.analyzer(), AnalysisSettings.DEFAULT_ANALYZER_NAME))
        .listTokens(request.texts());
  }

  private static AnalyzeRequest readRequest(JsonCursor cursor) {
    List<String> texts = null;
    String analyzer = null;
    String field = null;
    Definition tokenizer = null;
    List<Definition> charFilters = List.of();
    List<Definition> filters = List.of();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "text" -> texts = cursor.readList(cursor::readString);
        case "analyzer" -> analyzer = cursor.readString();
        case "field" -> field = cursor.readString();
        case "tokenizer" -> tokenizer = readComponent(cursor);
        case "char_filter" -> charFilters = cursor.readList(() -> readComponent(cursor));
        case "filter" -> filters = cursor.readList(() -> readComponent(cursor));
        case "explain" -> cursor.readConstant("false");
        default -> throw JsonCursor.rejectField("analyze", key);
      }
    }
    int filterCount = charFilters.size() + filters.size();
    if (tokenizer == null && filterCount > 0) {
      tokenizer = Definition.ofType("keyword");
    }
    if (tokenizer != null && analyzer != null) {
      throw JsonCursor.createError("[analyzer] excludes [tokenizer], [filter] and [char_filter]");
    }
    if (filterCount > MAX_FILTER_COUNT) {
      throw JsonCursor.createError(
          "[filter] and [char_filter] may have at most %d entries, got %d",
          MAX_FILTER_COUNT, filterCount);
    }
    return new AnalyzeRequest(
        JsonCursor.require(texts, "analyze", "text"),
        analyzer,
        field,
        charFilters,
        tokenizer,
        filters);
  }

  /** Reads the name or the definition of a tokenizer or filter. */
  private static Definition readComponent(JsonCursor cursor) {
    if (!cursor.isObject()) {
      return Definition.ofType(cursor.readString());
    }
    ObjectNode settings =
        Json.MAPPER
            .createObjectNode()
            .set("analysis.filter.inline", Json.MAPPER.readTree(cursor.readRawObject()));
    return IndexSettings.parse(settings)
        .getAnalysis()
        .filters()
        .getOrDefault("inline", Definition.ofType(""));
  }

  private static void writeTokens(JsonGenerator json, List<Token> tokens) {
    if (tokens.size() == TextAnalyzer.MAX_LISTED_TOKEN_COUNT) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "an analyze request must produce fewer than %d tokens", tokens.size());
    }
    json.writeStartObject().writeArrayPropertyStart("tokens");
    for (Token token : tokens) {
      json.writeStartObject()
          .writeStringProperty("token", token.term())
          .writeNumberProperty("start_offset", token.startOffset())
          .writeNumberProperty("end_offset", token.endOffset())
          .writeStringProperty("type", token.type())
          .writeNumberProperty("position", token.position());
      if (token.positionLength() > 1) {
        json.writeNumberProperty("positionLength", token.positionLength());
      }
      json.writeEndObject();
    }
    json.writeEndArray().writeEndObject();
  }
}
