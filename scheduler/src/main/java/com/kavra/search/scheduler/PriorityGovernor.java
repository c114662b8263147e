package com.kavra.search.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;

/**
 * Chooses the kernel priority at which expensive slices run.
 *
 * <p>Idle priority leaves simple searches undisturbed, but guarantees nothing, and a thread that
 * gets no CPU holds up the JVM's safepoints and any lock that it has. So it is used only while
 * expensive work is heavy and the cores have time to spare, as judged by the share that the slices
 * get:
 *
 * <pre>
 * any state -- light load --&gt; WEIGHTED
 * any state -- heavy load, and spare CPU --&gt; IDLE
 * any state -- heavy load, and no spare CPU --&gt; STARVED
 * </pre>
 *
 * <p>Thread-safe.
 */
final class PriorityGovernor {
  /** Expensive work is heavy once it has used this much more than {@link #LIGHT_LOAD_CORES}. */
  static final long HEAVY_EXCESS_NANOS = Duration.ofMillis(50).toNanos();

  private static final double LIGHT_LOAD_CORES = 0.1;

  static final long MEMORY_NANOS = Duration.ofSeconds(2).toNanos();
  static final long SAMPLE_NANOS = Duration.ofMillis(200).toNanos();

  /** A weighted thread that runs for this fraction of the time has more than its guarantee. */
  private static final double SPARE_CPU_FRACTION = 0.25;

  /** An idle thread that runs for less than this fraction of the time is starved. */
  private static final double STARVED_CPU_FRACTION = 0.05;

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
  private long heavyLoadExpiryNanos;

  @GuardedBy("this")
  private long starvationExpiryNanos;

  /** A leaky bucket of CPU time. */
  @GuardedBy("this")
  private long excessNanos;

  @GuardedBy("this")
  private long lastSliceNanos;

  @GuardedBy("this")
  private boolean hasSpareCpu;

  @GuardedBy("this")
  private long sampleElapsedNanos;

  @GuardedBy("this")
  private long sampleCpuNanos;

  PriorityGovernor(long nowNanos) {
    heavyLoadExpiryNanos = nowNanos;
    starvationExpiryNanos = nowNanos;
    lastSliceNanos = nowNanos;
  }

  State getState() {
    return state;
  }

  /** Records the elapsed time and the CPU time of a slice. */
  synchronized void recordSlice(long elapsedNanos, long cpuNanos, long nowNanos) {
    long leakedNanos = (long) (LIGHT_LOAD_CORES * (nowNanos - lastSliceNanos));
    lastSliceNanos = nowNanos;
    excessNanos = Math.clamp(excessNanos - leakedNanos, 0, HEAVY_EXCESS_NANOS) + cpuNanos;
    if (excessNanos >= HEAVY_EXCESS_NANOS) {
      heavyLoadExpiryNanos = nowNanos + MEMORY_NANOS;
    }
    sampleElapsedNanos += elapsedNanos;
    sampleCpuNanos += cpuNanos;
    if (sampleElapsedNanos >= SAMPLE_NANOS) {
      double fraction = (double) sampleCpuNanos / sampleElapsedNanos;
      if (state != State.IDLE) {
        hasSpareCpu = fraction >= SPARE_CPU_FRACTION && nowNanos - starvationExpiryNanos >= 0;
      } else if (fraction < STARVED_CPU_FRACTION) {
        hasSpareCpu = false;
        starvationExpiryNanos = nowNanos + MEMORY_NANOS;
      }
      sampleElapsedNanos = 0;
      sampleCpuNanos = 0;
    }
  }

  /** Applies what has been recorded, and returns whether the state changed. */
  synchronized boolean updateState(long nowNanos) {
    State previousState = state;
    if (nowNanos - heavyLoadExpiryNanos >= 0) {
      state = State.WEIGHTED;
    } else {
      state = hasSpareCpu ? State.IDLE : State.STARVED;
    }
    return state != previousState;
  }
}
