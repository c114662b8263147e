package com.kavra.search.replication;

import com.kavra.search.model.NodeId;
import org.jspecify.annotations.Nullable;

/** An operation was refused before it reached the log, so it can never take effect (I4). */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why the operation was refused. */
  public enum Reason {
    /** This replica is not the leader, is not ready to lead, or has stopped. */
    NOT_LEADER,
    /** The leader has lost contact with a majority of the voters. */
    NO_MAJORITY,
    /** Too many bytes are in flight, or another voter change is running. */
    BUSY,
    /** The disk of the leader, or those of most voters, are almost full. */
    DISK_FULL,
    /** The command is too large, or a voter change is malformed or outdated. */
    INVALID
  }

  private final Reason reason;
  private final transient @Nullable NodeId leaderHint;

  public RefusedException(Reason reason, @Nullable NodeId leaderHint, String message) {
    super(message, null, false, false);
    this.reason = reason;
    this.leaderHint = leaderHint;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns another node that this replica believes to be the leader, if any. */
  public @Nullable NodeId getLeaderHint() {
    return leaderHint;
  }
}
