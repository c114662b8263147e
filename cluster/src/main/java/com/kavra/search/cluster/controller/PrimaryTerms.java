package com.kavra.search.cluster.controller;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.cluster.MapChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a name from repeating a pair of {@code _seq_no} and {@code _primary_term}. Each index
 * counts {@code _seq_no} by itself, so one that takes over a name gets a term from the map's
 * operation ids. An index that is created under the name of a deleted one starts at term 1, as in
 * OpenSearch. An alias counts as used unless the map knows that it was not, which needs feature
 * version 5.
 */
final class PrimaryTerms {
  /** Far below the operation ids that a recovery skips. */
  private static final int MAX_CLUSTER_OFFSET = 1 << 20;

  private PrimaryTerms() {}

  /**
   * Returns the lowest operation id for the change that opens the restored {@code index}. It
   * exceeds the stored term by an offset from the random cluster id, since the snapshot's cluster
   * and each one that restores it count their operations separately. So does each lineage of the
   * map, which may have lost a restore of a term above the ids that it has skipped.
   */
  static long computeMinRestoreId(ClusterMap map, IndexMetadata index) {
    return index.predecessorCount()
        + 1
        + Math.floorMod(map.getClusterId(), MAX_CLUSTER_OFFSET)
        + ClusterMap.getLineage(map.getVersion()) * MAX_CLUSTER_OFFSET;
  }

  /**
   * The definitions of one change.
   *
   * @param changeId the last operation id that a term has used, or else the first unused one
   */
  record Assignment(List<IndexMetadata> definitions, long changeId) {}

  /**
   * Returns the indices that a change makes the write index of an existing alias, by their flag or
   * as its only index. They need not be among {@code definitions}.
   */
  static Set<IndexId> findNewWriteIndices(
      ClusterMap map, Collection<IndexMetadata> definitions, Set<IndexId> deletedIndices) {
    Set<String> aliases = new LinkedHashSet<>();
    List<MapChange> changes = new ArrayList<>();
    for (IndexId indexId : deletedIndices) {
      aliases.addAll(map.getIndex(indexId).aliases());
      changes.add(new MapChange.RemoveIndex(indexId));
    }
    for (IndexMetadata next : definitions) {
      IndexMetadata previous = map.findIndex(next.id());
      if (previous != null
          && !(previous.aliases().equals(next.aliases())
              && previous.aliasOptions().equals(next.aliasOptions()))) {
        aliases.addAll(previous.aliases());
      }
      changes.add(new MapChange.PutIndex(next));
    }
    if (aliases.isEmpty()) {
      return Set.of();
    }
    IndexNameResolver nextResolver = map.applyChanges(changes).getNameResolver();
    Set<IndexId> indexIds = new LinkedHashSet<>();
    for (String alias : aliases) {
      List<IndexId> nextIds = listWriteIndexIds(nextResolver, alias);
      if (nextIds.size() == 1 && !nextIds.equals(listWriteIndexIds(map.getNameResolver(), alias))) {
        indexIds.addAll(nextIds);
      }
    }
    return indexIds;
  }

  /** Gives each of {@code definitions} that takes a name of another index a term of its own. */
  static Assignment assignTerms(
      ClusterMap map,
      Collection<IndexMetadata> definitions,
      Set<IndexId> deletedIndices,
      long firstOperationId) {
    List<IndexMetadata> assigned = new ArrayList<>();
    Set<IndexId> newWriteIndices = findNewWriteIndices(map, definitions, deletedIndices);
    long operationId = firstOperationId;
    for (IndexMetadata next : definitions) {
      boolean needsTerm = newWriteIndices.contains(next.id()) || acquiresUsedName(map, next);
      assigned.add(
          needsTerm
              ? next.withPredecessorCount(Math.max(operationId++, next.predecessorCount() + 1))
              : next);
    }
    return new Assignment(assigned, Math.max(firstOperationId, operationId - 1));
  }

  private static List<IndexId> listWriteIndexIds(IndexNameResolver resolver, String alias) {
    return resolver.findWriteIndices(alias).stream().map(IndexMetadata::id).toList();
  }

  private static boolean acquiresUsedName(ClusterMap map, IndexMetadata next) {
    IndexMetadata previous = map.findIndex(next.id());
    if (previous == null) {
      return map.wasAliasReleased(next.name())
          || next.aliases().stream().anyMatch(alias -> isUsedName(map, alias, next));
    }
    if (!previous.open()) {
      // The snapshot may be of another cluster, whose names this map does not know.
      return true;
    }
    Set<String> previousAliases = Set.copyOf(previous.aliases());
    return next.aliases().stream()
        .anyMatch(alias -> !previousAliases.contains(alias) && isUsedName(map, alias, next));
  }

  private static boolean isUsedName(ClusterMap map, String name, IndexMetadata index) {
    return !map.getFeatureVersion().isAtLeast(FeatureVersion.V5)
        || map.wasNameReleased(name)
        || map.getNameResolver().findIndices(name).stream()
            .anyMatch(other -> !other.id().equals(index.id()));
  }
}
