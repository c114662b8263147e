package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets one {@link FanOut} read the shards that have applied a change of their index which is not
 * published, such as a stalled alias swap. A shard cannot know whether a change is published, so
 * the result counts only once the metadata group has confirmed, after the last reply, that it is
 * not. No reply then contains a write that followed the publication. Confined to its {@link
 * ReadScope}.
 */
final class PendingEpochReads {
  private final Set<PendingPartitions> selectedSets = new HashSet<>();
  private final ReadScope scope;
  private final IndexMetadata index;
  private final boolean dependsOnSchema;
  private @Nullable CompletableFuture<Void> confirmation;

  /**
   * Throws a {@link StaleSchemaException} unless {@code map} has a pending change that affects no
   * result.
   */
  PendingEpochReads(ReadScope scope, ClusterMap map, IndexMetadata index, boolean dependsOnSchema) {
    this.scope = scope;
    this.index = index;
    this.dependsOnSchema = dependsOnSchema;
    checkPending(map);
  }

  /** Returns the sets that are requested with the next epoch. Modifiable. */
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
    IndexMetadata published = map.findIndex(index.id());
    if (published == null
        || published.schema().epoch() != index.schema().epoch()
        || !givesSameResult(map.getNewestDefinition(index.id()).schema())) {
      throw new StaleSchemaException(index);
    }
  }

  private boolean givesSameResult(IndexSchema next) {
    return dependsOnSchema
        ? next.isEquivalentSuccessorOf(index.schema())
        : next.epoch() == index.schema().epoch() + 1;
  }
}
