package com.kavra.search.engine.search.highlight;

import com.kavra.search.scheduler.CurrentTask;
import java.text.BreakIterator;
import java.util.BitSet;

/**
 * The sentence or word boundaries of one text, found in one forward scan. A {@link BreakIterator}
 * that is asked for an offset can scan from the start of the text each time. Not thread-safe.
 */
final class TextBoundaries {
  private final BreakIterator iterator;
  private final int textLength;
  private final BitSet boundaries = new BitSet();

  TextBoundaries(BreakIterator iterator, String text) {
    this.iterator = iterator;
    textLength = text.length();
    iterator.setText(text);
    boundaries.set(iterator.first());
  }

  /** Returns the last boundary at or before {@code offset}. */
  int findPreceding(int offset) {
    if (offset >= textLength) {
      return textLength;
    }
    scanPast(offset);
    return boundaries.previousSetBit(offset);
  }

  /** Returns the first boundary after {@code offset}, or the end of the text. */
  int findFollowing(int offset) {
    if (offset >= textLength) {
      return textLength;
    }
    scanPast(offset);
    return boundaries.nextSetBit(offset + 1);
  }

  private void scanPast(int offset) {
    while (boundaries.length() - 1 <= offset) {
      CurrentTask.pollPreemption();
      int next = iterator.next();
      boundaries.set(next == BreakIterator.DONE ? textLength : next);
    }
  }
}
