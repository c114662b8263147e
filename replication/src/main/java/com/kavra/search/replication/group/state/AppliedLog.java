package com.kavra.search.replication.group.state;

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
public final class AppliedLog {
  private long term;
  private long index;
  private List<NodeId> logVoters = List.of();
  private long logVotersIndex;
  private VoterState voters = VoterState.UNKNOWN;
  private ElectionId election = ElectionId.NONE;
  private volatile PublishedState publishedState;

  public AppliedLog(GroupCheckpoint checkpoint) {
    restoreCheckpoint(checkpoint);
    publishedState = new PublishedState(index, voters, false);
  }

  public long getTerm() {
    return term;
  }

  public long getIndex() {
    return index;
  }

  public VoterState getVoters() {
    return voters;
  }

  /** Returns the voters of the log's last applied configuration. */
  public List<NodeId> getLogVoters() {
    return logVoters;
  }

  /** Returns whether {@code node} is one of those, or no configuration has been applied. */
  public boolean mayBeLogVoter(NodeId node) {
    return index == 0 || logVoters.contains(node);
  }

  /** Returns an index at or past that configuration, which changes only with it. */
  public long getLogVotersIndex() {
    return logVotersIndex;
  }

  /**
   * Returns the newest voters of {@code log}, which a blocked replica cannot apply, and the applied
   * ones.
   */
  public Stream<NodeId> streamKnownVoters(ReplicatedLog log) {
    return Stream.concat(log.getNewestVoters().stream(), logVoters.stream()).distinct();
  }

  public PublishedState getPublishedState() {
    return publishedState;
  }

  public boolean isChangingVoters() {
    return !voters.isConfirmed() || !VoterState.haveSameNodes(voters.current(), logVoters);
  }

  public ElectionId getElection() {
    return election;
  }

  public void setElection(ElectionId newElection) {
    election = newElection;
  }

  public void setVoters(VoterState newVoters) {
    voters = newVoters;
  }

  public void advanceTo(LogEntry entry) {
    term = entry.term();
    index = entry.index();
    if (entry instanceof LogEntry.Configuration configuration) {
      logVoters = configuration.voters();
      logVotersIndex = index;
    }
  }

  /** Lets other threads see the applied state. The state machine must have published it. */
  public void publish(boolean isRecovered) {
    publishedState = new PublishedState(index, voters, isRecovered);
  }

  public GroupCheckpoint toCheckpoint() {
    return new GroupCheckpoint(new LogCheckpoint(term, index, logVoters), voters, election);
  }

  public void restoreCheckpoint(GroupCheckpoint checkpoint) {
    term = checkpoint.log().term();
    index = checkpoint.log().index();
    logVoters = checkpoint.log().voters();
    logVotersIndex = index;
    voters = checkpoint.voters();
    election = checkpoint.election();
  }
}
