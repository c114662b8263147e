package com.kavra.search.model.query;

/** One entry of a {@code multi_match} field list, such as {@code title^3}. */
public record BoostedField(String pattern, float boost) {}
