package com.kavra.search.server.http.connection;

import com.kavra.search.scheduler.memory.HeapAccount;
import io.netty.channel.Channel;

/** Counts the heap that authenticated connections take even while they are idle. Thread-safe. */
record ConnectionMemory(HeapAccount account) {
  /** A full heap must not keep out health checks and the usual clients. */
  private static final long ALWAYS_ADMITTED_BYTES = 8 << 20;

  /** Counts {@code byteCount} until {@code channel} closes. */
  void addConnection(Channel channel, long byteCount) {
    account.addBytes(byteCount);
    channel.closeFuture().addListener(_ -> account.addBytes(-byteCount));
  }

  boolean isFull() {
    return account.getUsedBytes() >= ALWAYS_ADMITTED_BYTES && account.isAtLastingLimit();
  }
}
