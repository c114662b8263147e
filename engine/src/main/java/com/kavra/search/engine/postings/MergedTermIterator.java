package com.kavra.search.engine.postings;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Visits each distinct term of several iterators once, in order. Not thread-safe. */
public final class MergedTermIterator {
  private final List<TermIterator> inputs;

  /** The current term of each input, or null once it is exhausted. */
  private final @Nullable BytesRef[] inputTerms;

  /** The first 8 bytes of each current term, which decide most comparisons. */
  private final long[] prefixes;

  /** The indexes of the inputs that are positioned on the current term, ascending. */
  private final int[] matchIndexes;

  private int matchCount;

  /** Merges {@code inputs}, which are positioned before their first terms. */
  public MergedTermIterator(List<TermIterator> inputs) {
    this.inputs = inputs;
    this.inputTerms = new BytesRef[inputs.size()];
    this.prefixes = new long[inputs.size()];
    this.matchIndexes = IntStream.range(0, inputs.size()).toArray();
    this.matchCount = inputs.size();
  }

  /** Moves to the next term, and returns it or null. */
  public @Nullable BytesRef nextTerm() {
    for (int i = 0; i < matchCount; i++) {
      setInputTerm(matchIndexes[i], inputs.get(matchIndexes[i]).nextTerm());
    }
    return findLowestTerm();
  }

  /** Moves to the first term that is at least {@code target}, and returns it or null. */
  @Nullable BytesRef seekCeiling(BytesRef target) {
    for (int index = 0; index < inputs.size(); index++) {
      setInputTerm(index, inputs.get(index).seekCeiling(target));
    }
    return findLowestTerm();
  }

  private void setInputTerm(int index, @Nullable BytesRef term) {
    inputTerms[index] = term;
    prefixes[index] = term == null ? 0 : readPrefix(term);
  }

  private @Nullable BytesRef findLowestTerm() {
    // Leaves share most of their terms, so a linear pass compares less often than a heap would.
    BytesRef lowest = null;
    matchCount = 0;
    for (int index = 0; index < inputTerms.length; index++) {
      BytesRef term = inputTerms[index];
      int order =
          term == null
              ? 1
              : lowest == null
                  ? -1
                  : compareTerms(term, prefixes[index], lowest, prefixes[matchIndexes[0]]);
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

  private static int compareTerms(
      BytesRef first, long firstPrefix, BytesRef second, long secondPrefix) {
    if (firstPrefix != secondPrefix) {
      return Long.compareUnsigned(firstPrefix, secondPrefix);
    }
    return Math.min(first.length, second.length) <= Long.BYTES
        ? first.length - second.length
        : first.compareTo(second);
  }

  /** Returns the first 8 bytes as a big-endian number, padded with zeros. */
  private static long readPrefix(BytesRef term) {
    int length = Math.min(term.length, Long.BYTES);
    if (length > 0 && term.offset + Long.BYTES <= term.bytes.length) {
      return (long) BitUtil.VH_BE_LONG.get(term.bytes, term.offset)
          & -1L << (Long.SIZE - length * Byte.SIZE);
    }
    long prefix = 0;
    for (int i = 0; i < length; i++) {
      prefix |= (term.bytes[term.offset + i] & 0xFFL) << (Long.SIZE - (i + 1) * Byte.SIZE);
    }
    return prefix;
  }
}
