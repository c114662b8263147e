package com.kavra.search.engine.search.postings;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Visits the terms of a {@link TermPattern} in order, in bounded steps. Not thread-safe. */
public abstract class TermCursor {
  /** The terms that one step may reject. */
  private static final int MAX_TERMS_PER_STEP = 128;

  /** The outcome of a step. */
  enum Step {
    /** {@link #getTermsEnum} is positioned on a term of the pattern. */
    MATCH,
    NO_MATCH_YET,
    END
  }

  private final TermsEnum termsEnum;

  private TermCursor(TermsEnum termsEnum) {
    this.termsEnum = termsEnum;
  }

  abstract Step advance() throws IOException;

  final TermsEnum getTermsEnum() {
    return termsEnum;
  }

  static TermCursor visitAll(TermsEnum termsEnum) {
    return new TermCursor(termsEnum) {
      @Override
      Step advance() throws IOException {
        return termsEnum.next() == null ? Step.END : Step.MATCH;
      }
    };
  }

  static TermCursor seekEach(TermsEnum termsEnum, List<BytesRef> terms) {
    Iterator<BytesRef> remainingTerms = terms.iterator();
    return new TermCursor(termsEnum) {
      @Override
      Step advance() throws IOException {
        if (!remainingTerms.hasNext()) {
          return Step.END;
        }
        return termsEnum.seekExact(remainingTerms.next()) ? Step.MATCH : Step.NO_MATCH_YET;
      }
    };
  }

  /** Tests the terms from {@code first} on, for as long as {@code isInRange} holds. */
  static TermCursor scanFrom(
      TermsEnum termsEnum,
      BytesRef first,
      Predicate<BytesRef> isInRange,
      Predicate<BytesRef> isMatch) {
    return new TermCursor(termsEnum) {
      private boolean isPositioned;

      @Override
      Step advance() throws IOException {
        for (int i = 0; i < MAX_TERMS_PER_STEP; i++) {
          BytesRef term = isPositioned ? termsEnum.next() : seekFirst();
          if (term == null || !isInRange.test(term)) {
            return Step.END;
          }
          if (isMatch.test(term)) {
            return Step.MATCH;
          }
        }
        return Step.NO_MATCH_YET;
      }

      private @Nullable BytesRef seekFirst() throws IOException {
        isPositioned = true;
        return termsEnum.seekCeil(first) == TermsEnum.SeekStatus.END ? null : termsEnum.term();
      }
    };
  }
}
