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
  private final long chunkLimitBytes;
  private final long diskLimitBytes;
  private final Map<ShardId, Long> undoBytesByShard = new HashMap<>();
  private final Set<EngineSnapshot.RemovedLeaf> leaves = new HashSet<>();
  private long memoryBytes;
  private long chunkBytes;
  private long diskBytes;

  /**
   * Flushed buffer chunks count against {@code chunkLimitBytes}, since no overwrite causes them.
   */
  RetentionMeter(long memoryLimitBytes, long chunkLimitBytes, long diskLimitBytes) {
    this.chunkLimitBytes = chunkLimitBytes;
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
            + sumMemoryBytes(addedLeaves, /* isBufferChunk= */ false);
    long newChunkBytes = chunkBytes + sumMemoryBytes(addedLeaves, /* isBufferChunk= */ true);
    long newDiskBytes =
        diskBytes + addedLeaves.stream().mapToLong(EngineSnapshot.RemovedLeaf::diskBytes).sum();
    if (newMemoryBytes > memoryLimitBytes) {
      return describeExcess("heap", newMemoryBytes, memoryLimitBytes);
    } else if (newChunkBytes > chunkLimitBytes) {
      return "the write buffers that have been flushed since its creation took %d bytes of a node's heap, where the limit is %d bytes"
          .formatted(newChunkBytes, chunkLimitBytes);
    } else if (newDiskBytes > diskLimitBytes) {
      return describeExcess("disk", newDiskBytes, diskLimitBytes);
    }
    memoryBytes = newMemoryBytes;
    chunkBytes = newChunkBytes;
    diskBytes = newDiskBytes;
    addedUndoBytes.forEach(
        (shardId, byteCount) -> undoBytesByShard.merge(shardId, byteCount, Long::sum));
    leaves.addAll(addedLeaves);
    return null;
  }

  PointInTimeUsage createUsage(int partCount) {
    return new PointInTimeUsage(partCount, memoryBytes + chunkBytes, diskBytes);
  }

  private static long sumMemoryBytes(
      Set<EngineSnapshot.RemovedLeaf> removals, boolean isBufferChunk) {
    return removals.stream()
        .filter(leaf -> leaf.isBufferChunk() == isBufferChunk)
        .mapToLong(EngineSnapshot.RemovedLeaf::memoryBytes)
        .sum();
  }

  private static String describeExcess(String resource, long byteCount, long limitBytes) {
    return "the data that writes and merges have replaced since its creation took %d bytes of a node's %s, where the limit is %d bytes"
        .formatted(byteCount, resource, limitBytes);
  }
}
