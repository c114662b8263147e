package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.IntSequence;
import com.kavra.search.engine.postings.TermPostings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** The positions of one term of a phrase in a batch of documents. Not thread-safe. */
final class PhraseTerm {
  private static final int ABSENT = -1;

  private final int slot;
  private final TermPostings postings;
  private final IntSequence firstPositions;
  private final IntSequence laterStarts;
  private final IntSequence laterPositions;

  // By index in the batch.
  private int[] batchFirstPositions = new int[0];
  private int[] batchRepeatRanks = new int[0];

  PhraseTerm(int slot, TermPostings postings) {
    this.slot = slot;
    this.postings = postings;
    this.firstPositions = postings.getFirstPositions();
    this.laterStarts = postings.getLaterStarts();
    this.laterPositions = postings.getLaterPositions();
  }

  int getSlot() {
    return slot;
  }

  /** Starts a batch. Each kind of load has a loop of its own, so that its cache misses overlap. */
  void locateDocuments(int[] documents, int count, Scratch scratch) {
    batchFirstPositions = ArrayUtil.growNoCopy(batchFirstPositions, count);
    batchRepeatRanks = ArrayUtil.growNoCopy(batchRepeatRanks, count);
    int[] batchIndexes = scratch.borrowInts();
    int[] values = scratch.borrowInts();
    int memberCount =
        postings.getDocuments().findRanks(documents, count, batchIndexes, values, scratch);
    firstPositions.gather(values, memberCount, values);
    scatter(values, batchIndexes, memberCount, batchFirstPositions, count);
    memberCount =
        postings.getRepeatingDocuments().findRanks(documents, count, batchIndexes, values, scratch);
    scatter(values, batchIndexes, memberCount, batchRepeatRanks, count);
    scratch.release(values);
    scratch.release(batchIndexes);
  }

  /** Returns the lowest position in a document that has the term. */
  int getFirstPosition(int batchIndex) {
    return batchFirstPositions[batchIndex];
  }

  boolean isRepeated(int batchIndex) {
    return batchRepeatRanks[batchIndex] != ABSENT;
  }

  /** Appends the positions in a document, which are none if it lacks the term. */
  void appendPositions(int batchIndex, IntArrayList positions) {
    if (batchFirstPositions[batchIndex] != ABSENT) {
      positions.add(batchFirstPositions[batchIndex]);
    }
    if (isRepeated(batchIndex)) {
      int rank = batchRepeatRanks[batchIndex];
      for (int i = laterStarts.get(rank), end = laterStarts.get(rank + 1); i < end; i++) {
        positions.add(laterPositions.get(i));
      }
    }
  }

  private static void scatter(
      int[] values, int[] indexes, int valueCount, int[] target, int targetLength) {
    Arrays.fill(target, 0, targetLength, ABSENT);
    for (int i = 0; i < valueCount; i++) {
      target[indexes[i]] = values[i];
    }
  }
}
