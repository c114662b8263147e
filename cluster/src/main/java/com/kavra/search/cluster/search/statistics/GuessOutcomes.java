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

  /** A class that is wrong more often is unreliable. */
  private static final int MAX_RELIABLE_RATE = CERTAIN_RATE / 8;

  /**
   * A refresh sends messages of its own. If more guesses than this are unreliable, they count in
   * frames, which takes longer and far less CPU time.
   */
  private static final double MAX_REFRESHED_SHARE = 0.125;

  private static final double SHARE_WEIGHT = 1.0 / 256;

  private final int[] wrongRates = new int[MISSING_HINT_CLASS + 1];

  /** The share of the recent guesses whose class was unreliable. */
  private volatile double unreliableShare;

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

  boolean isWorthRefreshing(int riskClass) {
    return wrongRates[riskClass] > MAX_RELIABLE_RATE && unreliableShare <= MAX_REFRESHED_SHARE;
  }

  void recordOutcome(int riskClass, boolean wasRight) {
    int rate = wrongRates[riskClass];
    double share = unreliableShare;
    if (rate > MAX_RELIABLE_RATE || share > SHARE_WEIGHT) {
      unreliableShare = share + ((rate > MAX_RELIABLE_RATE ? 1 : 0) - share) * SHARE_WEIGHT;
    }
    int newRate = rate + (((wasRight ? 0 : CERTAIN_RATE) - rate) >> WEIGHT_SHIFT);
    // Most outcomes leave a rate of 0, and a store would take the cache line from all other cores.
    if (newRate != rate) {
      wrongRates[riskClass] = newRate;
    }
  }
}
