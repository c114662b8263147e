package com.kavra.search.engine.search.flat;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.set.DocumentSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the documents of one {@link Lead} whose terms can add up to a competitive score, among
 * those that have no rarer term of the clause. A run bounds the length and the frequencies of its
 * documents, so in each run the threshold becomes a least weight of terms. Not thread-safe.
 */
final class ScoreScan {
  /** Exceeds the rounding error of a score, as a share of the weights of its terms. */
  private static final float ROUNDING_MARGIN = 1e-5f;

  private static final int OPTIONAL_CHUNK_SIZE = 1 << 13;

  /** The sets of optional terms are summarized as the positions with at least 1 to this many. */
  private static final int MAX_LEVEL = 3;

  private final LeafClause clause;
  private final int leadRank;
  private final Lead lead;
  private final HitBatch batch;
  private final Scratch scratch;
  private final Bm25 bm25;
  private final float leadWeight;
  private final float roundingError;

  /** The weight of the terms about which the lead says nothing. */
  private float unlistedWeight;

  /** Whether the sets tell exactly which terms add to the score. */
  private boolean hasExactTerms;

  private float requiredWeight;
  private float listedWeight;

  /** Whether the frequency of a phrase is at most that of a listed term. */
  private boolean isFrequencyShared;

  // The listed terms, from the highest weight. A match may lack either all or none of them.
  private final int[] listedRanks;
  private final float[] listedWeights;
  private int listedCount;
  private int optionalCount;

  // Null or empty until a run can compete.
  private @Nullable PositionScan scan;
  private PositionFilter[] optionalSets = {};

  /** Null until a run needs them. */
  private @Nullable RepeatSets repeats;

  // The bitmaps of the current chunk. levels[n] has the positions with every required term and at
  // least n optional ones.
  private long[][] levels = {};
  private long[][] listedWords = {};
  private int chunkSize;
  private int chunkStart;
  private int chunkEnd;
  private boolean hasChunkPositions;
  private boolean hasChunkRepeats;

  /** The lowest bound with which a document can compete. */
  private float minScore;

  // A document of the current run scores at most baseScore + weight * factor, where the factor is
  // repeatFactor if it repeats a listed term.
  private int scoreClass;
  private float baseScore;
  private float singleFactor;
  private float repeatFactor;

  private final @Nullable UnboundedRuns unboundedRuns;

  /**
   * If not null, the lead's frequency at each position of the current run, from {@link #runStart}.
   */
  private byte @Nullable [] runFrequencies;

  private int runStart;

  /** The candidates from runs that do not bound the lead's frequency. */
  private int unboundedCount;

  private ScoreScan(LeafClause clause, int leadRank, Lead lead, HitBatch batch) {
    this.clause = clause;
    this.leadRank = leadRank;
    this.lead = lead;
    this.batch = batch;
    scratch = batch.scratch;
    unboundedRuns = lead.findUnboundedRuns();
    bm25 = clause.getFunction();
    leadWeight = clause.getWeight(leadRank);
    listedRanks = new int[clause.getPresentCount()];
    listedWeights = new float[listedRanks.length];
    hasExactTerms = !clause.clause.isPhrase();
    for (int rank = leadRank + 1; rank < clause.getPresentCount(); rank++) {
      addTerm(rank);
    }
    roundingError = computeRoundingError(leadWeight + unlistedWeight + listedWeight);
    updateMinScore();
  }

  /**
   * Ranks the matches of {@code clause} whose rarest term has {@code leadRank}. Returns false if
   * the general executor must rank the leaf.
   */
  static boolean tryRankLead(LeafClause clause, int leadRank, HitBatch batch) {
    float scoreLimit = clause.getWeight(leadRank);
    for (int rank = leadRank + 1; rank < clause.getPresentCount(); rank++) {
      scoreLimit += clause.clause.isPhrase() ? 0 : clause.getWeight(rank);
    }
    float minScore = batch.getMinTextScore() - computeRoundingError(scoreLimit);
    if (scoreLimit < minScore) {
      return true;
    }
    Lead lead = clause.findLead(leadRank, minScore, batch.leaf.context);
    if (lead == null) {
      return false;
    }
    batch.startLead(clause, /* firstSize= */ batch.collector.getLimit() + 12);
    ScoreScan ranking = new ScoreScan(clause, leadRank, lead, batch);
    boolean isComplete = ranking.scanRuns();
    ranking.releaseArrays();
    if (ranking.unboundedRuns != null && ranking.unboundedCount > 0) {
      ranking.unboundedRuns.recordReads(ranking.unboundedCount);
    }
    return isComplete;
  }

