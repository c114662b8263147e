package com.kavra.search.cluster.search.get;

/**
 * Names one document to read.
 *
 * @param index the name of an index, or an alias of exactly one
 */
public record GetRequest(String index, String id) {}
