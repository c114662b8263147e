package com.kavra.search.cluster.search.statistics;

import com.kavra.search.engine.search.statistics.CountRounding;

/**
 * How often the recent guesses for one index were wrong, by their risk class.
 *
 * <p>A count changes like a random walk, whose variance is proportional to the count and to the
 * time. So a hint is likely to be outdated if its count times its age is large against the square
 * of its rounding step. How large depends on the writes, which these rates measure. Thread-safe; a
 * race loses one outcome.
 */
final class GuessOutcomes {
  /** The class of a guess in which a term has no hint, and is taken to be absent. */
  static final int MISSING_HINT_CLASS = 40;

  private static final int CERTAIN_RATE = 1 << 12;

  /** The weight of the newest outcome is 2 to the minus this. */
  private static final int WEIGHT_SHIFT = 4;

  /** A wrong guess costs a round of queries, and counting first costs about half of one. */
  private static final int MAX_GUESSED_RATE = CERTAIN_RATE / 2;

  private final int[] wrongRates = new int[MISSING_HINT_CLASS + 1];

  /** Returns the risk of one hint. Those of a guess add up. */
  static double computeRisk(long value, int ageTicks, boolean isRounded) {
    double step = isRounded ? (double) CountRounding.computeStep(value) : 1;
    return (double) value * (ageTicks + 1) / (step * step);
  }

  static int computeRiskClass(double risk) {
    return Math.clamp(Math.getExponent(risk), 0, MISSING_HINT_CLASS - 1);
  }

  boolean isLikelyRight(int riskClass) {
    return wrongRates[riskClass] <= MAX_GUESSED_RATE;
  }

  void recordOutcome(int riskClass, boolean wasRight) {
    int rate = wrongRates[riskClass];
    int newRate = rate + (((wasRight ? 0 : CERTAIN_RATE) - rate) >> WEIGHT_SHIFT);
    // Most outcomes leave a rate of 0, and a store would take the cache line from all other cores.
    if (newRate != rate) {
      wrongRates[riskClass] = newRate;
    }
  }
}
