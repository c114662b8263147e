package com.kavra.search.replication.log;

import com.kavra.search.model.NodeId;
import java.util.List;

/** A committed entry of a {@link ReplicatedLog}. */
public sealed interface LogEntry {
  long term();

  long index();

  /** Returns the approximate size of this entry, in memory and on disk. */
  default int getSizeBytes() {
    return 32 + (this instanceof Data data ? data.payload.length : 0);
  }

  /** A payload passed to {@link ReplicatedLog#append}. */
  record Data(long term, long index, byte[] payload) implements LogEntry {}

  /**
   * The log's own record of its voters, written at each change and at the start of each term.
   *
   * @param voters during a change, the old and the new voters together
   */
  record Configuration(long term, long index, List<NodeId> voters) implements LogEntry {}
}
