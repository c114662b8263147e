package com.kavra.search.server.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.search.HitFields;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.rest.common.Parameters;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns a request into one JSON body, so that other nodes need nothing else to run the search. */
public final class SearchBodies {
  /**
   * URL parameters that replace the body's field of the same name. The parser takes quoted values.
   */
  static final List<String> SCALAR_PARAMETERS =
      List.of(
          "from",
          "size",
          "track_total_hits",
          "track_scores",
          "version",
          "seq_no_primary_term",
          "timeout",
          "explain",
          HitFields.QUERY_SCORES_KEY);

  /**
   * {@code q} replaces the body's query with a {@code query_string}, and the others are its
   * options.
   */
  public static final List<String> QUERY_PARAMETERS =
      List.of("q", "df", "default_operator", "analyzer", "analyze_wildcard", "lenient");

  static final String PIPELINE_PARAMETER = "search_pipeline";

  static final List<String> LIST_PARAMETERS = List.of("docvalue_fields", "stored_fields");

  /** URL parameters whose entries follow those of the body. */
  private static final List<String> APPENDED_PARAMETERS = List.of("sort", "docvalue_fields");

  private static final byte[] EMPTY_OBJECT = {'{', '}'};
  private static final byte[] MATCH_ALL = "{\"match_all\":{}}".getBytes(UTF_8);
  private static final byte[] COUNT_PREFIX =
      "{\"size\":0,\"track_total_hits\":true,\"query\":".getBytes(UTF_8);

  private SearchBodies() {}

  /**
   * Parses {@code body}, which may be empty, with the URL parameters of {@code request} applied.
   */
  static ParsedSearch parseSearch(byte[] body, RestRequest request, ResponseFormat format) {
    byte[] json = body.length == 0 ? EMPTY_OBJECT : body;
    if (!request.hasParameters()) {
      return ParsedSearch.parse(json);
    }
    ObjectNode overrides = readOverrides(request);
    if (overrides.isEmpty() && !format.totalHitsAsInt()) {
      return ParsedSearch.parse(json);
    }
    SearchRequestParser.checkBodySize(json.length);
    ObjectNode merged = Json.MAPPER.createObjectNode();
    if (format.totalHitsAsInt()) {
      merged.put("track_total_hits", true);
    }
    merged.setAll(RequestTrees.parseObject(json));
    if (overrides.has(PIPELINE_PARAMETER) && merged.path(PIPELINE_PARAMETER).isObject()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "a search cannot have both an inline [search_pipeline] and the parameter of that name");
    }
    for (String name : APPENDED_PARAMETERS) {
      if (merged.hasNonNull(name) && overrides.get(name) instanceof ArrayNode appended) {
        JsonNode own = merged.get(name);
        overrides.set(
            name,
            (own instanceof ArrayNode array ? array : merged.arrayNode().add(own))
                .addAll(appended));
      }
    }
    ParsedSearch search =
        ParsedSearch.parse(Json.MAPPER.writeValueAsBytes(merged.setAll(overrides)));
    int countLimit = search.request().trackTotalHitsUpTo();
    if (format.totalHitsAsInt()
        && countLimit != SearchRequest.TRACK_ALL_HITS
        && countLimit != SearchRequest.TRACK_NO_HITS) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[rest_total_hits_as_int] cannot be used if the tracking of total hits is not accurate,"
              + " got %d",
          countLimit);
    }
    return search;
  }

  /** Parses the body of a {@code _count}, which may be empty, as a search for no hits. */
  static ParsedSearch parseCount(byte[] body, RestRequest request) {
    byte[] query = body.length == 0 ? MATCH_ALL : JsonCursor.parse(body, SearchBodies::readQuery);
    if (request.findParameter("q") != null) {
      query = Json.MAPPER.writeValueAsBytes(readQueryString(request));
    }
    return ParsedSearch.parse(Bytes.concat(COUNT_PREFIX, query, new byte[] {'}'}));
  }

  private static byte[] readQuery(JsonCursor cursor) {
    byte[] query = MATCH_ALL;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (!key.equals("query")) {
        throw JsonCursor.rejectField("count", key);
      }
      query = cursor.readRawObject();
    }
    return query;
  }

  /** Returns the query of the {@link #QUERY_PARAMETERS}. */
  public static ObjectNode readQueryString(RestRequest request) {
    ObjectNode query = Json.MAPPER.createObjectNode();
    for (String name : QUERY_PARAMETERS) {
      String value = request.findParameter(name);
      if (value != null) {
        query
            .withObjectProperty("query_string")
            .put(Map.of("q", "query", "df", "default_field").getOrDefault(name, name), value);
      }
    }
    return query;
  }

  private static ObjectNode readOverrides(RestRequest request) {
    ObjectNode overrides = Json.MAPPER.createObjectNode();
    if (request.findParameter("q") != null) {
      overrides.set("query", readQueryString(request));
    }
    for (String name : LIST_PARAMETERS) {
      request.getList(name).forEach(value -> overrides.withArrayProperty(name).add(value));
    }
    for (String name : SCALAR_PARAMETERS) {
      String value = request.findParameter(name);
      if (value != null) {
        overrides.put(name, value.isEmpty() ? "true" : value);
      }
    }
    String pipeline = request.findParameter(PIPELINE_PARAMETER);
    if (pipeline != null) {
      overrides.put(PIPELINE_PARAMETER, pipeline);
    }
    for (String key : request.getList("sort")) {
      ArrayNode sort = overrides.withArrayProperty("sort");
      int colonIndex = key.lastIndexOf(':');
      if (colonIndex < 0) {
        sort.add(key);
      } else {
        sort.addObject().put(key.substring(0, colonIndex), key.substring(colonIndex + 1));
      }
    }
    SourceFilter filter = Parameters.findSourceFilter(request);
    if (filter != null && filter.fetch()) {
      ObjectNode source = overrides.putObject("_source");
      filter.includes().forEach(source.putArray("includes")::add);
      filter.excludes().forEach(source.putArray("excludes")::add);
    } else if (filter != null) {
      overrides.put("_source", false);
    }
    return overrides;
  }
}
