package com.kavra.search.model.query;

/**
 * A query with a {@code _name}, which each hit that it matches lists in {@code matched_queries}.
 *
 * @param level the path of the innermost {@code nested} query around it, or empty
 */
public record NamedQuery(String name, SearchQuery query, String level) {}
