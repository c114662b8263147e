package com.kavra.search.cluster.membership;

import com.kavra.search.replication.GroupId;
import java.util.List;

/**
 * The heap that a node's columns and segments take. At {@code limitBytes} its shards refuse new
 * documents.
 */
public record ColumnMemory(long limitBytes, long usedBytes, List<ReplicaBytes> replicas) {
  public record ReplicaBytes(GroupId groupId, long byteCount) {}

  public boolean hasReachedLimit() {
    return usedBytes >= limitBytes;
  }
}
