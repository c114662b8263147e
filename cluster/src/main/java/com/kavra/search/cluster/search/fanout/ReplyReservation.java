package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one large reply of another node, from its first bytes until it is decoded.
 * Thread-safe.
 *
 * <p>It has an account of its own, in the group of its read, so that a hedged reply does not count
 * against the limit of one request while the node has room.
 */
final class ReplyReservation {
  private final SubRequest request;
  private final MemoryBudget budget;
  private final long searchId;
  private @Nullable MemoryAccount account;
  private @Nullable Future<?> response;
  private boolean isReleased;
  private @Nullable KavraException refusal;

  ReplyReservation(SubRequest request, MemoryBudget budget, long searchId) {
    this.request = request;
    this.budget = budget;
    this.searchId = searchId;
  }

  /** Throws if the reply must be discarded, because it is abandoned or exceeds a memory limit. */
  synchronized void reserveBytes(int byteCount) {
    if (isReleased || !request.isInFlight()) {
      throw new KavraException(ErrorType.UNAVAILABLE, "the sub-request was abandoned");
    }
    if (account == null) {
      account = budget.openAccount();
      account.joinGroup(searchId);
    }
    try {
      account.reserve(byteCount);
    } catch (KavraException e) {
      refusal = e;
      throw e;
    }
  }

  /** Records the transport's future, whose completion must lead to {@link #releaseAccount}. */
  void attachResponse(Future<?> newResponse) {
    synchronized (this) {
      response = newResponse;
    }
    cancelIfAbandoned();
  }

  /** A paused sender would otherwise keep the memory reserved until the transport's timeout. */
  void cancelIfAbandoned() {
    Future<?> arrivingResponse;
    synchronized (this) {
      arrivingResponse = account == null || request.isInFlight() ? null : response;
    }
    if (arrivingResponse != null) {
      arrivingResponse.cancel(/* mayInterruptIfRunning= */ false);
    }
  }

  /** Returns the 413 or 429 for which the reply was discarded, if any. */
  synchronized @Nullable KavraException releaseAccount() {
    isReleased = true;
    response = null;
    if (account != null) {
      account.close();
    }
    return refusal;
  }
}
