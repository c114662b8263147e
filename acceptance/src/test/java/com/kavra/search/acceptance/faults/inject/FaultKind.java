package com.kavra.search.acceptance.faults.inject;

/** The faults that {@link FaultInjector} can cause. */
public enum FaultKind {
  KILL,
  TERMINATE,
  PAUSE,
  /** Cuts one node off from all others. */
  ISOLATE,
  /** Blocks what one node sends. */
  BLOCK_OUTBOUND,
  /** Blocks what one node receives. */
  BLOCK_INBOUND,
  /** Splits the nodes into two sides. */
  PARTITION,
  /** Blocks each direction between two nodes with a probability of one third. */
  BLOCK_RANDOM_LINKS,
  RESET_CONNECTIONS,
  KILL_ALL,
  EMPTY_DISK,
  ROLL_BACK_DISK,
  CORRUPT_FILE;

  /** Returns whether the fault destroys a copy of the data. */
  boolean damagesDisk() {
    return this == EMPTY_DISK || this == ROLL_BACK_DISK || this == CORRUPT_FILE;
  }
}
