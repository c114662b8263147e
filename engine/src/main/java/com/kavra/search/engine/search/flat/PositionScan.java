package com.kavra.search.engine.search.flat;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.scheduler.CurrentTask;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The positions of a {@link Lead} that have every required term and keyword, as far as the lead's
 * sets tell. It reads them as one bitmap for each <em>chunk</em> of positions. Not thread-safe.
 */
final class PositionScan {
  /** The cost of evaluating a document that a set would have excluded. */
  static final float CANDIDATE_NANOS = 50;

  /** The cost of such a document if its row, or the postings of a keyword, must be read too. */
  private static final float VERIFIED_CANDIDATE_NANOS = 300;

  private static final int MIN_CHUNK_SIZE = 2048;
  private static final int MAX_CHUNK_SIZE = Scratch.BATCH_SIZE * Long.SIZE;

  /** A chunk has about this many members of the smallest set. */
  private static final int CHUNK_MEMBER_COUNT = 128;

  final Lead lead;

  /** From the smallest. */
  private final PositionFilter[] sets;

  /** For each set, the {@linkplain CandidateBatch#CLAUSE_CONDITION condition} that needs it. */
  private final int[] setConditions;

  /** By rank, the set of each required term that the lead lists. */
  private final @Nullable PositionFilter[] termSets;

  private int setCount;
  private int provenConditions;

  private PositionScan(Lead lead, int termCount, int keywordCount) {
    int maxSetCount = termCount + keywordCount;
    this.termSets = new PositionFilter[termCount];
    this.lead = lead;
    this.sets = new PositionFilter[maxSetCount];
    this.setConditions = new int[maxSetCount];
  }

  /** Returns the scan of the hits of {@code clause} among the documents of a lead. */
  static PositionScan open(LeafClause clause, int leadRank, Lead lead, CandidateBatch batch) {
    List<FlatQuery.Keyword> keywords = batch.leaf.query.keywords;
    PositionScan scan = new PositionScan(lead, clause.getPresentCount(), keywords.size());
    if (clause.clause.minimumCount() == 1) {
      scan.provenConditions = CandidateBatch.CLAUSE_CONDITION;
    } else if (clause.requiresLaterTerms(leadRank)) {
      boolean isExact = lead.hasExactSets() && !clause.clause.isPhrase();
      scan.provenConditions = isExact ? CandidateBatch.CLAUSE_CONDITION : 0;
      for (int rank = leadRank + 1; rank < clause.getPresentCount() && !scan.isEmpty(); rank++) {
        scan.addTerm(rank, clause.getTermId(rank), clause.findAdjacency(leadRank, rank));
      }
    }
    for (int i = 0; i < keywords.size() && lead.hasExactSets() && !scan.isEmpty(); i++) {
      scan.addKeyword(keywords.get(i), 1 << i, batch.leaf.context.getLeaf());
    }
    return scan;
  }

  /** Returns the set of a required and listed term, in a scan that is not empty. */
  PositionFilter getTermSet(int rank) {
    return requireNonNull(termSets[rank]);
  }

  boolean isEmpty() {
    return lead.size == 0 || (setCount > 0 && sets[0].getSize() == 0);
  }

  /** Returns the conditions that all positions that were loaded so far are known to satisfy. */
  int getProvenConditions() {
    return provenConditions;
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
    return estimateNanos(CANDIDATE_NANOS);
  }

  private float estimateNanos(float positionNanos) {
    float count = (float) lead.size;
    float nanos = count / Long.SIZE;
    for (int i = 0;
        i < setCount && sets[i].estimateReadNanos() < count * VERIFIED_CANDIDATE_NANOS;
        i++) {
      nanos += sets[i].estimateReadNanos();
      count *= (float) sets[i].getSize() / (float) lead.size;
    }
    return nanos + count * positionNanos;
  }

  boolean hasSets() {
    return setCount > 0;
  }

  /** Returns about the time that loading all chunks takes. */
  float estimateReadNanos() {
    return estimateNanos(/* positionNanos= */ 0);
  }

