package com.kavra.search.cluster.shard.protocol;

import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MovePhase;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.CommandResult.ImportPhase;
import com.kavra.search.cluster.shard.protocol.CommandResult.SourceState;
import com.kavra.search.cluster.shard.protocol.CommandResult.TargetState;
import com.kavra.search.cluster.shard.protocol.ShardCommand.SourceCommand;
import com.kavra.search.cluster.shard.protocol.ShardCommand.TargetCommand;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.List;

/**
 * Writes or reads the steps of one entry, and their results. Thousands of them are encoded and
 * decoded during a fence, where Smile took most of the time.
 */
final class MoveStepCodec {
  static final Codec<List<SourceCommand>> SOURCE_STEPS =
      Codec.of(
          (writer, steps) -> writer.writeList(steps, MoveStepCodec::writeSourceStep),
          reader -> reader.readList(MoveStepCodec::readSourceStep));

  static final Codec<List<TargetCommand>> TARGET_STEPS =
      Codec.of(
          (writer, steps) -> writer.writeList(steps, new MoveStepCodec()::writeTargetStep),
          reader -> reader.readList(new MoveStepCodec()::readTargetStep));

  static final Codec<List<SourceState>> SOURCE_STATES =
      Codec.of(
          (writer, states) ->
              writer.writeList(states, (output, state) -> output.writeEnum(state.phase())),
          reader -> reader.readList(MoveStepCodec::readSourceState));

  static final Codec<List<TargetState>> TARGET_STATES =
      Codec.of(
          (writer, states) -> writer.writeList(states, MoveStepCodec::writeTargetState),
          reader -> reader.readList(MoveStepCodec::readTargetState));

  private static final MovePhase[] MOVE_PHASES = MovePhase.values();
  private static final ImportPhase[] IMPORT_PHASES = ImportPhase.values();
  private static final Codec<IndexSchema> SCHEMA_CODEC = Codec.ofRecord(IndexSchema.class);
  private static final Codec<JobReceipts> JOB_CODEC = Codec.ofRecord(JobReceipts.class);
  private static final SourceKind[] SOURCE_KINDS = SourceKind.values();
  private static final TargetKind[] TARGET_KINDS = TargetKind.values();

  /** The jobs of the previous activation, which most others repeat. */
  private List<JobReceipts> previousJobs = List.of();

  /** Stored by ordinal. */
  private enum SourceKind {
    BEGIN_MOVE,
    REQUEST_ABORT,
    FENCE,
    DROP,
    RECLAIM
  }

  /** Stored by ordinal. */
  private enum TargetKind {
    INSPECT_IMPORT,
    IMPORT,
    APPLY_CHANGES,
    APPLY_CHANGE_PART,
    ACTIVATE,
    ABORT
  }

  private MoveStepCodec() {}

  private static void writeSourceStep(BinaryWriter writer, SourceCommand step) {
    MoveId.CODEC.write(writer, step.move());
    switch (step) {
      case ShardCommand.BeginMove begin ->
          ShardLocation.CODEC.write(writer.writeEnum(SourceKind.BEGIN_MOVE), begin.target());
      case ShardCommand.RequestAbort _ -> writer.writeEnum(SourceKind.REQUEST_ABORT);
      case ShardCommand.Fence _ -> writer.writeEnum(SourceKind.FENCE);
      case ShardCommand.Drop _ -> writer.writeEnum(SourceKind.DROP);
      case ShardCommand.Reclaim _ -> writer.writeEnum(SourceKind.RECLAIM);
    }
  }

  private static SourceCommand readSourceStep(BinaryReader reader) {
    MoveId move = MoveId.CODEC.read(reader);
    return switch (reader.readEnum(SOURCE_KINDS)) {
      case BEGIN_MOVE -> new ShardCommand.BeginMove(move, ShardLocation.CODEC.read(reader));
      case REQUEST_ABORT -> new ShardCommand.RequestAbort(move);
      case FENCE -> new ShardCommand.Fence(move);
      case DROP -> new ShardCommand.Drop(move);
      case RECLAIM -> new ShardCommand.Reclaim(move);
    };
  }

