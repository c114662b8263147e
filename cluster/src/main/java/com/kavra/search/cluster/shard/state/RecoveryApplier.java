package com.kavra.search.cluster.shard.state;

import com.google.common.collect.Maps;
import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.protocol.ChangeBatch;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the steps of a recovery from a lost majority, and the imports whose files were lost with
 * that majority. Confined to the writer thread.
 */
final class RecoveryApplier {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryApplier.class);

  /** More changes of one partition than a survivor is assumed to lack. */
  private static final long MAX_LOST_CHANGE_COUNT = 1L << 30;

  /** The skipped numbers repeat after this many lineages, to stay within a generation's 2^34. */
  private static final int LINEAGE_PERIOD = 8;

  /** A larger batch is a single document. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final ShardMetadata metadata;
  private final ShardEngine engine;

  RecoveryApplier(ShardMetadata metadata, ShardEngine engine) {
    this.metadata = metadata;
    this.engine = engine;
  }

  CommandResult applyCommand(ShardCommand.RecoveryCommand command, FeatureVersion version) {
    return switch (command) {
      case ShardCommand.DescribeShard _ -> describeShard();
      case ShardCommand.FindIds find -> findIds(find.partition(), find.ids());
      case ShardCommand.RemoveIds remove -> {
        if (metadata.getServingState().isSuspended()) {
          engine.removeIds(remove.partition(), remove.ids());
        }
        yield new CommandResult.Done();
      }
      case ShardCommand.ReadChanges read -> readChanges(read.move(), read.firstSequenceNumber());
      case ShardCommand.MergeChanges merge -> {
        mergeChanges(merge, version);
        yield new CommandResult.Done();
      }
      case ShardCommand.SkipSequenceNumbers(MoveId move) -> {
        if (metadata
            .getPartitions()
            .getState(move.partition())
            .isInPhase(PartitionPhase.FENCED, move.epoch())) {
          skipSequenceNumbers(move.partition(), MAX_LOST_CHANGE_COUNT);
        }
        yield new CommandResult.Done();
      }
      case ShardCommand.HidePartition(MoveId move) -> {
        PartitionState state = metadata.getPartitions().getState(move.partition());
        if (state.isInPhase(PartitionPhase.ACTIVE, move.epoch())) {
          metadata.putPartitionState(
              move.partition(), state.withPhase(PartitionPhase.IMPORTING, null));
        }
        yield new CommandResult.Done();
      }
      case ShardCommand.DisownPartition(MoveId move) -> {
        PartitionState state = metadata.getPartitions().getState(move.partition());
        if (state.epoch() == move.epoch()
            && (state.phase() == PartitionPhase.ACTIVE || state.lacksImportedDocuments())) {
          engine.dropPartition(move.partition());
          metadata.putPartitionState(
              move.partition(), state.withPhase(PartitionPhase.ABSENT, null));
        }
        yield new CommandResult.Done();
      }
      case ShardCommand.ResumeShard(long recoveryNumber, int randomSkipCount) -> {
        metadata.resumeAfterRecovery(recoveryNumber);
        metadata.getOutgoingMoves().forEach(OutgoingMove::dropIdsIfAborted);
        Maps.filterValues(
                metadata.getPartitions().getStates(),
                state -> state.phase().isOwned() || state.phase() == PartitionPhase.FENCED)
            .keySet()
            .forEach(
                partition ->
                    skipSequenceNumbers(partition, MAX_LOST_CHANGE_COUNT + randomSkipCount));
        yield new CommandResult.Done();
      }
    };
  }

  /** Starts the partitions of {@code export} empty, so that the entries after it can be applied. */
  void attachNothing(ExportId export, IndexSchema schema) {
    LOGGER.warn(
        "No remaining replica has the files of export {}, so this shard lacks its documents",
        export);
    metadata.upgradeSchema(schema, engine);
    metadata.getMovesWithoutFiles().add(export.move());
  }

  /** Lets {@code changes} follow an import without files, which has set no sequence number. */
  void prepareChanges(MoveId move, ChangeBatch changes) {
    if (metadata.getMovesWithoutFiles().contains(move)
        && metadata
            .getPartitions()
            .getState(move.partition())
            .isInPhase(PartitionPhase.IMPORTING, move.epoch())) {
      engine.advanceSequenceNumber(move.partition(), changes.firstSequenceNumber());
    }
  }

  /** Starts a new partition after the numbers that it had if a recovery has lost its rollover. */
  void skipNumbersOfLostPartitions(PartitionId partition, long mapLineage) {
    if (partition.generation() > 0 && mapLineage > 0) {
      engine.advanceSequenceNumber(
          partition,
          partition.getFirstSequenceNumber()
              + (mapLineage % LINEAGE_PERIOD) * MAX_LOST_CHANGE_COUNT);
    }
  }

  private void skipSequenceNumbers(PartitionId partition, long count) {
    engine.advanceSequenceNumber(
        partition,
        Math.max(engine.getNextSequenceNumber(partition), partition.getFirstSequenceNumber())
            + count);
  }

  private CommandResult describeShard() {
    List<CommandResult.PartitionContent> partitions = new ArrayList<>();
    metadata
        .getPartitions()
        .getStates()
        .forEach(
            (partition, state) ->
                partitions.add(
                    new CommandResult.PartitionContent(
                        partition,
                        state,
                        state.phase().hasDocuments() ? engine.getNextSequenceNumber(partition) : 0,
                        metadata.getMovesWithoutFiles().stream()
                            .noneMatch(move -> move.partition().equals(partition)))));
    return new CommandResult.ShardContent(
        metadata.getSchema(),
        partitions,
        metadata.hasSessionIdleSince(Long.MAX_VALUE),
        metadata.getFeatureVersion().isAtLeast(FeatureVersion.V5)
            && !metadata.getServingState().isSuspended());
  }

  private CommandResult readChanges(MoveId move, long firstSequenceNumber) {
    BinaryWriter states = new BinaryWriter();
    long endSequenceNumber = firstSequenceNumber;
    OutgoingMove outgoing = metadata.findOutgoingMove(move.partition());
    if (outgoing != null && outgoing.getId().equals(move)) {
      for (Map.Entry<Long, String> change : outgoing.getChangedIds(firstSequenceNumber)) {
        // It is null if an interrupted recovery has removed the id as a duplicate.
        DocumentState state = engine.getDocumentState(move.partition(), change.getValue());
        if (state != null) {
          int sourceBytes = state.source() == null ? 0 : state.source().length;
          if (states.getSize() > 0 && states.getSize() + sourceBytes > MAX_BATCH_BYTES) {
            break;
          }
          DocumentState.CODEC.write(states, state);
        }
        endSequenceNumber = change.getKey() + 1;
      }
    }
    return new CommandResult.Changes(states.toByteArray(), endSequenceNumber);
  }

  /** No tombstone expires during a move, so an id without a state has had no later write. */
  private void mergeChanges(ShardCommand.MergeChanges merge, FeatureVersion version) {
    MoveId move = merge.move();
    PartitionId partition = move.partition();
    if (!metadata.getServingState().isSuspended()
        || !metadata
            .getPartitions()
            .getState(partition)
            .isInPhase(PartitionPhase.IMPORTING, move.epoch())) {
      return;
    }
    byte[] encodedStates =
        metadata.addChangePart(
            partition,
            merge.encodedStates(),
            merge.partIndex(),
            merge.partCount(),
            merge.checksum());
    if (encodedStates == null) {
      return;
    }
    BinaryReader reader = new BinaryReader(encodedStates);
    while (reader.getRemainingBytes() > 0) {
      DocumentState state = DocumentState.CODEC.read(reader);
      DocumentState current = engine.getDocumentState(partition, state.id());
      if (current == null || current.sequenceNumber() < state.sequenceNumber()) {
        engine.putDocumentState(partition, state, version);
      }
    }
  }

  private CommandResult findIds(PartitionId partition, List<String> ids) {
    PartitionState state = metadata.getPartitions().getState(partition);
    return new CommandResult.FoundIds(
        ids.stream().filter(id -> engine.getDocumentState(partition, id) != null).toList(),
        state.phase().isOwned() || metadata.getServingState().isSuspended()
            ? null
            : state.successor());
  }
}
