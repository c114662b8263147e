package com.kavra.search.replication;

/**
 * Where a member's log ends.
 *
 * @param isProven whether the log is known to have every entry that its member has acknowledged
 */
public record LogEnd(LogPosition position, boolean isProven) {
  /** Stands for a log that is lost for good. */
  public static final LogEnd LOST = new LogEnd(LogPosition.START, /* isProven= */ false);
}
