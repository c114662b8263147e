package com.kavra.search.model.cluster;

import com.kavra.search.model.IndexId;

/**
 * The source of a live reindex, whose deletion waits until every replica of the destination has the
 * copied documents.
 *
 * @param name the name that the swap gives the source
 * @param schemaEpoch the epoch that the swap gives the source
 */
public record RetainedSource(
    IndexId indexId, String name, long schemaEpoch, IndexId destinationId) {
  /** Returns whether {@code index} is the source after the swap, and without any later change. */
  boolean matchesDefinition(IndexMetadata index) {
    return index.name().equals(name) && index.schema().epoch() == schemaEpoch;
  }
}
