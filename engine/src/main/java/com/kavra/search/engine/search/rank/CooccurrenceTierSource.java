package com.kavra.search.engine.search.rank;

import static java.util.Objects.requireNonNull;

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
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ranks a text of several terms from their {@link CooccurrenceIndex}s. Each document is found in
 * the list of the rarest term that it has, and of the candidates that a scan yields, those with the
 * highest bounds are evaluated first. Not thread-safe. See journal/cooccurrence-index.md.
 */
final class CooccurrenceTierSource implements TierSource {
  private static final Comparator<Summand> RAREST_FIRST =
      Comparator.comparing(Summand::term, SegmentTerm.RAREST_FIRST);

  /** The work grows with the square of the number of terms. */
  private static final int MAX_TERM_COUNT = 12;

  /**
   * Estimating the cost of a scan of blocks costs about as much as evaluating this many documents.
   */
  private static final int FIRST_COST_CHECK = 1024;

  private static final int FIRST_RANGE = Integer.getInteger("x.range", 512);
  private static final int POOL = Integer.getInteger("x.pool", 128);

  private final Queue<Lead> leads = new ArrayDeque<>();
  private final HitCollector collector;

  /** For each candidate, the bits of its bound above its document. Ascending between scans. */
  private final LongArrayList candidates = new LongArrayList();

  private @Nullable CooccurrenceScan scan;
  private boolean hasGivenUp;
  private int rangeSize = FIRST_RANGE;
  private int tierSize;
  private int evaluatedCount;
  private int nextCostCheck = FIRST_COST_CHECK;

  /** A list to scan, and the terms that its documents can have unless an earlier list has them. */
  private record Lead(SegmentTerm term, ScoreSum sum) {
    float computeMaxScore() {
      float maxScore = 0;
      for (Summand summand : sum.summands()) {
        maxScore += summand.maxScore();
      }
      return maxScore * 1.0001f;
    }
  }

  private CooccurrenceTierSource(HitCollector collector) {
    this.collector = collector;
  }

  /** Returns the source for the hits that match {@code scorer} , or null if it has none. */
  static @Nullable TierSource create(Scorer scorer, HitCollector collector) {
    List<ScoreSum> sums = scorer.listScoreSums();
    CooccurrenceTierSource source = new CooccurrenceTierSource(collector);
    boolean combinesTerms = false;
    for (ScoreSum sum : sums) {
      if (sum.summands().size() > MAX_TERM_COUNT) {
        return null;
      }
      source.addLeads(sum);
      combinesTerms |= sum.summands().size() > 1;
    }
    return combinesTerms ? source : null;
  }

  @Override
  public @Nullable IntBuffer takeTier(DoubleSupplier scanCost) {
    float minScore = collector.getMinCompetitiveScore();
    if (!hasCandidate(minScore)) {
      collectCandidates(minScore);
    }
    if (evaluatedCount > nextCostCheck) {
      nextCostCheck = 2 * evaluatedCount;
      hasGivenUp |= evaluatedCount * DOCUMENT_NANOS > scanCost.getAsDouble();
    }
    if (hasGivenUp || isRankingComplete()) {
      return null;
    }
    int[] tier = new int[Math.min(tierSize, candidates.size())];
    int count = 0;
    while (count < tier.length && hasCandidate(minScore)) {
      tier[count++] = (int) candidates.popLong();
    }
    tierSize = Math.min(2 * tierSize, Scratch.BATCH_SIZE);
    evaluatedCount += count;
    return IntBuffer.wrap(tier, 0, count);
  }

  @Override
  public boolean isRankingComplete() {
    return !hasGivenUp && scan == null && leads.isEmpty() && candidates.isEmpty();
  }

  private void addLeads(ScoreSum sum) {
    List<Summand> summands = new ArrayList<>(sum.summands());
    summands.sort(RAREST_FIRST);
    SegmentTerm required = null;
    for (Summand summand : summands.reversed()) {
      required = summand.isRequired() ? summand.term() : required;
    }

    if (required != null) {
      leads.add(new Lead(required, new ScoreSum(sum.bm25(), summands)));
      return;
    }
    for (int i = 0; i < summands.size(); i++) {
      leads.add(
          new Lead(
              summands.get(i).term(),
              new ScoreSum(sum.bm25(), summands.subList(i, summands.size()))));
    }
  }

  private boolean hasCandidate(float minScore) {
    return !candidates.isEmpty()
        && Float.intBitsToFloat((int) (candidates.topLong() >>> Integer.SIZE)) >= minScore;
  }

  /** Replaces the candidates with those of the next ranges, of which there may be none. */
  private void collectCandidates(float minScore) {
    candidates.clear();
    int scannedCount = 0;
    while (candidates.size() < POOL
        && scannedCount < 4 * CooccurrenceIndex.MAX_RANGE_SIZE
        && openScan(minScore)) {
      requireNonNull(scan)
          .scanRange(minScore, rangeSize, Scratch.getForThread(), this::addCandidate);
      scannedCount += rangeSize;
      rangeSize =
          Math.min(
              candidates.size() > 4 * Scratch.BATCH_SIZE ? rangeSize : 4 * rangeSize,
              CooccurrenceIndex.MAX_RANGE_SIZE);
    }
    Arrays.sort(candidates.elements(), 0, candidates.size());
    tierSize = collector.getLimit() + 8;
  }

  /**
   * Makes every document of a rare optional term a candidate, and returns whether {@code lead} is
   * one.
   */
  private boolean listDocuments(Lead lead) {
    int count = lead.term.getDocumentCount();
    if (count > Scratch.BATCH_SIZE
        || leads.isEmpty()
        || lead.sum.summands().getFirst().isRequired()) {
      return false;
    }
    int[] documents = new int[count];
    lead.term.getDocuments().copyMembers(0, documents, 0, count);
    float maxScore = lead.computeMaxScore();
    for (int document : documents) {
      addCandidate(document, maxScore);
    }
    return true;
  }

  private void addCandidate(int document, float maxScore) {
    candidates.add((long) Float.floatToRawIntBits(maxScore) << Integer.SIZE | document);
  }

  /** Moves to the next list if the current one is read, and returns whether there is one. */
  private boolean openScan(float minScore) {
    scan = scan != null && scan.hasMore() ? scan : null;
    while (scan == null && !hasGivenUp && !leads.isEmpty()) {
      Lead lead = leads.remove();
      if (lead.computeMaxScore() >= minScore) {
        CooccurrenceIndex list = lead.term.findCooccurrenceIndex();
        hasGivenUp = list == null && !listDocuments(lead);
        scan = list == null ? null : new CooccurrenceScan(list, lead.term, lead.sum);
      }
    }
    return scan != null;
  }
}
