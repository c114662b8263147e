package com.kavra.search.replication.group.checkpoint;

import com.google.common.collect.Comparators;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.StateMachine;
import com.kavra.search.replication.group.state.CommittedCommands;
import com.kavra.search.replication.log.ReplicatedLog;
import java.util.Iterator;

/**
 * Finds the part of a log that holds commands below {@link StateMachine#getMinRetainedVersion}, so
 * that a later release needs no rules for them. It stores nothing: after a restart, the first
 * command of the log shows whether that part is still there. Confined to the group's executor.
 */
final class ObsoleteEntryTracker {
  private final ReplicatedLog log;
  private final StateMachine<?> stateMachine;
  private boolean hasReadFirstCommand;
  private LogPosition segmentEnd = LogPosition.START;

  /** Until then, a new leader can replace that entry, which joins the two files again. */
  private boolean isSegmentEndCommitted = true;

  /** The lowest version of the commands that were recorded since {@link #segmentEnd} changed. */
  private FeatureVersion lowestVersion = FeatureVersion.LATEST;

  ObsoleteEntryTracker(ReplicatedLog log, StateMachine<?> stateMachine) {
    this.log = log;
    this.stateMachine = stateMachine;
  }

  void recordCommand(byte[] command) {
    lowestVersion = Comparators.min(lowestVersion, stateMachine.decodeCommandVersion(command));
  }

  void onTick() {
    FeatureVersion minVersion = stateMachine.getMinRetainedVersion();
    if (!hasReadFirstCommand && minVersion != FeatureVersion.V1) {
      hasReadFirstCommand = true;
      Iterator<byte[]> commands = new CommittedCommands(log, log.getFirstIndex());
      if (commands.hasNext()) {
        recordCommand(commands.next());
      }
    }
    long commitIndex = log.getDurableCommitIndex();
    if (!lowestVersion.isAtLeast(minVersion)
        || (!isSegmentEndCommitted && log.getLastPosition().term() != segmentEnd.term())) {
      lowestVersion = FeatureVersion.LATEST;
      segmentEnd = log.startSegment();
    }
    isSegmentEndCommitted = commitIndex >= segmentEnd.index();
  }

  /** Returns the end of the last log file with an obsolete command, or 0. It may be unapplied. */
  long getLastObsoleteIndex() {
    return segmentEnd.index();
  }
}