  private static float computeRoundingError(float totalWeight) {
    return totalWeight * ROUNDING_MARGIN + Float.MIN_NORMAL;
  }

  private void addTerm(int rank) {
    int termId = clause.getTermId(rank);
    float weight = clause.clause.isPhrase() ? 0 : clause.getWeight(rank);
    hasExactTerms &= lead.listsTerm(termId) && lead.hasExactSets();
    if (!lead.listsTerm(termId)) {
      unlistedWeight += weight;
      return;
    }
    isFrequencyShared = clause.clause.isPhrase();
    listedWeight += weight;
    if (clause.requiresLaterTerms(leadRank)) {
      requiredWeight += weight;
    } else {
      optionalCount++;
    }
    int index = listedCount++;
    for (; index > 0 && listedWeights[index - 1] < weight; index--) {
      listedRanks[index] = listedRanks[index - 1];
      listedWeights[index] = listedWeights[index - 1];
    }
    listedRanks[index] = rank;
    listedWeights[index] = weight;
  }

  private void updateMinScore() {
    minScore = batch.getMinTextScore() - roundingError;
  }

  private boolean scanRuns() {
    for (int run = findRun(0); run < lead.runEnds.length; run = findRun(run + 1)) {
      if (tryStartRun(run)) {
        PositionScan positions = scan;
        if (positions == null) {
          positions = openSets();
          if (positions.isEmpty()
              || (lead.hasExactSets() && batch.leaf.hasRarerKeyword(positions))) {
            return positions.isEmpty();
          }
        }
        if (!scanRun(positions, runStart, lead.runEnds[run])) {
          return false;
        }
      }
    }
    return scan == null || batch.flushPositions(scan);
  }

  /**
   * Returns the first run from {@code firstRun} on that may compete, or the number of runs. Most of
   * a lead's 200 runs cannot, so this loop has no other branch.
   */
  private int findRun(int firstRun) {
    int[] classes = lead.runClasses;
    int minSharedFrequency = isFrequencyShared ? 0 : Lead.UNBOUNDED_FREQUENCY;
    float minBound = minScore - unlistedWeight;
    for (int run = firstRun; run < classes.length; run++) {
      int norm = Lead.getNorm(classes[run]);
      int otherFrequency = Lead.getOtherFrequency(classes[run]);
      int leadFrequency =
          Math.min(Lead.getLeadFrequency(classes[run]), otherFrequency | minSharedFrequency);
      if (leadWeight * bm25.getUnitScoreLimit(leadFrequency, norm)
              + listedWeight * bm25.getUnitScoreLimit(otherFrequency, norm)
          >= minBound) {
        return run;
      }
    }
    return classes.length;
  }

  /**
   * Makes the run at index {@code run} of the lead's the current one, and returns whether it can
   * compete.
   */
  private boolean tryStartRun(int run) {
    int runClass = lead.runClasses[run];
    UnboundedRuns.MeasuredRun measured =
        unboundedRuns != null && Lead.getLeadFrequency(runClass) == Lead.UNBOUNDED_FREQUENCY
            ? unboundedRuns.findRun(lead, run, scratch)
            : null;
    runClass = measured == null ? runClass : measured.scoreClass();
    int norm = Lead.getNorm(runClass);
    float runBaseScore = computeBaseScore(Lead.getLeadFrequency(runClass), runClass);
    float runRepeatFactor = computeFactor(Lead.getOtherFrequency(runClass), norm);
    if (runBaseScore + listedWeight * runRepeatFactor < minScore) {
      return false;
    }
    scoreClass = runClass;
    baseScore = runBaseScore;
    repeatFactor = runRepeatFactor;
    singleFactor = computeFactor(1, norm);
    runFrequencies = measured == null ? null : measured.frequencies();
    runStart = lead.getRunStart(run);
    return true;
  }

  private float computeBaseScore(int leadFrequency, int runClass) {
    int frequency =
        isFrequencyShared
            ? Math.min(leadFrequency, Lead.getOtherFrequency(runClass))
            : leadFrequency;
    return unlistedWeight + leadWeight * computeFactor(frequency, Lead.getNorm(runClass));
  }

