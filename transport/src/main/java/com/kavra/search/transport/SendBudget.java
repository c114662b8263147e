package com.kavra.search.transport;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The frames that all send queues of a node hold. A queue may hold more than an equal share only
 * while the node is under its limit. Earlier queues keep their excess, so that share falls to 0 at
 * 1.5 times the limit. Thread-safe.
 */
final class SendBudget {
  /** Shorter queues are not counted, so that ordinary messages write no shared counter. */
  private static final long UNCOUNTED_BYTES = 64 << 10;

  private final long queueLimitBytes;
  private final long nodeLimitBytes;
  private final AtomicLong countedBytes = new AtomicLong();
  private final AtomicInteger countedQueueCount = new AtomicInteger();

  SendBudget(long queueLimitBytes, long nodeLimitBytes) {
    this.queueLimitBytes = queueLimitBytes;
    this.nodeLimitBytes = nodeLimitBytes;
  }

  Account openAccount() {
    return new Account();
  }

  /** The bytes of one queue. */
  final class Account {
    private final AtomicLong queuedBytes = new AtomicLong();

    private Account() {}

    /** Adds {@code byteCount}, of any size, unless the queue has reached its limit. */
    boolean tryAddBytes(long byteCount) {
      long previousBytes = addBytes(byteCount);
      boolean isFull =
          previousBytes >= queueLimitBytes
              || (previousBytes > UNCOUNTED_BYTES
                  && countedBytes.get() > nodeLimitBytes
                  && previousBytes * countedQueueCount.get()
                      >= 3 * nodeLimitBytes - 2 * countedBytes.get());
      if (isFull) {
        releaseBytes(byteCount);
      }
      return !isFull;
    }

    void releaseBytes(long byteCount) {
      addBytes(-byteCount);
    }

    /** Returns the previous size. */
    private long addBytes(long byteCount) {
      long previousBytes = queuedBytes.getAndAdd(byteCount);
      long oldBytes = Math.max(0, previousBytes - UNCOUNTED_BYTES);
      long newBytes = Math.max(0, previousBytes + byteCount - UNCOUNTED_BYTES);
      if (newBytes != oldBytes) {
        countedBytes.addAndGet(newBytes - oldBytes);
        countedQueueCount.addAndGet(Long.signum(newBytes) - Long.signum(oldBytes));
      }
      return previousBytes;
    }
  }
}
