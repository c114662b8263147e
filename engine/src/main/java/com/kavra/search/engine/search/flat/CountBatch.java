package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.pass.HitCounter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import org.jspecify.annotations.Nullable;

/** Counts the hits of one leaf, up to a number. Not thread-safe. */
final class CountBatch extends CandidateBatch {
  private static final int MIN_SIZE = 16;

  private final HitCounter counter;
  private final boolean hasSeveralLeads;
  private int hitCount;

  /** The hits at which the count stops, which depends on how many are expected. */
  private long maxHitCount;

  // The current lead: the hits before it, and its estimated and its evaluated candidates.
  private int earlierHitCount;
  private float expectedCandidateCount;
  private int evaluatedCount;

  /** The hits of the first lead, which mostly completes the count. */
  private final IntArrayList firstHits = new IntArrayList();

  /** All hits, from the second lead on. */
  private @Nullable IntOpenHashSet countedHits;

  /**
   * Creates a batch that stops once {@code counter} needs no more hits. It adds none to that.
   *
   * @param hasSeveralLeads whether a document may be proposed more than once
   */
  CountBatch(
      FlatLeaf leaf,
      HitCounter counter,
      boolean hasSeveralLeads,
      int maxCandidateCount,
      Scratch scratch) {
    super(leaf, maxCandidateCount, scratch);
    this.counter = counter;
    this.maxHitCount = counter.getRemainingCount();
    this.hasSeveralLeads = hasSeveralLeads;
  }

  int getHitCount() {
    return hitCount;
  }

  long getMissingCount() {
    return maxHitCount - hitCount;
  }

  /** Precedes the about {@code candidateCount} candidates of each lead. */
  void startLead(LeafClause source, float candidateCount) {
    earlierHitCount = hitCount;
    expectedCandidateCount = candidateCount;
    evaluatedCount = 0;
    // Only hits that were found end a count, so this sets no more than the first batch.
    long missingCount = counter.getRemainingCount((float) hitCount + candidateCount) - hitCount;
    targetSize = Math.clamp(missingCount, MIN_SIZE, MAX_SIZE);
    clause = source;
    if (countedHits == null && !firstHits.isEmpty()) {
      countedHits = new IntOpenHashSet(firstHits);
    }
  }

  @Override
  boolean evaluateDocuments(LeafClause source, int provenConditions) {
    evaluatedCount += count;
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
    float hitShare = (float) (hitCount - earlierHitCount) / (float) evaluatedCount;
    maxHitCount =
        counter.getRemainingCount((float) earlierHitCount + hitShare * expectedCandidateCount);
    // The conversion saturates if no candidate was a hit.
    targetSize = Math.clamp((long) ((float) getMissingCount() / hitShare), MIN_SIZE, MAX_SIZE);
    return hitCount < maxHitCount;
  }
}
