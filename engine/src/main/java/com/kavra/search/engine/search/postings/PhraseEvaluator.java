package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes the frequency of a phrase in documents, from the positions of its terms. Not
 * thread-safe.
 */
final class PhraseEvaluator {
  /** The cost of reading one term's positions in one document. */
  private static final float POSITIONS_NANOS = 15;

  private final PostingsKey.Phrase phrase;
  private final List<PhraseTerm> terms = new ArrayList<>();
  private final PhraseOccurrences occurrences;

  /** Whether the phrase has no slop, and one term in each slot. */
  private final boolean isExact;

  private int maxBatchSize;
  private long reservedBytes;
  private long readPositionCount;

  /**
   * Creates an evaluator; {@code slots} has the postings of the terms that may occupy each slot.
   */
  PhraseEvaluator(PostingsKey.Phrase phrase, List<List<TermPostings>> slots) {
    this.phrase = phrase;
    for (int slot = 0; slot < slots.size(); slot++) {
      for (TermPostings postings : slots.get(slot)) {
        terms.add(new PhraseTerm(slot, postings));
      }
    }
    this.occurrences = new PhraseOccurrences(phrase.slots(), phrase.slop());
    this.isExact = phrase.slop() == 0 && terms.size() == slots.size();
  }

  /** Returns the cost of evaluating one document. */
  float getDocumentNanos() {
    return POSITIONS_NANOS * (float) terms.size();
  }

  /** Sets {@code frequencies[i]} to the frequency in {@code documents[i]}, which may be 0. */
  void computeFrequencies(int[] documents, int count, float[] frequencies, Scratch scratch) {
    var _ = computeFirstFrequencies(documents, count, frequencies, Long.MAX_VALUE, scratch);
  }

  /**
   * Like {@link #computeFrequencies}, but stops once {@link #getReadPositionCount} has reached
   * {@code positionLimit}. Returns the number of evaluated documents.
   */
  int computeFirstFrequencies(
      int[] documents, int count, float[] frequencies, long positionLimit, Scratch scratch) {
    if (count > maxBatchSize) {
      reserveMemory((count - maxBatchSize) * PhraseTerm.BYTES_PER_DOCUMENT * terms.size());
      maxBatchSize = count;
    }
    for (PhraseTerm term : terms) {
      term.locateDocuments(documents, count, scratch);
    }
    int evaluatedCount = 0;
    for (; evaluatedCount < count && readPositionCount < positionLimit; evaluatedCount++) {
      frequencies[evaluatedCount] = computeFrequency(evaluatedCount);
    }
    return evaluatedCount;
  }

  /** Returns the total length of the position lists that have been compared. */
  long getReadPositionCount() {
    return readPositionCount;
  }

  void releaseMemory() {
    CurrentTask.releaseMemory(reservedBytes);
  }

  private float computeFrequency(int batchIndex) {
    if (isExact) {
      // Most documents have each term once, and then the phrase occurs once or not at all.
      int firstStart = getFirstStart(terms.getFirst(), batchIndex);
      int difference = 0;
      boolean hasRepeats = false;
      for (int i = 0; i < terms.size(); i++) {
        PhraseTerm term = terms.get(i);
        if (term.getFirstPosition(batchIndex) == PhraseTerm.ABSENT) {
          return 0;
        }
        difference |= getFirstStart(term, batchIndex) ^ firstStart;
        hasRepeats |= term.isRepeated(batchIndex);
      }
      if (!hasRepeats) {
        return difference == 0 ? 1 : 0;
      }
    }
    for (int slot = 0; slot < phrase.slots().size(); slot++) {
      occurrences.clearPositions(slot);
    }
    for (PhraseTerm term : terms) {
      IntArrayList positions = occurrences.getPositions(term.getSlot());
      boolean needsSorting = !positions.isEmpty();
      int capacity = positions.elements().length;
      term.appendPositions(batchIndex, positions);
      reservePositions(positions.elements().length - capacity);
      readPositionCount += positions.size();
      if (needsSorting) {
        positions.sort(null);
      }
    }
    return occurrences.computeFrequency(null);
  }

  /** A phrase that repeats a term holds the positions of that term once for each slot. */
  private void reservePositions(int positionCount) {
    CurrentTask.pollPreemption();
    if (positionCount > 0) {
      reserveMemory((long) positionCount * Integer.BYTES);
    }
  }

  private void reserveMemory(long byteCount) {
    CurrentTask.reserveMemory(byteCount);
    reservedBytes += byteCount;
  }

  private int getFirstStart(PhraseTerm term, int batchIndex) {
    return term.getFirstPosition(batchIndex) - phrase.slots().get(term.getSlot()).position();
  }
}
