package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.SearchRequest;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets one {@link FanOut} read the shards that have applied a change of their index which is not
 * published, such as a stalled alias swap. A shard cannot know whether a change is published, so
 * the result counts only once the metadata group has confirmed, after the last reply, that it is
 * not. No reply then contains a write that followed the publication. A search that passes {@link
 * MappingExtensionCheck} has the same result either way, and needs no confirmation. Confined to its
 * {@link ReadScope}.
 */
final class PendingEpochReads {
  private final Set<PendingPartitions> selectedSets = new HashSet<>();
  private final ReadScope scope;
  private final IndexMetadata index;
  private final IndexSchema next;
  private final boolean keepsPublishedEpoch;
  private @Nullable CompletableFuture<Void> confirmation;

  /**
   * Throws a {@link StaleSchemaException} unless {@code map} has a pending change under which
   * shards can answer.
   */
  PendingEpochReads(ReadScope scope, ClusterMap map, IndexMetadata index, boolean dependsOnSchema) {
    this.scope = scope;
    this.index = index;
    checkPublished(map);
    next = map.getNewestDefinition(index.id()).schema();
    keepsPublishedEpoch = dependsOnSchema && !next.isEquivalentSuccessorOf(index.schema());
    if (next.epoch() != index.schema().epoch() + 1
        || (keepsPublishedEpoch && !next.isReadableSuccessorOf(index.schema()))) {
      throw new StaleSchemaException(index);
    }
    SearchRequest search = scope.findSingleIndexSearch();
    if (keepsPublishedEpoch
        && search != null
        && MappingExtensionCheck.isSearchUnaffected(
            search, index, map.findSchemaChange(index.id()).orElseThrow())) {
      confirmation = CompletableFuture.completedFuture(null);
    }
  }

  /**
   * Returns whether the change can affect the result. Shards are then asked to answer under the
   * published epoch although they have the next, and otherwise under the next.
   */
  boolean keepsPublishedEpoch() {
    return keepsPublishedEpoch;
  }

  /** Returns the sets whose shards have refused the published epoch. Modifiable. */
  Set<PendingPartitions> getSelectedSets() {
    return selectedSets;
  }

  /** Call after the last reply. Fails with a {@link StaleSchemaException} unless confirmed. */
  CompletableFuture<Void> confirmUnpublished() {
    if (confirmation == null) {
      confirmation =
          scope
              .confirmLatestMap()
              .exceptionally(_ -> ClusterMap.EMPTY)
              .thenAccept(this::checkPending);
    }
    return confirmation;
  }

  private void checkPending(ClusterMap map) {
    checkPublished(map);
    if (!map.getNewestDefinition(index.id()).schema().equals(next)) {
      throw new StaleSchemaException(index);
    }
  }

  private void checkPublished(ClusterMap map) {
    IndexMetadata published = map.findIndex(index.id());
    if (published == null || published.schema().epoch() != index.schema().epoch()) {
      throw new StaleSchemaException(index);
    }
  }
}
