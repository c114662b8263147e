package com.kavra.search.replication.raft;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.LogEnd;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.OutcomeUnknownException;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.ReplicatedLog;
import com.kavra.search.replication.raft.storage.DiskSpace;
import com.kavra.search.replication.raft.storage.LogStore;
import com.kavra.search.replication.raft.storage.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * The entry points of a {@link RaftMember}. Each takes the member's lock and does its work on the
 * calling thread, so an entry crosses no thread but the disk's. Nothing blocks under the lock.
 */
final class RaftLog implements ReplicatedLog {
  /**
   * Exceeds the elections that a survivor can have missed. A replica that a recovery omits may
   * rejoin with its log, whose entries must not have the terms of new ones. A random addition
   * separates the terms of two survivors, if a recovery is repeated without the first.
   */
  private static final long FORCED_TERM_INCREMENT = 1 << 24;

  private final RaftMember member;
  private final LogStore store;

  RaftLog(RaftMember member) {
    this.member = member;
    this.store = member.getStore();
  }

  /** Returns a future that completes when the log stops. */
  CompletableFuture<Void> start() {
    synchronized (store) {
      return member.start();
    }
  }

  void receiveMessage(NodeId sender, RaftMessage message) {
    member.runIfActive(() -> member.receiveMessage(sender, message));
  }

  ElectionGuard.Positions getPositions() {
    synchronized (store) {
      return member.getElectionGuard().getPositions();
    }
  }

  CompletableFuture<Long> confirmReadIndex(NodeId requester) {
    return callLeader(leader -> leader.confirmReadIndex(requester));
  }

  @Override
  public boolean hasSpaceForUnappliedEntries() {
    synchronized (store) {
      return store.hasSpaceForUnappliedEntries();
    }
  }

  @Override
  public long getRevokedIndex(NodeId follower) {
    synchronized (store) {
      return member.getRevokedIndex(follower);
    }
  }

  @Override
  public void append(long term, byte[] payload) {
    synchronized (store) {
      member.requireLeader().appendPayload(term, payload);
    }
  }

  @Override
  public List<LogEntry> readCommitted(long firstIndex, int maxBytes) {
    return readEntries(firstIndex, maxBytes, /* includesUncommitted= */ false);
  }

  @Override
  public List<LogEntry> readStored(long firstIndex, int maxBytes) {
    return readEntries(firstIndex, maxBytes, /* includesUncommitted= */ true);
  }

  private List<LogEntry> readEntries(long firstIndex, int maxBytes, boolean includesUncommitted) {
    long lastIndexOnDisk;
    synchronized (store) {
      long lastIndex =
          includesUncommitted ? store.getMetadata().getLastIndex() : member.getCommitIndex();
      if (firstIndex > lastIndex || firstIndex <= store.getMetadata().getBaseIndex()) {
        return List.of();
      }
      if (firstIndex >= store.getFirstCachedIndex()) {
        return store.readFromCache(firstIndex, lastIndex, maxBytes);
      }
      lastIndexOnDisk = Math.min(lastIndex, store.getFirstCachedIndex() - 1);
    }
    return store.readFromDisk(firstIndex, lastIndexOnDisk, maxBytes);
  }

  /** Loads no entry from the disk. */
  @Override
  public long measureCommitted(long firstIndex, int maxBytes) {
    long lastIndexOnDisk;
    synchronized (store) {
      lastIndexOnDisk = Math.min(member.getCommitIndex(), store.getFirstCachedIndex() - 1);
      if (firstIndex > lastIndexOnDisk) {
        return ReplicatedLog.super.measureCommitted(firstIndex, maxBytes);
      }
    }
    return store.measureDiskRead(firstIndex, lastIndexOnDisk, maxBytes);
  }

  @Override
  public void requestCommittedEntries(NodeId peer, long index) {
    member.runIfActive(() -> member.requestCommittedEntries(peer, index));
  }

  @Override
  public CompletableFuture<Long> requestReadIndex() {
    RaftContext context = member.getContext();
    NodeId leader;
    synchronized (store) {
      leader = member.getLeaderNode();
    }
    if (leader == null || leader.equals(context.getLocalNode())) {
      return confirmReadIndex(context.getLocalNode());
    }
    return context
        .transport()
        .send(
            leader,
            RaftLogFactory.READ_INDEX,
            context.groupId(),
            context.settings().electionTimeout())
        .exceptionally(
            failure -> {
              throw new OutcomeUnknownException("no read index: " + failure.getMessage());
            });
  }

  @Override
  public CompletableFuture<Void> changeVoters(List<NodeId> voters) {
    return callLeader(leader -> leader.changeVoters(voters));
  }

  @Override
  public CompletableFuture<Void> transferLeadership(NodeId target) {
    return callLeader(leader -> leader.transferLeadership(target));
  }

