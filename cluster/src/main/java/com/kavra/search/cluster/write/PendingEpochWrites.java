package com.kavra.search.cluster.write;

import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.UnindexedFieldState;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.SchemaChange;
import com.kavra.search.model.mapping.Mapping;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the writes that may go to a shard which has applied an unpublished change of their index,
 * such as a stalled alias swap or mapping change. A write that both definitions accept for the same
 * index is correct whether it applies before or after the publication (I1).
 */
record PendingEpochWrites(WriteValidator validator) {
  /**
   * Returns the ids of {@code group} whose writes may all carry the epoch of the pending change in
   * {@code map}, and sets {@link PendingWrite#validatedForPendingEpoch} of those writes.
   */
  Set<String> selectIds(ClusterMap map, WriteGroup group) {
    IndexMetadata index = group.getIndex();
    SchemaChange change = map.findSchemaChange(index.id()).orElse(null);
    if (change == null || map.isWriteFenced(index.id()) || change.canBeAbandoned(map)) {
      return Set.of();
    }
    IndexMetadata next = map.getNewestDefinition(index.id());
    // A shard that serves two epochs takes a write of the newer one as proof of its publication.
    if (next.schema().previousSize() != null
        || next.schema().epoch() != index.schema().epoch() + 1
        || next.settings().isWriteBlocked()
        || next.getPrimaryTerm() != index.getPrimaryTerm()
        || changesAlias(map, change, group)) {
      return Set.of();
    }
    Set<String> acceptedIds = new HashSet<>();
    Set<String> refusedIds = new HashSet<>();
    Set<String> updatedIds = new HashSet<>();
    boolean changesMapping = mayRefuseMoreUpdates(index, next);
    ChangedSourceKeys changedKeys =
        ChangedSourceKeys.compute(index.schema().mapping(), next.schema().mapping());
    for (PendingWrite write : group.writes()) {
      // An update that only the pending mapping refuses is sent again, so nothing may follow it.
      if (updatedIds.contains(write.getValidated().id())) {
        refusedIds.add(write.getValidated().id());
      }
      if (changesMapping && write.isUnfinishedUpdate() && !write.getValidated().isColumnUpdate()) {
        updatedIds.add(write.getValidated().id());
      }
      write.validatedForPendingEpoch =
          write.validatedMapVersion == map.getVersion()
                  && write.indexScope.allowsIndex(next)
                  && !changedKeys.mayBeSetByScript(write.request.action())
              ? validator.tryValidateForIndex(write, next)
              : null;
      (write.validatedForPendingEpoch == null ? refusedIds : acceptedIds)
          .add(write.getValidated().id());
    }
    acceptedIds.removeAll(refusedIds);
    return acceptedIds;
  }

  /**
   * Returns whether {@code outcome} of a write with the pending epoch may hold only after the
   * publication. The coordinator cannot validate the result of an update.
   */
  static boolean isRefusedByPendingMapping(
      ClusterMap map, PendingWrite write, OperationOutcome outcome) {
    IndexMetadata index = write.getValidated().index();
    return outcome instanceof OperationOutcome.Failure(KavraException error)
        && (error.getType() == ErrorType.STRICT_DYNAMIC_MAPPING
            || error.getType() == ErrorType.MAPPER_PARSING)
        && write.isUnfinishedUpdate()
        && !write.getValidated().isColumnUpdate()
        && map.findIndex(index.id()) != null
        && mayRefuseMoreUpdates(index, map.getNewestDefinition(index.id()));
  }

  /** Returns false for a change that only adds fields in which no stored document has a value. */
  private static boolean mayRefuseMoreUpdates(IndexMetadata index, IndexMetadata next) {
    Mapping published = index.schema().mapping();
    Mapping pending = next.schema().mapping();
    return !published.agreesWith(pending)
        || UnindexedFieldState.NONE
            .adoptVersion3Rules(published, /* nextSequenceNumber= */ 0, /* hasDocuments= */ false)
            .withMapping(pending, /* nextSequenceNumber= */ 1)
            .mayAffect(/* sequenceNumber= */ 0);
  }

  private static boolean changesAlias(ClusterMap map, SchemaChange change, WriteGroup group) {
    return group.writes().stream()
        .map(write -> write.request.index())
        .distinct()
        .anyMatch(name -> changesAlias(map, change, name));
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
