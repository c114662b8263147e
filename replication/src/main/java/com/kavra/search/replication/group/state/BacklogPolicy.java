package com.kavra.search.replication.group.state;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.StateMachine;
import com.kavra.search.replication.log.ReplicatedLog;

/**
 * Decides who waits when a replica's state machine has a backlog. Normally the replica reports it,
 * and the leader refuses writes. A replica that is no voter, is far behind, is catching up after a
 * restart, or has a stalled disk must not stop the group, so it reports nothing and stops applying.
 * A follower whose backlog is stalled stops only once the leader has continued without it, because
 * the leader may need it for a majority.
 *
 * <p>Confined to the group's executor.
 */
public record BacklogPolicy(
    NodeId localNode, ReplicatedLog log, StateMachine<?> stateMachine, AppliedLog appliedLog) {
  /** A leader has fewer entries in flight, so it has acknowledged some without such a follower. */
  public static final int MAX_LAG_ENTRY_COUNT = 64;

  /** Called on any thread. */
  public boolean isFarBehind() {
    return log.getDurableCommitIndex() - appliedLog.getPublishedState().appliedIndex()
        > MAX_LAG_ENTRY_COUNT;
  }

  public boolean shouldPauseApplying(boolean isLeader) {
    boolean isCatchingUp = !isLeader && !appliedLog.getPublishedState().isRecovered();
    if (!appliedLog.mayBeLogVoter(localNode)) {
      return stateMachine.getBacklogBytes() > 0 || isPausedForMemory();
    }
    return stateMachine.getBacklogBytes() > 0
        && (isCatchingUp
            || (!isLeader && isFarBehind() && log.hasSpaceForUnappliedEntries())
            || log.isStalled()
            || (!isLeader && stateMachine.isBacklogStalled() && stateMachine.isBacklogOverrun()));
  }

  public boolean isPausedForMemory() {
    return !appliedLog.mayBeLogVoter(localNode) && stateMachine.isMemoryOverrun();
  }

  public long getReportedBacklogBytes() {
    return shouldPauseApplying(/* isLeader= */ false) ? 0 : stateMachine.getBacklogBytes();
  }

  /** A backlog stops the appends, which would otherwise show that the disk has stalled. */
  public void probeDiskIfBacklogged() {
    if (stateMachine.getBacklogBytes() > 0) {
      log.probeDisk();
    }
  }
}
