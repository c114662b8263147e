package com.kavra.search.engine.search.plan;

import java.util.ArrayList;
import java.util.List;

/**
 * A query as the part that scores, and the filters around it.
 *
 * @param filters nodes whose filters and exclusions every match must pass; their queries are unused
 */
public record QueryParts(QueryPlan scored, List<QueryPlan.Filtered> filters) {
  /** Splits {@code query}. A filter inside a {@code function_score} moves outside it. */
  public static QueryParts split(QueryPlan query) {
    List<QueryPlan.Filtered> filters = new ArrayList<>(1);
    return new QueryParts(extractFilters(query, filters), filters);
  }

  private static QueryPlan extractFilters(QueryPlan query, List<QueryPlan.Filtered> filters) {
    if (query instanceof QueryPlan.Filtered filtered) {
      filters.add(filtered);
      return extractFilters(filtered.query(), filters);
    }
    return query instanceof QueryPlan.Rescored rescored
        ? new QueryPlan.Rescored(
            extractFilters(rescored.query(), filters), rescored.functions(), rescored.definition())
        : query;
  }
}
