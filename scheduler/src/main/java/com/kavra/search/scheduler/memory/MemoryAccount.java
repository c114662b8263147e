package com.kavra.search.scheduler.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link MemoryBudget} that one request holds. Closing the account returns all of it,
 * so code that reserves need not release on any path. A closed account ignores every call, because
 * the work of a cancelled request may outlast it. Thread-safe.
 */
public final class MemoryAccount implements AutoCloseable {
  /** The budget is shared by all cores, so an account takes from it in multiples of this size. */
  private static final long GRANULE_BYTES = 4096;

  private final MemoryBudget budget;

  /** If this account is for shared work, that of the request which runs it. */
  private final @Nullable MemoryAccount requestAccount;

  /** What the running and the finished shared work of this request holds. */
  private final AtomicLong sharedWorkBytes = new AtomicLong();

  @GuardedBy("this")
  private long reservedBytes;

  @GuardedBy("this")
  private boolean isClosed;

  @GuardedBy("this")
  private boolean hasGroup;

  @GuardedBy("this")
  private long groupId;

  /** What this account has added to the sum of its group. */
  @GuardedBy("this")
  private long groupShareBytes;

  /** Holds the results of the shared work that the request has run, in the budget of that work. */
  @GuardedBy("this")
  private @Nullable MemoryAccount sharedResultAccount;

  /** Created on first use, since most requests end before their first check. */
  @GuardedBy("this")
  private @Nullable AllocationGuard allocationGuard;

  MemoryAccount(MemoryBudget budget) {
    this(budget, null);
  }

  MemoryAccount(MemoryBudget budget, @Nullable MemoryAccount requestAccount) {
    this.budget = budget;
    this.requestAccount = requestAccount;
  }

  /**
   * Makes this account one of several that a request has on this node, and leaves any earlier
   * group. If they fill the budget together, a refusal is a 413, because no retry would succeed.
   */
  public synchronized void joinGroup(long newGroupId) {
    budget.addGroupBytes(groupId, -groupShareBytes);
    groupShareBytes = 0;
    groupId = newGroupId;
    hasGroup = true;
    updateGroupShare();
  }

  /**
   * Reserves {@code byteCount} more.
   *
   * @throws KavraException a 413 if no request may hold that much, or a 429 if other requests hold
   *     too much now; the account is unchanged
   */
  public synchronized void reserve(long byteCount) {
    long missingBytes = computeGrowthBytes(reservedBytes + byteCount);
    if (missingBytes > 0) {
      try {
        budget.acquire(missingBytes, reservedBytes + byteCount);
      } catch (KavraException e) {
        if (requestAccount != null && e.getType() == ErrorType.BUSY) {
          requestAccount.checkSharedWorkFitsAlone(missingBytes);
        } else if (hasGroup && e.getType() == ErrorType.BUSY) {
          budget.checkGroupFitsAlone(groupId, missingBytes);
        }
        throw e;
      }
      recordGrowth(missingBytes);
    }
    reservedBytes += byteCount;
    updateGroupShare();
  }

  /** Counts {@code byteCount} more whatever the limits, for work that may not be refused. */
  public synchronized void reserveUnconditionally(long byteCount) {
    setReservedBytes(reservedBytes + byteCount);
  }

  /** Returns {@code byteCount} to the budget, or everything if the account holds less. */
  public synchronized void release(long byteCount) {
    setReservedBytes(Math.max(0, reservedBytes - byteCount));
  }

  /** Returns to the budget what the account holds beyond {@code byteCount}. */
  public synchronized void releaseAbove(long byteCount) {
    setReservedBytes(Math.min(reservedBytes, byteCount));
  }

  /** Counts a result of shared work, which has been allocated, until this account closes. */
  public synchronized void retainSharedResult(long byteCount) {
    if (isClosed) {
      return;
    }
    if (sharedResultAccount == null) {
      sharedResultAccount = budget.openSharedWorkAccount(this);
    }
    sharedResultAccount.reserveUnconditionally(byteCount);
  }

  /** Records that a thread has allocated {@code byteCount} for the request, garbage included. */
  public void recordAllocation(long byteCount) {
    AllocationGuard guard = findAllocationGuard();
    if (guard != null) {
      guard.recordAllocation(byteCount);
    }
  }

  /** Throws a 429 if the heap is full, or if the request fills it without reserving. */
  public void checkHeap() {
    budget.checkHeap();
    AllocationGuard guard = findAllocationGuard();
    if (guard != null) {
      guard.checkGrowth(getReservedBytes() + sharedWorkBytes.get());
    }
  }

  private synchronized @Nullable AllocationGuard findAllocationGuard() {
    if (allocationGuard == null) {
      allocationGuard = budget.createAllocationGuard();
    }
    return allocationGuard;
  }

  private void recordGrowth(long byteCount) {
    if (requestAccount != null) {
      requestAccount.sharedWorkBytes.addAndGet(byteCount);
    }
  }

  private synchronized void checkSharedWorkFitsAlone(long missingBytes) {
    budget.checkSharedWorkFitsAlone(
        sharedWorkBytes.get() + missingBytes, roundUpToGranule(reservedBytes));
  }

  public MemoryBudget getBudget() {
    return budget;
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  @Override
  public synchronized void close() {
    setReservedBytes(0);
    isClosed = true;
    if (sharedResultAccount != null) {
      sharedResultAccount.close();
    }
  }

  @GuardedBy("this")
  private void setReservedBytes(long newReservedBytes) {
    long growthBytes = computeGrowthBytes(newReservedBytes);
    if (growthBytes != 0) {
      budget.addUsedBytes(growthBytes);
      recordGrowth(growthBytes);
    }
    reservedBytes = newReservedBytes;
    updateGroupShare();
  }

  @GuardedBy("this")
  private void updateGroupShare() {
    long shareBytes =
        hasGroup && !isClosed && reservedBytes > MemoryBudget.MAX_SMALL_REQUEST_BYTES
            ? roundUpToGranule(reservedBytes)
            : 0;
    budget.addGroupBytes(groupId, shareBytes - groupShareBytes);
    groupShareBytes = shareBytes;
  }

  @GuardedBy("this")
  private long computeGrowthBytes(long newReservedBytes) {
    return isClosed ? 0 : roundUpToGranule(newReservedBytes) - roundUpToGranule(reservedBytes);
  }

  private static long roundUpToGranule(long byteCount) {
    return (byteCount + GRANULE_BYTES - 1) & -GRANULE_BYTES;
  }
}
