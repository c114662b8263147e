package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.batch.MissedWeightCounter;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.WordExtractor;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex;
import com.kavra.search.engine.postings.cooccurrence.PositionSet;
import com.kavra.search.engine.postings.cooccurrence.ScoreClass;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.score.ScoreSum;
import com.kavra.search.engine.search.score.ScoreSum.Summand;
import com.kavra.search.engine.search.terms.SegmentTerm;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the {@link CooccurrenceIndex} of one term for the documents whose terms can add up to a
 * competitive score. Not thread-safe.
 *
 * <p>The <em>weight</em> of a document is that of its terms that the index lists. Its run bounds
 * its length and frequencies, so in each run the threshold becomes a least weight.
 */
final class CooccurrenceScan {
  /** The slack in the units to which weights are rounded down. */
  private static final int SLACK_UNITS = 15;

  /** Exceeds the rounding error of a score, as a share of the weights of its terms. */
  private static final float ROUNDING_MARGIN = 1e-5f;

  /** Reading this many documents that cannot compete costs less than starting a new range. */
  private static final int MAX_GAP = 1024;

  private final CooccurrenceIndex index;
  private final CooccurrenceIndex.Runs runs;
  private final Bm25 bm25;

  /** The terms that the index lists. */
  private final List<Summand> listed = new ArrayList<>();

  /** Parallel to {@link #listed}. */
  private final PositionSet[] positions;

  private float leadWeight;
  private float listedWeight;

  /** The most that the other terms can add, about which the index says nothing. */
  private float unlistedScore;

  private final float roundingError;
  private int nextPosition;

  // The current run, whose documents score at most baseScore + weight * weightFactor.
  private int run = -1;
  private float baseScore;
  private float weightFactor;

  /** Receives the position of a document, and an upper bound of its score. */
  interface CandidateConsumer {
    void acceptCandidate(int position, float maxScore);
  }

  /**
   * Creates a scan of the {@code index} of {@code lead}, for documents that score at most {@code
   * sum}.
   */
  CooccurrenceScan(CooccurrenceIndex index, SegmentTerm lead, ScoreSum sum) {
    this.index = index;
    this.runs = index.readRuns();
    this.bm25 = sum.bm25();
    float totalWeight = 0;
    for (Summand summand : sum.summands()) {
      if (summand.term().isSameTerm(lead)) {
        leadWeight = summand.weight();
      } else if (lead.listsTerm(summand.term())) {
        listed.add(summand);
        listedWeight += summand.weight();
      } else {
        unlistedScore += summand.maxScore();
      }
      totalWeight += summand.weight();
    }
    int[] termNumbers = new int[listed.size()];
    Arrays.setAll(termNumbers, i -> listed.get(i).term().getNumber());
    this.positions = index.openPositions(termNumbers, Scratch.getForThread());
    this.roundingError = totalWeight * ROUNDING_MARGIN + Float.MIN_NORMAL;
  }

  /**
   * Replaces each of the first {@code count} of {@code batch}, which are positions, by its
   * document.
   */
  void convertToDocuments(int[] batch, int count, Scratch scratch) {
    index.getDocuments().gather(batch, count, batch, scratch);
  }

  boolean hasMore() {
    return nextPosition < index.getSize();
  }

  /**
   * Reads up to {@code maxCount} documents, and passes on those that may score {@code minScore}.
   */
  void scanRange(float minScore, int maxCount, Scratch scratch, CandidateConsumer consumer) {
    while (hasMore() && !isCompetitive(nextPosition, minScore)) {
      nextPosition = runs.starts()[run + 1];
    }
    if (!hasMore()) {
      return;
    }
    int start = nextPosition;
    int startRun = run;
    int limit = start + Math.min(maxCount - start % Long.SIZE, index.getSize() - start);
    float minWeight = listedWeight;
    for (int position = start;
        position < limit && position - nextPosition < MAX_GAP;
        position = runs.starts()[run + 1]) {
      if (isCompetitive(position, minScore)) {
        float runWeight = minScore <= baseScore ? 0 : (minScore - baseScore) / weightFactor;
        if (runWeight < minWeight && position - start > MAX_GAP) {
          break;
        }
        minWeight = Math.min(minWeight, runWeight);
        nextPosition = Math.min(runs.starts()[run + 1], limit);
      }
    }
    moveToRun(startRun);
    selectCandidates(start, minWeight, minScore, scratch, consumer);
  }

