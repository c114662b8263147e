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
  /** Ends one node, and drops its unsynced writes. */
  POWER_LOSS,
  POWER_LOSS_ALL,
  /** Fails one fsync, lets the node continue for a while, and then cuts its power. */
  FAIL_SYNC,
  FAIL_WRITE,
  HANG_DISK,
  /** Inverts a byte while the node runs. */
  CORRUPT_OPEN_FILE,
  EMPTY_DISK,
  ROLL_BACK_DISK,
  CORRUPT_FILE;

  /** Returns whether the fault destroys a copy of the data. */
  boolean damagesDisk() {
    return this == EMPTY_DISK
        || this == ROLL_BACK_DISK
        || this == CORRUPT_FILE
        || this == CORRUPT_OPEN_FILE;
  }
}
