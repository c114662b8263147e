package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one large reply of another node, from its first bytes until it is decoded.
 * Thread-safe.
 *
 * <p>It has an account of its own, so that a hedged reply cannot give a read that fits a final 413.
 */
final class ReplyReservation {
  private final SubRequest request;
  private final ArrivingReplies replies;
  private @Nullable MemoryAccount account;
  private boolean isReleased;
  private @Nullable KavraException refusal;

  ReplyReservation(SubRequest request, ArrivingReplies replies) {
    this.request = request;
    this.replies = replies;
  }

  /** Throws if the reply must be discarded, because it is abandoned or exceeds a memory limit. */
  synchronized void reserveBytes(int byteCount) {
    if (isReleased || !request.isInFlight()) {
      throw new KavraException(ErrorType.UNAVAILABLE, "the sub-request was abandoned");
    }
    if (account == null) {
      account = replies.openAccount();
    }
    try {
      account.reserve(byteCount);
      replies.addBytes(byteCount);
    } catch (KavraException e) {
      refusal = replies.classifyRefusal(e, byteCount);
      throw refusal;
    }
  }

  /** A refusal fails the read: the limit is the coordinator's, so no other replica would help. */
  synchronized void releaseOrThrowRefusal() {
    isReleased = true;
    if (account != null) {
      replies.addBytes(-account.getReservedBytes());
      account.close();
    }
    if (refusal != null && request.isInFlight()) {
      throw refusal;
    }
  }
}
