package com.kavra.search.cluster.controller;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.SnapshotJob;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a name from repeating a pair of {@code _seq_no} and {@code _primary_term}. Each index
 * counts {@code _seq_no} by itself, so one that takes over a name gets a term from the map's
 * operation ids. An index that is created under the name of a deleted one starts at term 1, as in
 * OpenSearch.
 */
final class PrimaryTerms {
  private PrimaryTerms() {}

  /**
   * The definitions of one change.
   *
   * @param changeId the last operation id that a term has used, or else the first unused one
   */
  record Assignment(List<IndexMetadata> definitions, long changeId) {}

  /** Gives each of {@code definitions} that takes a name of another index a term of its own. */
  static Assignment assignTerms(
      ClusterMap map, Collection<IndexMetadata> definitions, long firstOperationId) {
    List<IndexMetadata> assigned = new ArrayList<>();
    Set<String> earlierAliases = new HashSet<>();
    long operationId = firstOperationId;
    for (IndexMetadata next : definitions) {
      boolean needsTerm =
          map.getFeatureVersion().isAtLeast(FeatureVersion.V4)
              && (takesOverName(map, next) || sharesNewAlias(map, next, earlierAliases));
      assigned.add(
          needsTerm
              ? next.withPredecessorCount(Math.max(operationId++, next.predecessorCount() + 1))
              : next);
      earlierAliases.addAll(next.aliases());
    }
    return new Assignment(assigned, Math.max(firstOperationId, operationId - 1));
  }

  private static boolean sharesNewAlias(ClusterMap map, IndexMetadata next, Set<String> aliases) {
    return next.aliases().stream()
        .anyMatch(
            alias -> aliases.contains(alias) && map.getNameResolver().findIndices(alias).isEmpty());
  }

  private static boolean takesOverName(ClusterMap map, IndexMetadata next) {
    IndexMetadata previous = map.findIndex(next.id());
    if (previous == null) {
      return next.aliases().stream()
          .anyMatch(alias -> hasOtherIndex(map, alias, next) || map.wasNameReleased(alias));
    }
    if (!previous.open()) {
      // The snapshot may be of another cluster, whose names this map does not know.
      return !next.aliases().isEmpty()
          || map.wasNameReleased(next.name())
          || isRestoredUnderStoredName(map, next);
    }
    Set<String> previousAliases = Set.copyOf(previous.aliases());
    return next.aliases().stream()
        .anyMatch(
            alias ->
                previousAliases.contains(alias)
                    ? isWriteIndex(next, alias)
                        && !isWriteIndex(previous, alias)
                        && hasOtherIndex(map, alias, next)
                    : hasOtherIndex(map, alias, next) || map.wasNameReleased(alias));
  }

  private static boolean isRestoredUnderStoredName(ClusterMap map, IndexMetadata index) {
    return map.getSnapshotJobs().stream()
        .flatMap(
            job ->
                job.task() instanceof SnapshotJob.Restore restore
                    ? restore.indices().stream()
                    : Stream.empty())
        .anyMatch(
            restored ->
                restored.definition().id().equals(index.id())
                    && restored.sourceName().equals(index.name()));
  }

  private static boolean hasOtherIndex(ClusterMap map, String name, IndexMetadata index) {
    return map.getNameResolver().findIndices(name).stream()
        .anyMatch(other -> !other.id().equals(index.id()));
  }

  private static boolean isWriteIndex(IndexMetadata index, String alias) {
    return Boolean.TRUE.equals(index.getAliasOptions(alias).isWriteIndex());
  }
}
