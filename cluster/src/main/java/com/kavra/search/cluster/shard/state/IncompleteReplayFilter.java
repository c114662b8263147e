package com.kavra.search.cluster.shard.state;

import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import java.util.HashMap;
import java.util.Map;

/**
 * Selects the writes that a recovery may replay in a slot whose imported files are lost. The log
 * holds operations and not outcomes, so a write that was refused could succeed without the stored
 * document. Only the survivor replays those entries, and the other replicas copy its checkpoint.
 * Confined to the writer thread.
 */
final class IncompleteReplayFilter {
  /** What the replay knows of the state that an id had when the entry was first applied. */
  private enum Knowledge {
    NOTHING,
    /** The source or the deletion, but perhaps with another version or {@code _seq_no}. */
    CONTENT,
    EVERYTHING
  }

  private final ShardMetadata metadata;
  private final Map<String, Knowledge> knowledgeById = new HashMap<>();

  IncompleteReplayFilter(ShardMetadata metadata) {
    this.metadata = metadata;
  }

  /**
   * Returns whether {@code operation} has its original outcome in {@code partition}.
   *
   * @param isIdStored whether the shard has a document or tombstone with the operation's id
   */
  boolean admitWrite(PartitionId partition, WriteOperation operation, boolean isIdStored) {
    if (metadata.getMovesWithoutFiles().stream()
        .map(MoveId::partition)
        .noneMatch(
            lost ->
                lost.slot() == partition.slot() && lost.generation() <= partition.generation())) {
      return true;
    }
    Knowledge knowledge =
        knowledgeById.computeIfAbsent(
            operation.id(), _ -> isIdStored ? Knowledge.EVERYTHING : Knowledge.NOTHING);
    boolean isAdmitted = knowledge.compareTo(getRequiredKnowledge(operation)) >= 0;
    knowledgeById.put(operation.id(), isAdmitted ? Knowledge.CONTENT : Knowledge.NOTHING);
    return isAdmitted;
  }

  /** Forgets the ids of a replay that has ended. */
  void clearIfComplete() {
    if (metadata.getMovesWithoutFiles().isEmpty()) {
      knowledgeById.clear();
    }
  }

  private static Knowledge getRequiredKnowledge(WriteOperation operation) {
    if (operation.condition() instanceof WriteCondition.IfSeqNo
        || operation.condition() instanceof WriteCondition.ExternalVersion) {
      return Knowledge.EVERYTHING;
    }
    return operation.action() instanceof WriteAction.Index
            || operation.action() instanceof WriteAction.Delete
        ? Knowledge.NOTHING
        : Knowledge.CONTENT;
  }
}
