package com.kavra.search.engine.search.flat;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.DocumentSet;
import java.util.Arrays;

/**
 * The positions of a {@link Lead} that have every term that its clause requires, as far as the
 * lead's sets tell. It reads them as one bitmap for each <em>chunk</em> of positions. Not
 * thread-safe.
 */
final class PositionScan {
  /** The cost of evaluating a document that a set would have excluded. */
  static final float CANDIDATE_NANOS = 35;

  private static final int MIN_CHUNK_SIZE = 2048;
  private static final int MAX_CHUNK_SIZE = Scratch.BATCH_SIZE * Long.SIZE;

  /** A chunk has about this many members of the smallest set. */
  private static final int CHUNK_MEMBER_COUNT = 128;

  final Lead lead;

  /** From the smallest. */
  private final PositionFilter[] sets;

  private int setCount;
  private boolean isExact;

  private PositionScan(Lead lead, int maxSetCount) {
    this.lead = lead;
    this.sets = new PositionFilter[maxSetCount];
  }

  /** Returns the scan of the matches of {@code clause} among the documents of a lead. */
  static PositionScan open(LeafClause clause, int leadRank, Lead lead, Scratch scratch) {
    PositionScan scan = new PositionScan(lead, clause.getPresentCount());
    scan.isExact = clause.clause.minimumCount() == 1;
    if (!scan.isExact && clause.requiresLaterTerms(leadRank)) {
      scan.isExact = lead.hasExactSets() && !clause.clause.isPhrase();
      for (int rank = leadRank + 1; rank < clause.getPresentCount() && !scan.isEmpty(); rank++) {
        scan.addTerm(clause.getTermId(rank), clause.getRelation(leadRank, rank), scratch);
      }
    }
    return scan;
  }

  boolean isEmpty() {
    return lead.size == 0 || (setCount > 0 && sets[0].getSize() == 0);
  }

  /** Returns whether all positions that were loaded so far match the clause. */
  boolean isExact() {
    return isExact;
  }

  /** Returns the number of positions if the sets were independent. */
  float estimateCount() {
    float count = (float) lead.size;
    for (int i = 0; i < setCount; i++) {
      count *= (float) sets[i].getSize() / (float) lead.size;
    }
    return count;
  }

  /** Returns about the time that loading all chunks and evaluating their positions takes. */
  float estimateNanos() {
    float count = (float) lead.size;
    float nanos = count / Long.SIZE;
    for (int i = 0; i < setCount && sets[i].estimateReadNanos() < count * CANDIDATE_NANOS; i++) {
      nanos += sets[i].estimateReadNanos();
      count *= (float) sets[i].getSize() / (float) lead.size;
    }
    return nanos + count * CANDIDATE_NANOS;
  }

  /** Returns a power of two, whose bitmap fits an array of {@link Scratch}. */
  int chooseChunkSize() {
    long memberCount = Math.max(1, setCount == 0 ? lead.size : sets[0].getSize());
    long size = (long) CHUNK_MEMBER_COUNT * lead.size / memberCount;
    return Math.clamp(2 * Long.highestOneBit(size), MIN_CHUNK_SIZE, MAX_CHUNK_SIZE);
  }

  /**
   * Writes to {@code words} the bitmap of the positions from {@code start}, a multiple of 64, to
   * {@code end - 1}, and returns whether it has any.
   */
  boolean loadChunk(int start, int end, long[] words, Scratch scratch) {
    int wordCount = DocumentSet.countWords(end - start);
    if (setCount == 0) {
      Arrays.fill(words, 0, wordCount, -1L);
    } else {
      sets[0].fillWords(start, end, words);
    }
    words[wordCount - 1] &= -1L >>> -end;
    int count = DocumentSet.countBits(words, wordCount);
    long[] setWords = scratch.borrowLongs();
    float chunkShare = (float) (end - start) / (float) lead.size;
    for (int set = 1; set < setCount && count > 0; set++) {
      if (sets[set].estimateReadNanos() * chunkShare > (float) count * CANDIDATE_NANOS) {
        isExact = false;
        continue;
      }
      sets[set].fillWords(start, end, setWords);
      for (int i = 0; i < wordCount; i++) {
        words[i] &= setWords[i];
      }
      count = DocumentSet.countBits(words, wordCount);
    }
    scratch.release(setWords);
    return count > 0;
  }

  /** Passes all positions to {@code batch}. Returns false if the batch has asked to stop. */
  boolean listPositions(CandidateBatch batch, Scratch scratch) {
    long[] words = scratch.borrowLongs();
    boolean continues = true;
    int chunkSize = chooseChunkSize();
    for (int start = 0; start < lead.size && continues; start += chunkSize) {
      int end = Math.min(lead.size, start + chunkSize);
      if (loadChunk(start, end, words, scratch)) {
        int wordCount = DocumentSet.countWords(end - start);
        for (int word = 0; word < wordCount && continues; word++) {
          if (words[word] != 0) {
            batch.addPositions(start + word * Long.SIZE, words[word]);
            continues = !batch.isFull() || batch.flushPositions(this);
          }
        }
      }
    }
    scratch.release(words);
    return continues && batch.flushPositions(this);
  }

  private void addTerm(int termId, Lead.Relation relation, Scratch scratch) {
    if (!lead.listsTerm(termId)) {
      isExact = false;
      return;
    }
    PositionFilter set = lead.openSet(termId, relation, scratch);
    addSet(
        set != null ? set : requireNonNull(lead.openSet(termId, Lead.Relation.CONTAINS, scratch)));
  }

  private void addSet(PositionFilter set) {
    int index = setCount++;
    for (; index > 0 && sets[index - 1].getSize() > set.getSize(); index--) {
      sets[index] = sets[index - 1];
    }
    sets[index] = set;
  }
}
