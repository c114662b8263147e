package com.kavra.search.cluster.move;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.kavra.search.cluster.shard.protocol.ChangeBatch;
import com.kavra.search.cluster.shard.protocol.CommandResult.TargetState;
import com.kavra.search.cluster.shard.state.OutgoingMove;
import com.kavra.search.cluster.shard.state.ShardStateMachine;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.IdCursor;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the documents that the target of one move lacks, a batch at a time. A batch exceeds its
 * {@code maxBytes} only if it is a single document. Confined to the source's writer thread.
 */
final class ChangeCollector {
  /** At most 512 KiB of ids in one log entry. */
  private static final int BATCH_ID_COUNT = 1024;

  private final ShardStateMachine source;
  private final OutgoingMove outgoing;
  private final PartitionId partition;

  /** The ids from {@link #idCursor} that an incomplete target is not known to have. */
  private final Set<String> unconfirmedIds = new LinkedHashSet<>();

  private @Nullable IdCursor idCursor;

  ChangeCollector(ShardStateMachine source, OutgoingMove outgoing) {
    this.source = source;
    this.outgoing = outgoing;
    partition = outgoing.getId().partition();
  }

  /** Returns the next changes that {@code target} lacks, below {@code endSequenceNumber}. */
  ChangeBatch collectChanges(TargetState target, long endSequenceNumber, int maxBytes) {
    BinaryWriter states = new BinaryWriter();
    if (target.nextSequenceNumber() == endSequenceNumber) {
      return createBatch(target, endSequenceNumber, states);
    }
    for (List<Map.Entry<Long, String>> changes :
        Iterables.partition(
            outgoing.getChangedIds(target.nextSequenceNumber()), ShardEngine.SOURCE_BATCH_SIZE)) {
      source.getEngine().loadSources(Lists.transform(changes, Map.Entry::getValue));
      for (Map.Entry<Long, String> change : changes) {
        if (!tryAddDocument(states, change.getValue(), maxBytes)) {
          return createBatch(target, change.getKey(), states);
        }
      }
    }
    return createBatch(target, endSequenceNumber, states);
  }

  /** Returns the next ids to look up in an incomplete target, or none once it has all. */
  List<String> listUnconfirmedIds() {
    if (idCursor == null) {
      idCursor = source.getEngine().openIdCursor(partition);
    }
    if (unconfirmedIds.isEmpty()) {
      unconfirmedIds.addAll(idCursor.readIds(BATCH_ID_COUNT));
    }
    return List.copyOf(unconfirmedIds);
  }

  /** Returns documents of {@link #listUnconfirmedIds} that are not among {@code foundIds}. */
  ChangeBatch collectMissingDocuments(TargetState target, List<String> foundIds, int maxBytes) {
    foundIds.forEach(unconfirmedIds::remove);
    BinaryWriter states = new BinaryWriter();
    for (String id : unconfirmedIds) {
      if (!tryAddDocument(states, id, maxBytes)) {
        break;
      }
    }
    return createBatch(target, target.nextSequenceNumber(), states);
  }

  /** Makes {@link #listUnconfirmedIds} start again. */
  void closeIdCursor() {
    if (idCursor != null) {
      idCursor.close();
      idCursor = null;
      unconfirmedIds.clear();
    }
  }

  /** Appends the state of {@code id} to {@code states}, unless that batch is full. */
  private boolean tryAddDocument(BinaryWriter states, String id, int maxBytes) {
    DocumentState document = requireNonNull(source.getEngine().getDocumentState(partition, id));
    int sourceBytes = document.source() == null ? 0 : document.source().length;
    if (states.getSize() > 0 && states.getSize() + sourceBytes > maxBytes) {
      return false;
    }
    DocumentState.CODEC.write(states, document);
    return true;
  }

  private ChangeBatch createBatch(TargetState target, long batchEnd, BinaryWriter states) {
    IndexSchema schema = source.getMetadata().getSchema();
    return new ChangeBatch(
        target.nextSequenceNumber(),
        batchEnd,
        states.toByteArray(),
        schema.epoch() > target.oldestSchemaEpoch() ? schema : null);
  }
}
