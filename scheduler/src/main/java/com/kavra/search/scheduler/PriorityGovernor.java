package com.kavra.search.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;

/**
 * Chooses the kernel priority at which expensive slices run.
 *
 * <p>Idle priority leaves simple searches undisturbed, but guarantees nothing, and a thread that
 * gets no CPU also holds up the JVM's safepoints. So it is used only while there are long scans,
 * and given up when the cores turn out to be saturated:
 *
 * <pre>
 * WEIGHTED, STARVED -- a long scan, and no recent starvation --&gt; IDLE
 * IDLE -- idle threads get almost no CPU --&gt; STARVED
 * IDLE, STARVED -- no recent long scan --&gt; WEIGHTED
 * </pre>
 *
 * <p>Thread-safe.
 */
final class PriorityGovernor {
  static final long LONG_SCAN_CPU_NANOS = Duration.ofMillis(50).toNanos();
  static final long MEMORY_NANOS = Duration.ofSeconds(2).toNanos();
  static final long SAMPLE_NANOS = Duration.ofMillis(400).toNanos();

  /** Idle threads that run for less than this fraction of the time are starved. */
  private static final double MIN_CPU_FRACTION = 0.03;

  /** Which threads take expensive slices. */
  enum State {
    /** One for each core, at low priority. */
    WEIGHTED,

    /** One for each core, at idle priority. */
    IDLE,

    /** A single thread at low priority, which is the guaranteed share. */
    STARVED
  }

  private volatile State state = State.WEIGHTED;

  @GuardedBy("this")
  private long longScanExpiryNanos;

  @GuardedBy("this")
  private long starvationExpiryNanos;

  @GuardedBy("this")
  private long sampleElapsedNanos;

  @GuardedBy("this")
  private long sampleCpuNanos;

  PriorityGovernor(long nowNanos) {
    longScanExpiryNanos = nowNanos;
    starvationExpiryNanos = nowNanos;
  }

  State getState() {
    return state;
  }

  /** Records a slice that ran at idle priority. */
  synchronized void recordIdleSlice(long elapsedNanos, long cpuNanos, long nowNanos) {
    sampleElapsedNanos += elapsedNanos;
    sampleCpuNanos += cpuNanos;
    if (sampleElapsedNanos >= SAMPLE_NANOS) {
      if (sampleCpuNanos < MIN_CPU_FRACTION * sampleElapsedNanos) {
        starvationExpiryNanos = nowNanos + MEMORY_NANOS;
      }
      sampleElapsedNanos = 0;
      sampleCpuNanos = 0;
    }
  }

  /** Notes a waiting task that has used {@code taskCpuNanos}. Returns whether the state changed. */
  synchronized boolean updateState(long taskCpuNanos, long nowNanos) {
    if (taskCpuNanos >= LONG_SCAN_CPU_NANOS) {
      longScanExpiryNanos = nowNanos + MEMORY_NANOS;
    }
    State previousState = state;
    if (nowNanos - longScanExpiryNanos >= 0) {
      state = State.WEIGHTED;
    } else {
      state = nowNanos - starvationExpiryNanos < 0 ? State.STARVED : State.IDLE;
    }
    return state != previousState;
  }
}
