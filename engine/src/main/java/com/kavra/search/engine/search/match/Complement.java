package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.Window;

/** The documents that another matcher does not match. */
public final class Complement extends Matcher {
  private final Matcher excluded;

  private Complement(Matcher excluded) {
    super(
        1 - excluded.getDensity(),
        excluded.getProbeNanos() + 1,
        excluded.getWordNanos() + BLOCK_BITMAP_NANOS / 4);
    this.excluded = excluded;
  }

  /** Returns the complement of {@code matcher}. */
  public static Matcher negate(Matcher matcher) {
    return matcher == NONE ? ALL : matcher == ALL ? NONE : new Complement(matcher);
  }

  @Override
  Matcher adaptToLead(float leadDensity) {
    Matcher adapted = excluded.adaptToLead(leadDensity);
    return adapted == excluded ? this : negate(adapted);
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    return excluded.remove(documents, count, scratch);
  }

  @Override
  void fillWords(Window window, long[] words, Scratch scratch) {
    excluded.fillWords(window, words, scratch);
    for (int i = 0, wordCount = window.getWordCount(); i < wordCount; i++) {
      words[i] = ~words[i];
    }
  }
}
