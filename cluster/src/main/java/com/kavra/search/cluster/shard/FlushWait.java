package com.kavra.search.cluster.shard;

import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Postpones a leader's batches while a write buffer is briefly full. On a small heap, one chunk of
 * a bulk request can fill the buffer, so the next chunk would always get 429. Once the buffer has
 * stayed full for {@link #MAX_WAIT}, nothing waits until it has had room again. Confined to the
 * writer thread.
 */
final class FlushWait {
  /** A flush, and the second that a follower takes to report it. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private final SerialExecutor writerExecutor;
  private final BooleanSupplier isBufferFull;
  private final Runnable resumeAction;
  private final List<Runnable> retryActions = new ArrayList<>();
  private boolean isPolling;
  private long deadlineNanos;

  /** {@code resumeAction} runs after the postponed actions. */
  FlushWait(SerialExecutor writerExecutor, BooleanSupplier isBufferFull, Runnable resumeAction) {
    this.writerExecutor = writerExecutor;
    this.isBufferFull = isBufferFull;
    this.resumeAction = resumeAction;
  }

  /**
   * Returns whether {@code retryAction}, which found the buffer full, will run when it has room or
   * the wait has ended.
   */
  boolean tryPostpone(Runnable retryAction) {
    if (!isPolling) {
      isPolling = true;
      deadlineNanos = writerExecutor.getMonotonicNanos() + MAX_WAIT.toNanos();
      writerExecutor.schedule(POLL_INTERVAL, this::pollBuffer);
    }
    return !isExpired() && retryActions.add(retryAction);
  }

  void runRetryActions() {
    List<Runnable> dueActions = List.copyOf(retryActions);
    retryActions.clear();
    dueActions.forEach(Runnable::run);
  }

  private void pollBuffer() {
    boolean isFull = isBufferFull.getAsBoolean();
    if (!retryActions.isEmpty() && (!isFull || isExpired())) {
      runRetryActions();
      resumeAction.run();
    }
    isPolling = isFull || !retryActions.isEmpty();
    if (isPolling) {
      writerExecutor.schedule(POLL_INTERVAL, this::pollBuffer);
    }
  }

  private boolean isExpired() {
    return writerExecutor.getMonotonicNanos() - deadlineNanos >= 0;
  }
}
