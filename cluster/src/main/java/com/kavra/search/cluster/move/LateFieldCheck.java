package com.kavra.search.cluster.move;

import com.google.common.collect.Streams;
import com.kavra.search.cluster.shard.protocol.CommandResult.TargetState;
import com.kavra.search.cluster.shard.state.OutgoingMove;
import com.kavra.search.cluster.shard.state.ShardStateMachine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.DynamicMode;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the changed documents in which the target of a move may have indexed a field that the
 * source has not, so that the cutover would add matches without a write. The target analyses them
 * under its current mapping, which is known only from its answer. An export keeps them as they are
 * indexed.
 *
 * <p>A new leader checks every changed id again. Confined to the source's writer thread.
 */
final class LateFieldCheck {
  /** Bounds the time for which one step occupies the writer thread. */
  private static final int MAX_STEP_ID_COUNT = 4096;

  private final ShardStateMachine source;
  private final OutgoingMove outgoing;
  private long firstUncheckedSequenceNumber;

  LateFieldCheck(ShardStateMachine source, OutgoingMove outgoing) {
    this.source = source;
    this.outgoing = outgoing;
  }

  boolean hasUncheckedChanges(TargetState target) {
    return source.getMetadata().getFeatureVersion().isAtLeast(FeatureVersion.V3)
        && firstUncheckedSequenceNumber < target.nextSequenceNumber()
        && outgoing.countChangedIds(firstUncheckedSequenceNumber) > 0
        && streamUncheckedChanges(target).findAny().isPresent();
  }

  /**
   * Returns whether {@code target} may have dynamic fields, which its oldest epoch does not show,
   * for values that the source's mapping ignores.
   */
  boolean needsNewestEpoch(TargetState target) {
    IndexSchema schema = source.getMetadata().getSchema();
    Mapping mapping = schema.mapping();
    return target.oldestSchemaEpoch() == schema.epoch()
        && (mapping.getOptions().mayIndexUnmappedNull()
            || mapping.getObjects().stream()
                .anyMatch(object -> object.dynamic() == DynamicMode.FALSE_ALLOW_TEMPLATES));
  }

  /**
   * Checks some of the changes that {@code target} has stored, and returns false if one has an
   * unindexed field. The source's schema must be at least as new as the target's.
   */
  boolean checkNextChanges(TargetState target) {
    for (Map.Entry<Long, String> change :
        streamUncheckedChanges(target).limit(MAX_STEP_ID_COUNT).toList()) {
      if (source.getEngine().hasUnindexedField(outgoing.getId().partition(), change.getValue())) {
        return false;
      }
      firstUncheckedSequenceNumber = change.getKey() + 1;
    }
    return true;
  }

  private Stream<Map.Entry<Long, String>> streamUncheckedChanges(TargetState target) {
    return Streams.stream(outgoing.getChangedIds(firstUncheckedSequenceNumber))
        .takeWhile(change -> change.getKey() < target.nextSequenceNumber());
  }
}
