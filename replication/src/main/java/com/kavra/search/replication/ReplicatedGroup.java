package com.kavra.search.replication;

import com.kavra.search.model.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * One node's replica of a replicated {@link StateMachine}.
 *
 * <p>Every method may be called from any thread. Futures complete on the group's executor, except
 * that of {@link #awaitReadBarrier}, and always complete within a bounded time unless stated.
 */
public interface ReplicatedGroup<R> {
  /** The largest command that {@link #append} accepts. */
  int MAX_COMMAND_BYTES = 16 << 20;

  /**
   * Appends a command and returns its result once the entry is quorum-applied (I2). Commands that
   * one thread appends are applied, and their futures completed, in that order.
   *
   * <p>Fails with {@link RefusedException} if the command was not appended and so can never apply
   * (I4), and with {@link OutcomeUnknownException} if it may apply, once.
   */
  CompletableFuture<R> append(byte[] command);

  /**
   * Like {@link #append}, but must be called on the group's executor. The command reaches the log
   * during the call, ahead of the executor's queued tasks, which may apply entries for
   * milliseconds.
   */
  CompletableFuture<R> appendOnExecutor(byte[] command);

  /**
   * Returns whether large appends should wait a moment, because a running voter would otherwise
   * fall further behind. Called on the group's executor only.
   */
  boolean isThrottled();

  /**
   * On the leader, completes when everything applied here so far is quorum-applied. A new leader
   * calls this before it acts on records that an earlier leader appended. Fails like {@link
   * #append}.
   */
  CompletableFuture<Void> awaitQuorumApplied();

  /**
   * Completes when this replica has published every entry that was quorum-applied before this call
   * (I5). Needs no leader. The future may complete on an I/O thread, and may be shared with other
   * callers, so it must not be cancelled or completed. Fails with {@link ReadBarrierException}.
   */
  CompletableFuture<Void> awaitReadBarrier();

  /**
   * On the leader, proposes {@code newVoters}, and returns the voters once the change is final. Of
   * all proposals with one {@code changeNumber} the first to reach the log wins, so proposing the
   * old voters abandons a change unless it is too late.
   *
   * <p>Every added node must have opened the group as a joiner; copying its state may take minutes.
   * Idempotent: call again after any failure, on the current leader. A leader that is itself
   * removed hands over its leadership and refuses with {@code NOT_LEADER}.
   *
   * @param changeNumber 1 for the group's first change, and higher for each later one
   */
  CompletableFuture<List<NodeId>> changeVoters(long changeNumber, List<NodeId> newVoters);

  /**
   * Sets the nodes that receive the log without voting, whenever this replica leads. Each must have
   * opened the group as a joiner. A learner applies every entry and passes read barriers, and no
   * acknowledgement waits for it. Voters in the list are ignored, so an outdated list is safe.
   */
  void setLearners(List<NodeId> learners);

  /** Like {@link #forceSoleVoter}, only supported by the built-in log. */
  LogPosition getLastLogPosition();

  /**
   * Passes the log's unapplied commands, committed or not, to {@code consumer}. Called on the
   * group's executor only. Needs the built-in log.
   */
  void readUnappliedCommands(BiConsumer<LogPosition, byte[]> consumer);

  /**
   * Applies the log up to the committed entry {@code position} without a leader, and retries a
   * blocked entry. Called on the group's executor only. Needs the built-in log.
   */
  void applyEntriesUpTo(LogPosition position);

  /**
   * Makes this replica the only voter, without consensus, and applies {@code commands} before any
   * later one. Entries that it lacks are lost. It must have the greatest {@link
   * #getLastLogPosition} of all members that may ever contact it. Completes when the change is
   * durable and applied.
   *
   * @param changeNumber as in {@link #changeVoters}
   * @param checkpointPeers the members from which a checkpoint can be copied meanwhile
   * @param peerCommitIndex the entry up to which such a member is told to apply its own log, if
   *     that has the same entry
   */
  CompletableFuture<Void> forceSoleVoter(
      long changeNumber, List<byte[]> commands, List<NodeId> checkpointPeers, long peerCommitIndex);

  /** On the leader, makes the voter {@code target} the leader, if that is fit to lead. */
  CompletableFuture<Void> transferLeadership(NodeId target);

  /** On the leader, makes another voter the leader, preferably one that is fit to lead. */
  CompletableFuture<Void> resignLeadership();

  /**
   * Writes a checkpoint that covers everything applied so far, and truncates the log. The group
   * also does this by itself when the log has grown.
   */
  CompletableFuture<Void> writeCheckpoint();

  GroupStatus getStatus();

  /** Returns the durations that all groups of the node record. */
  PhaseTimes getPhaseTimes();

  /** Returns whether this replica's disk or executor has made no progress for about two seconds. */
  boolean isStalled();

  /** Returns whether this replica downloads or installs a peer's checkpoint. */
  boolean isCopyingCheckpoint();

  /** Returns whether this replica cannot apply its next entry without a peer's checkpoint. */
  boolean needsCheckpoint();

  /** Returns whether this replica has no leader, and lacks an entry that a peer has applied. */
  boolean isWaitingForNewerLog();

  /**
   * Returns the silent voters for which this replica withholds its vote, because it cannot prove
   * its disk current.
   */
  List<NodeId> listAwaitedVoters();

  /** Returns the end of the log for a peer that cannot prove its own disk current. */
  LogEnd getLogEnd();

  /**
   * Returns whether this replica is a founder or has caught up as a joiner or learner, also before
   * a restart. Needs the built-in log.
   */
  boolean hasCaughtUp();

  /** Returns whether this replica, as a joiner, receives no entries for lack of disk space. */
  boolean lacksSpaceToJoin();

  /** Returns the number of the last voter change that the state machine has published. */
  long getVoterChangeNumber();

  /** Returns the index of the last entry that the state machine has published. */
  long getAppliedIndex();

  /** On the leader, returns the followers that reported within the last few seconds. */
  List<FollowerProgress> getFollowerProgress();

  /**
   * Stops the replica and fails what is pending. When the future completes, the state machine is no
   * longer called and the group's files are closed.
   */
  CompletableFuture<Void> close();
}