  private float computeFactor(int frequency, int norm) {
    return frequency == Lead.UNBOUNDED_FREQUENCY ? 1 : bm25.getUnitScore(frequency, norm);
  }

  private boolean isRunCompetitive() {
    return baseScore + listedWeight * repeatFactor >= minScore;
  }

  private PositionScan openSets() {
    PositionScan opened = PositionScan.open(clause, leadRank, lead, batch);
    scan = opened;
    chunkSize = optionalCount > 0 ? OPTIONAL_CHUNK_SIZE : opened.chooseChunkSize();
    levels = new long[1 + Math.min(optionalCount, MAX_LEVEL)][];
    for (int level = 0; level < levels.length; level++) {
      levels[level] = scratch.borrowLongs();
    }
    optionalSets = new PositionFilter[optionalCount];
    listedWords = new long[listedCount][];
    Arrays.fill(listedWords, levels[0]);
    for (int i = 0; i < optionalCount; i++) {
      optionalSets[i] = lead.openSet(clause.getTermId(listedRanks[i]));
      listedWords[i] = scratch.borrowLongs();
    }
    return opened;
  }

  private void releaseArrays() {
    if (repeats != null) {
      repeats.releaseArrays(scratch);
    }
    if (scan != null) {
      for (int i = optionalCount - 1; i >= 0; i--) {
        scratch.release(listedWords[i]);
      }
      for (int level = levels.length - 1; level >= 0; level--) {
        scratch.release(levels[level]);
      }
    }
  }

  /** Scans the positions from {@code start} to {@code end - 1}. Returns whether to continue. */
  private boolean scanRun(PositionScan positions, int start, int end) {
    for (int position = start; position < end && isRunCompetitive(); ) {
      if (position >= chunkEnd) {
        loadChunk(positions, position);
      }
      int stop = Math.min(end, chunkEnd);
      int previousCount = batch.count;
      position = hasChunkPositions ? selectCandidates(positions, position, stop) : stop;
      if (batch.count > previousCount) {
        boolean isUnbounded = Lead.getLeadFrequency(scoreClass) == Lead.UNBOUNDED_FREQUENCY;
        unboundedCount += isUnbounded ? batch.count - previousCount : 0;
        batch.recordTextBound(baseScore + listedWeight * repeatFactor + roundingError);
      }
      if (batch.isFull()) {
        if (!batch.flushPositions(positions)) {
          return false;
        }
        updateMinScore();
      }
    }
    return true;
  }

  private void loadChunk(PositionScan positions, int position) {
    chunkStart = position & -Long.SIZE;
    chunkEnd = Math.min(lead.size, (position & -chunkSize) + chunkSize);
    hasChunkRepeats = false;
    hasChunkPositions = positions.loadChunk(chunkStart, chunkEnd, levels[0], scratch) > 0;
    int wordCount = DocumentSet.countWords(chunkEnd - chunkStart);
    for (int level = 1; level < levels.length && hasChunkPositions; level++) {
      Arrays.fill(levels[level], 0, wordCount, 0);
    }
    for (int term = 0; term < optionalCount && hasChunkPositions; term++) {
      long[] words = listedWords[term];
      optionalSets[term].fillWords(chunkStart, chunkEnd, words);
      for (int level = Math.min(term + 1, levels.length - 1); level > 0; level--) {
        long[] higher = levels[level];
        long[] lower = levels[level - 1];
        for (int i = 0; i < wordCount; i++) {
          higher[i] |= lower[i] & words[i];
        }
      }
    }
  }

  /** Returns the repeats of the current chunk. */
  private RepeatSets loadRepeats() {
    RepeatSets loaded = repeats;
    if (loaded == null) {
      int[] termIds = new int[listedCount];
      PositionFilter[] termSets = new PositionFilter[listedCount];
      for (int term = 0; term < listedCount; term++) {
        termIds[term] = clause.getTermId(listedRanks[term]);
        termSets[term] =
            optionalCount > 0
                ? optionalSets[term]
                : requireNonNull(scan).getTermSet(listedRanks[term]);
      }
      loaded = new RepeatSets(lead, termIds, termSets, scratch);
      repeats = loaded;
    }
    if (!hasChunkRepeats) {
      hasChunkRepeats = true;
      loaded.loadChunk(chunkStart, chunkEnd, listedWords);
    }
    return loaded;
  }

