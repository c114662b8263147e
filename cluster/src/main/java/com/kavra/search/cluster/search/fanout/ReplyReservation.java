package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one large reply of another node, from its first bytes until it is decoded.
 * Thread-safe.
 *
 * <p>It has an account of its own, so that a hedged reply cannot give a read that fits a final 413.
 */
final class ReplyReservation {
  private final SubRequest request;
  private final MemoryBudget budget;
  private @Nullable MemoryAccount account;
  private boolean isReleased;
  private @Nullable KavraException refusal;

  ReplyReservation(SubRequest request, MemoryAccount readAccount) {
    this.request = request;
    budget = readAccount.getBudget();
  }

  /** Throws if the reply must be discarded, because it is abandoned or exceeds a memory limit. */
  synchronized void reserveBytes(int byteCount) {
    if (isReleased || !request.isInFlight()) {
      throw new KavraException(ErrorType.UNAVAILABLE, "the sub-request was abandoned");
    }
    if (account == null) {
      account = budget.openAccount();
    }
    try {
      account.reserve(byteCount);
    } catch (KavraException e) {
      refusal = e;
      throw e;
    }
  }

  /** A refusal fails the read: the limit is the coordinator's, so no other replica would help. */
  synchronized void releaseOrThrowRefusal() {
    isReleased = true;
    if (account != null) {
      account.close();
    }
    if (refusal != null && request.isInFlight()) {
      throw refusal;
    }
  }
}
