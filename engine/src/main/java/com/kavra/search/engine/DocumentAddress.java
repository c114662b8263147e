package com.kavra.search.engine;

/** The position of a document in a snapshot. {@code leafIndex} indexes its list of leaves. */
public record DocumentAddress(int leafIndex, int document) {}