  /**
   * Adds the candidates from {@code start} to {@code end - 1}, which lie in one run and one chunk,
   * until the batch is full. Returns the first position that it has not examined.
   */
  private int selectCandidates(PositionScan positions, int start, int end) {
    int level = 0;
    for (float weight = requiredWeight;
        level + 1 < levels.length && baseScore + weight * repeatFactor < minScore; ) {
      weight += listedWeights[level++];
    }
    boolean hasRepeats = listedWeight > 0 && Lead.getOtherFrequency(scoreClass) > 1;
    RepeatSets runRepeats = hasRepeats ? loadRepeats() : null;
    boolean isExact =
        hasExactTerms
            && (scoreClass & Lead.EXACT_FLAG) != 0
            && (positions.getProvenConditions() & CandidateBatch.CLAUSE_CONDITION) != 0;
    long[] words = levels[level];
    long[] requiredWords =
        runRepeats != null && baseScore + listedWeight * singleFactor < minScore
            ? runRepeats.anyWords
            : words;
    int firstWord = (start - chunkStart) >>> 6;
    int lastWord = (end - 1 - chunkStart) >>> 6;
    for (int word = firstWord; word <= lastWord; word++) {
      long bits = words[word] & requiredWords[word];
      if (bits != 0) {
        bits &= (word == firstWord ? -1L << start : -1L) & (word == lastWord ? -1L >>> -end : -1L);
        addCompetitive(word, bits, runRepeats, isExact);
        if (batch.isFull()) {
          return Math.min(end, chunkStart + (word + 1) * Long.SIZE);
        }
      }
    }
    return end;
  }

  /**
   * Adds those of {@code bits} of a chunk's {@code word} whose terms weigh enough.
   *
   * @param runRepeats null if no document of the run repeats a listed term
   * @param isExact whether the class and the sets give the score of a document without repeats
   */
  private void addCompetitive(
      int word, long bits, @Nullable RepeatSets runRepeats, boolean isExact) {
    float slack = baseScore + listedWeight * repeatFactor - minScore;
    long candidates = bits;
    for (int term = 0; term < optionalCount && listedWeights[term] * repeatFactor > slack; term++) {
      candidates &= listedWords[term][word];
    }
    for (; candidates != 0; candidates &= candidates - 1) {
      int bit = Long.numberOfTrailingZeros(candidates);
      float weight = requiredWeight;
      for (int term = 0; term < optionalCount; term++) {
        weight += listedWeights[term] * (float) ((int) (listedWords[term][word] >>> bit) & 1);
      }
      int position = chunkStart + word * Long.SIZE + bit;
      int leadFrequency = Lead.getLeadFrequency(scoreClass);
      float bound = baseScore;
      if (runFrequencies != null) {
        leadFrequency = Byte.toUnsignedInt(runFrequencies[position - runStart]);
        bound = computeBaseScore(leadFrequency, scoreClass);
      }
      if (bound + weight * repeatFactor < minScore) {
        continue;
      }
      int repeatedTerms = runRepeats == null ? 0 : runRepeats.findRepeatedTerms(word, bit);
      bound += weight * singleFactor;
      for (int rest = repeatedTerms; rest != 0; rest &= rest - 1) {
        bound += listedWeights[Integer.numberOfTrailingZeros(rest)] * (repeatFactor - singleFactor);
      }
      if (bound >= minScore) {
        boolean isScoreKnown =
            isExact
                && (runRepeats == null
                    || repeatedTerms == 0
                    || (Lead.getOtherFrequency(scoreClass) == 2
                        && runRepeats.areExact(repeatedTerms)));
        batch.addCandidate(
            position,
            isScoreKnown
                ? computeExactScore(word, bit, leadFrequency, repeatedTerms)
                : HitBatch.UNKNOWN_SCORE);
      }
    }
  }

  /**
   * The result is too low for a document that has a rarer term. If its true score can compete, it
   * was collected through that term, and is not collected again.
   *
   * @param repeatedTerms a bit for each listed term that the document has twice
   */
  private float computeExactScore(int word, int bit, int leadFrequency, int repeatedTerms) {
    int termMask = 0;
    int twiceMask = 0;
    for (int term = 0; term < listedCount; term++) {
      int termBit = clause.getTermBit(listedRanks[term]);
      termMask |= termBit * ((int) (listedWords[term][word] >>> bit) & 1);
      twiceMask |= termBit * (repeatedTerms >>> term & 1);
    }
    return clause.computeScore(
        leadRank, leadFrequency, termMask, twiceMask, Lead.getNorm(scoreClass));
  }
}
