package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.MemoryAccount;

/**
 * The sum of the {@link ReplyReservation}s of one read, which tells a read that can never fit from
 * a busy node. Thread-safe.
 */
final class ArrivingReplies {
  private final MemoryAccount readAccount;
  private long totalBytes;
  private boolean hasHedge;

  ArrivingReplies(MemoryAccount readAccount) {
    this.readAccount = readAccount;
  }

  MemoryAccount openAccount() {
    return readAccount.getBudget().openAccount();
  }

  /** From now on, two replies may have the same content. */
  synchronized void recordHedge() {
    hasHedge = true;
  }

  /** {@code byteCount} may be negative. */
  synchronized void addBytes(long byteCount) {
    totalBytes += byteCount;
  }

  /** Returns a 413 in place of {@code refusal} if no retry could reserve {@code byteCount} more. */
  synchronized KavraException classifyRefusal(KavraException refusal, long byteCount) {
    long requiredBytes = readAccount.getReservedBytes() + totalBytes + byteCount;
    long maxBytes = readAccount.getBudget().getMaxRequestBytes();
    return hasHedge || requiredBytes <= maxBytes
        ? refusal
        : ErrorType.TOO_LARGE.createException(
            "the replies to the request need at least %d bytes of memory, and the limit for one request is %d bytes; ask for fewer documents or buckets",
            requiredBytes, maxBytes);
  }
}
