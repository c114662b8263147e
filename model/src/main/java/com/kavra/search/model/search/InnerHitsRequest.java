package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.query.InnerHitsClause;
import com.kavra.search.model.query.NamedQuery;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.query.WrappedQuery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;

/**
 * Shows, with each hit, those of its elements that match the query inside a {@code nested} query.
 *
 * @param options their number, order and content, and their own inner hits
 */
public record InnerHitsRequest(
    String name, SearchQuery.Nested query, SearchRequest options, List<NamedQuery> namedQueries) {
  private static final int MAX_COUNT = 16;

  /** Parses the options of {@code clauses}, or throws a 400. */
  static List<InnerHitsRequest> parseAll(List<InnerHitsClause> clauses) {
    if (clauses.isEmpty()) {
      return List.of();
    }
    Map<String, InnerHitsRequest> requests = new LinkedHashMap<>();
    for (InnerHitsClause clause : clauses) {
      ObjectNode options = RequestTrees.parseObject(clause.optionsJson().getBytes(UTF_8));
      String name = removeName(options, clause.query().path(), requests.keySet());
      requests.put(
          name,
          new InnerHitsRequest(
              name,
              clause.query(),
              parseOptions(options, clause.children()),
              clause.namedQueries()));
    }
    return List.copyOf(requests.values());
  }

  /**
   * Removes the name from {@code options} and returns it. Throws a 400 if it cannot join {@code
   * usedNames}.
   */
  static String removeName(ObjectNode options, String defaultName, Set<String> usedNames) {
    String name =
        options.has("name")
            ? JsonCursor.parse(
                Json.MAPPER.writeValueAsBytes(options.remove("name")), JsonCursor::readString)
            : defaultName;
    if (usedNames.contains(name) || usedNames.size() == MAX_COUNT) {
      throw createError(
          "[inner_hits] may have at most %d entries, with distinct names, got [%s]",
          MAX_COUNT, name);
    }
    return name;
  }

  static SearchRequest parseOptions(ObjectNode options, List<InnerHitsClause> children) {
    // The same option of the nested query decides.
    options.remove("ignore_unmapped");
    byte[] json = Json.MAPPER.writeValueAsBytes(options);
    // These wrappers have been reported, so the search is parsed again without them.
    boolean hasWrappers = !WrappedQuery.listInSortFilters(json).isEmpty();
    return JsonCursor.parse(
        json,
        cursor ->
            SearchRequestParser.readHitOptions(
                cursor,
                hasWrappers ? new QueryParser(cursor, _ -> {}) : new QueryParser(cursor),
                "inner_hits",
                children));
  }
}
