package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import org.jspecify.annotations.Nullable;

/** Counts the hits of one leaf, up to a number. Not thread-safe. */
final class CountBatch extends CandidateBatch {
  private static final int MIN_SIZE = 32;

  private final long maxHitCount;
  private final boolean hasSeveralLeads;
  private int hitCount;

  /** The hits of the first lead, which mostly completes the count. */
  private final IntArrayList firstHits = new IntArrayList();

  /** All hits, from the second lead on. */
  private @Nullable IntOpenHashSet countedHits;

  /**
   * Creates a batch that stops at {@code maxHitCount}.
   *
   * @param hasSeveralLeads whether a document may be proposed more than once
   */
  CountBatch(
      FlatLeaf leaf,
      long maxHitCount,
      boolean hasSeveralLeads,
      int maxCandidateCount,
      Scratch scratch) {
    super(leaf, maxCandidateCount, scratch);
    this.maxHitCount = maxHitCount;
    this.hasSeveralLeads = hasSeveralLeads;
    chooseSize();
  }

  int getHitCount() {
    return hitCount;
  }

  long getMissingCount() {
    return maxHitCount - hitCount;
  }

  /** Precedes the candidates of each lead. */
  void startLead(LeafClause source) {
    clause = source;
    if (countedHits == null && !firstHits.isEmpty()) {
      countedHits = new IntOpenHashSet(firstHits);
    }
  }

  @Override
  boolean evaluateDocuments(LeafClause source, int provenConditions) {
    retainHits(source, provenConditions);
    if (countedHits != null) {
      for (int i = 0; i < count; i++) {
        countedHits.add(documents[i]);
      }
      hitCount = countedHits.size();
    } else {
      firstHits.addElements(firstHits.size(), documents, 0, hasSeveralLeads ? count : 0);
      hitCount += count;
    }
    chooseSize();
    return hitCount < maxHitCount;
  }

  private void chooseSize() {
    targetSize = Math.clamp(getMissingCount(), MIN_SIZE, MAX_SIZE);
  }
}
