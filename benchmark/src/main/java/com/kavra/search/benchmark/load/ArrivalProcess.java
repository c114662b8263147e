package com.kavra.search.benchmark.load;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;

/** Poisson arrival times that never depend on responses. Confined to one thread. */
public final class ArrivalProcess {
  private static final double BURST_PERIOD_NANOS = 5e9;
  private static final double BURST_NANOS = 0.25e9;
  private static final double BURST_FACTOR = 1.5;

  /** Keeps the mean rate over a period equal to the nominal rate. */
  private static final double QUIET_FACTOR =
      (BURST_PERIOD_NANOS - BURST_FACTOR * BURST_NANOS) / (BURST_PERIOD_NANOS - BURST_NANOS);

  private final double ratePerNano;
  private final boolean hasBursts;
  private final DoubleUnaryOperator rateFactorByOffset;
  private final SplittableRandom random;
  private double nextOffsetNanos;

  public ArrivalProcess(double ratePerSecond, boolean hasBursts, long seed) {
    this(ratePerSecond, hasBursts, _ -> 1, Duration.ZERO, seed);
  }

  ArrivalProcess(
      double ratePerSecond,
      boolean hasBursts,
      DoubleUnaryOperator rateFactorByOffset,
      Duration leadIn,
      long seed) {
    this.ratePerNano = ratePerSecond / 1e9;
    this.hasBursts = hasBursts;
    this.rateFactorByOffset = rateFactorByOffset;
    this.random = new SplittableRandom(seed);
    this.nextOffsetNanos = (double) -leadIn.toNanos();
    advanceArrival();
  }

  /** Returns the next arrival's offset from the run's start; {@code Long.MAX_VALUE} at rate 0. */
  public long getNextOffsetNanos() {
    return ratePerNano == 0 ? Long.MAX_VALUE : (long) nextOffsetNanos;
  }

  public void advanceArrival() {
    double factor = rateFactorByOffset.applyAsDouble(nextOffsetNanos);
    if (hasBursts) {
      boolean isInBurst = nextOffsetNanos % BURST_PERIOD_NANOS >= BURST_PERIOD_NANOS - BURST_NANOS;
      factor *= isInBurst ? BURST_FACTOR : QUIET_FACTOR;
    }
    nextOffsetNanos += random.nextExponential() / (ratePerNano * factor);
  }
}
