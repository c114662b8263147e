package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.postings.FieldTerms;
import java.util.BitSet;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.automaton.ByteRunnable;
import org.jspecify.annotations.Nullable;

/**
 * Visits the terms that a deterministic automaton accepts. When the automaton rejects a prefix of a
 * term, the cursor skips to the next prefix that it does not reject.
 */
final class AutomatonCursor extends TermCursor {
  private static final int INITIAL_STATE = 0;
  private static final int REJECTED = -1;
  private static final int LABEL_COUNT = 1 << Byte.SIZE;

  /** A seek costs about as much as visiting this many terms. */
  private static final int MAX_TERMS_BEFORE_SEEK = 8;

  private final ByteRunnable automaton;

  /** No term between the last one visited and this is accepted. */
  private final BytesRefBuilder target = new BytesRefBuilder();

  /** The state after each prefix of the last term visited. */
  private int[] states = {INITIAL_STATE};

  /** The bytes that each state has a transition for, once they were needed. */
  private final BitSet[] labelsByState;

  private boolean isExhausted;

  AutomatonCursor(FieldTerms terms, ByteRunnable automaton) {
    super(terms);
    this.automaton = automaton;
    this.labelsByState = new BitSet[automaton.getSize()];
  }

  @Override
  public Step advance() {
    for (int i = 0; i < MAX_TERMS_PER_STEP / 2; i++) {
      BytesRef term = isExhausted ? null : moveToTarget();
      if (term == null) {
        return Step.END;
      }
      int length = runAutomaton(term);
      if (length < term.length) {
        isExhausted = !findNextPrefix(term, length);
      } else if (automaton.isAccept(states[length])) {
        return recordMatch(term);
      }
    }
    return Step.NO_MATCH_YET;
  }

  private @Nullable BytesRef moveToTarget() {
    for (int i = 0; i < MAX_TERMS_BEFORE_SEEK; i++) {
      BytesRef term = iterator.nextTerm();
      if (term == null || term.compareTo(target.get()) >= 0) {
        return term;
      }
    }
    return iterator.seekCeiling(target.get());
  }

  /** Fills {@link #states}, and returns the length of the longest prefix that is not rejected. */
  private int runAutomaton(BytesRef term) {
    for (int length = 0; length < term.length; length++) {
      int state = automaton.step(states[length], getByte(term, length));
      if (state == REJECTED) {
        return length;
      }
      states = ArrayUtil.grow(states, length + 2);
      states[length + 1] = state;
    }
    return term.length;
  }

  /** Sets the target past every term that shares the rejected prefix; returns false if none is. */
  private boolean findNextPrefix(BytesRef term, int rejectedIndex) {
    for (int index = rejectedIndex; index >= 0; index--) {
      int label = getAcceptedLabels(states[index]).nextSetBit(getByte(term, index) + 1);
      if (label >= 0) {
        target.copyBytes(term.bytes, term.offset, index);
        target.append((byte) label);
        return true;
      }
    }
    return false;
  }

  private BitSet getAcceptedLabels(int state) {
    if (labelsByState[state] == null) {
      BitSet labels = new BitSet(LABEL_COUNT);
      for (int label = 0; label < LABEL_COUNT; label++) {
        if (automaton.step(state, label) != REJECTED) {
          labels.set(label);
        }
      }
      labelsByState[state] = labels;
    }
    return labelsByState[state];
  }

  private static int getByte(BytesRef term, int index) {
    return Byte.toUnsignedInt(term.bytes[term.offset + index]);
  }
}
