package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.DocumentSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Which of the listed terms of a {@link ScoreScan} each position of its current chunk may have more
 * than once. A term has the index that the scan gave it. Not thread-safe.
 */
final class RepeatSets {
  /** At least the positions that repeat any term. */
  final long[] anyWords;

  /** Null for a term without such a set, which any document that has it may repeat. */
  private final @Nullable PositionFilter[] sets;

  private final long[][] termWords;
  private int exactMask;

  /**
   * Opens the subsets of the {@code termSets} of {@code termIds}, and borrows arrays until {@link
   * #releaseArrays}.
   */
  RepeatSets(Lead lead, int[] termIds, PositionFilter[] termSets, Scratch scratch) {
    sets = new PositionFilter[termIds.length];
    termWords = new long[termIds.length][];
    for (int term = 0; term < termIds.length; term++) {
      sets[term] = lead.openSubset(termIds[term], termSets[term], TermRelation.REPEATS);
      exactMask |= sets[term] != null && lead.hasExactSets() ? 1 << term : 0;
      termWords[term] = scratch.borrowLongs();
    }
    anyWords = scratch.borrowLongs();
  }

  void releaseArrays(Scratch scratch) {
    scratch.release(anyWords);
    for (int term = termWords.length - 1; term >= 0; term--) {
      scratch.release(termWords[term]);
    }
  }

  /**
   * Loads the positions from {@code start}, a multiple of 64, to {@code end - 1}.
   *
   * @param containingWords by term, at least the candidates among those positions that have it
   */
  void loadChunk(int start, int end, long[][] containingWords) {
    int wordCount = DocumentSet.countWords(end - start);
    Arrays.fill(anyWords, 0, wordCount, 0);
    for (int term = 0; term < sets.length; term++) {
      PositionFilter set = sets[term];
      long[] words = termWords[term];
      if (set != null) {
        set.fillWords(start, end, words);
      } else {
        System.arraycopy(containingWords[term], 0, words, 0, wordCount);
      }
      for (int i = 0; i < wordCount; i++) {
        anyWords[i] |= words[i];
      }
    }
  }

  /** Returns a bit for each term that the position at {@code bit} of {@code word} may repeat. */
  int findRepeatedTerms(int word, int bit) {
    int mask = 0;
    for (int term = 0; term < termWords.length; term++) {
      mask |= ((int) (termWords[term][word] >>> bit) & 1) << term;
    }
    return mask;
  }

  /** Returns whether a position certainly repeats {@code terms}, which were found for it. */
  boolean areExact(int terms) {
    return (terms & ~exactMask) == 0;
  }
}
