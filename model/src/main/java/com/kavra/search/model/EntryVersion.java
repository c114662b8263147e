package com.kavra.search.model;

import static com.google.common.base.Preconditions.checkState;

/**
 * The format version of an entry in a shard's log, which also selects the rules that apply it. The
 * log holds operations and not outcomes, so an entry must keep the rules of the release that wrote
 * it, including their faults: one different outcome shifts every later {@code _seq_no}.
 */
public enum EntryVersion {
  /** Release 0.1.0. */
  V1,
  /** Release 0.2.0. */
  V2,
  /** Release 0.3.0. */
  V3;

  public static final EntryVersion CURRENT = V3;

  /** Inverts {@link #getNumber}. */
  public static EntryVersion fromNumber(int number) {
    checkState(
        number >= 1 && number <= CURRENT.getNumber(),
        "log entry has format version %s, but this release reads 1 to %s",
        number,
        CURRENT.getNumber());
    return values()[number - 1];
  }

  public int getNumber() {
    return ordinal() + 1;
  }

  public boolean isAtLeast(EntryVersion other) {
    return compareTo(other) >= 0;
  }
}
