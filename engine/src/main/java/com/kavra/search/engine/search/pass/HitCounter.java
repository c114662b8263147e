package com.kavra.search.engine.search.pass;

import com.kavra.search.model.search.SearchRequest;

/** Counts the hits of one search over a snapshot, up to a limit. Not thread-safe. */
public final class HitCounter {
  /** With this multiple of the limit on one shard, hardly another has less than its even share. */
  private static final int ABUNDANCE_FACTOR = 2;

  private long limit;
  private final int sufficientCount;
  private long count;
  private boolean isExact = true;

  /** Creates a counter that is exact up to {@code limit}, which is negative for no count. */
  public HitCounter(int limit) {
    this(limit, /* sufficientCount= */ Integer.MAX_VALUE);
  }

  /**
   * Creates a counter that may stop at {@code sufficientCount} if the hits far exceed {@code
   * limit}.
   */
  public HitCounter(int limit, int sufficientCount) {
    this.sufficientCount = sufficientCount;
    this.limit = limit == SearchRequest.TRACK_ALL_HITS ? Long.MAX_VALUE - 1 : limit;
  }

  /** Returns how many more hits would put the count past the limit; 0 or less if it is past. */
  public long getRemainingCount() {
    return limit + 1 - count;
  }

  /**
   * Like {@link #getRemainingCount}, if about {@code expectedCount} more hits are still to be
   * added.
   */
  public long getRemainingCount(float expectedCount) {
    boolean isAbundant = (float) count + expectedCount >= (float) ABUNDANCE_FACTOR * (float) limit;
    return isAbundant && sufficientCount <= limit ? sufficientCount - count : getRemainingCount();
  }

  /** Ends the count, after {@link #getRemainingCount(float)} more hits. */
  public void stopCounting() {
    isExact = false;
    limit = Math.min(limit, count - 1);
  }

  public void addHits(int hitCount) {
    count += hitCount;
  }

  /** Returns whether the count is past the limit, in which case the caller counts no more hits. */
  public boolean skipIfPastLimit() {
    isExact &= count <= limit;
    return count > limit;
  }

  /** Records that some hits may have been left uncounted. */
  public void markInexact() {
    isExact = false;
  }

  public long getCount() {
    return count;
  }

  public boolean isExact() {
    return isExact;
  }
}