  @Override
  public CompletableFuture<Void> resignLeadership(List<NodeId> candidates) {
    return callLeader(leader -> leader.resignLeadership(candidates));
  }

  @Override
  public boolean lacksSpaceToJoin() {
    synchronized (store) {
      return store.getDiskSpace() != DiskSpace.SUFFICIENT;
    }
  }

  @Override
  public boolean hasCaughtUp() {
    synchronized (store) {
      return store.getVote().hasCaughtUp();
    }
  }

  @Override
  public long getFirstIndex() {
    synchronized (store) {
      return store.getMetadata().getBaseIndex() + 1;
    }
  }

  @Override
  public LogPosition startSegment() {
    synchronized (store) {
      store.startSegment();
      return member.getLastPosition();
    }
  }

  @Override
  public LogPosition getLastPosition() {
    synchronized (store) {
      return member.getLastPosition();
    }
  }

  @Override
  public long forceSoleVoter(LongFunction<List<byte[]>> createPayloads) {
    synchronized (store) {
      NodeId localNode = member.getContext().getLocalNode();
      long term =
          member.getTerm()
              + member
                  .getContext()
                  .random()
                  .nextLong(FORCED_TERM_INCREMENT, 2 * FORCED_TERM_INCREMENT);
      long index = store.getMetadata().getLastIndex() + 1;
      List<LogEntry> entries = new ArrayList<>();
      entries.add(new LogEntry.Configuration(term, index, List.of(localNode)));
      for (byte[] payload : createPayloads.apply(index + 1)) {
        entries.add(new LogEntry.Data(term, ++index, payload));
      }
      member.changeRole(new Follower(member, null), null);
      store.setVote(new Vote(term, localNode, /* isAdmitted= */ true));
      store.append(entries);
      member.changeRole(Candidate.forPreVote(member), null);
      return index;
    }
  }

  @Override
  public void truncate(LogCheckpoint checkpoint, long firstRetainedIndex) {
    member.runIfActive(() -> member.releaseEntriesBefore(firstRetainedIndex));
  }

  @Override
  public boolean isStalled() {
    synchronized (store) {
      return member.isStalled();
    }
  }

  @Override
  public boolean hasDiskReserve() {
    synchronized (store) {
      return member.requireLeader().hasDiskReserve();
    }
  }

  @Override
  public boolean setFollowerAtMemoryLimit(NodeId follower, boolean isAtLimit) {
    synchronized (store) {
      return member.setFollowerAtMemoryLimit(follower, isAtLimit);
    }
  }

  @Override
  public boolean isCheckpointSpaceScarce() {
    synchronized (store) {
      return store.isCheckpointSpaceScarce();
    }
  }

  @Override
  public void setUnflushedBytes(long byteCount) {
    store.setUnflushedBytes(byteCount);
  }

  @Override
  public long getDurableCommitIndex() {
    synchronized (store) {
      return Math.min(member.getCommitIndex(), store.getDurableIndex());
    }
  }

  @Override
  public void recordCommittedPosition(LogPosition position) {
    member.runIfActive(() -> member.recordCommittedPosition(position));
  }

  @Override
  public void recordPeerAppliedPosition(LogPosition position) {
    member.getElectionGuard().recordAppliedPosition(position);
  }

  @Override
  public boolean lacksAppliedEntries() {
    synchronized (store) {
      return member.getElectionGuard().lacksAppliedEntries(member.getLastPosition());
    }
  }

  @Override
  public List<NodeId> getNewestVoters() {
    synchronized (store) {
      return member.getVoters();
    }
  }

  @Override
  public void abandonJoiner() {
    member.runIfActive(member::abandonJoiner);
  }

  @Override
  public void setLearners(List<NodeId> learners) {
    member.runIfActive(() -> member.setLearners(learners));
  }

  @Override
  public void setAcknowledgingVoters(List<List<NodeId>> voterSets) {
    member.runIfActive(() -> member.setAcknowledgingVoters(voterSets));
  }

  @Override
  public LogEnd getLogEnd() {
    synchronized (store) {
      // A log that is not admitted may have replaced one with acknowledged entries.
      return new LogEnd(
          member.getLastPosition(), store.isProvenCurrent() && store.getVote().isAdmitted());
    }
  }

  @Override
  public List<NodeId> listAwaitedVoters() {
    synchronized (store) {
      return member.getElectionGuard().listAwaitedVoters();
    }
  }

  @Override
  public void probeDisk() {
    member.runIfActive(store::probeDisk);
  }

  @Override
  public CompletableFuture<Void> close() {
    synchronized (store) {
      member.stop();
      return store.close();
    }
  }

  private <T> CompletableFuture<T> callLeader(Function<Leader, CompletableFuture<T>> operation) {
    try {
      synchronized (store) {
        return operation.apply(member.requireLeader());
      }
    } catch (RefusedException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
