package com.kavra.search.model.document;

import org.jspecify.annotations.Nullable;

/**
 * One JSON object at a nested path of a document.
 *
 * @param parent the element of the enclosing level, or null if that is the document
 * @param index its index among all elements of its level in the document
 * @param indexInParent its index among those that have the same parent
 */
public record NestedElement(
    String path, @Nullable NestedElement parent, int index, int indexInParent) {}
