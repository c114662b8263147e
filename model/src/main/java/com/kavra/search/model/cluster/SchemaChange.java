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

  public List<IndexId> getIndexIds() {
    return Stream.concat(updatedIndices.stream().map(IndexMetadata::id), deletedIndices.stream())
        .toList();
  }
}
