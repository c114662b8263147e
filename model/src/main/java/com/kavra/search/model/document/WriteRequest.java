package com.kavra.search.model.document;

import org.jspecify.annotations.Nullable;

/**
 * One client write.
 *
 * @param index the name of an index or alias
 * @param id the document's id, or null for the coordinator to generate one
 */
public record WriteRequest(
    String index, @Nullable String id, WriteAction action, WriteCondition condition) {}
