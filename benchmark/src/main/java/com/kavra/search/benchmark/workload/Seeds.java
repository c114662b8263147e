package com.kavra.search.benchmark.workload;

import java.util.SplittableRandom;

/** Derives independent random streams from one seed. */
public final class Seeds {
  private Seeds() {}

  /** Returns a seed that is statistically independent for each {@code key}. */
  public static long deriveSeed(long seed, long key) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() ^ key).nextLong();
  }

  static SplittableRandom createRandom(long seed, long key) {
    return new SplittableRandom(deriveSeed(seed, key));
  }
}