  private void writeTargetStep(BinaryWriter writer, TargetCommand step) {
    MoveId.CODEC.write(writer, step.move());
    switch (step) {
      case ShardCommand.InspectImport inspection ->
          writer.writeEnum(TargetKind.INSPECT_IMPORT).writeVarLong(inspection.sourceTerm());
      case ShardCommand.Import request ->
          ShardCommand.CODEC.write(writer.writeEnum(TargetKind.IMPORT), request);
      case ShardCommand.ApplyChanges request ->
          writeChanges(writer.writeEnum(TargetKind.APPLY_CHANGES), request.changes());
      case ShardCommand.ApplyChangePart part -> {
        writeChanges(writer.writeEnum(TargetKind.APPLY_CHANGE_PART), part.changes());
        writer
            .writeVarInt(part.partIndex())
            .writeVarInt(part.partCount())
            .writeInt(part.checksum());
      }
      case ShardCommand.Activate activation ->
          writeActivation(writer.writeEnum(TargetKind.ACTIVATE), activation);
      case ShardCommand.Abort _ -> writer.writeEnum(TargetKind.ABORT);
    }
  }

  private TargetCommand readTargetStep(BinaryReader reader) {
    MoveId move = MoveId.CODEC.read(reader);
    return switch (reader.readEnum(TARGET_KINDS)) {
      case INSPECT_IMPORT -> new ShardCommand.InspectImport(move, reader.readVarLong());
      case IMPORT -> (ShardCommand.Import) ShardCommand.CODEC.read(reader);
      case APPLY_CHANGES -> new ShardCommand.ApplyChanges(move, readChanges(reader));
      case APPLY_CHANGE_PART ->
          new ShardCommand.ApplyChangePart(
              move,
              readChanges(reader),
              reader.readVarInt(),
              reader.readVarInt(),
              reader.readInt());
      case ACTIVATE -> readActivation(reader, move);
      case ABORT -> new ShardCommand.Abort(move);
    };
  }

  private void writeActivation(BinaryWriter writer, ShardCommand.Activate activation) {
    writeChanges(writer, activation.changes());
    boolean hasOtherJobs = !activation.jobs().equals(previousJobs);
    writer
        .writeNullable(activation.nextGeneration(), ShardLocation.CODEC::write)
        .writeVarInt(activation.emptiedShards().size());
    for (EmptiedShard shard : activation.emptiedShards()) {
      writer.writeVarInt(shard.shardId().value()).writeVarLong(shard.textChangeCount());
    }
    writer.writeBoolean(hasOtherJobs);
    if (hasOtherJobs) {
      previousJobs = activation.jobs();
      writer.writeList(previousJobs, JOB_CODEC::write);
    }
  }

  private ShardCommand.Activate readActivation(BinaryReader reader, MoveId move) {
    ChangeBatch changes = readChanges(reader);
    ShardLocation nextGeneration = reader.readNullable(ShardLocation.CODEC::read);
    List<EmptiedShard> emptiedShards =
        reader.readList(
            input -> new EmptiedShard(new ShardId(input.readVarInt()), input.readVarLong()));
    if (reader.readBoolean()) {
      previousJobs = reader.readList(JOB_CODEC::read);
    }
    return new ShardCommand.Activate(move, changes, nextGeneration, emptiedShards, previousJobs);
  }

  private static void writeChanges(BinaryWriter writer, ChangeBatch changes) {
    writer
        .writeVarLong(changes.firstSequenceNumber())
        .writeVarLong(changes.endSequenceNumber())
        .writeByteArray(changes.encodedStates())
        .writeNullable(changes.schema(), SCHEMA_CODEC::write);
  }

  private static ChangeBatch readChanges(BinaryReader reader) {
    return new ChangeBatch(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readByteArray(),
        reader.readNullable(SCHEMA_CODEC::read));
  }

  private static SourceState readSourceState(BinaryReader reader) {
    return new SourceState(reader.readEnum(MOVE_PHASES));
  }

  private static void writeTargetState(BinaryWriter writer, TargetState state) {
    writer
        .writeEnum(state.phase())
        .writeVarLong(state.nextSequenceNumber())
        .writeVarLong(state.oldestSchemaEpoch());
  }

  private static TargetState readTargetState(BinaryReader reader) {
    return new TargetState(
        reader.readEnum(IMPORT_PHASES), reader.readVarLong(), reader.readVarLong());
  }
}
