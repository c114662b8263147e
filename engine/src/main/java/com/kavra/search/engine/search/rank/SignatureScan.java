package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.batch.LossCounter;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.WordExtractor;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.signature.ScoreClass;
import com.kavra.search.engine.postings.signature.SignatureList;
import com.kavra.search.engine.search.score.ScoreSum.Summand;
import com.kavra.search.engine.search.terms.SegmentTerm;
import java.util.List;

/**
 * Reads the {@link SignatureList} of one term, the <em>lead</em>, for the documents whose
 * signatures admit a competitive sum of term scores. Not thread-safe.
 *
 * <p>The <em>weight</em> of a document is that of the terms that its signature admits. Its run
 * bounds its length and frequencies, so in each run the threshold becomes a least weight.
 */
final class SignatureScan {
  /** The slack in the units to which weights are rounded down. */
  private static final int SLACK_UNITS = 15;

  /** Exceeds the rounding error of a score, as a share of the weights of its terms. */
  private static final float ROUNDING_MARGIN = 1e-5f;

  /** Reading this many documents that cannot compete costs less than starting a new range. */
  private static final int MAX_GAP = 2048;

  private final SignatureList list;
  private final Bm25 bm25;
  private final long[] optionalMasks;
  private final float[] optionalWeights;
  private int optionalCount;
  private long requiredMask;

  /**
   * The weight of the terms that every candidate has, or may have for all that its signature tells.
   */
  private float baseWeight;

  private float totalWeight;
  private float maxWeight;
  private int nextPosition;

  // The run of nextPosition, and the parts of its bound.
  private int run = -1;
  private float singleFactor;
  private float maxFactor;
  private float repetitionBonus;

  /** Receives a document, and an upper bound of its score. */
  interface CandidateConsumer {
    void acceptCandidate(int document, float maxScore);
  }

  /** Creates a scan for the documents of {@code lead} that have no terms but {@code summands}. */
  SignatureScan(SignatureList list, SegmentTerm lead, List<Summand> summands, Bm25 bm25) {
    this.list = list;
    this.bm25 = bm25;
    this.optionalMasks = new long[summands.size()];
    this.optionalWeights = new float[summands.size()];
    for (Summand summand : summands) {
      long mask = summand.term().computeMaskBeside(lead);
      if (summand.isRequired() || mask == 0) {
        requiredMask |= mask;
        baseWeight += summand.weight();
      } else {
        optionalMasks[optionalCount] = mask;
        optionalWeights[optionalCount++] = summand.weight();
      }
      totalWeight += summand.weight();
      maxWeight = Math.max(maxWeight, summand.weight());
    }
  }

  boolean hasMore() {
    return nextPosition < list.getSize();
  }

  /**
   * Reads about {@code maxCount} documents, and passes on those that may score {@code minScore}.
   */
  void scanRange(float minScore, int maxCount, Scratch scratch, CandidateConsumer consumer) {
    int[] runStarts = list.runStarts();
    while (hasMore() && !isCompetitive(nextPosition, minScore)) {
      nextPosition = runStarts[run + 1];
    }
    if (!hasMore()) {
      return;
    }
    int start = nextPosition;
    int startRun = run;
    int pageEnd = start + SignatureList.PAGE_SIZE - start % SignatureList.PAGE_SIZE;
    int limit = Math.min(Math.min(start + maxCount, pageEnd), list.getSize());
    float minWeight = totalWeight;
    for (int position = start;
        position < limit && position - nextPosition < MAX_GAP;
        position = runStarts[run + 1]) {
      if (isCompetitive(position, minScore)) {
        float runWeight = computeMinWeight(minScore);
        if (runWeight < minWeight && position - start > MAX_GAP) {
          break;
        }
        minWeight = Math.min(minWeight, runWeight);
        nextPosition = Math.min(runStarts[run + 1], limit);
      }
    }
    moveToRun(startRun);
    selectCandidates(start, minWeight, minScore, scratch, consumer);
  }

