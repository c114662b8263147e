package com.kavra.search.cluster.shard.ownership;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a move. A final phase is quorum-applied; everything else is informational.
 *
 * @param copiedBytes what the slowest live replica of the target has downloaded
 * @param totalBytes the size of the exported files, or 0 while it is unknown
 * @param pendingChangeCount documents that changed on the source and have not reached the target
 * @param estimatedRemainingMillis the time left for the copy at its rate so far, or -1 if unknown
 * @param failure what keeps the move from continuing until an operator acts, or null
 */
public record MoveStatus(
    MovePhase phase,
    long copiedBytes,
    long totalBytes,
    long pendingChangeCount,
    long estimatedRemainingMillis,
    @Nullable String failure) {
  private static final MovePhase[] PHASES = MovePhase.values();

  public static final Codec<MoveStatus> CODEC =
      Codec.of(
          (writer, status) ->
              writer
                  .writeEnum(status.phase)
                  .writeVarLong(status.copiedBytes)
                  .writeVarLong(status.totalBytes)
                  .writeVarLong(status.pendingChangeCount)
                  .writeSignedVarLong(status.estimatedRemainingMillis)
                  .writeNullable(status.failure, BinaryWriter::writeString),
          reader ->
              new MoveStatus(
                  reader.readEnum(PHASES),
                  reader.readVarLong(),
                  reader.readVarLong(),
                  reader.readVarLong(),
                  reader.readSignedVarLong(),
                  reader.readNullable(BinaryReader::readString)));

  /** Returns a status that has no figures. */
  public static MoveStatus of(MovePhase phase) {
    return new MoveStatus(phase, 0, 0, 0, phase.isFinal() ? 0 : -1, null);
  }

  public MoveStatus withFailure(@Nullable String newFailure) {
    return new MoveStatus(
        phase, copiedBytes, totalBytes, pendingChangeCount, estimatedRemainingMillis, newFailure);
  }
}
