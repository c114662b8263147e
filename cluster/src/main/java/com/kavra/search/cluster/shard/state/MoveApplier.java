package com.kavra.search.cluster.shard.state;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MovePhase;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.ChangeBatch;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.CommandResult.ImportPhase;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.PreparedImport;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.replication.CheckpointRequiredException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies the steps of partition moves, with the transitions that {@link PartitionPhase} lists.
 *
 * <p>A step whose epoch or phase does not match changes nothing, and its result tells the sender
 * where the move stands. Of {@code Activate} and {@code Abort}, the first in the target's log wins
 * (I10). Confined to the writer thread.
 */
final class MoveApplier {
  private final ShardMetadata metadata;
  private final ShardEngine engine;
  private final Function<ExportId, @Nullable PreparedImport> preparedImports;
  private final Set<PartitionId> droppedPartitions = new HashSet<>();

  /**
   * @param preparedImports hands over the loaded files of an export, if this replica has them
   */
  MoveApplier(
      ShardMetadata metadata,
      ShardEngine engine,
      Function<ExportId, @Nullable PreparedImport> preparedImports) {
    this.metadata = metadata;
    this.engine = engine;
    this.preparedImports = preparedImports;
  }

  CommandResult.SourceState applySourceCommand(
      ShardCommand.SourceCommand command, FeatureVersion version) {
    MoveId move = command.move();
    switch (command) {
      case ShardCommand.BeginMove begin -> beginMove(move, begin.target(), version);
      case ShardCommand.RequestAbort _ -> requestAbort(move, version);
      case ShardCommand.Fence _ -> fencePartition(move);
      case ShardCommand.Drop _ -> dropPartition(move);
      case ShardCommand.Reclaim _ -> reclaimPartition(move);
    }
    // A move that has not begun is waiting for an earlier move of the partition to end.
    return new CommandResult.SourceState(
        Objects.requireNonNullElse(metadata.findSourcePhase(move), MovePhase.EXPORTING));
  }

  CommandResult.TargetState applyTargetCommand(
      ShardCommand.TargetCommand command, FeatureVersion version) {
    MoveId move = command.move();
    switch (command) {
      case ShardCommand.InspectImport inspection -> {
        if (version.isAtLeast(FeatureVersion.V5)) {
          metadata.supersedeEarlierExports(inspection);
        }
      }
      case ShardCommand.Import request -> importPartition(request);
      case ShardCommand.ApplyChanges request -> {
        if (canApplyChanges(move, request.changes())) {
          applyChanges(move.partition(), request.changes(), version);
        }
      }
      case ShardCommand.ApplyChangePart part -> applyChangePart(part, version);
      case ShardCommand.Activate request -> activatePartition(request, version);
      case ShardCommand.Abort _ -> abortImport(move);
    }
    return new CommandResult.TargetState(
        getImportPhase(move),
        engine.getNextSequenceNumber(move.partition()),
        metadata.getSchema().getOldestServedEpoch());
  }

  /** Removes the documents that the last steps have dropped, in one pass. Must follow the steps. */
  void finishDrops() {
    if (!droppedPartitions.isEmpty()) {
      engine.dropPartitions(ImmutableSet.copyOf(droppedPartitions));
      droppedPartitions.clear();
    }
  }

  /**
   * Adds staged files to the engine and returns their partitions, or changes nothing and asks for a
   * peer's checkpoint.
   */
  @CanIgnoreReturnValue
  Set<PartitionId> attachExport(ExportId export, IndexSchema schema) {
    PreparedImport prepared = preparedImports.apply(export);
    if (prepared == null) {
      throw new CheckpointRequiredException("this replica lacks the files of export " + export);
    }
    metadata.upgradeSchema(schema, engine);
    engine.attachPartition(prepared);
    return prepared.listPartitions();
  }

  private void beginMove(MoveId move, ShardLocation target, FeatureVersion version) {
    PartitionState state = getState(move);
    if (state.phase() == PartitionPhase.ACTIVE && move.epoch() > state.epoch()) {
      putState(move, state.withEpoch(move.epoch()).withPhase(PartitionPhase.EXPORTING, target));
      metadata.addOutgoingMove(new OutgoingMove(move));
      if (version.isAtLeast(FeatureVersion.V3)) {
        // During the move, this advance would count as changes that the target lacks.
        engine.advanceSequenceNumber(move.partition(), move.partition().getFirstSequenceNumber());
      }
    } else {
      preventMove(move);
    }
  }

  /** A suspended source keeps its changed ids, which the recovery may merge into the target. */
  private void requestAbort(MoveId move, FeatureVersion version) {
    OutgoingMove outgoing = findOutgoingMove(move);
    if (outgoing != null) {
      outgoing.requestAbort();
      if (!metadata.getServingState().isSuspended() || !version.isAtLeast(FeatureVersion.V6)) {
        outgoing.dropIdsIfAborted();
      }
    } else {
      preventMove(move);
    }
  }

  private void fencePartition(MoveId move) {
    OutgoingMove outgoing = findOutgoingMove(move);
    if (outgoing != null && !outgoing.isAbortRequested()) {
      PartitionState state = getState(move);
      putState(move, state.withPhase(PartitionPhase.FENCED, state.successor()));
    }
  }

  private void dropPartition(MoveId move) {
    PartitionState state = getState(move);
    if (state.isInPhase(PartitionPhase.FENCED, move.epoch())) {
      droppedPartitions.add(move.partition());
      metadata.removeOutgoingMove(move.partition());
      putState(move, state.withPhase(PartitionPhase.MOVED, state.successor()).withMoveCompleted());
    }
  }