  /** Passes on the candidates from position {@code start} to before {@link #nextPosition}. */
  private void selectCandidates(
      int start, float minWeight, float minScore, Scratch scratch, CandidateConsumer consumer) {
    int firstPosition = start & -Long.SIZE;
    int wordCount = DocumentSet.countWords(nextPosition - firstPosition);
    long[] survivors = scratch.borrowLongs();
    Arrays.fill(survivors, 0, wordCount, -1L);
    survivors[0] &= -1L << start;
    survivors[wordCount - 1] &= -1L >>> -nextPosition;
    long[][] termWords = new long[listed.size()][];
    for (int i = 0; i < termWords.length; i++) {
      termWords[i] = scratch.borrowLongs();
      positions[i].fillWords(firstPosition, nextPosition, termWords[i]);
    }
    retainMinWeight(termWords, minWeight, survivors, wordCount, scratch);
    float[] weights = scratch.borrowFloats();
    WordExtractor.extractBits(
        survivors,
        wordCount,
        scratch,
        (offsets, count) -> {
          computeWeights(termWords, offsets, count, weights);
          int keptCount = 0;
          for (int i = 0; i < count; i++) {
            offsets[keptCount] = firstPosition + offsets[i];
            moveToPosition(offsets[keptCount]);
            weights[keptCount] = baseScore + weights[i] * weightFactor;
            keptCount += weights[keptCount] >= minScore ? 1 : 0;
          }
          for (int i = 0; i < keptCount; i++) {
            consumer.acceptCandidate(offsets[i], weights[i]);
          }
        });
    scratch.release(weights);
    for (int i = termWords.length - 1; i >= 0; i--) {
      scratch.release(termWords[i]);
    }
    scratch.release(survivors);
  }

  /**
   * Clears in {@code survivors} the documents without a required term, and most below {@code
   * minWeight}.
   */
  private void retainMinWeight(
      long[][] termWords, float minWeight, long[] survivors, int wordCount, Scratch scratch) {
    float slack = listedWeight - minWeight + roundingError;
    try (MissedWeightCounter losses = new MissedWeightCounter(SLACK_UNITS, wordCount, scratch)) {
      for (int i = 0; i < termWords.length; i++) {
        Summand term = listed.get(i);
        int loss =
            term.isRequired()
                ? SLACK_UNITS + 1
                : (int) (term.weight() / slack * (SLACK_UNITS + 0.99f));
        losses.addLosses(termWords[i], loss, survivors);
      }
    }
  }

  private void computeWeights(long[][] termWords, int[] offsets, int count, float[] weights) {
    Arrays.fill(weights, 0, count, 0);
    for (int term = 0; term < termWords.length; term++) {
      long[] words = termWords[term];
      float weight = listed.get(term).weight();
      for (int i = 0; i < count; i++) {
        weights[i] += weight * (float) ((int) (words[offsets[i] >>> 6] >>> offsets[i]) & 1);
      }
    }
  }

  private boolean isCompetitive(int position, float minScore) {
    moveToPosition(position);
    return baseScore + listedWeight * weightFactor >= minScore;
  }

  private void moveToPosition(int position) {
    int nextRun = run;
    while (runs.starts()[nextRun + 1] <= position) {
      nextRun++;
    }
    if (nextRun != run) {
      moveToRun(nextRun);
    }
  }

  private void moveToRun(int nextRun) {
    run = nextRun;
    int scoreClass = runs.scoreClasses()[run];
    int norm = ScoreClass.getMinNorm(scoreClass);
    baseScore =
        leadWeight * computeFactor(ScoreClass.getMaxLeadFrequency(scoreClass), norm)
            + unlistedScore
            + roundingError;
    weightFactor = computeFactor(ScoreClass.getMaxOtherFrequency(scoreClass), norm);
  }

  private float computeFactor(float frequency, int norm) {
    return Bm25.computeScore(1, bm25.computeSaturation(frequency, norm));
  }
}
