package com.kavra.search.engine.search.rank;

import com.google.common.collect.Iterables;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex;
import com.kavra.search.engine.search.score.ScoreSum;
import com.kavra.search.engine.search.score.ScoreSum.Summand;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.terms.SegmentTerm;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.IntBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ranks a text of several terms from their {@link CooccurrenceIndex}es. Each document is found
 * through the rarest term that it has, its <em>lead</em>. Of the candidates that a scan yields,
 * those with the highest bounds are evaluated first. Not thread-safe. See
 * journal/cooccurrence-index.md.
 */
final class CooccurrenceTierSource implements TierSource {
  private static final Comparator<Summand> RAREST_FIRST =
      Comparator.comparing(Summand::term, SegmentTerm.RAREST_FIRST);

  /** The work grows with the square of the number of terms. */
  private static final int MAX_TERM_COUNT = 16;

  /**
   * Estimating the cost of a scan of blocks costs about as much as evaluating this many documents.
   */
  private static final int FIRST_COST_CHECK = 2048;

  private static final int FIRST_RANGE_SIZE = 256;

  /** With more candidates to choose from, fewer are evaluated before the threshold is final. */
  private static final int MIN_CANDIDATE_COUNT = 64;

  private final Queue<ScoreSum> leads = new ArrayDeque<>();
  private final HitCollector collector;

  /** The documents to evaluate until the page is full, if the filter is independent of the text. */
  private final float expectedCount;

  private final float documentNanos;

  /**
   * For each candidate of {@link #scan}, the bits of its bound above its position. Ascending
   * between scans.
   */
  private final LongArrayList candidates = new LongArrayList();

  private @Nullable CooccurrenceScan scan;

  /** The current lead, if it is too rare for an index. */
  private @Nullable RareLeadScan rareScan;

  /** Documents with one term seldom win, so they wait for the threshold that the others give. */
  private final Queue<RareLeadScan> singleMatchScans = new ArrayDeque<>();

  private boolean hasGivenUp;
  private boolean isComplete;
  private int rangeSize = FIRST_RANGE_SIZE;
  private int tierSize;
  private int evaluatedCount;
  private int nextCostCheck;

  private CooccurrenceTierSource(HitCollector collector, float filterDensity, float documentNanos) {
    this.expectedCount = collector.getLimit() / filterDensity;
    this.documentNanos = documentNanos;
    this.nextCostCheck =
        filterDensity > LeafRanker.SELECTIVE_FILTER_DENSITY ? FIRST_COST_CHECK : -1;
    this.collector = collector;
  }

  /** Returns the source for the matches of {@code scorer}, or null if no index serves them. */
  static @Nullable TierSource create(Scorer scorer, HitCollector collector, float filterDensity) {
    CooccurrenceTierSource source =
        new CooccurrenceTierSource(
            collector,
            filterDensity,
            Math.max(DOCUMENT_NANOS, 4 * scorer.getMatcher().getProbeNanos()));
    for (ScoreSum sum : scorer.listScoreSums()) {
      if (sum.summands().size() > MAX_TERM_COUNT) {
        return null;
      }
      source.addLeads(sum);
    }
    for (ScoreSum lead : source.leads) {
      Summand first = lead.summands().getFirst();
      if (lead.summands().size() > 1
          && (first.isRequired()
              ? first.term().findCooccurrenceIndex() != null
              : first.term().isFieldIndexed())) {
        return source;
      }
    }
    return null;
  }

  @Override
  public @Nullable IntBuffer takeTier(DoubleSupplier scanCost) {
    if (evaluatedCount > nextCostCheck) {
      nextCostCheck = Math.max(FIRST_RANGE_SIZE, 2 * evaluatedCount);
      hasGivenUp = Math.max(evaluatedCount, expectedCount) * documentNanos > scanCost.getAsDouble();
    }
    if (hasGivenUp) {
      return null;
    }
    float minScore = collector.getMinCompetitiveScore();
    IntBuffer combinations = rareScan == null ? null : rareScan.takeCombinations(minScore);
    if (combinations != null) {
      return combinations;
    }
    if (scan != null && (hasCandidate(minScore) || scan.hasMore())) {
      return takeCandidates(scan, minScore);
    }
    if (!openNextLead(minScore)) {
      return takeSingleMatches(minScore);
    }
    return hasGivenUp ? null : IntBuffer.allocate(0);
  }

