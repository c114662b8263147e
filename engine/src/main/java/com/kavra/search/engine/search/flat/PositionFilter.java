package com.kavra.search.engine.search.flat;

/** Some positions of a {@link Lead}. Not thread-safe. */
interface PositionFilter {
  int getSize();

  /** Returns about the time that {@link #fillWords} takes for all positions. */
  float estimateReadNanos();

  /**
   * Writes to {@code words} the bitmap of the positions from {@code start}, a multiple of 64, to
   * {@code end - 1}. Later bits of the last word are arbitrary.
   */
  void fillWords(int start, int end, long[] words);
}
