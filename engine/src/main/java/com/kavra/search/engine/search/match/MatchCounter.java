package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.Scratch;

/** Counts the matches of one leaf in steps, the cheapest ones first. Not thread-safe. */
public interface MatchCounter {
  boolean hasMore();

  /**
   * Counts about {@code targetCount} more matches, or those of one step, and returns their number.
   */
  int countMatches(long targetCount, Scratch scratch);

  /** Returns a counter of the matches of {@code matcher} in a leaf of {@code maxDocument}. */
  static MatchCounter create(Matcher matcher, int maxDocument) {
    MatchCounter listCounter = matcher.openListCounter(Matcher.ALL, maxDocument);
    return listCounter != null ? listCounter : new BlockCounter(matcher, maxDocument);
  }
}
