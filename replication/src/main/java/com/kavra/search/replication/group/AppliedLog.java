package com.kavra.search.replication.group;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.ReplicatedLog;
import java.util.List;
import java.util.stream.Stream;

/**
 * The group's own state as of the last applied entry.
 *
 * <p>Confined to the group's executor, except for {@link #getPublishedState}.
 */
final class AppliedLog {
  private long term;
  private long index;
  private List<NodeId> logVoters = List.of();
  private long logVotersIndex;
  private VoterState voters = VoterState.UNKNOWN;
  private ElectionId election = ElectionId.NONE;
  private volatile PublishedState publishedState;

  AppliedLog(GroupCheckpoint checkpoint) {
    restoreCheckpoint(checkpoint);
    publishedState = new PublishedState(index, voters, false);
  }

  long getTerm() {
    return term;
  }

  long getIndex() {
    return index;
  }

  VoterState getVoters() {
    return voters;
  }

  /** Returns the voters of the log's last applied configuration. */
  List<NodeId> getLogVoters() {
    return logVoters;
  }

  /** Returns whether {@code node} is one of those, or no configuration has been applied. */
  boolean mayBeLogVoter(NodeId node) {
    return index == 0 || logVoters.contains(node);
  }

  /** Returns an index at or past that configuration, which changes only with it. */
  long getLogVotersIndex() {
    return logVotersIndex;
  }

  /**
   * Returns the newest voters of {@code log}, which a blocked replica cannot apply, and the applied
   * ones.
   */
  Stream<NodeId> streamKnownVoters(ReplicatedLog log) {
    return Stream.concat(log.getNewestVoters().stream(), logVoters.stream()).distinct();
  }

  PublishedState getPublishedState() {
    return publishedState;
  }

  boolean isChangingVoters() {
    return !voters.isConfirmed() || !VoterChanger.haveSameNodes(voters.current(), logVoters);
  }

  ElectionId getElection() {
    return election;
  }

  void setElection(ElectionId newElection) {
    election = newElection;
  }

  void setVoters(VoterState newVoters) {
    voters = newVoters;
  }

  void advanceTo(LogEntry entry) {
    term = entry.term();
    index = entry.index();
    if (entry instanceof LogEntry.Configuration configuration) {
      logVoters = configuration.voters();
      logVotersIndex = index;
    }
  }

  /** Lets other threads see the applied state. The state machine must have published it. */
  void publish(boolean isRecovered) {
    publishedState = new PublishedState(index, voters, isRecovered);
  }

  GroupCheckpoint toCheckpoint() {
    return new GroupCheckpoint(new LogCheckpoint(term, index, logVoters), voters, election);
  }

  void restoreCheckpoint(GroupCheckpoint checkpoint) {
    term = checkpoint.log().term();
    index = checkpoint.log().index();
    logVoters = checkpoint.log().voters();
    logVotersIndex = index;
    voters = checkpoint.voters();
    election = checkpoint.election();
  }
}
