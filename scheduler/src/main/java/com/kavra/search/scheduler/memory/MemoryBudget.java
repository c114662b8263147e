package com.kavra.search.scheduler.memory;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.AtomicLongMap;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all requests on a node may hold (I12). Each request reserves what it expands to
 * through a {@link MemoryAccount}. The more a request holds, the less of the budget it may fill, so
 * large requests are refused while small ones are still served. Thread-safe.
 */
public final class MemoryBudget {
  static final long MAX_SMALL_REQUEST_BYTES = 64 << 10;
  private static final long MAX_MEDIUM_REQUEST_BYTES = 1 << 20;

  /** Lets a search build about as much field data as the cache can hold, a third of the heap. */
  private static final double SHARED_WORK_MULTIPLE = 1.5;

  private final HeapAccount account;
  private final long limitBytes;
  private final BooleanSupplier isHeapFull;

  /** Null if the other holders of the heap do not limit this budget. */
  private final @Nullable HeapAccounts heap;

  /** Whether this is the budget of shared work, all of which one account may hold. */
  private final boolean isForSharedWork;

  private final Supplier<MemoryBudget> sharedWorkBudget;
  private final LongAdder refusalCount = new LongAdder();

  /** Omits small accounts, so that ordinary requests never write to it. */
  private final AtomicLongMap<Long> bytesByGroupId = AtomicLongMap.create();

  public MemoryBudget(long limitBytes) {
    this(limitBytes, () -> false);
  }

  MemoryBudget(long limitBytes, BooleanSupplier isHeapFull) {
    this(HeapAccount.createRoot(limitBytes), isHeapFull, null, /* isForSharedWork= */ false);
  }

  private MemoryBudget(
      HeapAccount account,
      BooleanSupplier isHeapFull,
      @Nullable HeapAccounts heap,
      boolean isForSharedWork) {
    this.heap = heap;
    this.isHeapFull = isHeapFull;
    this.account = account;
    this.limitBytes = account.getMaxBytes();
    this.isForSharedWork = isForSharedWork;
    long sharedWorkBytes = (long) (SHARED_WORK_MULTIPLE * (double) limitBytes);
    sharedWorkBudget =
        Suppliers.memoize(
            () ->
                new MemoryBudget(
                    heap == null ? HeapAccount.createRoot(sharedWorkBytes) : heap.fieldDataBuilds,
                    isHeapFull,
                    heap,
                    /* isForSharedWork= */ true));
  }

  /** Returns the budget of the node that has the accounts {@code heap}. */
  public static MemoryBudget createForHeap(HeapAccounts heap) {
    return new MemoryBudget(
        heap.ordinaryRequests,
        HeapPressure.PROCESS::isHeapFull,
        heap,
        /* isForSharedWork= */ false);
  }

  /** Returns a budget that refuses nothing. */
  public static MemoryBudget createUnlimited() {
    return new MemoryBudget(Long.MAX_VALUE);
  }

  /** Returns an empty account, which the caller closes when its request has ended. */
  public MemoryAccount openAccount() {
    return new MemoryAccount(this);
  }

  /** Returns an account of the separate budget of {@link CurrentTask#callAsSharedWork}. */
  public MemoryAccount openSharedWorkAccount() {
    return sharedWorkBudget.get().openAccount();
  }

  /** Like {@link #openSharedWorkAccount()}, for a step of the request of {@code requestAccount}. */
  public MemoryAccount openSharedWorkAccount(MemoryAccount requestAccount) {
    return new MemoryAccount(sharedWorkBudget.get(), requestAccount);
  }

  /**
   * Throws a 413 if the shared work of a request would also be refused without any other request.
   */
  void checkSharedWorkFitsAlone(long sharedWorkBytes, long requestBytes) {
    long maxBytes =
        Math.min(
            sharedWorkBudget.get().limitBytes,
            heap == null
                ? Long.MAX_VALUE
                : Math.max(0, heap.getRecentMaxRequestBytes() - requestBytes));
    if (sharedWorkBytes > maxBytes) {
      throw ErrorType.TOO_LARGE.createException(
          "the search needs at least %d bytes of memory to build field data, and the limit beside the node's data is %d bytes; sort or aggregate on fewer fields, or raise the heap size",
          sharedWorkBytes, maxBytes);
    }
  }

