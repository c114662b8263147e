package com.kavra.search.replication.log;

import com.kavra.search.model.NodeId;
import java.util.List;

/**
 * The last entry that a checkpoint covers.
 *
 * @param voters the voters of the last {@link LogEntry.Configuration} up to that entry
 */
public record LogCheckpoint(long term, long index, List<NodeId> voters) {
  /** The state before the first entry. */
  public static final LogCheckpoint EMPTY = new LogCheckpoint(0, 0, List.of());
}
