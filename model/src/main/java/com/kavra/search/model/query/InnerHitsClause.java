package com.kavra.search.model.query;

import java.util.List;

/**
 * The {@code inner_hits} of one {@code nested} query, as written.
 *
 * @param optionsJson the value of {@code inner_hits}
 * @param children those of the nested queries inside it
 */
public record InnerHitsClause(
    SearchQuery.Nested query,
    String optionsJson,
    List<InnerHitsClause> children,
    List<NamedQuery> namedQueries) {}
