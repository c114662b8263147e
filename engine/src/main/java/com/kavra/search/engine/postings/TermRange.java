package com.kavra.search.engine.postings;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive terms of a merge's inputs, which one thread encodes.
 *
 * @param firstTerm a lower bound of the terms, inclusive
 * @param occurrenceCount the sum of their {@link TermIterator#countOccurrences}
 * @param maxTermOccurrenceCount the most that one term adds to that sum
 */
record TermRange(
    BytesRef firstTerm, long termCount, long occurrenceCount, long maxTermOccurrenceCount) {
  /** Every term, with unknown counts. */
  static final TermRange ALL = new TermRange(new BytesRef(), Long.MAX_VALUE, 0, 0);

  /** A document, a position, a copy of each for the sort, and a saturation. */
  private static final int DECODED_BYTES_PER_OCCURRENCE = 20;

  private static final int ENCODED_BYTES_PER_OCCURRENCE = 4;

  /** A term takes as much time and heap as this many occurrences. */
  private static final int OCCURRENCES_PER_TERM = 16;

  /** Divides the terms of {@code inputs} into ranges of at least {@code minOccurrenceCount}. */
  static Iterator<TermRange> divideTerms(
      List<TermIterator> inputs, long minOccurrenceCount, Runnable cancellationCheck) {
    MergedTermIterator merged = new MergedTermIterator(inputs);
    return new AbstractIterator<>() {
      private @Nullable BytesRef nextTerm = merged.nextTerm();

      @Override
      protected @Nullable TermRange computeNext() {
        if (nextTerm == null) {
          return endOfData();
        }
        BytesRef first = BytesRef.deepCopyOf(nextTerm);
        long count = 0;
        long sum = 0;
        long maximum = 0;
        do {
          cancellationCheck.run();
          long occurrences = 0;
          for (int match = 0; match < merged.getMatchCount(); match++) {
            occurrences += inputs.get(merged.getInputIndex(match)).countOccurrences();
          }
          count++;
          sum += occurrences;
          maximum = Math.max(maximum, occurrences);
          nextTerm = merged.nextTerm();
        } while (nextTerm != null && sum + count * OCCURRENCES_PER_TERM < minOccurrenceCount);
        return new TermRange(first, count, sum, maximum);
      }
    };
  }

  /** Returns the heap for decoding one term at a time, and for the encoded form of all. */
  long estimateHeapBytes() {
    return maxTermOccurrenceCount * DECODED_BYTES_PER_OCCURRENCE
        + (occurrenceCount + termCount * OCCURRENCES_PER_TERM) * ENCODED_BYTES_PER_OCCURRENCE;
  }
}
