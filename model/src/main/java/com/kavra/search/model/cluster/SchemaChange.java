package com.kavra.search.model.cluster;

import com.kavra.search.model.IndexId;
import java.util.List;
import java.util.stream.Stream;

/**
 * New index definitions that become visible together, once they are quorum-applied on every shard
 * of the indices concerned (I1). An index is in at most one pending change.
 */
public record SchemaChange(
    long id, List<IndexMetadata> updatedIndices, List<IndexId> deletedIndices) {
  public SchemaChange {
    updatedIndices = List.copyOf(updatedIndices);
    deletedIndices = List.copyOf(deletedIndices);
  }

  /**
   * Returns whether a new index still lacks a generation in {@code map}. The controller sends this
   * change to no shard then, so it can still drop that index.
   */
  public boolean canBeAbandoned(ClusterMap map) {
    return updatedIndices.stream()
        .anyMatch(index -> map.getRouting(index.id()).getGenerations().isEmpty());
  }

  public List<IndexId> getIndexIds() {
    return Stream.concat(updatedIndices.stream().map(IndexMetadata::id), deletedIndices.stream())
        .toList();
  }
}
