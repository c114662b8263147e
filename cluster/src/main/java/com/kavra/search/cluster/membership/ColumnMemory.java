package com.kavra.search.cluster.membership;

import com.kavra.search.replication.GroupId;
import java.util.List;

/**
 * The heap that a node's columns and segments take. At {@code limitBytes} its shards refuse new
 * documents.
 */
public record ColumnMemory(long limitBytes, long usedBytes, List<ReplicaBytes> replicas) {
  /** Leaves room for growth, so that a copy does not return to a node that it must soon leave. */
  private static final double MAX_SHARE_AFTER_JOIN = 0.9;

  public record ReplicaBytes(GroupId groupId, long byteCount) {}

  public boolean hasReachedLimit() {
    return usedBytes >= limitBytes;
  }

  /** Returns the heap of the node's replica of {@code groupId}, or 0. */
  public long findReplicaBytes(GroupId groupId) {
    return replicas.stream()
        .filter(replica -> replica.groupId().equals(groupId))
        .mapToLong(ReplicaBytes::byteCount)
        .sum();
  }

  /** Returns whether the node can hold {@code replica}, in place of its own of that group. */
  public boolean hasRoomFor(ReplicaBytes replica) {
    return (double) (usedBytes - findReplicaBytes(replica.groupId()) + replica.byteCount())
        <= MAX_SHARE_AFTER_JOIN * (double) limitBytes;
  }
}
