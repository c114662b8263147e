package com.kavra.search.engine.search.pass;

import com.kavra.search.model.search.SearchRequest;

/** Counts the hits of one search over a snapshot, up to a limit. Not thread-safe. */
public final class HitCounter {
  private final long limit;
  private long count;
  private boolean isExact = true;

  /** Creates a counter that is exact up to {@code limit}, which is negative for no count. */
  public HitCounter(int limit) {
    this.limit = limit == SearchRequest.TRACK_ALL_HITS ? Long.MAX_VALUE - 1 : limit;
  }

  /** Returns how many more hits would put the count past the limit; 0 or less if it is past. */
  public long getRemainingCount() {
    return limit + 1 - count;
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
