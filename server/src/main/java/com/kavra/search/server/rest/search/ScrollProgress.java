package com.kavra.search.server.rest.search;

import com.kavra.search.model.search.PointInTimeReference;
import java.time.Duration;

/**
 * What {@link ScrollPager} needs to complete a scroll that has no point in time.
 *
 * @param returnedHitCount the hits of the earlier pages
 * @param keepAliveMillis that of each point in time of the scroll
 */
record ScrollProgress(long returnedHitCount, long keepAliveMillis) {
  /** A client may name a short keep-alive, since its scroll never expires. */
  private static final Duration MIN_KEEP_ALIVE = Duration.ofMinutes(1);

  ScrollProgress {
    keepAliveMillis =
        Math.clamp(
            keepAliveMillis,
            MIN_KEEP_ALIVE.toMillis(),
            PointInTimeReference.MAX_LIFETIME.toMillis());
  }

  ScrollProgress addHits(int hitCount) {
    return new ScrollProgress(returnedHitCount + hitCount, keepAliveMillis);
  }
}
