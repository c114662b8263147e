package com.kavra.search.server.http;

import com.kavra.search.model.ErrorType;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes that requests and responses hold, across all connections. Large bodies may fill
 * only three quarters of it, so that a flood of bulks leaves room for searches. Thread-safe.
 */
final class MemoryBudget {
  private static final int MAX_SMALL_BYTES = 16 << 10;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Reserves {@code byteCount} more for a request that then holds {@code totalBytes}, or 429. */
  void reserve(long byteCount, long totalBytes) {
    long limit = totalBytes <= MAX_SMALL_BYTES ? limitBytes : limitBytes / 4 * 3;
    if (usedBytes.addAndGet(byteCount) > limit) {
      release(byteCount);
      throw ErrorType.BUSY.createException(
          "the node holds too many bytes of requests in flight (limit %d); retry later", limit);
    }
  }

  /** Counts bytes that are already allocated, even past the limit. */
  void record(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  void release(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  long getUsedBytes() {
    return usedBytes.get();
  }
}
