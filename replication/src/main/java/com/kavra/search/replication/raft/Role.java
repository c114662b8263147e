package com.kavra.search.replication.raft;

import com.kavra.search.model.NodeId;

/**
 * A member's behaviour during part of one term. Guarded by the member's lock.
 *
 * <pre>
 * Follower  -> Candidate (pre-vote)  on an election timeout
 * Follower  -> Candidate             when the leader hands over
 * Candidate -> Candidate             on winning the pre-vote, or on a timeout
 * Candidate -> Leader                on winning the election
 * any       -> Follower              on a message from a leader, or of a higher term
 * Leader    -> Follower              on losing contact with a majority
 * </pre>
 */
sealed interface Role permits Follower, Candidate, Leader {
  /** Called once, when this has become the member's role. */
  void start();

  /** Receives a message of the current term. */
  void receiveMessage(NodeId sender, RaftMessage message);

  /** Acts on elapsed time, and returns the nanoseconds until the next call is due. */
  long onTimer(long nowNanos);

  /** The log or the vote has reached the disk. */
  void onSynced();

  /** Returns whether a leader is known to be alive, so that elections should be ignored. */
  boolean hasLiveLeader(long nowNanos);

  /** Called once, when another role has replaced this one. */
  default void stop() {}
}
