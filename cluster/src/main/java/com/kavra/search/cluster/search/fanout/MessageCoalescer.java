package com.kavra.search.cluster.search.fanout;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds small messages to a peer until the next other message to it, so that they share its packet.
 * One timer serves all peers. Thread-safe.
 */
final class MessageCoalescer {
  /** Messages that are due this soon leave with those that are due now. */
  private static final long TIMER_RESOLUTION_NANOS = 500_000;

  private final SerialExecutor executor;

  /** Those that have messages, and some that had. */
  @GuardedBy("this")
  private final List<Outbox> watchedOutboxes = new ArrayList<>();

  @GuardedBy("this")
  private boolean hasTimer;

  @GuardedBy("this")
  private long timerNanos;

  /** The held messages to one peer. Guarded by the coalescer, except for the volatile fields. */
  static final class Outbox {
    private List<Runnable> sends = new ArrayList<>();
    private volatile boolean hasSends;
    private volatile long lastSendNanos;
    private long dueNanos;
    private boolean isWatched;

    Outbox(long nowNanos) {
      lastSendNanos = nowNanos;
    }

    /** Returns when the last message to the peer was sent. */
    long getLastSendNanos() {
      return lastSendNanos;
    }
  }

  MessageCoalescer(SerialExecutor executor) {
    this.executor = executor;
  }

  /**
   * Runs {@code send} with the next {@link #flushOutbox}, and at the latest at {@code dueNanos}.
   */
  void addSend(Outbox outbox, long dueNanos, Runnable send, long nowNanos) {
    if (nowNanos - dueNanos >= 0) {
      flushOutbox(outbox, nowNanos);
      send.run();
      return;
    }
    synchronized (this) {
      if (outbox.sends.isEmpty() || dueNanos - outbox.dueNanos < 0) {
        outbox.dueNanos = dueNanos;
      }
      outbox.sends.add(send);
      outbox.hasSends = true;
      if (!outbox.isWatched) {
        outbox.isWatched = true;
        watchedOutboxes.add(outbox);
      }
      scheduleTimer(dueNanos, nowNanos);
    }
  }

  /** Sends the held messages of {@code outbox}. Call it before any other message to that peer. */
  void flushOutbox(Outbox outbox, long nowNanos) {
    outbox.lastSendNanos = nowNanos;
    if (outbox.hasSends) {
      takeSends(outbox).forEach(Runnable::run);
    }
  }

  /** Sends the messages to each peer that has one which is due within {@code delayNanos}. */
  void flushDueWithin(long delayNanos) {
    long nowNanos = executor.getMonotonicNanos();
    List<Outbox> dueOutboxes = new ArrayList<>();
    synchronized (this) {
      long minDelayNanos = Long.MAX_VALUE;
      for (Outbox outbox : watchedOutboxes) {
        long remainingNanos = outbox.dueNanos - nowNanos;
        outbox.isWatched = outbox.hasSends && remainingNanos > delayNanos;
        if (outbox.isWatched) {
          minDelayNanos = Math.min(minDelayNanos, remainingNanos);
        } else if (outbox.hasSends) {
          dueOutboxes.add(outbox);
        }
      }
      watchedOutboxes.removeIf(outbox -> !outbox.isWatched);
      if (!watchedOutboxes.isEmpty()) {
        scheduleTimer(nowNanos + minDelayNanos, nowNanos);
      }
    }
    dueOutboxes.forEach(outbox -> flushOutbox(outbox, nowNanos));
  }

  private synchronized List<Runnable> takeSends(Outbox outbox) {
    List<Runnable> sends = outbox.sends;
    outbox.sends = new ArrayList<>();
    outbox.hasSends = false;
    return sends;
  }

  @GuardedBy("this")
  private void scheduleTimer(long dueNanos, long nowNanos) {
    if (!hasTimer || timerNanos - dueNanos > TIMER_RESOLUTION_NANOS) {
      hasTimer = true;
      timerNanos = dueNanos;
      executor.schedule(
          Duration.ofNanos(Math.max(0, dueNanos - nowNanos)), () -> runTimer(dueNanos));
    }
  }

  private void runTimer(long scheduledNanos) {
    synchronized (this) {
      if (!hasTimer || timerNanos != scheduledNanos) {
        return; // An earlier timer has replaced this one.
      }
      hasTimer = false;
    }
    flushDueWithin(TIMER_RESOLUTION_NANOS);
  }
}
