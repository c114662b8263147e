package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.match.ColumnMatcher;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.LiveMatcher;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ProbeMatcher;
import com.kavra.search.engine.search.score.ConstantScorer;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.NumericSortColumn;
import com.kavra.search.engine.search.sort.SortPlan;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.mapping.EncodedRange;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.nio.IntBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Offers the competitive matches of one leaf to a search's {@link TopHits}. Not thread-safe.
 *
 * <p>A batch is cut at the threshold before its <em>late</em> filters are applied. Those are the
 * ones that cost a cache miss a document, such as columns; few documents are left by then.
 */
public final class LeafRanker {
  /** The cost of computing one document's key. */
  public static final float KEY_NANOS = 20;

  private static final int FIRST_PART_SIZE = 64;
  private static final IntBuffer NO_TIER = IntBuffer.allocate(0);

  private final TopHits topHits;
  private final @Nullable Scorer scorer;
  private final boolean prunesByScore;
  private final boolean tracksMaxScore;
  private final int maxDocument;
  private final Matcher earlyFilter;
  private final Matcher lateFilter;

  private @Nullable ValueThreshold valueThreshold;
  private @Nullable TierSource tiers;
  private IntBuffer currentTier = NO_TIER;
  private boolean isComplete;

  /** The documents that tiers have offered, which a later tier or the scan may meet again. */
  private @Nullable IntOpenHashSet offeredDocuments;

  /** The last result of {@link #matchCandidates}, while the bounds and the threshold stay. */
  private @Nullable Matcher candidates;

  private long candidatesThreshold;

  private int partSize = FIRST_PART_SIZE;
  private float maxScore = Scorer.NO_MATCH;

  /**
   * Creates a ranker.
   *
   * @param scorer null if the order needs no scores
   * @param filter what a hit must match besides the scorer
   * @param sortedRange the range to which {@code filter} restricts the first sort key, if known
   */
  public LeafRanker(
      TopHits topHits,
      Leaf leaf,
      @Nullable Scorer scorer,
      Matcher filter,
      @Nullable EncodedRange sortedRange) {
    SortPlan sort = topHits.getPlan();
    this.topHits = topHits;
    this.scorer = scorer;
    this.maxDocument = leaf.getMaxDocument();
    this.prunesByScore = scorer != null && sort.isLedByRelevance();
    this.tracksMaxScore = !prunesByScore && sort.tracksScores();
    // Equal scores all pass the threshold, so postponing a filter would save nothing.
    boolean isCutEffective =
        !tracksMaxScore && !(prunesByScore && scorer instanceof ConstantScorer);
    this.lateFilter =
        isCutEffective ? Conjunction.selectClauses(filter, LeafRanker::isLate) : Matcher.ALL;
    this.earlyFilter =
        isCutEffective ? Conjunction.selectClauses(filter, clause -> !isLate(clause)) : filter;
    if (scorer != null && prunesByScore) {
      tiers = new ImpactTierSource(scorer, topHits);
    } else if (!tracksMaxScore
        && !leaf.isGrowing()
        && sort.columns().getFirst() instanceof NumericSortColumn order) {
      NumericColumn column = leaf.getColumn(order.getFieldName());
      float hitDensity = createCandidates().getDensity() * lateFilter.getDensity();
      if (column != null) {
        tiers = new ValueTierSource(column, order, topHits, maxDocument, hitDensity, sortedRange);
        valueThreshold = new ValueThreshold(leaf, column, order);
      }
    }
  }

  /** Returns the highest score of a hit, if the order is not by relevance but tracks scores. */
  public float getMaxScore() {
    return maxScore;
  }

  /** Returns a matcher of at least the documents that could still be offered with success. */
  public Matcher matchCandidates() {
    if (isComplete) {
      return Matcher.NONE;
    }
    if (candidates == null || candidatesThreshold != topHits.getThreshold()) {
      candidatesThreshold = topHits.getThreshold();
      candidates = createCandidates();
    }
    return candidates;
  }

  /** Returns the cost of scanning and ranking {@code candidates}, for each document of the leaf. */
  public static float estimateRankingNanos(Matcher candidates) {
    return candidates.getScanNanos() + candidates.getDensity() * KEY_NANOS;
  }

  /** Returns whether ranking hits that are enumerated anyway is cheaper than a pass of its own. */
  public boolean prefersEnumeratedHits(Matcher hits) {
    return hits.getDensity() * KEY_NANOS < estimateRankingNanos(matchCandidates());
  }

