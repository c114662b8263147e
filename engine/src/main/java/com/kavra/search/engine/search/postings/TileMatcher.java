package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.postings.set.DocumentSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * Runs the nondeterministic Levenshtein automaton of a fuzzy text on all terms of a {@link
 * TermTile} at once, with one bit for each term.
 *
 * <p>A state is a position in the term, a number of edits, and a <em>shift</em>: the position in
 * the text minus that in the term. The lengths fix the final shift, which leaves at most five
 * states at each position. Immutable.
 */
final class TileMatcher {
  private static final int MAX_EDITS = 2;
  private static final int STATES_PER_POSITION = (MAX_EDITS + 1) * (MAX_EDITS + 1);

  /** A transposition reads the states of two positions earlier. */
  private static final int RETAINED_POSITION_COUNT = 3;

  private static final long[] NO_TERMS = new long[TermTile.MAX_WORD_COUNT];

  /** The terms in each state. Used within one call of {@link #findCandidates}. */
  private static final ThreadLocal<long[][]> STATES =
      ThreadLocal.withInitial(
          () -> new long[RETAINED_POSITION_COUNT * STATES_PER_POSITION][TermTile.MAX_WORD_COUNT]);

  private final int[] text;
  private final int maxEdits;
  private final int prefixLength;
  private final boolean transpositions;

  TileMatcher(TermPattern.Fuzzy pattern) {
    text = pattern.text().codePoints().toArray();
    maxEdits = pattern.maxEdits();
    prefixLength = Math.min(pattern.prefixLength(), text.length);
    transpositions = pattern.transpositions();
  }

  /** Returns whether the length of the terms of {@code tile} allows a match. */
  boolean mayMatch(TermTile tile) {
    return Math.abs(tile.getTermLength() - text.length) <= maxEdits;
  }

  /** Adds the addresses of at least the terms of {@code tile} that match to {@code addresses}. */
  void findCandidates(TermTile tile, LongList addresses) {
    int termCount = tile.getTermCount();
    int wordCount = DocumentSet.countWords(termCount);
    long[] candidates = new Run(tile, wordCount).computeCandidates();
    for (int word = 0; word < wordCount; word++) {
      for (long bits = candidates[word]; bits != 0; bits &= bits - 1) {
        int termIndex = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        if (termIndex < termCount) {
          addresses.add(tile.getAddress(termIndex));
        }
      }
    }
  }

  /** The evaluation of one tile. Its loops over words are of a form that the JIT vectorizes. */
  private final class Run {
    private final long[][] states = STATES.get();
    private final TermTile tile;
    private final int wordCount;

    Run(TermTile tile, int wordCount) {
      this.tile = tile;
      this.wordCount = wordCount;
    }

    long[] computeCandidates() {
      long[] candidates = new long[wordCount];
      for (int position = 0; position <= tile.getPositionCount(); position++) {
        for (int edits = 0; edits <= maxEdits; edits++) {
          for (int shift = -edits; shift <= edits; shift++) {
            long[] state = getState(position, edits, shift);
            if (state != NO_TERMS) {
              computeState(position, edits, shift, state);
              if (position == tile.getPositionCount()) {
                addIntersection(state, state, state, candidates);
              }
            }
          }
        }
      }
      return candidates;
    }

    private void computeState(int position, int edits, int shift, long[] target) {
      if (position == 0 && edits == 0) {
        Arrays.fill(target, 0, wordCount, -1L);
        return;
      }
      int textPosition = position + shift;
      combineTransitions(
          getState(position - 1, edits, shift),
          getEqualTerms(position - 1, textPosition - 1),
          getState(position - 1, edits - 1, shift),
          getState(position - 1, edits - 1, shift + 1),
          getState(position, edits - 1, shift - 1),
          target);
      long[] beforeTransposition = getState(position - 2, edits - 1, shift);
      if (transpositions && beforeTransposition != NO_TERMS) {
        addIntersection(
            beforeTransposition,
            getEqualTerms(position - 1, textPosition - 2),
            getEqualTerms(position - 2, textPosition - 1),
            target);
      }
    }

    /** Returns the bitmap of a state, or {@link #NO_TERMS} if no match passes through it. */
    private long[] getState(int position, int edits, int shift) {
      int finalShift = text.length - tile.getTermLength();
      boolean isPossible =
          Math.abs(shift) <= edits
              && Math.abs(finalShift - shift) <= maxEdits - edits
              && Math.min(position, position + shift) >= (edits == 0 ? 0 : prefixLength)
              && position + shift <= text.length;
      return isPossible
          ? states[
              position % RETAINED_POSITION_COUNT * STATES_PER_POSITION
                  + edits * (edits + 1)
                  + shift]
          : NO_TERMS;
    }

    private long[] getEqualTerms(int position, int textPosition) {
      return position < 0 || textPosition < 0
          ? NO_TERMS
          : tile.getBitmap(position, text[textPosition]);
    }

    private void combineTransitions(
        long[] unedited,
        long[] equal,
        long[] substituted,
        long[] inserted,
        long[] deleted,
        long[] target) {
      for (int i = 0; i < wordCount; i++) {
        target[i] = (unedited[i] & equal[i]) | substituted[i] | inserted[i] | deleted[i];
      }
    }

    private void addIntersection(long[] first, long[] second, long[] third, long[] target) {
      for (int i = 0; i < wordCount; i++) {
        target[i] |= first[i] & second[i] & third[i];
      }
    }
  }
}
