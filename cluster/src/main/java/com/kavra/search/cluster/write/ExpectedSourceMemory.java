package com.kavra.search.cluster.write;

import com.google.common.util.concurrent.AtomicLongMap;
import com.kavra.search.cluster.shard.LeaderRoute;
import com.kavra.search.scheduler.memory.HeapAccount;

/**
 * Reserves heap for the replies that will return sources. The attempts on one route may hold only
 * as much as stays free, because those to a paused node hold it until their timeout. Thread-safe.
 */
final class ExpectedSourceMemory {
  /** A log entry returns about 2 MB of sources, which are copied out of its reply. */
  private static final int REPLY_BYTES = 4 << 20;

  private final HeapAccount account;
  private final AtomicLongMap<LeaderRoute> reservedBytesByRoute = AtomicLongMap.create();

  ExpectedSourceMemory(HeapAccount account) {
    this.account = account;
  }

  boolean hasRoomForReply(LeaderRoute route) {
    long usedBytes = account.getUsedBytes();
    return usedBytes == 0 || reservedBytesByRoute.get(route) < account.getLimitBytes() - usedBytes;
  }

  void reserveReply(LeaderRoute route) {
    addReservedBytes(route, REPLY_BYTES);
  }

  void releaseReply(LeaderRoute route) {
    addReservedBytes(route, -REPLY_BYTES);
  }

  private void addReservedBytes(LeaderRoute route, long byteCount) {
    account.addBytes(byteCount);
    if (reservedBytesByRoute.addAndGet(route, byteCount) == 0) {
      reservedBytesByRoute.removeIfZero(route);
    }
  }
}
