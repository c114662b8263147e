package com.kavra.search.cluster.search.query;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.ParsedSearch;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Derives the search that one index runs: with its alias filter, and its default for highlights.
 */
final class IndexSearchRewriter {
  private IndexSearchRewriter() {}

  /** Returns {@code search} itself unless the index changes it. */
  static ParsedSearch rewriteSearch(
      ParsedSearch search, IndexSettings settings, @Nullable String aliasFilter) {
    if (aliasFilter == null && settings.escapesHighlights()) {
      return search;
    }
    ObjectNode body = JsonCursor.parseDerived(search.json(), RequestTrees::readObject);
    // Such a search matches nothing, unless it is given a query.
    boolean hasOnlySuggestions =
        !body.has("query")
            && search.request().aggregations().isEmpty()
            && !search.suggestions().isEmpty();
    String filter = hasOnlySuggestions ? null : aliasFilter;
    List<ObjectNode> highlights = new ArrayList<>();
    collectHighlights(body, /* hasHitOptions= */ true, highlights);
    if (!settings.escapesHighlights()) {
      highlights.forEach(highlight -> highlight.putIfAbsent("encoder", body.stringNode("default")));
    }
    if (filter != null) {
      if (search.request().aggregations().stream().anyMatch(Aggregation.Global.class::isInstance)) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "a search through an alias with a [filter] does not support the [global] aggregation");
      }
      addFilter(body, filter, /* isHighlighted= */ !highlights.isEmpty());
    }
    return filter == null && highlights.isEmpty() ? search : ParsedSearch.parseDerived(body);
  }

  private static void collectHighlights(
      JsonNode node, boolean hasHitOptions, List<ObjectNode> highlights) {
    if (hasHitOptions && node.get("highlight") instanceof ObjectNode highlight) {
      highlights.add(highlight);
    }
    if (node.isArray()) {
      node.forEach(element -> collectHighlights(element, /* hasHitOptions= */ false, highlights));
    } else {
      node.forEachEntry(
          (key, value) ->
              collectHighlights(
                  value, key.equals("inner_hits") || key.equals("top_hits"), highlights));
    }
  }

  private static void addFilter(ObjectNode body, String filterJson, boolean isHighlighted) {
    ObjectNode filter = RequestTrees.parseObject(filterJson.getBytes(StandardCharsets.UTF_8));
    ArrayNode filters =
        body.at("/query/hybrid") instanceof ObjectNode hybrid
            ? openHybridFilters(hybrid)
            : openBoolFilters(body);
    if (isHighlighted) {
      // Negated twice, so that its terms are not highlighted.
      filters.addObject().withObject("/bool/must_not/bool").set("must_not", filter);
    } else {
      filters.add(filter);
    }
  }

  private static ArrayNode openHybridFilters(ObjectNode hybrid) {
    List<JsonNode> ownFilters = Optional.ofNullable(hybrid.remove("filter")).stream().toList();
    return hybrid.withArray("/filter/bool/filter").addAll(ownFilters);
  }

  private static ArrayNode openBoolFilters(ObjectNode body) {
    JsonNode ownFilters = body.at("/query/bool/filter");
    // A first filter would make the [should] clauses of a [bool] optional.
    if (ownFilters.isEmpty()) {
      Optional.ofNullable(body.remove("query"))
          .ifPresentOrElse(
              body.withArray("/query/bool/must")::add,
              () -> body.withObject("/query/bool/must/0/match_all"));
    }
    ArrayNode filters = body.withObject("/query/bool").putArray("filter");
    filters.addAll(ownFilters.isObject() ? List.of(ownFilters) : ownFilters.values());
    return filters;
  }
}
