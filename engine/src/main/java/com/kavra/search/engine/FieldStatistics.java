package com.kavra.search.engine;

/** The live documents that have a token in a text or keyword field, and their total tokens. */
public record FieldStatistics(long documentCount, long tokenCount) {}
