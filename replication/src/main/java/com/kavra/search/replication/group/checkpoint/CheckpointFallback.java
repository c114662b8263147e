package com.kavra.search.replication.group.checkpoint;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.StateMachine;
import com.kavra.search.replication.group.leader.Leadership;
import com.kavra.search.replication.group.state.AppliedLog;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.GroupMessages;
import com.kavra.search.replication.log.ReplicatedLog;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica that cannot apply its next entry requests a peer's checkpoint, and when it
 * stops waiting for one. Confined to the group's executor, and called at each tick.
 */
public final class CheckpointFallback {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointFallback.class);

  /** How long a replica that has paused for its memory waits for the node to free some. */
  private static final int MAX_PAUSED_TICK_COUNT = 60;

  /** How long a leader that needs a checkpoint waits for a follower to report one. */
  private static final int MAX_SOURCELESS_TICK_COUNT = 3;

  private final GroupContext context;
  private final ReplicatedLog log;
  private final StateMachine<?> stateMachine;
  private final AppliedLog appliedLog;
  private final Leadership<?> leadership;
  private final CheckpointInstaller checkpointInstaller;
  private int pausedTickCount;
  private int sourcelessTickCount;

  public CheckpointFallback(
      GroupContext context,
      ReplicatedLog log,
      StateMachine<?> stateMachine,
      AppliedLog appliedLog,
      Leadership<?> leadership,
      CheckpointInstaller checkpointInstaller) {
    this.context = context;
    this.log = log;
    this.stateMachine = stateMachine;
    this.appliedLog = appliedLog;
    this.leadership = leadership;
    this.checkpointInstaller = checkpointInstaller;
  }

  /**
   * A replica that has paused for its memory cannot reach the later commands that would free it, so
   * it copies a checkpoint that includes them.
   */
  public void requestCheckpointIfPaused(boolean isPausedForMemory) {
    if (!isPausedForMemory || checkpointInstaller.isApplyBlocked()) {
      pausedTickCount = 0;
      return;
    }
    long commitIndex = log.getDurableCommitIndex();
    if (commitIndex > appliedLog.getIndex() && ++pausedTickCount >= MAX_PAUSED_TICK_COUNT) {
      LOGGER.warn(
          "The replica of {} lacks the memory to apply entry {}, and requests a later checkpoint",
          context.groupId(),
          appliedLog.getIndex() + 1);
      pausedTickCount = 0;
      checkpointInstaller.requestForStateMachine(commitIndex);
    }
  }

  /**
   * The ticks add up over terms, since replicas that are blocked at one entry yield to each other.
   */
  public void waiveCheckpointIfUnavailable(List<NodeId> peers) {
    if (!checkpointInstaller.hasBlockedEntry()) {
      sourcelessTickCount = 0;
    } else if (leadership.isLeader()
        && leadership.getFollowerProgress().stream()
            .filter(progress -> peers.contains(progress.node()))
            .allMatch(progress -> progress.appliedIndex() <= appliedLog.getIndex())) {
      if (++sourcelessTickCount < MAX_SOURCELESS_TICK_COUNT) {
        peers.forEach(this::probeCheckpointSource);
      } else if (stateMachine.tryWaiveCheckpoint()) {
        checkpointInstaller.cancelRequestForStateMachine();
      }
    }
  }

  /**
   * Restarts the count if {@code peer} may yet apply the blocked entry. A peer that replays its log
   * reports a lower index, or nothing while its executor is busy.
   */
  private void probeCheckpointSource(NodeId peer) {
    context
        .transport()
        .send(
            peer,
            GroupMessages.BLOCKED_INDEX,
            context.groupId(),
            GroupContext.TICK_INTERVAL.multipliedBy(MAX_SOURCELESS_TICK_COUNT))
        .thenAcceptAsync(
            blockedIndex -> {
              if (blockedIndex == 0 || blockedIndex > checkpointInstaller.getBlockedIndex()) {
                sourcelessTickCount = 0;
              }
            },
            context.executor());
  }
}