  /** Passes on the candidates from position {@code start} to before {@link #nextPosition}. */
  private void selectCandidates(
      int start, float minWeight, float minScore, Scratch scratch, CandidateConsumer consumer) {
    SignatureList.Page page = list.pages()[start / SignatureList.PAGE_SIZE];
    int pageStart = start - start % SignatureList.PAGE_SIZE;
    int startWord = (start - pageStart) / Long.SIZE;
    int endWord = DocumentSet.countWords(nextPosition - pageStart);
    long[] survivors = scratch.borrowLongs();
    page.matchMask(requiredMask, survivors, startWord, endWord);
    survivors[startWord] &= -1L << start;
    survivors[endWord - 1] &= -1L >>> -nextPosition;
    long[][] optionalWords = new long[optionalCount][];
    for (int i = 0; i < optionalCount; i++) {
      optionalWords[i] = scratch.borrowLongs();
      page.matchMask(optionalMasks[i], optionalWords[i], startWord, endWord);
    }
    if (minWeight > baseWeight && optionalCount > 0) {
      retainMinWeight(optionalWords, minWeight, survivors, startWord, endWord, scratch);
    }
    System.arraycopy(survivors, startWord, survivors, 0, endWord - startWord);
    WordExtractor.extractBits(
        survivors,
        endWord - startWord,
        scratch,
        (bitIndexes, count) -> {
          for (int i = 0; i < count; i++) {
            int index = startWord * Long.SIZE + bitIndexes[i];
            moveToPosition(pageStart + index);
            float maxScore = computeMaxScore(computeWeight(optionalWords, index));
            if (maxScore >= minScore) {
              consumer.acceptCandidate(page.documents()[index], maxScore);
            }
          }
        });
    for (int i = optionalCount - 1; i >= 0; i--) {
      scratch.release(optionalWords[i]);
    }
    scratch.release(survivors);
  }

  /** Clears in {@code survivors} most documents that weigh less than {@code minWeight}. */
  private void retainMinWeight(
      long[][] optionalWords,
      float minWeight,
      long[] survivors,
      int startWord,
      int endWord,
      Scratch scratch) {
    float slack = totalWeight * (1 + ROUNDING_MARGIN) - minWeight;
    try (LossCounter losses = new LossCounter(SLACK_UNITS, startWord, endWord, scratch)) {
      for (int i = 0; i < optionalCount; i++) {
        long[] words = optionalWords[i];
        int loss = (int) (optionalWeights[i] / slack * (SLACK_UNITS + 0.99f));
        if (loss > SLACK_UNITS) {
          for (int word = startWord; word < endWord; word++) {
            survivors[word] &= words[word];
          }
        } else if (loss > 0) {
          losses.addLosses(words, loss, survivors);
        }
      }
    }
  }

  private float computeWeight(long[][] optionalWords, int index) {
    float weight = baseWeight;
    for (int i = 0; i < optionalCount; i++) {
      weight += optionalWeights[i] * (float) ((int) (optionalWords[i][index >>> 6] >>> index) & 1);
    }
    return weight;
  }

  private boolean isCompetitive(int position, float minScore) {
    moveToPosition(position);
    return computeMaxScore(totalWeight) >= minScore;
  }

  /** Returns a bound of the score of a document of the current run that has {@code weight}. */
  private float computeMaxScore(float weight) {
    return Math.min(weight * singleFactor + repetitionBonus, weight * maxFactor)
        + getRoundingError();
  }

  /** Inverts {@link #computeMaxScore}, rounding down. */
  private float computeMinWeight(float minScore) {
    float score = minScore - getRoundingError();
    float singleWeight = score <= repetitionBonus ? 0 : (score - repetitionBonus) / singleFactor;
    return score <= 0 ? 0 : Math.max(singleWeight, score / maxFactor);
  }

  private float getRoundingError() {
    return totalWeight * ROUNDING_MARGIN + Float.MIN_NORMAL;
  }

  private void moveToPosition(int position) {
    int index = run;
    while (list.runStarts()[index + 1] <= position) {
      index++;
    }
    if (index != run) {
      moveToRun(index);
    }
  }

  private void moveToRun(int index) {
    run = index;
    int scoreClass = list.runClasses()[index];
    int norm = ScoreClass.getMinNorm(scoreClass);
    singleFactor = computeFactor(1, norm);
    maxFactor = computeFactor(ScoreClass.getMaxFrequency(scoreClass), norm);
    // BM25 is concave, so no repetition adds more than the first one of the weightiest term.
    repetitionBonus =
        ScoreClass.getMaxRepetitionCount(scoreClass)
            * (maxWeight * (computeFactor(2, norm) - singleFactor + ROUNDING_MARGIN));
  }

  private float computeFactor(float frequency, int norm) {
    return Bm25.computeScore(1, bm25.computeSaturation(frequency, norm));
  }
}
