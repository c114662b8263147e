package com.kavra.search.engine.search.rank;

import java.nio.IntBuffer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists documents of one leaf in tiers, the most promising first, so that the ranking can often end
 * long before every match was evaluated. A document may be in several tiers. Not thread-safe.
 */
public interface TierSource {
  /** The cost of evaluating a document of a tier, whose data is scattered. */
  float DOCUMENT_NANOS = 30;

  /**
   * Returns the next tier, all of which the caller must evaluate before it calls again.
   *
   * @param scanCost estimates the nanoseconds of ranking the remaining candidates without tiers
   * @return null if the ranking is complete, or more tiers are not worth their cost
   */
  @Nullable IntBuffer takeTier(DoubleSupplier scanCost);

  /** Returns whether no document outside the tiers taken can be among the first hits. */
  boolean isRankingComplete();

  /** Returns whether every document of a tier passes the ranker's filter. */
  default boolean listsOnlyHits() {
    return false;
  }

  /** Returns whether the threshold, as a matcher, would reject most of the next tier unscored. */
  default boolean isMostlyUncompetitive() {
    return false;
  }
}
