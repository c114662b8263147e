package com.kavra.search.simulation.cluster;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.LogEnd;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.ReplicatedLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Forwards to {@code log}, and reports each committed configuration that is read. */
record ObservedLog(ReplicatedLog log, Consumer<LogEntry.Configuration> listener)
    implements ReplicatedLog {
  @Override
  public List<LogEntry> readCommitted(long firstIndex, int maxBytes) {
    List<LogEntry> entries = log.readCommitted(firstIndex, maxBytes);
    for (LogEntry entry : entries) {
      if (entry instanceof LogEntry.Configuration configuration) {
        listener.accept(configuration);
      }
    }
    return entries;
  }

  @Override
  public List<LogEntry> readStored(long firstIndex, int maxBytes) {
    return log.readStored(firstIndex, maxBytes);
  }

  @Override
  public boolean isCheckpointSpaceScarce() {
    return log.isCheckpointSpaceScarce();
  }

  @Override
  public void append(long term, byte[] payload) {
    log.append(term, payload);
  }

  @Override
  public boolean hasSpaceForUnappliedEntries() {
    return log.hasSpaceForUnappliedEntries();
  }

  @Override
  public long getRevokedIndex(NodeId follower) {
    return log.getRevokedIndex(follower);
  }

  @Override
  public CompletableFuture<Long> requestReadIndex() {
    return log.requestReadIndex();
  }

  @Override
  public CompletableFuture<Void> changeVoters(List<NodeId> voters) {
    return log.changeVoters(voters);
  }

  @Override
  public CompletableFuture<Void> transferLeadership(NodeId target) {
    return log.transferLeadership(target);
  }

  @Override
  public CompletableFuture<Void> resignLeadership(List<NodeId> candidates) {
    return log.resignLeadership(candidates);
  }

  @Override
  public void truncate(LogCheckpoint checkpoint, long firstRetainedIndex) {
    log.truncate(checkpoint, firstRetainedIndex);
  }

  @Override
  public boolean isStalled() {
    return log.isStalled();
  }

  @Override
  public boolean hasDiskReserve() {
    return log.hasDiskReserve();
  }

  @Override
  public boolean setFollowerAtMemoryLimit(NodeId follower, boolean isAtLimit) {
    return log.setFollowerAtMemoryLimit(follower, isAtLimit);
  }

  @Override
  public long getDurableCommitIndex() {
    return log.getDurableCommitIndex();
  }

  @Override
  public void recordCommittedPosition(LogPosition position) {
    log.recordCommittedPosition(position);
  }

  @Override
  public void recordPeerAppliedPosition(LogPosition position) {
    log.recordPeerAppliedPosition(position);
  }

  @Override
  public boolean lacksAppliedEntries() {
    return log.lacksAppliedEntries();
  }

  @Override
  public List<NodeId> getNewestVoters() {
    return log.getNewestVoters();
  }

  @Override
  public void abandonJoiner() {
    log.abandonJoiner();
  }

  @Override
  public void setLearners(List<NodeId> learners) {
    log.setLearners(learners);
  }

  @Override
  public boolean lacksSpaceToJoin() {
    return log.lacksSpaceToJoin();
  }

  @Override
  public boolean hasCaughtUp() {
    return log.hasCaughtUp();
  }

  @Override
  public long getFirstIndex() {
    return log.getFirstIndex();
  }

  @Override
  public LogPosition startSegment() {
    return log.startSegment();
  }

  @Override
  public LogPosition getLastPosition() {
    return log.getLastPosition();
  }

  @Override
  public long forceSoleVoter(LongFunction<List<byte[]>> createPayloads) {
    return log.forceSoleVoter(createPayloads);
  }

  @Override
  public void requestCommittedEntries(NodeId peer, long index) {
    log.requestCommittedEntries(peer, index);
  }

  @Override
  public void setAcknowledgingVoters(List<List<NodeId>> voterSets) {
    log.setAcknowledgingVoters(voterSets);
  }

  @Override
  public LogEnd getLogEnd() {
    return log.getLogEnd();
  }

  @Override
  public List<NodeId> listAwaitedVoters() {
    return log.listAwaitedVoters();
  }

  @Override
  public void probeDisk() {
    log.probeDisk();
  }

  @Override
  public CompletableFuture<Void> close() {
    return log.close();
  }
}
