package com.kavra.search.replication.log;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.LogEnd;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.OutcomeUnknownException;
import com.kavra.search.replication.RefusedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * One node's member of a consensus group: a sequence of entries, numbered from 1, of which a prefix
 * is committed, meaning durable on a majority of the voters and final.
 *
 * <p>Methods are called on the group's executor. Futures complete on any thread, and fail with
 * {@link RefusedException} or {@link OutcomeUnknownException}.
 */
public interface ReplicatedLog {
  /**
   * On the leader of {@code term}, appends an entry after all earlier ones. It appears in {@link
   * #readCommitted} unless the leader changes first, which the listener is told.
   *
   * @param payload not empty
   * @throws RefusedException if nothing was appended
   */
  void append(long term, byte[] payload);

  /**
   * Returns consecutive committed entries from {@code firstIndex}: at least one if there is any,
   * and no more once their payloads reach {@code maxBytes}. Returns none while the entry at {@code
   * firstIndex} is missing because a checkpoint is being installed.
   */
  List<LogEntry> readCommitted(long firstIndex, int maxBytes);

  /** Like {@link #readCommitted}, but includes the entries that are not known to be committed. */
  List<LogEntry> readStored(long firstIndex, int maxBytes);

  /** Returns about the size of the result of {@link #readCommitted}. */
  default long measureCommitted(long firstIndex, int maxBytes) {
    long sizeBytes = 0;
    for (LogEntry entry : readCommitted(firstIndex, maxBytes)) {
      sizeBytes += entry.getSizeBytes();
    }
    return sizeBytes;
  }

  /**
   * Reports that {@code peer} has committed {@code index}, so that the log may copy the entries
   * from it if the leader is silent. May be called on any thread.
   */
  default void requestCommittedEntries(NodeId peer, long index) {}

  /**
   * Returns an index at or past every entry that was committed before this call, confirmed by the
   * leader with a majority. Works on any member.
   */
  CompletableFuture<Long> requestReadIndex();

  /**
   * Returns the index up to which the leader must not count the reports of {@code follower}. A
   * follower can commit an entry before its leader, report it as applied, restart, and then get a
   * read index before that entry. Returns {@link Long#MAX_VALUE} if this member no longer leads.
   */
  long getRevokedIndex(NodeId follower);

  /** Returns whether the log may grow while its entries wait to be applied. */
  boolean hasSpaceForUnappliedEntries();

  /**
   * On the leader, changes the voters by adding or removing one, which is not the leader. An added
   * node counts only once it has caught up.
   */
  CompletableFuture<Void> changeVoters(List<NodeId> voters);

  /** Makes a running {@link #changeVoters} fail soon, unless its new node counts already. */
  void abandonJoiner();

  /** On the leader, hands over to {@code target}. Fails unless that reports itself fit to lead. */
  CompletableFuture<Void> transferLeadership(NodeId target);

  /**
   * On a leader that cannot continue, hands over to the first of {@code candidates} that is fit to
   * lead, or else to the first that responds and has its disk reserve.
   */
  CompletableFuture<Void> resignLeadership(List<NodeId> candidates);

  /** Returns the index of the first entry that has not been discarded. */
  long getFirstIndex();

  LogPosition getLastPosition();

  /**
   * Returns the last position, and puts later entries in a new file, so that {@link #truncate} can
   * remove exactly those up to it.
   */
  LogPosition startSegment();

  /**
   * Returns the voters of the newest stored configuration, which may be unapplied or uncommitted.
   */
  default List<NodeId> getNewestVoters() {
    return List.of();
  }

  /** Returns whether this member is a founder, or has ever caught up as a joiner or learner. */
  boolean hasCaughtUp();

  /**
   * Returns whether a leader withholds entries from this member as a joiner, for lack of disk
   * space.
   */
  default boolean lacksSpaceToJoin() {
    return false;
  }

  /**
   * Returns the last index that is committed and durable on this member. May be called on any
   * thread.
   */
  long getDurableCommitIndex();

  /**
   * Reports another member's {@link LogFactory#readBasePosition}, which is committed. May be called
   * on any thread.
   */
  void recordCommittedPosition(LogPosition position);

  /**
   * Reports an entry that another voter has applied. This member then votes for no log without it.
   * May be called on any thread.
   */
  default void recordPeerAppliedPosition(LogPosition position) {}

  /** Returns whether this log ends before such an entry. May be called on any thread. */
  default boolean lacksAppliedEntries() {
    return false;
  }

  /**
   * Starts a term in which this member is the only voter. The payloads are its first entries.
   *
   * @param createPayloads receives the index that the first payload gets
   * @return the index of the last payload
   */
  long forceSoleVoter(LongFunction<List<byte[]>> createPayloads);

  /**
   * Sets the nodes that get the committed entries whenever this member leads. May be called on any
   * thread.
   */
  void setLearners(List<NodeId> learners);

  /**
   * Sets the voter sets of which an acknowledgement needs a majority each. A leader withholds no
   * entries from a follower that one of them needs. May be called on any thread.
   */
  void setAcknowledgingVoters(List<List<NodeId>> voterSets);

  /**
   * Returns the silent voters for which this member withholds its vote, because it cannot prove its
   * disk current. May be called on any thread.
   */
  List<NodeId> listAwaitedVoters();

  /** See {@code ReplicatedGroup#getLogEnd}. */
  LogEnd getLogEnd();

  /**
   * Reports a durable checkpoint, and allows the log to discard the entries before {@code
   * firstRetainedIndex}, which is at most one past the checkpoint.
   */
  void truncate(LogCheckpoint checkpoint, long firstRetainedIndex);

  /**
   * Returns whether the disk or the listener has made no progress for about two seconds. A stalled
   * leader hands over its leadership. May be called on any thread.
   */
  boolean isStalled();

  /**
   * On the leader, returns whether it and a majority of the voters have their reserve of disk
   * space.
   */
  boolean hasDiskReserve();

  /**
   * On the leader, records whether {@code follower} is at its hard memory limit. Returns whether it
   * lacks the disk reserve, which a majority has. Such a follower gets no entries at that limit.
   */
  default boolean setFollowerAtMemoryLimit(NodeId follower, boolean isAtLimit) {
    return false;
  }

  /** Returns whether the next checkpoints will soon no longer fit this member's disk. */
  default boolean isCheckpointSpaceScarce() {
    return false;
  }

  /**
   * Counts {@code byteCount}, which state machines have yet to write, against the free disk space.
   */
  default void setUnflushedBytes(long byteCount) {}

  /** Writes to the disk, so that {@link #isStalled} covers it even if nothing is appended. */
  void probeDisk();

  CompletableFuture<Void> close();
}