  /** Writes the bitmap of all positions to {@code bitmap}. */
  void loadBitmap(long[] bitmap, Scratch scratch) {
    long[] words = scratch.borrowLongs();
    for (int start = 0; start < lead.size; start += MAX_CHUNK_SIZE) {
      int end = Math.min(lead.size, start + MAX_CHUNK_SIZE);
      int _ = loadChunk(start, end, words, scratch);
      System.arraycopy(words, 0, bitmap, start / Long.SIZE, DocumentSet.countWords(end - start));
    }
    scratch.release(words);
  }

  /** Returns a power of two, whose bitmap fits an array of {@link Scratch}. */
  int chooseChunkSize() {
    long memberCount = Math.max(1, setCount == 0 ? lead.size : sets[0].getSize());
    long size = (long) CHUNK_MEMBER_COUNT * lead.size / memberCount;
    return Math.clamp(2 * Long.highestOneBit(size), MIN_CHUNK_SIZE, MAX_CHUNK_SIZE);
  }

  /**
   * Writes to {@code words} the bitmap of the positions from {@code start}, a multiple of 64, to
   * {@code end - 1}, and returns their number.
   */
  int loadChunk(int start, int end, long[] words, Scratch scratch) {
    CurrentTask.pollPreemption();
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
      if (sets[set].estimateReadNanos() * chunkShare > VERIFIED_CANDIDATE_NANOS * (float) count) {
        provenConditions &= ~setConditions[set];
        continue;
      }
      sets[set].fillWords(start, end, setWords);
      for (int i = 0; i < wordCount; i++) {
        words[i] &= setWords[i];
      }
      count = DocumentSet.countBits(words, wordCount);
    }
    scratch.release(setWords);
    return count;
  }

  /** Passes all positions to {@code batch}, the densest first. Returns whether to continue. */
  boolean listPositions(CandidateBatch batch) {
    int middle = lead.densestPosition & -Long.SIZE;
    return listRange(middle, lead.size, batch)
        && listRange(0, middle, batch)
        && batch.flushPositions(this);
  }

  private boolean listRange(int rangeStart, int rangeEnd, CandidateBatch batch) {
    long[] words = batch.scratch.borrowLongs();
    boolean continues = true;
    int chunkSize = chooseChunkSize();
    for (int start = rangeStart, end; start < rangeEnd && continues; start = end) {
      end = Math.min(rangeEnd, (start & -chunkSize) + chunkSize);
      if (loadChunk(start, end, words, batch.scratch) > 0) {
        int wordCount = DocumentSet.countWords(end - start);
        for (int word = 0; word < wordCount && continues; word++) {
          if (words[word] != 0) {
            batch.addPositions(start + word * Long.SIZE, words[word]);
            continues = !batch.isFull() || batch.flushPositions(this);
          }
        }
      }
    }
    batch.scratch.release(words);
    return continues;
  }

  private void addTerm(int rank, int termId, @Nullable TermRelation adjacency) {
    if (!lead.listsTerm(termId)) {
      provenConditions &= ~CandidateBatch.CLAUSE_CONDITION;
      return;
    }
    PositionFilter set = lead.openSet(termId);
    termSets[rank] = set;
    PositionFilter subset = adjacency == null ? null : lead.openSubset(termId, set, adjacency);
    addSet(subset != null ? subset : set, CandidateBatch.CLAUSE_CONDITION);
  }

  private void addKeyword(FlatQuery.Keyword keyword, int condition, Leaf leaf) {
    FieldMapping field = leaf.getLevels().findField(NestedLevels.ROOT, keyword.field());
    PositionFilter set =
        field == null ? null : lead.openKeywordSet(field.ordinal(), keyword.value());
    if (set != null) {
      provenConditions |= condition;
      addSet(set, condition);
    }
  }

  private void addSet(PositionFilter set, int condition) {
    int index = setCount++;
    for (; index > 0 && sets[index - 1].getSize() > set.getSize(); index--) {
      sets[index] = sets[index - 1];
      setConditions[index] = setConditions[index - 1];
    }
    sets[index] = set;
    setConditions[index] = condition;
  }
}
