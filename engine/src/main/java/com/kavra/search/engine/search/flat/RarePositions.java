package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The positions of a {@link RareTerm}, which only a phrase needs. Immutable. */
final class RarePositions {
  /** For each occurrence, its document above its position. Ascending. */
  private final long[] occurrences;

  RarePositions(TermPostings postings) {
    CurrentTask.reserveMemory((long) postings.countOccurrences() * Long.BYTES);
    LongArrayList list = new LongArrayList(postings.countOccurrences());
    postings.visitOccurrences((document, position) -> list.add(packOccurrence(document, position)));
    occurrences = list.toLongArray();
  }

  /** Returns the index of the first occurrence in {@code document} or a later one. */
  int findFirstOccurrence(int document) {
    // No occurrence has the key before position 0, so repeated positions do not matter.
    return ~Arrays.binarySearch(occurrences, packOccurrence(document, 0) - 1);
  }

  int getPosition(int occurrenceIndex) {
    return (int) occurrences[occurrenceIndex];
  }

  boolean occursAt(int document, int position) {
    return Arrays.binarySearch(occurrences, packOccurrence(document, position)) >= 0;
  }

  private static long packOccurrence(int document, int position) {
    return (long) document << Integer.SIZE | position;
  }
}
