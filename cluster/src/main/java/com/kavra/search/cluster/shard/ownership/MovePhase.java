package com.kavra.search.cluster.shard.ownership;

/** How far a move has got, as seen by its source. */
public enum MovePhase {
  /** The source is writing the partition's files. */
  EXPORTING,
  /** The target's replicas are downloading the files. */
  COPYING,
  /** Changes made since the export are streaming into the target's log. */
  CATCHING_UP,
  /** The source is fenced, and requests for the partition wait. */
  CUTTING_OVER,
  /** An abort was requested, and the target has not confirmed it. It may still be too late. */
  ABORTING,
  /** The target owns the partition. */
  COMPLETED,
  /** The source owns the partition, and this move can never complete. */
  ABORTED;

  public boolean isFinal() {
    return this == COMPLETED || this == ABORTED;
  }
}
