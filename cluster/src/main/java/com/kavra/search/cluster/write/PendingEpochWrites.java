package com.kavra.search.cluster.write;

import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.SchemaChange;

/**
 * Finds the writes that may go to a shard which has applied an unpublished change of their index,
 * such as a stalled alias swap. A write that has the same meaning under both definitions is correct
 * whether it applies before or after the publication (I1).
 */
final class PendingEpochWrites {
  private PendingEpochWrites() {}

  /** Returns whether {@code group} may carry the epoch of the pending change in {@code map}. */
  static boolean allowsGroup(ClusterMap map, WriteGroup group) {
    IndexMetadata index = group.getIndex();
    SchemaChange change = map.findSchemaChange(index.id()).orElse(null);
    if (change == null || map.isWriteFenced(index.id()) || change.canBeAbandoned(map)) {
      return false;
    }
    IndexMetadata next = map.getNewestDefinition(index.id());
    // A shard that serves two epochs takes a write of the newer one as proof of its publication.
    return next.schema().previousSize() == null
        && next.schema().isEquivalentSuccessorOf(index.schema())
        && next.settings().hasSameRequestRules(index.settings())
        && next.getPrimaryTerm() == index.getPrimaryTerm()
        && group.writes().stream()
            .allMatch(
                write ->
                    write.validatedMapVersion == map.getVersion()
                        && write.indexScope.allowsIndex(next)
                        && !changesAlias(map, change, write.request.index()));
  }

  private static boolean changesAlias(ClusterMap map, SchemaChange change, String name) {
    for (IndexMetadata next : change.updatedIndices()) {
      IndexMetadata published = map.getIndex(next.id());
      boolean hasAlias = published.open() && published.aliases().contains(name);
      if (hasAlias != next.aliases().contains(name)
          || !published.getAliasOptions(name).equals(next.getAliasOptions(name))) {
        return true;
      }
    }
    return change.deletedIndices().stream()
        .anyMatch(indexId -> map.getIndex(indexId).aliases().contains(name));
  }
}
