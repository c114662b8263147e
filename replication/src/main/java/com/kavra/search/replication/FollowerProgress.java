package com.kavra.search.replication;

import com.kavra.search.model.NodeId;

/**
 * What a follower last reported to the leader.
 *
 * @param isBacklogStalled see {@link StateMachine#isBacklogStalled}
 * @param reachedMemoryLimitBytes see {@link StateMachine#getReachedMemoryLimitBytes}
 * @param isHardMemoryLimitReached see {@link StateMachine#isHardMemoryLimitReached}
 * @param freeHeapBytes see {@link StateMachine#getFreeHeapBytes}
 */
public record FollowerProgress(
    NodeId node,
    long appliedIndex,
    long backlogBytes,
    boolean isBacklogStalled,
    long reachedMemoryLimitBytes,
    boolean isHardMemoryLimitReached,
    long freeHeapBytes,
    long maxHeapBytes) {

  /** Returns this report for a follower that gets no entries, whose free heap limits no write. */
  public FollowerProgress withoutMemoryLimits() {
    return new FollowerProgress(
        node, appliedIndex, 0, isBacklogStalled, 0, false, Long.MAX_VALUE, maxHeapBytes);
  }
}
