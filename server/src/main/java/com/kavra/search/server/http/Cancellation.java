package com.kavra.search.server.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;

/** The futures of one request that end with its connection. Thread-safe. */
public final class Cancellation {
  @GuardedBy("this")
  private final List<Future<?>> futures = new ArrayList<>(1);

  private volatile boolean isCancelled;
  private volatile boolean isDisconnected;

  public boolean isCancelled() {
    return isCancelled;
  }

  /** Also true for a pipelined write that starts after its connection has closed. */
  public boolean isDisconnected() {
    return isDisconnected || isCancelled;
  }

  public void markDisconnected() {
    isDisconnected = true;
  }

  public void add(Future<?> future) {
    synchronized (this) {
      if (!isCancelled) {
        futures.add(future);
        return;
      }
    }
    future.cancel(false);
  }

  public void cancelAll() {
    List<Future<?>> cancelled;
    synchronized (this) {
      isCancelled = true;
      cancelled = List.copyOf(futures);
    }
    cancelled.forEach(future -> future.cancel(false));
  }
}