  private void reclaimPartition(MoveId move) {
    if (findOutgoingMove(move) != null) {
      metadata.removeOutgoingMove(move.partition());
      putState(move, getState(move).withPhase(PartitionPhase.ACTIVE, null));
    }
  }

  private void importPartition(ShardCommand.Import request) {
    if (!request.listExports().stream().allMatch(this::canImport)) {
      return;
    }
    Set<PartitionId> attachedPartitions = attachExport(request.export(), request.schema());
    if (request.unindexedFieldState() != null) {
      engine.setExportedUnindexedFieldState(
          request.move().partition(), request.unindexedFieldState());
    }
    for (ShardCommand.ExportedMove shared : request.sharedMoves()) {
      if (attachedPartitions.contains(shared.move().partition())) {
        engine.setExportedUnindexedFieldState(
            shared.move().partition(), shared.unindexedFieldState());
      } else {
        // A recovery has repeated the export after the source had dropped this partition.
        metadata.getMovesWithoutFiles().add(shared.move());
      }
    }
    request.listExports().forEach(export -> markImporting(export.move()));
  }

  private boolean canImport(ExportId export) {
    PartitionPhase phase = getState(export.move()).phase();
    return (phase == PartitionPhase.ABSENT || phase == PartitionPhase.MOVED)
        && !metadata.isExportObsolete(export);
  }

  void markImporting(MoveId move) {
    putState(
        move, getState(move).withEpoch(move.epoch()).withPhase(PartitionPhase.IMPORTING, null));
  }

  private boolean canApplyChanges(MoveId move, ChangeBatch changes) {
    return getState(move).isInPhase(PartitionPhase.IMPORTING, move.epoch())
        && changes.firstSequenceNumber() == engine.getNextSequenceNumber(move.partition());
  }

  private void applyChanges(PartitionId partition, ChangeBatch changes, FeatureVersion version) {
    IndexSchema schema = changes.schema();
    if (schema != null) {
      metadata.upgradeSchema(schema, engine);
    }
    BinaryReader reader = new BinaryReader(changes.encodedStates());
    boolean keepsOwnStates = metadata.getPartitions().getState(partition).lacksImportedDocuments();
    while (reader.getRemainingBytes() > 0) {
      List<DocumentState> documents = new ArrayList<>();
      while (reader.getRemainingBytes() > 0 && documents.size() < ShardEngine.SOURCE_BATCH_SIZE) {
        documents.add(DocumentState.CODEC.read(reader));
      }
      engine.loadSources(Lists.transform(documents, DocumentState::id));
      for (DocumentState document : documents) {
        if (!keepsOwnStates || engine.getDocumentState(partition, document.id()) == null) {
          engine.putDocumentState(partition, document, version);
        }
      }
    }
    engine.advanceSequenceNumber(partition, changes.endSequenceNumber());
  }

  private void applyChangePart(ShardCommand.ApplyChangePart part, FeatureVersion version) {
    if (!canApplyChanges(part.move(), part.changes())) {
      return;
    }
    PartitionId partition = part.move().partition();
    byte[] states =
        metadata.addChangePart(
            partition,
            part.changes().encodedStates(),
            part.partIndex(),
            part.partCount(),
            part.checksum());
    if (states != null) {
      applyChanges(partition, part.changes().withEncodedStates(states), version);
    }
  }

  private void activatePartition(ShardCommand.Activate request, FeatureVersion version) {
    MoveId move = request.move();
    if (canApplyChanges(move, request.changes()) && !getState(move).lacksImportedDocuments()) {
      applyChanges(move.partition(), request.changes(), version);
      metadata.addEmptiedShards(request.emptiedShards());
      putState(
          move,
          getState(move)
              .withPhase(PartitionPhase.ACTIVE, null)
              .withNextGeneration(request.nextGeneration())
              .withMoveCompleted());
      metadata.getJobs().importJobs(request.jobs(), version);
    }
  }

  private void abortImport(MoveId move) {
    PartitionState state = getState(move);
    if (state.isInPhase(PartitionPhase.IMPORTING, move.epoch())
        && !state.lacksImportedDocuments()) {
      droppedPartitions.add(move.partition());
      putState(move, state.withPhase(PartitionPhase.ABSENT, null));
    } else {
      preventMove(move);
    }
  }

  /**
   * Uses up the epoch of a move that has not begun here, so that a delayed step cannot begin it.
   */
  private void preventMove(MoveId move) {
    PartitionState state = getState(move);
    boolean isInOtherMove =
        state.phase() == PartitionPhase.IMPORTING
            || metadata.findOutgoingMove(move.partition()) != null;
    if (move.epoch() > state.epoch() && !isInOtherMove) {
      putState(move, state.withEpoch(move.epoch()));
    }
  }

  private ImportPhase getImportPhase(MoveId move) {
    PartitionState state = getState(move);
    if (state.hasCompletedMove(move.epoch())) {
      return state.epoch() == move.epoch() && state.lacksImportedDocuments()
          ? ImportPhase.INCOMPLETE
          : ImportPhase.ACTIVATED;
    }
    if (state.isInPhase(PartitionPhase.IMPORTING, move.epoch())) {
      return ImportPhase.IMPORTING;
    }
    return move.epoch() <= state.epoch() ? ImportPhase.ABORTED : ImportPhase.NOT_STARTED;
  }

  private @Nullable OutgoingMove findOutgoingMove(MoveId move) {
    OutgoingMove outgoing = metadata.findOutgoingMove(move.partition());
    return outgoing != null && outgoing.getId().equals(move) ? outgoing : null;
  }

  private PartitionState getState(MoveId move) {
    return metadata.getPartitions().getState(move.partition());
  }

  private void putState(MoveId move, PartitionState state) {
    metadata.putPartitionState(move.partition(), state);
  }
}
