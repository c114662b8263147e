package com.kavra.search.engine.search;

import com.kavra.search.model.search.SearchRequest;

/**
 * How much of a search's work one shard is asked for at first. Documents are hashed, so a shard
 * rarely holds much more than its share of the best hits or of the counted ones. The coordinator
 * detects the exceptions and asks again, so the limits affect only speed. See journal/fan-out.md.
 *
 * <p>A {@code share} is the shard's fraction of the searched documents, from 0 to 1.
 */
public final class ShardLimits {
  /** The highest probability that a search has to ask some shard for more hits. */
  private static final double REPEAT_PROBABILITY = 0.05;

  /** The highest probability that a threshold from a sample of the shards excludes a best hit. */
  private static final double THRESHOLD_FAILURE_PROBABILITY = 0.005;

  /** The highest probability that the documents of a second wave do not fill the page. */
  private static final double FETCH_PROBABILITY = 0.1;

  /** A shard counts this many standard deviations beyond its share of the count limit. */
  private static final double COUNT_MARGIN_DEVIATIONS = 3;

  private static final int MIN_COUNT_MARGIN = 4;

  private ShardLimits() {}

  /**
   * Returns how many of the best {@code hitCount} hits to ask a shard for. The shard must be asked
   * again if it returns that many, and the last one is not the last merged hit or behind it.
   */
  public static int computeHitLimit(int hitCount, double share) {
    return findImprobableCount(hitCount, share, REPEAT_PROBABILITY * share);
  }

  /**
   * Returns a rank, from 1, among the hits of some shards. The hit at that rank is almost never
   * ahead of the hit at rank {@code hitCount} among all shards, so it can serve as their threshold.
   */
  public static int computeThresholdRank(int hitCount, double share) {
    return findImprobableCount(hitCount, share, THRESHOLD_FAILURE_PROBABILITY);
  }

  /** Like {@link #computeThresholdRank}, for the last hit whose document comes with its reply. */
  public static int computeFetchRank(int hitCount, double share) {
    return findImprobableCount(hitCount, share, FETCH_PROBABILITY);
  }

  /** Returns up to how many hits a shard counts, for a request's {@code trackTotalHitsUpTo}. */
  public static int computeCountLimit(int trackTotalHitsUpTo, double share) {
    if (trackTotalHitsUpTo == SearchRequest.TRACK_NO_HITS
        || trackTotalHitsUpTo == SearchRequest.TRACK_ALL_HITS) {
      return trackTotalHitsUpTo;
    }
    double evenCount = share * trackTotalHitsUpTo;
    return (int)
        Math.min(
            trackTotalHitsUpTo,
            evenCount + COUNT_MARGIN_DEVIATIONS * Math.sqrt(evenCount) + MIN_COUNT_MARGIN);
  }

  /**
   * Returns a count above the even share of a shard that has {@code countLimit} from {@link
   * #computeCountLimit}. The margin beyond it only makes up for shards with fewer matches, so a
   * shard that has many more matches than its limit may stop there.
   */
  static int computeSufficientCount(int trackTotalHitsUpTo, int countLimit) {
    if (countLimit < MIN_COUNT_MARGIN
        || countLimit >= trackTotalHitsUpTo
        || trackTotalHitsUpTo == SearchRequest.TRACK_ALL_HITS) {
      return Integer.MAX_VALUE;
    }
    double half = COUNT_MARGIN_DEVIATIONS / 2;
    double root = Math.sqrt(half * half + countLimit + 1 - MIN_COUNT_MARGIN) - half;
    return (int) (root * root) + 1;
  }

  /**
   * Returns the lowest count, at most {@code hitCount}, that a share of the first {@code hitCount -
   * 1} hits reaches with at most {@code maxProbability}, under the binomial distribution.
   */
  private static int findImprobableCount(int hitCount, double share, double maxProbability) {
    if (share >= 1) {
      return hitCount;
    }
    int trialCount = hitCount - 1;
    double odds = share / (1 - share);
    // A logarithm, because the probability of no success underflows for a deep page.
    double logProbability = trialCount * Math.log1p(-share);
    double tailProbability = 1;
    int count = 0;
    while (count < hitCount && tailProbability > maxProbability) {
      tailProbability -= Math.exp(logProbability);
      logProbability += Math.log(odds * (trialCount - count) / (count + 1));
      count++;
    }
    return count;
  }
}
