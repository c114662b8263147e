package com.kavra.search.cluster.shard.ownership;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one shard's log says about one partition. An entry is never removed, so that a delayed or
 * replayed record cannot bring back a partition that has left (I10).
 *
 * @param epoch the highest move epoch that this shard has accepted or aborted; 0 before any move
 * @param completedEpochs the epochs of the moves from or to this shard that were activated; every
 *     other epoch up to {@code epoch} is in progress or was aborted
 * @param successor the target of the move, in the phases EXPORTING, FENCED and MOVED
 * @param nextGeneration where the slot's next partition was when this one was sealed; null exactly
 *     if this one is not sealed
 */
public record PartitionState(
    PartitionPhase phase,
    long epoch,
    List<Long> completedEpochs,
    @Nullable ShardLocation successor,
    @Nullable ShardLocation nextGeneration) {
  /** The state of a partition that the log has never named. */
  public static final PartitionState UNKNOWN =
      new PartitionState(PartitionPhase.ABSENT, 0, List.of(), null, null);

  public PartitionState {
    completedEpochs = List.copyOf(completedEpochs);
  }

  /** Returns whether the partition accepts no new id. */
  public boolean isSealed() {
    return nextGeneration != null;
  }

  /** Returns whether this shard has logged the activation or the drop of move {@code moveEpoch}. */
  public boolean hasCompletedMove(long moveEpoch) {
    return completedEpochs.contains(moveEpoch);
  }

  /**
   * Returns whether a recovery has hidden the partition, because it was activated without its
   * files. It then holds only the later changes, of which no other copy exists.
   */
  public boolean lacksImportedDocuments() {
    return phase == PartitionPhase.IMPORTING && hasCompletedMove(epoch);
  }

  /** Returns whether the phase is {@code expectedPhase}, as part of move {@code moveEpoch}. */
  public boolean isInPhase(PartitionPhase expectedPhase, long moveEpoch) {
    return phase == expectedPhase && epoch == moveEpoch;
  }

  public PartitionState withPhase(PartitionPhase newPhase, @Nullable ShardLocation newSuccessor) {
    return new PartitionState(newPhase, epoch, completedEpochs, newSuccessor, nextGeneration);
  }

  public PartitionState withEpoch(long newEpoch) {
    checkArgument(newEpoch > epoch, "epoch %s must exceed the current epoch %s", newEpoch, epoch);
    return new PartitionState(phase, newEpoch, completedEpochs, successor, nextGeneration);
  }

  public PartitionState withNextGeneration(@Nullable ShardLocation newNextGeneration) {
    return new PartitionState(phase, epoch, completedEpochs, successor, newNextGeneration);
  }

  /** Returns this state with the move of the current epoch recorded as activated. */
  public PartitionState withMoveCompleted() {
    List<Long> epochs = new ArrayList<>(completedEpochs);
    epochs.add(epoch);
    return new PartitionState(phase, epoch, epochs, successor, nextGeneration);
  }
}