  /**
   * Throws a 413 if a group that was refused {@code byteCount} more leaves so little to other
   * requests that they are not the cause. The threshold lies between the limit of one request and
   * that of all large ones, since even an idle node has small accounts.
   */
  void checkGroupFitsAlone(long groupId, long byteCount) {
    long groupBytes = bytesByGroupId.get(groupId) + byteCount;
    if (groupBytes > limitBytes / 16 * 11) {
      throw new GroupLimitException(groupBytes, getMaxRequestBytes());
    }
  }

  /** {@code byteCount} may be negative. */
  void addGroupBytes(long groupId, long byteCount) {
    if (byteCount != 0 && bytesByGroupId.addAndGet(groupId, byteCount) == 0) {
      bytesByGroupId.removeIfZero(groupId);
    }
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the most that one account may hold. */
  public long getMaxRequestBytes() {
    return isForSharedWork ? limitBytes : limitBytes / 2;
  }

  public long getUsedBytes() {
    return account.getUsedBytes();
  }

  /** Returns the number of reservations that have failed. */
  public long getRefusalCount() {
    return refusalCount.sum();
  }

  /** Returns whether a request of {@link #getMaxRequestBytes} would be refused now. */
  public boolean isContended() {
    return getUsedBytes() + getMaxRequestBytes() > getFillLimitBytes(Long.MAX_VALUE);
  }

  /** Takes {@code byteCount} for a request that then holds {@code requestBytes}, or throws. */
  void acquire(long byteCount, long requestBytes) {
    if (requestBytes > getMaxRequestBytes()) {
      refusalCount.increment();
      if (isForSharedWork) {
        throw ErrorType.TOO_LARGE.createException(
            "building the field data of one segment needs at least %d bytes of memory, and the"
                + " limit is %d bytes; the node needs a larger heap for this search",
            requestBytes, limitBytes);
      }
      throw ErrorType.TOO_LARGE.createException(
          "the request needs at least %d bytes of memory, and the limit for one request is %d"
              + " bytes; send or ask for fewer documents, clauses or buckets",
          requestBytes, getMaxRequestBytes());
    }
    if (requestBytes > MAX_MEDIUM_REQUEST_BYTES) {
      checkHeap();
    }
    long fillLimitBytes = getFillLimitBytes(requestBytes);
    if (!account.tryAddBytes(byteCount, fillLimitBytes)) {
      refusalCount.increment();
      throw ErrorType.BUSY.createException(
          "the requests in flight on the node have reached their memory limit of %d bytes; retry later",
          fillLimitBytes);
    }
    // The check reads every account, so a request makes it once for each 64 KiB of its growth.
    if (heap != null
        && requestBytes > MAX_SMALL_REQUEST_BYTES
        && requestBytes % MAX_SMALL_REQUEST_BYTES <= byteCount) {
      if (heap.requests.computeFreeBytes(HeapAccount.Kind.TRANSIENT) < 0) {
        account.addBytes(-byteCount);
        refusalCount.increment();
        throw ErrorType.BUSY.createException(
            "the data, large writes and requests on the node have reached the memory limit of its heap, and the request needs %d bytes; retry later",
            requestBytes);
      }
      heap.trimCache();
    }
  }

  /** Throws a 429 if the heap is full. Only requests that have allocated much call it. */
  public void checkHeap() {
    if (isHeapFull.getAsBoolean()) {
      refusalCount.increment();
      throw new KavraException(
          ErrorType.BUSY,
          "the node has reached the limit of its heap, and serves only small requests; retry later");
    }
  }

  /** Returns null if this budget is not that of a node's heap. */
  @Nullable AllocationGuard createAllocationGuard() {
    return heap == null ? null : new AllocationGuard(heap);
  }

  /** Adds {@code byteCount}, which may be negative, whatever the limit. */
  void addUsedBytes(long byteCount) {
    account.addBytes(byteCount);
  }

  private long getFillLimitBytes(long requestBytes) {
    if (isForSharedWork || requestBytes <= MAX_SMALL_REQUEST_BYTES) {
      return limitBytes;
    }
    return limitBytes / 8 * (requestBytes <= MAX_MEDIUM_REQUEST_BYTES ? 7 : 6);
  }
}