  /**
   * Ranks one batch of a tier.
   *
   * @return false, having done nothing, once there are no more tiers
   */
  public boolean rankTierBatch(Scratch scratch) {
    if (!currentTier.hasRemaining() && !takeTier()) {
      return false;
    }
    int[] documents = scratch.borrowInts();
    int count = Math.min(currentTier.remaining(), Scratch.BATCH_SIZE);
    currentTier.get(documents, 0, count);
    count = earlyFilter.retain(documents, count, scratch);
    float[] scores = scratch.borrowFloats();
    if (scorer != null) {
      scorer.score(documents, count, scores, scratch);
    }
    offerScored(documents, count, scores, lateFilter, scratch);
    scratch.release(scores);
    scratch.release(documents);
    return true;
  }

  /** Ranks a batch from {@link #matchCandidates}. */
  public void rankCandidates(int[] documents, int count, Scratch scratch) {
    rank(documents, count, lateFilter, scratch);
  }

  /** Ranks a batch of documents that are known to be hits. */
  public void rankHits(int[] documents, int count, Scratch scratch) {
    rank(documents, count, Matcher.ALL, scratch);
  }

  private Matcher createCandidates() {
    Matcher matches = earlyFilter;
    if (scorer != null) {
      matches =
          Conjunction.intersect(
              prunesByScore
                  ? scorer.matchCompetitive(topHits.getMinCompetitiveScore())
                  : scorer.getMatcher(),
              earlyFilter);
    }
    return valueThreshold == null
        ? matches
        : valueThreshold.restrictCandidates(matches, topHits.getThreshold());
  }

  private boolean takeTier() {
    if (tiers == null) {
      return false;
    }
    IntBuffer tier = tiers.takeTier(maxDocument * estimateRankingNanos(matchCandidates()));
    if (tier == null) {
      isComplete = tiers.isRankingComplete();
      tiers = null;
      return false;
    }
    if (offeredDocuments == null) {
      offeredDocuments = new IntOpenHashSet(4 * Math.min(topHits.getLimit(), FIRST_PART_SIZE));
    }
    currentTier = tier;
    candidates = prunesByScore ? null : candidates;
    return true;
  }

  private void rank(int[] documents, int count, Matcher filter, Scratch scratch) {
    float[] scores = scratch.borrowFloats();
    if (scorer != null) {
      scorer.scoreCandidates(documents, count, scores, scratch);
    }
    offerScored(documents, count, scores, filter, scratch);
    scratch.release(scores);
  }

  private void offerScored(
      int[] documents, int count, float[] scores, Matcher filter, Scratch scratch) {
    long[] keys = scratch.borrowLongs();
    for (int i = 0; tracksMaxScore && i < count; i++) {
      maxScore = Math.max(maxScore, scores[i]);
    }
    topHits.computeKeys(documents, count, scores, keys);
    // In small parts, so that the threshold is tight before most documents are filtered.
    int start = 0;
    while (start < count) {
      start = offerPart(documents, start, count, scores, keys, filter, scratch);
    }
    scratch.release(keys);
  }

  /**
   * Offers the next few documents from {@code start} that pass the threshold; returns their end.
   */
  private int offerPart(
      int[] documents,
      int start,
      int end,
      float[] scores,
      long[] keys,
      Matcher filter,
      Scratch scratch) {
    int[] indexes = scratch.borrowInts();
    int[] matches = scratch.borrowInts();
    long threshold = topHits.getThreshold();
    int count = 0;
    int next = start;
    for (; next < end && count < partSize; next++) {
      if (keys[next] <= threshold && (scorer == null || scores[next] != Scorer.NO_MATCH)) {
        matches[count] = documents[next];
        indexes[count++] = next;
      }
    }
    int matchCount = count == 0 ? 0 : filter.retain(matches, count, scratch);
    partSize = Math.min(Scratch.BATCH_SIZE, matchCount * 2 < count ? partSize * 2 : partSize);
    for (int i = 0, matchIndex = 0; matchIndex < matchCount; i++) {
      int index = indexes[i];
      if (documents[index] == matches[matchIndex]) {
        matchIndex++;
        if (keys[index] <= topHits.getThreshold() && isFirstOffer(documents[index])) {
          topHits.offer(documents[index], keys[index], scores[index]);
        }
      }
    }
    scratch.release(matches);
    scratch.release(indexes);
    return next;
  }

  private boolean isFirstOffer(int document) {
    return offeredDocuments == null
        || (tiers != null ? offeredDocuments.add(document) : !offeredDocuments.contains(document));
  }

  private static boolean isLate(Matcher clause) {
    return clause instanceof LiveMatcher
        || clause instanceof ColumnMatcher
        || clause instanceof ProbeMatcher;
  }
}
