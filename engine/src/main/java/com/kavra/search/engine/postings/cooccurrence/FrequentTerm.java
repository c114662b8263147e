package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermIterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/** A term that gets a number, and so is listed in the co-occurrence indexes of rarer ones. */
record FrequentTerm(BytesRef text, int documentCount) {
  /** A search probes the other terms with the documents of a rarer term in tens of microseconds. */
  private static final int MAX_INVERSE_DENSITY = 1 << 15;

  private static final int MIN_DOCUMENT_COUNT = 64;

  /** Bounds the heap of a {@link ForwardIndex}, and the pairs of terms in a mean document. */
  static final int MAX_POSTINGS_PER_DOCUMENT = 8;

  private static final Comparator<FrequentTerm> RAREST_FIRST =
      Comparator.comparingInt(FrequentTerm::documentCount).thenComparing(FrequentTerm::text);

  /** Returns the most frequent of {@code terms}, by number. */
  static List<FrequentTerm> selectTerms(
      FieldTerms terms, int maxDocument, Runnable cancellationCheck) {
    int minDocumentCount = Math.max(MIN_DOCUMENT_COUNT, maxDocument / MAX_INVERSE_DENSITY);
    List<FrequentTerm> candidates = new ArrayList<>();
    TermIterator iterator = terms.openIterator();
    for (BytesRef text = iterator.nextTerm(); text != null; text = iterator.nextTerm()) {
      cancellationCheck.run();
      int documentCount = iterator.openPostings().getDocumentCount();
      if (documentCount >= minDocumentCount) {
        candidates.add(new FrequentTerm(BytesRef.deepCopyOf(text), documentCount));
      }
    }
    candidates.sort(RAREST_FIRST.reversed());
    long remainingPostingCount = (long) maxDocument * MAX_POSTINGS_PER_DOCUMENT;
    int count = 0;
    for (FrequentTerm term : candidates) {
      remainingPostingCount -= term.documentCount;
      // An index has a directory entry for each earlier term, which must not outweigh its
      // documents.
      if (remainingPostingCount < 0
          || count > 4L * term.documentCount
          || count == Character.MAX_VALUE) {
        break;
      }
      count++;
    }
    return candidates.subList(0, count);
  }
}