  @Override
  public boolean isRankingComplete() {
    return isComplete;
  }

  /**
   * Queues sums whose first term is a lead, followed by those that its documents can have unless an
   * earlier lead has them.
   */
  private void addLeads(ScoreSum sum) {
    List<Summand> summands = new ArrayList<>(sum.summands());
    summands.sort(RAREST_FIRST);
    int rarestRequired = Iterables.indexOf(summands, Summand::isRequired);
    if (rarestRequired >= 0) {
      Collections.swap(summands, 0, rarestRequired);
    }
    for (int i = 0; i < (rarestRequired >= 0 ? 1 : summands.size()); i++) {
      leads.add(new ScoreSum(sum.bm25(), summands.subList(i, summands.size())));
    }
  }

  private @Nullable IntBuffer takeSingleMatches(float minScore) {
    for (; !singleMatchScans.isEmpty(); singleMatchScans.remove()) {
      IntBuffer tier = singleMatchScans.element().takeSingleMatches(minScore);
      if (tier != null) {
        return tier;
      }
    }
    isComplete = true;
    return null;
  }

  /** Returns false if no lead remains that can reach {@code minScore}. */
  private boolean openNextLead(float minScore) {
    scan = null;
    rareScan = null;
    candidates.clear();
    while (!leads.isEmpty() && leads.element().computeMaxScore() < minScore) {
      leads.remove();
    }
    ScoreSum lead = leads.poll();
    if (lead == null) {
      return false;
    }
    SegmentTerm term = getLeadTerm(lead);
    CooccurrenceIndex index = term.findCooccurrenceIndex();
    if (index != null) {
      scan = new CooccurrenceScan(index, term, lead);
    } else if (term.isRare()) {
      rareScan = new RareLeadScan(lead);
      singleMatchScans.add(rareScan);
    } else {
      hasGivenUp = true;
    }
    return true;
  }

  private IntBuffer takeCandidates(CooccurrenceScan current, float minScore) {
    if (!hasCandidate(minScore)) {
      collectCandidates(current, minScore);
    }
    int[] tier = new int[Math.min(takeTierSize(), candidates.size())];
    int count = 0;
    while (count < tier.length && hasCandidate(minScore)) {
      tier[count++] = (int) candidates.popLong();
    }
    evaluatedCount += count;
    current.convertToDocuments(tier, count, Scratch.getForThread());
    return IntBuffer.wrap(tier, 0, count);
  }

  private boolean hasCandidate(float minScore) {
    return !candidates.isEmpty()
        && Float.intBitsToFloat((int) (candidates.topLong() >>> Integer.SIZE)) >= minScore;
  }

  /** Replaces the candidates with those of the next ranges, of which there may be none. */
  private void collectCandidates(CooccurrenceScan current, float minScore) {
    candidates.clear();
    for (int scannedCount = 0;
        candidates.size() < MIN_CANDIDATE_COUNT
            && scannedCount < 8 * CooccurrenceIndex.MAX_RANGE_SIZE
            && current.hasMore(); ) {
      current.scanRange(
          minScore,
          rangeSize,
          Scratch.getForThread(),
          (position, maxScore) ->
              candidates.add((long) Float.floatToRawIntBits(maxScore) << Integer.SIZE | position));
      scannedCount += rangeSize;
      rangeSize =
          Math.min(
              candidates.size() > Scratch.BATCH_SIZE ? rangeSize : 4 * rangeSize,
              CooccurrenceIndex.MAX_RANGE_SIZE);
    }
    Arrays.sort(candidates.elements(), 0, candidates.size());
    tierSize = collector.getLimit() + 8;
  }

  private int takeTierSize() {
    int size = Math.min(tierSize, Scratch.BATCH_SIZE);
    tierSize = 3 * size;
    return size;
  }

  private static SegmentTerm getLeadTerm(ScoreSum lead) {
    return lead.summands().getFirst().term();
  }
}
