package com.kavra.search.replication.raft;

import com.kavra.search.model.NodeId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the unacknowledged entries that all leaders of a node have sent to each other node. They
 * share one send queue with the node's writes, which get 429 while it is full. Thread-safe.
 */
final class SendWindows {
  /** Half of the transport's queue to one node. */
  private static final long MAX_NODE_BYTES = 16L << 20;

  private static final long MAX_GROUP_BYTES = 8L << 20;
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** A group may always send this much, so only its own acknowledgements need to resume it. */
  private static final int MIN_GROUP_BYTES = 64 << 10;

  private final Map<NodeId, AtomicLong> bytesByNode = new ConcurrentHashMap<>();

  Window openWindow(NodeId follower) {
    return new Window(bytesByNode.computeIfAbsent(follower, _ -> new AtomicLong()));
  }

  /** The bytes that one leader has sent to one follower. Guarded by the member's lock. */
  static final class Window {
    private final AtomicLong nodeBytes;
    private long groupBytes;

    private Window(AtomicLong nodeBytes) {
      this.nodeBytes = nodeBytes;
    }

    long getBytes() {
      return groupBytes;
    }

    void addBytes(long byteCount) {
      groupBytes += byteCount;
      nodeBytes.addAndGet(byteCount);
    }

    /** Returns the size of the next message, which one entry may exceed, or 0 if it must wait. */
    int getAvailableBytes() {
      if (nodeBytes.get() >= MAX_NODE_BYTES) {
        return (int) Math.max(0, MIN_GROUP_BYTES - groupBytes);
      }
      return groupBytes < MAX_GROUP_BYTES ? MAX_MESSAGE_BYTES : 0;
    }
  }
}
