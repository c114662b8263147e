package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermIterator;
import com.kavra.search.engine.postings.TermPostings;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** Visits the terms of a {@link TermPattern} in bounded steps. Not thread-safe. */
public abstract class TermCursor {
  /** The terms that one step may reject. */
  static final int MAX_TERMS_PER_STEP = 128;

  /** The outcome of a step. */
  public enum Step {
    /** The cursor is positioned on a term of the pattern. */
    MATCH,
    NO_MATCH_YET,
    END
  }

  final TermIterator iterator;
  private BytesRef matchedTerm = new BytesRef();

  TermCursor(FieldTerms terms) {
    this(terms.openIterator());
  }

  TermCursor(TermIterator iterator) {
    this.iterator = iterator;
  }

  /** Moves towards the next term of the pattern. */
  public abstract Step advance();

  /** Returns the term that the last step matched. It is valid until the next step. */
  public final BytesRef getTerm() {
    return matchedTerm;
  }

  final Step recordMatch(BytesRef term) {
    matchedTerm = term;
    return Step.MATCH;
  }

  /** Returns the postings of the term that the last step matched. */
  public final TermPostings openPostings() {
    return iterator.openPostings();
  }

  static TermCursor seekEach(FieldTerms terms, List<BytesRef> sortedTerms) {
    Iterator<BytesRef> remainingTerms = sortedTerms.iterator();
    return new TermCursor(terms) {
      @Override
      public Step advance() {
        if (!remainingTerms.hasNext()) {
          return Step.END;
        }
        BytesRef term = remainingTerms.next();
        return iterator.seekExact(term) ? recordMatch(term) : Step.NO_MATCH_YET;
      }
    };
  }

  /** Tests the terms that start with {@code prefix}. */
  static TermCursor scanPrefix(FieldTerms terms, BytesRef prefix, Predicate<BytesRef> isMatch) {
    return scanFrom(terms, prefix, term -> StringHelper.startsWith(term, prefix), isMatch);
  }

  /** Tests the terms from {@code first} on, for as long as {@code isInRange} holds. */
  static TermCursor scanFrom(
      FieldTerms terms,
      BytesRef first,
      Predicate<BytesRef> isInRange,
      Predicate<BytesRef> isMatch) {
    return new TermCursor(terms) {
      private boolean isPositioned;

      @Override
      public Step advance() {
        for (int i = 0; i < MAX_TERMS_PER_STEP; i++) {
          BytesRef term = isPositioned ? iterator.nextTerm() : iterator.seekCeiling(first);
          isPositioned = true;
          if (term == null || !isInRange.test(term)) {
            return Step.END;
          }
          if (isMatch.test(term)) {
            return recordMatch(term);
          }
        }
        return Step.NO_MATCH_YET;
      }
    };
  }
}
