package com.kavra.search.engine.storage;

import com.kavra.search.engine.EngineStatistics;
import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.engine.storage.state.LeafSet;
import com.kavra.search.engine.storage.state.OpenLeaf;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Publishes one engine's resource use, and counts its backlog against the node's buffer limit. The
 * writer thread measures, and any thread may read the statistics and the limit.
 */
final class ResourceMeter {
  private record Measurement(EngineStatistics statistics, boolean hasBacklog, long backlogNanos) {}

  private static final long MIN_WASTED_BYTES = 16 << 20;

  private final EngineContext context;

  private final LeafSet leaves;
  private final AtomicLong nodeBacklogBytes;
  private long countedBacklogBytes;
  private Map<Object, Long> checkpointedFileSizes = Map.of();
  private volatile Measurement measurement = new Measurement(EngineStatistics.EMPTY, false, 0);

  ResourceMeter(EngineContext context, LeafSet leaves, AtomicLong nodeBacklogBytes) {
    this.context = context;
    this.leaves = leaves;
    this.nodeBacklogBytes = nodeBacklogBytes;
  }

  boolean isBufferFull() {
    return nodeBacklogBytes.get() >= context.settings().bufferLimitBytes();
  }

  /** Returns whether this engine can flush, and the backlog is more than a chunk past its limit. */
  boolean isBufferOverfull() {
    EngineSettings settings = context.settings();
    return leaves.hasFrozenChunk()
        && nodeBacklogBytes.get()
                - countedBacklogBytes
                + leaves.getBacklogBytes()
                - settings.chunkBytes()
            > settings.bufferLimitBytes();
  }

  EngineStatistics getStatistics(int pendingMergeCount) {
    Measurement current = measurement;
    EngineStatistics statistics = current.statistics;
    return new EngineStatistics(
        statistics.bufferDocumentCount(),
        statistics.bufferBytes(),
        current.hasBacklog
            ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - current.backlogNanos)
            : 0,
        statistics.segmentCount(),
        pendingMergeCount,
        statistics.columnBytes(),
        statistics.diskBytes());
  }

  /** Records that a checkpoint has hard links to the current segments. */
  void recordCheckpoint() {
    checkpointedFileSizes = listSegmentFileSizes();
  }

  /** Returns whether the files that only the checkpoint has are a tenth of the size of the rest. */
  boolean isCheckpointWasteful() {
    Map<Object, Long> currentFileSizes = listSegmentFileSizes();
    long replacedBytes = 0;
    for (Map.Entry<Object, Long> file : checkpointedFileSizes.entrySet()) {
      replacedBytes += currentFileSizes.containsKey(file.getKey()) ? 0 : file.getValue();
    }
    return replacedBytes > Math.max(MIN_WASTED_BYTES, measurement.statistics.diskBytes() / 10);
  }

  void measure() {
    if (leaves.getBacklogBytes() != countedBacklogBytes) {
      nodeBacklogBytes.addAndGet(leaves.getBacklogBytes() - countedBacklogBytes);
      countedBacklogBytes = leaves.getBacklogBytes();
    }
    long bufferDocumentCount = 0;
    long bufferBytes = 0;
    int segmentCount = 0;
    long columnBytes = context.undoLog().getMemoryBytes();
    long diskBytes = 0;
    OpenLeaf oldestFrozen = null;
    for (OpenLeaf leaf : leaves.getLeaves()) {
      diskBytes += leaf.getContent().getDiskBytes();
      if (!leaf.isBuffered()) {
        segmentCount++;
        columnBytes += leaf.getMemoryBytes();
        continue;
      }
      bufferDocumentCount += leaf.getContent().getDocumentCount();
      bufferBytes += leaf.getMemoryBytes();
      if (oldestFrozen == null && !leaves.isGrowing(leaf)) {
        oldestFrozen = leaf;
      }
    }
    measurement =
        new Measurement(
            new EngineStatistics(
                bufferDocumentCount, bufferBytes, 0, segmentCount, 0, columnBytes, diskBytes),
            oldestFrozen != null,
            oldestFrozen == null ? 0 : oldestFrozen.getFrozenNanos());
  }

  private Map<Object, Long> listSegmentFileSizes() {
    Map<Object, Long> fileSizes = new HashMap<>();
    for (OpenLeaf leaf : leaves.getLeaves()) {
      if (leaf.getContent() instanceof Segment segment) {
        fileSizes.putAll(segment.getFileSizes());
      }
    }
    return fileSizes;
  }
}
