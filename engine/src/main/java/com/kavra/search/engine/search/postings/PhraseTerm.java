package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.file.IntSequence;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** The positions of one term of a phrase in a batch of documents. Not thread-safe. */
final class PhraseTerm {
  /** The position in a document that lacks the term. */
  static final int ABSENT = -1;

  /** The memory that a term holds for each document of its largest batch. */
  static final long BYTES_PER_DOCUMENT = 3L * Integer.BYTES;

  private final int slot;
  private final TermPostings postings;
  private @Nullable IntSequence firstPositions;
  private @Nullable IntSequence laterPositions;

  // By index in the batch.
  private int[] batchFirstPositions = new int[0];
  private int[] batchLaterStarts = new int[0];
  private int[] batchLaterEnds = new int[0];

  PhraseTerm(int slot, TermPostings postings) {
    this.slot = slot;
    this.postings = postings;
  }

  int getSlot() {
    return slot;
  }

  /** Starts a batch. Each kind of load has a loop of its own, so that its cache misses overlap. */
  void locateDocuments(int[] documents, int count, Scratch scratch) {
    firstPositions = firstPositions != null ? firstPositions : postings.getFirstPositions();
    int[] batchIndexes = scratch.borrowInts();
    int[] ranks = scratch.borrowInts();
    int[] values = scratch.borrowInts();
    int memberCount =
        postings.getDocuments().findRanks(documents, count, batchIndexes, ranks, scratch);
    firstPositions.gather(ranks, memberCount, values, scratch);
    batchFirstPositions = scatter(values, batchIndexes, memberCount, batchFirstPositions, count);
    memberCount =
        postings.getRepeatingDocuments().findRanks(documents, count, batchIndexes, ranks, scratch);
    postings.getLaterStarts().gather(ranks, memberCount, values, scratch);
    batchLaterStarts = scatter(values, batchIndexes, memberCount, batchLaterStarts, count);
    for (int i = 0; i < memberCount; i++) {
      ranks[i]++;
    }
    postings.getLaterStarts().gather(ranks, memberCount, values, scratch);
    batchLaterEnds = scatter(values, batchIndexes, memberCount, batchLaterEnds, count);
    scratch.release(values);
    scratch.release(ranks);
    scratch.release(batchIndexes);
  }

  /** Returns the lowest position in a document, or {@link #ABSENT}. */
  int getFirstPosition(int batchIndex) {
    return batchFirstPositions[batchIndex];
  }

  boolean isRepeated(int batchIndex) {
    return batchLaterStarts[batchIndex] != ABSENT;
  }

  /** Appends the positions in a document, which are none if it lacks the term. */
  void appendPositions(int batchIndex, IntArrayList positions) {
    if (batchFirstPositions[batchIndex] != ABSENT) {
      positions.add(batchFirstPositions[batchIndex]);
    }
    if (isRepeated(batchIndex)) {
      laterPositions = laterPositions != null ? laterPositions : postings.getLaterPositions();
      int offset = positions.size();
      int count = batchLaterEnds[batchIndex] - batchLaterStarts[batchIndex];
      if (positions.elements().length < offset + count) {
        positions.ensureCapacity(ArrayUtil.oversize(offset + count, Integer.BYTES));
      }
      positions.size(offset + count);
      laterPositions.copyTo(batchLaterStarts[batchIndex], positions.elements(), offset, count);
    }
  }

  private static int[] scatter(
      int[] values, int[] indexes, int valueCount, int[] oldTarget, int targetLength) {
    int[] target = ArrayUtil.growNoCopy(oldTarget, targetLength);
    Arrays.fill(target, 0, targetLength, ABSENT);
    for (int i = 0; i < valueCount; i++) {
      target[indexes[i]] = values[i];
    }
    return target;
  }
}
