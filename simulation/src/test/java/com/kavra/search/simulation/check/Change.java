package com.kavra.search.simulation.check;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.simulation.engine.Listing;
import java.util.List;

/**
 * One committed change to a document, as the first replica applied it.
 *
 * @param previous what that replica held for the id before, or null
 * @param minimumLogIndex the index of the change's log entry, or a little less
 * @param voters the shard's voters at that time
 */
record Change(
    ShardId shard,
    PartitionId partition,
    DocumentState previous,
    DocumentState state,
    long minimumLogIndex,
    List<NodeId> voters) {

  String getId() {
    return state.id();
  }

  boolean isDelete() {
    return state.isTombstone();
  }

  /** Returns the value, which names the write, or -1 for a delete. */
  long getValue() {
    return isDelete() ? -1 : Listing.readValue(state.source());
  }

  boolean hasState(DocumentState other) {
    return other != null && describe(state).equals(describe(other));
  }

  static String describe(DocumentState state) {
    return state == null
        ? "nothing"
        : state.id()
            + (state.isTombstone() ? " deleted" : " = " + Listing.readValue(state.source()))
            + " (version "
            + state.version()
            + ", seq_no "
            + state.sequenceNumber()
            + ")";
  }

  @Override
  public String toString() {
    return describe(state) + " in partition " + partition + " of shard " + shard;
  }
}
