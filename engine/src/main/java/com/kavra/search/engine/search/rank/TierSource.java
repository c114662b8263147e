package com.kavra.search.engine.search.rank;

import java.nio.IntBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Lists documents of one leaf in tiers, the most promising first, so that the ranking can often end
 * long before every match was evaluated. A document may be in several tiers. Not thread-safe.
 */
public interface TierSource {
  /** The cost of evaluating a document of a tier, whose data is scattered. */
  float DOCUMENT_NANOS = 20;

  /**
   * Returns the next tier, all of which the caller must evaluate before it calls again.
   *
   * @param scanNanos the cost of ranking the remaining candidates without tiers
   * @return null if the ranking is complete, or more tiers are not worth their cost
   */
  @Nullable IntBuffer takeTier(float scanNanos);

  /** Returns whether no document outside the tiers taken can be among the first hits. */
  boolean isRankingComplete();
}
