package com.kavra.search.cluster.search.serving;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The reads on this node that are in progress or have pinned snapshots. Closes those that expire.
 * Thread-safe.
 */
final class ReadTable {
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(500);

  private final SerialExecutor executor;
  private final Scheduler scheduler;

  /** The items of a frame are reached through the frame. */
  private final Map<ReadKey, ActiveRead> reads = new ConcurrentHashMap<>();

  /** The search id of each of {@link #reads}. */
  private final Multiset<Long> openSearchIds = ConcurrentHashMultiset.create();

  private final AtomicBoolean sweepScheduled = new AtomicBoolean();

  private record ReadKey(NodeId coordinator, long requestId) {}

  ReadTable(SerialExecutor executor, Scheduler scheduler) {
    this.executor = executor;
    this.scheduler = scheduler;
  }

  int getSize() {
    return reads.size();
  }

  boolean hasSearch(long searchId) {
    return openSearchIds.contains(searchId);
  }

  /** Returns false if the table has a read with the same ids. */
  boolean tryAddRead(NodeId coordinator, long requestId, ActiveRead read) {
    openSearchIds.add(read.getSearchId());
    if (reads.putIfAbsent(new ReadKey(coordinator, requestId), read) != null) {
      openSearchIds.remove(read.getSearchId());
      return false;
    }
    scheduleSweep();
    return true;
  }

  /** Returns the read, or the item of a frame, that {@code requestId} names. */
  @Nullable ActiveRead findRead(NodeId coordinator, long requestId) {
    ActiveRead read = reads.get(new ReadKey(coordinator, requestId));
    return read != null ? read : findItem(coordinator, requestId);
  }

  void closeRead(NodeId coordinator, long requestId) {
    closeRead(new ReadKey(coordinator, requestId));
  }

  private @Nullable ActiveRead findItem(NodeId coordinator, long requestId) {
    int itemIndex = Frame.computeItemIndex(requestId);
    ActiveRead frame =
        itemIndex < 0
            ? null
            : reads.get(new ReadKey(coordinator, Frame.computeFrameRequestId(requestId)));
    List<ActiveRead> items = frame == null ? List.of() : frame.getItems();
    return itemIndex >= 0 && itemIndex < items.size() ? items.get(itemIndex) : null;
  }

  void releaseReads(NodeId sender, List<Long> requestIds) {
    for (long requestId : requestIds) {
      closeRead(sender, requestId);
      ActiveRead item = findItem(sender, requestId);
      if (item != null) {
        item.close();
      }
    }
  }

  private void closeRead(ReadKey key) {
    ActiveRead read = reads.remove(key);
    if (read != null) {
      openSearchIds.remove(read.getSearchId());
      read.close();
    }
  }

  private void scheduleSweep() {
    if (!sweepScheduled.get() && sweepScheduled.compareAndSet(false, true)) {
      executor.schedule(SWEEP_INTERVAL, this::closeExpiredReads);
    }
  }

  /** Ends the reads whose coordinator has died, or never came back for its pinned snapshots. */
  private void closeExpiredReads() {
    sweepScheduled.set(false);
    long nowNanos = executor.getMonotonicNanos();
    reads.forEach(
        (key, read) -> {
          if (read.isExpired(nowNanos)) {
            closeRead(key);
          }
        });
    closeReadsOverUndoLimit();
    if (!reads.isEmpty()) {
      scheduleSweep();
    }
  }

  /**
   * A shard keeps every value that was overwritten since its oldest open snapshot. The reads of a
   * node may hold as much of those as one request may reserve. Coordinators repeat the reads that
   * end here.
   */
  private void closeReadsOverUndoLimit() {
    record Holder(ReadKey key, ShardId shardId, long undoBytes) {}
    List<Holder> holders = new ArrayList<>();
    reads.forEach(
        (key, read) -> {
          for (ShardView view : read.getFinishedViews()) {
            long undoBytes = view.snapshot().engine().getUndoBytes();
            if (undoBytes > 0) {
              holders.add(new Holder(key, view.shardId(), undoBytes));
            }
          }
        });
    holders.sort(Comparator.comparingLong(Holder::undoBytes));
    Map<ShardId, Long> bytesByShard = new HashMap<>();
    long totalBytes = 0;
    for (Holder holder : holders) {
      totalBytes += holder.undoBytes - bytesByShard.getOrDefault(holder.shardId, 0L);
      bytesByShard.put(holder.shardId, holder.undoBytes);
      if (totalBytes > scheduler.getMemoryBudget().getMaxRequestBytes()) {
        closeRead(holder.key);
      }
    }
  }
}
