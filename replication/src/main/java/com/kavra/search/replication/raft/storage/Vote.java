package com.kavra.search.replication.raft.storage;

import com.kavra.search.model.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * What a member must remember besides its entries.
 *
 * @param isAdmitted whether the member is a founder, or has caught up with a leader that was adding
 *     it. Until then it neither votes nor counts for any leader, so a member that has lost its log
 *     cannot complete a majority for a stale configuration that still lists it.
 * @param hasCaughtUp whether the member is admitted, or has caught up as a learner. Only a recovery
 *     reads it.
 */
public record Vote(long term, @Nullable NodeId votedFor, boolean isAdmitted, boolean hasCaughtUp) {
  public Vote(long term, @Nullable NodeId votedFor, boolean isAdmitted) {
    this(term, votedFor, isAdmitted, /* hasCaughtUp= */ isAdmitted);
  }

  public Vote withTerm(long newTerm, @Nullable NodeId newVotedFor) {
    return new Vote(newTerm, newVotedFor, isAdmitted, hasCaughtUp);
  }
}
