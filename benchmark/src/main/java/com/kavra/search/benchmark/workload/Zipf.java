package com.kavra.search.benchmark.workload;

import java.util.random.RandomGenerator;

/**
 * Draws ranks in {@code [0, size)} with probability proportional to {@code 1 / (rank + offset)}.
 */
final class Zipf {
  private final int size;
  private final double offset;
  private final double logRange;

  /** A larger {@code offset} flattens the head of the distribution. */
  Zipf(int size, double offset) {
    this.size = size;
    this.offset = offset;
    this.logRange = Math.log((size + offset) / offset);
  }

  int drawRank(RandomGenerator random) {
    // StrictMath keeps a corpus identical between the interpreter, compiled code and other CPUs.
    double rank = offset * StrictMath.exp(random.nextDouble() * logRange) - offset;
    return Math.min(size - 1, (int) rank);
  }
}
