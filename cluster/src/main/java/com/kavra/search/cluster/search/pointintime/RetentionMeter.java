package com.kavra.search.cluster.search.pointintime;

import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.model.ShardId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds up what points in time keep on one node. They share undo logs and leaves, so each is charged
 * only for what those before it do not keep. Not thread-safe.
 */
final class RetentionMeter {
  private final long memoryLimitBytes;
  private final long diskLimitBytes;
  private final Map<ShardId, Long> undoBytesByShard = new HashMap<>();
  private final Set<EngineSnapshot.RemovedLeaf> leaves = new HashSet<>();
  private long memoryBytes;
  private long diskBytes;

  RetentionMeter(long memoryLimitBytes, long diskLimitBytes) {
    this.memoryLimitBytes = memoryLimitBytes;
    this.diskLimitBytes = diskLimitBytes;
  }

  /**
   * Charges {@code views} and returns null, or charges nothing and describes the exceeded limit.
   */
  @Nullable String tryAddViews(List<ShardView> views) {
    Map<ShardId, Long> addedUndoBytes = new HashMap<>();
    Set<EngineSnapshot.RemovedLeaf> addedLeaves = new HashSet<>();
    for (ShardView view : views) {
      EngineSnapshot snapshot = view.snapshot().engine();
      long excessBytes =
          snapshot.getUndoBytes() - undoBytesByShard.getOrDefault(view.shardId(), 0L);
      addedUndoBytes.merge(view.shardId(), Math.max(0, excessBytes), Math::max);
      addedLeaves.addAll(snapshot.listRemovedLeaves());
    }
    addedLeaves.removeAll(leaves);
    long newMemoryBytes =
        memoryBytes
            + addedUndoBytes.values().stream().mapToLong(Long::longValue).sum()
            + addedLeaves.stream().mapToLong(EngineSnapshot.RemovedLeaf::memoryBytes).sum();
    long newDiskBytes =
        diskBytes + addedLeaves.stream().mapToLong(EngineSnapshot.RemovedLeaf::diskBytes).sum();
    if (newMemoryBytes > memoryLimitBytes) {
      return describeExcess("heap", newMemoryBytes, memoryLimitBytes);
    } else if (newDiskBytes > diskLimitBytes) {
      return describeExcess("disk", newDiskBytes, diskLimitBytes);
    }
    memoryBytes = newMemoryBytes;
    diskBytes = newDiskBytes;
    addedUndoBytes.forEach(
        (shardId, byteCount) -> undoBytesByShard.merge(shardId, byteCount, Long::sum));
    leaves.addAll(addedLeaves);
    return null;
  }

  PointInTimeUsage createUsage(int partCount) {
    return new PointInTimeUsage(partCount, memoryBytes, diskBytes);
  }

  private static String describeExcess(String resource, long byteCount, long limitBytes) {
    return "the data that writes and merges have replaced since its creation took %d bytes of a node's %s, where the limit is %d bytes"
        .formatted(byteCount, resource, limitBytes);
  }
}
