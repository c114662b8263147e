package com.kavra.search.scheduler.memory;

/** Reads the sums of the accounts of the node that runs in this process. */
public final class AccountTotals {
  private AccountTotals() {}

  public static long getUsedBytes() {
    return HeapAccounts.getCurrent().getUsedBytes();
  }

  /** Returns what the requests in flight hold. */
  public static long getRequestBytes() {
    HeapAccounts heap = HeapAccounts.getCurrent();
    return heap.requests.getUsedBytes() + heap.largeRequests.getUsedBytes();
  }
}
