package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one large reply of another node, from its first bytes until it is decoded. The
 * transport calls it from one thread at a time, and the reply's future orders the release after
 * that.
 */
final class ReplyReservation {
  private final SubRequest request;
  private final MemoryAccount account;
  private long reservedBytes;
  private @Nullable KavraException refusal;

  ReplyReservation(SubRequest request, MemoryAccount account) {
    this.request = request;
    this.account = account;
  }

  /** Throws if the reply must be discarded, because it is abandoned or exceeds a memory limit. */
  void reserveBytes(int byteCount) {
    if (!request.isInFlight()) {
      throw new KavraException(ErrorType.UNAVAILABLE, "the sub-request was abandoned");
    }
    try {
      account.reserve(byteCount);
      reservedBytes += byteCount;
    } catch (KavraException e) {
      refusal = e;
      throw e;
    }
  }

  /** A refusal fails the read: the limit is the coordinator's, so no other replica would help. */
  void releaseOrThrowRefusal() {
    if (reservedBytes > 0) {
      account.release(reservedBytes);
    }
    if (refusal != null && request.isInFlight()) {
      throw refusal;
    }
  }
}
