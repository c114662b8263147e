package com.kavra.search.cluster.search.serving;

import java.time.Duration;

/**
 * Detects that the search workers take no task, as after a deadlock or on a hung disk. The I/O
 * threads of such a node still answer probes. Thread-safe. See journal/hedging.md.
 */
final class WorkerProgress {
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private volatile long firstSubmissionNanos;

  /** Whether a task was submitted after the workers last took one. */
  private volatile boolean hasWaitingTask;

  /** Called before a simple task is submitted. */
  void recordSubmission(long nowNanos) {
    if (!hasWaitingTask) {
      firstSubmissionNanos = nowNanos;
      hasWaitingTask = true;
    }
  }

  /** Called when a simple task starts, or is aborted before its start. */
  void recordDequeue() {
    if (hasWaitingTask) {
      hasWaitingTask = false;
    }
  }

  boolean isStalled(long nowNanos) {
    return hasWaitingTask && nowNanos - firstSubmissionNanos >= STALL_TIMEOUT_NANOS;
  }
}
