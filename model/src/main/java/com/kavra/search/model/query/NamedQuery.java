package com.kavra.search.model.query;

/**
 * A query with a {@code _name}, which each hit that it matches lists in {@code matched_queries}.
 */
public record NamedQuery(String name, SearchQuery query) {}
