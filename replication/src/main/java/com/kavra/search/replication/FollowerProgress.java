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

  /**
   * Returns this report for a follower whose stored data stops no write. At its hard limit it gets
   * no entries, so its backlog and free heap do not count either.
   */
  public FollowerProgress withoutMemoryLimits() {
    return new FollowerProgress(
        node,
        appliedIndex,
        isHardMemoryLimitReached ? 0 : backlogBytes,
        isBacklogStalled,
        0,
        false,
        isHardMemoryLimitReached ? Long.MAX_VALUE : freeHeapBytes,
        maxHeapBytes);
  }
}
