package com.kavra.search.engine.search.result;

/** {@code hits.total}: the relation is {@code eq} if {@code isExact}, else {@code gte}. */
public record TotalHits(long value, boolean isExact) {}
