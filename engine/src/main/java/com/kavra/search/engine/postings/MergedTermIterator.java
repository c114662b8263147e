package com.kavra.search.engine.postings;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Visits each distinct term of several iterators once, in order. Not thread-safe. */
public final class MergedTermIterator {
  private final List<TermIterator> inputs;

  /** The current term of each input, or null once it is exhausted. */
  private final @Nullable BytesRef[] inputTerms;

  /** The indexes of the inputs that are positioned on the current term, ascending. */
  private final int[] matchIndexes;

  private int matchCount;

  /** Merges {@code inputs}, which are positioned before their first terms. */
  public MergedTermIterator(List<TermIterator> inputs) {
    this.inputs = inputs;
    this.inputTerms = new BytesRef[inputs.size()];
    this.matchIndexes = IntStream.range(0, inputs.size()).toArray();
    this.matchCount = inputs.size();
  }

  /** Moves to the next term, and returns it or null. */
  public @Nullable BytesRef nextTerm() {
    for (int i = 0; i < matchCount; i++) {
      inputTerms[matchIndexes[i]] = inputs.get(matchIndexes[i]).nextTerm();
    }
    // Leaves share most of their terms, so a linear pass compares less often than a heap would.
    BytesRef lowest = null;
    matchCount = 0;
    for (int index = 0; index < inputTerms.length; index++) {
      BytesRef term = inputTerms[index];
      int order = term == null ? 1 : lowest == null ? -1 : term.compareTo(lowest);
      if (order < 0) {
        lowest = term;
        matchCount = 0;
      }
      if (order <= 0) {
        matchIndexes[matchCount++] = index;
      }
    }
    return lowest;
  }

  /** Returns the number of inputs that have the current term. */
  public int getMatchCount() {
    return matchCount;
  }

  /** Returns the index of an input that has the current term; it ascends with {@code match}. */
  public int getInputIndex(int match) {
    return matchIndexes[match];
  }
}
