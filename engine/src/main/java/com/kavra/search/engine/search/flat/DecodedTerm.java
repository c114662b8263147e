package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.postings.TermFrequencies;
import java.util.Arrays;

/**
 * The documents of a term in one leaf, on the heap. Immutable.
 *
 * @param documents ascending
 * @param repeatingDocuments those that have the term more than once, ascending
 * @param laterStarts for each of those and one more, the number of repeats in the earlier ones
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record DecodedTerm(int[] documents, int[] repeatingDocuments, int[] laterStarts) {
  static DecodedTerm decodePostings(TermFrequencies postings) {
    int repeatingCount = postings.getRepeatingCount();
    DecodedTerm term =
        new DecodedTerm(
            new int[postings.getDocumentCount()],
            new int[repeatingCount],
            new int[repeatingCount + 1]);
    postings.getDocuments().copyMembers(0, term.documents, 0, term.documents.length);
    if (repeatingCount > 0) {
      postings.getRepeatingDocuments().copyMembers(0, term.repeatingDocuments, 0, repeatingCount);
      postings.getLaterStarts().copyTo(0, term.laterStarts, 0, repeatingCount + 1);
    }
    return term;
  }

  /** Returns the frequency in the element of {@link #repeatingDocuments} at {@code index}. */
  int getRepeatedFrequency(int index) {
    return 1 + laterStarts[index + 1] - laterStarts[index];
  }

  int countOccurrences(int document) {
    if (Arrays.binarySearch(documents, document) < 0) {
      return 0;
    }
    int index = Arrays.binarySearch(repeatingDocuments, document);
    return index < 0 ? 1 : getRepeatedFrequency(index);
  }

  long getMemoryBytes() {
    return (documents.length + 2L * laterStarts.length) * Integer.BYTES;
  }
}
