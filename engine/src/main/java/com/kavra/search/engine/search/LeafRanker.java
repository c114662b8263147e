package com.kavra.search.engine.search;

import com.kavra.search.engine.search.match.ColumnMatcher;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.LiveMatcher;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ProbeMatcher;
import com.kavra.search.engine.search.match.Scratch;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.score.TermScorer;
import com.kavra.search.engine.search.sort.TopHits;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Offers the competitive matches of one leaf to a search's {@link TopHits}. Not thread-safe.
 *
 * <p>A batch is cut at the threshold before its <em>late</em> filters are applied. Those are the
 * ones that cost a cache miss a document, such as columns; few documents are left by then.
 */
final class LeafRanker {
  /** The cost of computing one document's key. */
  private static final float KEY_NANOS = 6;

  /** The cost of evaluating a document of a tier, whose data is scattered. */
  private static final float TIER_DOCUMENT_NANOS = 10;

  /** Tiers may cost this share of the scan that they could save. */
  private static final float MAX_TIER_COST_SHARE = 0.5f;

  private final TopHits topHits;
  private final @Nullable Scorer scorer;
  private final boolean prunesByScore;
  private final boolean tracksMaxScore;
  private final int maxDocument;
  private final Matcher earlyFilter;
  private final Matcher lateFilter;

  /** The documents that tiers have offered, which a later tier or the scan may meet again. */
  private @Nullable IntOpenHashSet offeredDocuments;

  private IntBuffer currentTier = IntBuffer.allocate(0);
  private float tierNanos;
  private boolean isTakingTiers;
  private float maxScore = Scorer.NO_MATCH;

  /**
   * Creates a ranker.
   *
   * @param scorer null if the order needs no scores
   * @param filter what a hit must match besides the scorer
   */
  LeafRanker(
      CompiledSearch search,
      TopHits topHits,
      @Nullable Scorer scorer,
      Matcher filter,
      int maxDocument) {
    this.topHits = topHits;
    this.scorer = scorer;
    this.maxDocument = maxDocument;
    this.prunesByScore = scorer != null && search.getSort().isLedByRelevance();
    this.tracksMaxScore = scorer != null && !prunesByScore && search.getRequest().trackScores();
    this.isTakingTiers = prunesByScore;
    List<Matcher> clauses = Conjunction.listClauses(filter);
    Matcher[] earlyClauses = new Matcher[clauses.size()];
    Matcher[] lateClauses = new Matcher[clauses.size()];
    for (int i = 0; i < earlyClauses.length; i++) {
      Matcher clause = clauses.get(i);
      boolean isLate = !tracksMaxScore && isLate(clause);
      earlyClauses[i] = isLate ? Matcher.ALL : clause;
      lateClauses[i] = isLate ? clause : Matcher.ALL;
    }
    this.earlyFilter = Conjunction.intersect(earlyClauses);
    this.lateFilter = Conjunction.intersect(lateClauses);
  }

  /** Returns the highest score of a hit, if the order is not by relevance but tracks scores. */
  float getMaxScore() {
    return maxScore;
  }

  /** Returns a matcher of at least the documents that could still be offered with success. */
  Matcher matchCandidates() {
    if (scorer == null) {
      return earlyFilter;
    }
    return Conjunction.intersect(
        prunesByScore
            ? scorer.matchCompetitive(topHits.getMinCompetitiveScore())
            : scorer.getMatcher(),
        earlyFilter);
  }

  /** Returns the cost of scanning and ranking {@code candidates}, for each document of the leaf. */
  static float estimateRankingNanos(Matcher candidates) {
    return candidates.getScanNanos() + candidates.getDensity() * KEY_NANOS;
  }

  /**
   * Ranks one batch of some term's best documents, which raises the threshold and lowers the bound
   * of all other documents.
   *
   * @return false, having done nothing, once further tiers are not worth their cost
   */
  boolean rankTierBatch(Scratch scratch) {
    if (scorer == null || !isTakingTiers || !(currentTier.hasRemaining() || takeTier(scorer))) {
      isTakingTiers = false;
      return false;
    }
    int[] documents = scratch.borrowInts();
    int count = Math.min(currentTier.remaining(), Scratch.BATCH_SIZE);
    currentTier.get(documents, 0, count);
    count = earlyFilter.retain(documents, count, scratch);
    if (!(scorer instanceof TermScorer)) {
      count = scorer.getMatcher().retain(documents, count, scratch);
    }
    rank(documents, count, lateFilter, scratch);
    scratch.release(documents);
    return true;
  }

  /** Ranks a batch from {@link #matchCandidates}. */
  void rankCandidates(int[] documents, int count, Scratch scratch) {
    rank(documents, count, lateFilter, scratch);
  }

  /** Ranks a batch of documents that are known to be hits. */
  void rankHits(int[] documents, int count, Scratch scratch) {
    rank(documents, count, Matcher.ALL, scratch);
  }

  private boolean takeTier(Scorer rootScorer) {
    TermScorer term = rootScorer.selectTerm();
    if (term == null || rootScorer.getUpperBound() < topHits.getMinCompetitiveScore()) {
      return false;
    }
    tierNanos += term.getNextTierSize() * TIER_DOCUMENT_NANOS;
    if (tierNanos > MAX_TIER_COST_SHARE * maxDocument * estimateRankingNanos(matchCandidates())) {
      return false;
    }
    if (offeredDocuments == null) {
      offeredDocuments = new IntOpenHashSet();
    }
    currentTier = term.takeTier();
    return true;
  }

  private void rank(int[] documents, int count, Matcher filter, Scratch scratch) {
    float[] scores = scratch.borrowFloats();
    long[] keys = scratch.borrowLongs();
    if (scorer != null) {
      scorer.score(documents, count, scores, scratch);
    }
    for (int i = 0; tracksMaxScore && i < count; i++) {
      maxScore = Math.max(maxScore, scores[i]);
    }
    topHits.computeKeys(documents, count, scores, keys);
    long threshold = topHits.getThreshold();
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      if (keys[i] <= threshold && (scorer == null || scores[i] != Scorer.NO_MATCH)) {
        documents[keptCount] = documents[i];
        scores[keptCount] = scores[i];
        keys[keptCount++] = keys[i];
      }
    }
    if (keptCount > 0) {
      offerMatches(documents, keptCount, scores, keys, filter, scratch);
    }
    scratch.release(keys);
    scratch.release(scores);
  }

  private void offerMatches(
      int[] documents, int count, float[] scores, long[] keys, Matcher filter, Scratch scratch) {
    int[] marks = scratch.borrowInts();
    Arrays.fill(marks, 0, count, filter == Matcher.ALL ? 1 : 0);
    if (filter != Matcher.ALL) {
      filter.mark(documents, count, marks, scratch);
    }
    for (int i = 0; i < count; i++) {
      if (marks[i] != 0 && keys[i] <= topHits.getThreshold() && isFirstOffer(documents[i])) {
        topHits.offer(documents[i], keys[i], scores[i]);
      }
    }
    scratch.release(marks);
  }

  private boolean isFirstOffer(int document) {
    return offeredDocuments == null
        || (isTakingTiers ? offeredDocuments.add(document) : !offeredDocuments.contains(document));
  }

  private static boolean isLate(Matcher clause) {
    return clause instanceof LiveMatcher
        || clause instanceof ColumnMatcher
        || clause instanceof ProbeMatcher;
  }
}
