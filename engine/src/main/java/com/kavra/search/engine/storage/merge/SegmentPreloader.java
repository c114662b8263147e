package com.kavra.search.engine.storage.merge;

import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.LeafSet;
import com.kavra.search.engine.storage.state.OpenLeaf;
import com.kavra.search.scheduler.PageCache;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Reads each large segment into memory once, when there is room. A merge evicts files while it runs
 * and frees memory when it ends, and searches alone would read them back one page at a time.
 * Confined to the writer thread.
 */
public final class SegmentPreloader {
  private static final long MIN_SEGMENT_BYTES = 256 << 20;
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EngineContext context;
  private final LeafSet leaves;
  private final Set<OpenLeaf> loadedLeaves = ConcurrentHashMap.newKeySet();
  private long lastStartNanos;
  private volatile boolean isLoading;

  public SegmentPreloader(EngineContext context, LeafSet leaves) {
    this.context = context;
    this.leaves = leaves;
  }

  /** Starts to load segments in the background, if any is due at {@code nowNanos}. */
  public void startDueLoads(long nowNanos) {
    if (loadedLeaves.removeIf(OpenLeaf::isRemoved)) {
      // The merge that replaced it may have evicted the others.
      loadedLeaves.clear();
    }
    if (isLoading || Math.abs(nowNanos - lastStartNanos) < INTERVAL_NANOS) {
      return;
    }
    List<OpenLeaf> dueLeaves =
        leaves.getLeaves().stream()
            .filter(leaf -> !leaf.isBuffered() && !loadedLeaves.contains(leaf))
            .filter(leaf -> leaf.getContent().getDiskBytes() >= MIN_SEGMENT_BYTES)
            .toList();
    if (!dueLeaves.isEmpty()) {
      isLoading = true;
      lastStartNanos = nowNanos;
      dueLeaves.forEach(OpenLeaf::retain);
      context.backgroundExecutor().execute(() -> loadAndRelease(dueLeaves));
    }
  }

  /** Memory is also scarce if the page cache is full of pages that no segment needs. */
  private boolean shouldStop() {
    return PageCache.isMemoryScarce()
        && !context.memory().getMergeBudget().getFileTotals().fitPageCache();
  }

  private void loadAndRelease(List<OpenLeaf> dueLeaves) {
    try {
      for (OpenLeaf leaf : dueLeaves) {
        if (!shouldStop() && ((Segment) leaf.getContent()).tryLoadPages(this::shouldStop)) {
          loadedLeaves.add(leaf);
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(SegmentPreloader.class)
          .warn("Could not read a segment into memory", e);
    } finally {
      dueLeaves.forEach(OpenLeaf::release);
      isLoading = false;
    }
  }
}
