package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The decoded postings of a term that the rows omit. Immutable. */
final class RareTerm {
  private static final int MAX_OCCURRENCE_COUNT = 8192;

  /** For each occurrence, its document above its position. Ascending. */
  private final long[] occurrences;

  private final int documentCount;

  private RareTerm(long[] occurrences, int documentCount) {
    this.occurrences = occurrences;
    this.documentCount = documentCount;
  }

  /**
   * Returns the term of {@code postings}, or null if they are too long to decode for one search.
   */
  static @Nullable RareTerm decodePostings(TermPostings postings) {
    int occurrenceCount = postings.countOccurrences();
    if (occurrenceCount > MAX_OCCURRENCE_COUNT) {
      return null;
    }
    CurrentTask.reserveMemory((long) occurrenceCount * (Long.BYTES + Integer.BYTES));
    LongArrayList occurrences = new LongArrayList(occurrenceCount);
    postings.visitOccurrences(
        (document, position) -> occurrences.add(packOccurrence(document, position)));
    return new RareTerm(occurrences.toLongArray(), postings.getDocumentCount());
  }

  int getDocumentCount() {
    return documentCount;
  }

  Lead createLead() {
    int[] documents = new int[documentCount];
    int count = 0;
    for (long occurrence : occurrences) {
      int document = (int) (occurrence >>> Integer.SIZE);
      if (count == 0 || documents[count - 1] != document) {
        documents[count++] = document;
      }
    }
    return HeapLead.createUnindexed(documents, count);
  }

  /** Returns the index of the first occurrence in {@code document} or a later one. */
  int findFirstOccurrence(int document) {
    // No occurrence has the key before position 0, so repeated positions do not matter.
    return ~Arrays.binarySearch(occurrences, packOccurrence(document, 0) - 1);
  }

  int getPosition(int occurrenceIndex) {
    return (int) occurrences[occurrenceIndex];
  }

  int countOccurrences(int document) {
    int first = findFirstOccurrence(document);
    int end = first;
    while (end < occurrences.length && occurrences[end] >>> Integer.SIZE == document) {
      end++;
    }
    return end - first;
  }

  boolean occursAt(int document, int position) {
    return Arrays.binarySearch(occurrences, packOccurrence(document, position)) >= 0;
  }

  private static long packOccurrence(int document, int position) {
    return (long) document << Integer.SIZE | position;
  }
}
