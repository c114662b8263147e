package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.StepCursor;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.HitCollector;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.nio.IntBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes the competitive hits of one leaf to a search's {@link HitCollector}. Not thread-safe.
 *
 * <p>A batch is cut at the threshold before its <em>late</em> filters are applied. Those are the
 * ones that cost a cache miss a document, such as columns; few documents are left by then.
 */
public final class LeafRanker {
  /** The cost of computing one document's key. */
  public static final float KEY_NANOS = 20;

  /**
   * Under a filter that keeps at most this share, the threshold rises too slowly to spare its
   * probes.
   */
  static final float SELECTIVE_FILTER_DENSITY = 0.08f;

  private static final int FIRST_PART_SIZE = 64;
  private static final IntBuffer NO_TIER = IntBuffer.allocate(0);

  private final HitCollector collector;
  private final @Nullable Scorer scorer;
  private final Pruning pruning;
  private final int maxDocument;
  private final Matcher earlyFilter;
  private final Matcher lateFilter;
  private final List<TierSource> tierSources;
  private final StepCursor wholeLeaf;
  private int tierSourceIndex;
  private IntBuffer currentTier = NO_TIER;

  /** The candidates before the current tier was taken, if they reject most of it. */
  private @Nullable Candidates tierCandidates;

  private boolean isComplete;
  private int firstUnrankedBlock;
  private int nextBlocksIndex;

  /** The documents that tiers have collected, which a later tier or a scan may meet again. */
  private @Nullable IntOpenHashSet collectedDocuments;

  /** The last result of {@link #getCandidates}, while the bounds and the threshold stay. */
  private @Nullable Candidates candidates;

  private long candidatesThreshold;
  private int partSize = FIRST_PART_SIZE;

  /**
   * Creates a ranker.
   *
   * @param scorer null if the order needs no scores
   * @param filter what a hit must match besides the scorer
   */
  public LeafRanker(
      HitCollector collector,
      @Nullable Scorer scorer,
      Matcher filter,
      Pruning pruning,
      int maxDocument) {
    this.collector = collector;
    this.scorer = scorer;
    this.pruning = pruning;
    this.maxDocument = maxDocument;
    boolean defersFilters = pruning.defersFilters();
    this.lateFilter =
        defersFilters ? Conjunction.selectClauses(filter, LeafRanker::isDeferred) : Matcher.ALL;
    this.earlyFilter =
        defersFilters ? Conjunction.selectClauses(filter, clause -> !isDeferred(clause)) : filter;
    this.tierSources = pruning.createTierSources();
    this.wholeLeaf = new StepCursor(maxDocument);
  }

  /**
   * Returns the cost of one document's key. A score probes every set of its query, and their
   * frequencies.
   */
  public float getKeyNanos() {
    return scorer == null
        ? KEY_NANOS
        : Math.max(KEY_NANOS, 2 * scorer.getMatcher().getProbeNanos());
  }

  /** Returns at least the remaining documents that could still be collected. */
  public Candidates getCandidates() {
    if (isComplete) {
      return Candidates.NONE;
    }
    if (candidates == null || candidatesThreshold != collector.getThreshold()) {
      candidatesThreshold = collector.getThreshold();
      Candidates selected = pruning.selectCandidates();
      candidates =
          new Candidates(Conjunction.intersect(selected.matcher(), earlyFilter), selected.scorer());
    }
    return candidates;
  }

  /** Returns whether ranking hits that are enumerated anyway is cheaper than a pass of its own. */
  public boolean prefersEnumeratedHits(Matcher hits) {
    return !isComplete && hits.getDensity() * maxDocument * getKeyNanos() < estimateRankingNanos();
  }

  /** Records that every hit in the blocks below {@code block} was passed to {@link #rankHits}. */
  public void markRankedBelow(int block) {
    firstUnrankedBlock = block;
    isComplete |= block == BlockSet.END;
  }

  /** Returns the most promising blocks that remain, or null if there are none. */
  public @Nullable StepCursor takeBlocks() {
    BlockSet blocks = isComplete ? null : pruning.startBlocks(nextBlocksIndex);
    candidates = nextBlocksIndex++ == 0 ? candidates : null;
    if (blocks == BlockSet.ALL && firstUnrankedBlock == 0) {
      return wholeLeaf;
    }
    return blocks == null ? null : new StepCursor(maxDocument, blocks, firstUnrankedBlock);
  }

  /** Ranks one batch of a tier. Returns true, having done nothing, once there are no more tiers. */
  public boolean rankTierBatch(Scratch scratch) {
    if (!currentTier.hasRemaining() && !takeTier()) {
      return true;
    }
    if (!currentTier.hasRemaining()) {
      return false;
    }
    int[] documents = scratch.borrowInts();
    int count = Math.min(currentTier.remaining(), Scratch.BATCH_SIZE);
    currentTier.get(documents, 0, count);
    if (tierSources.get(tierSourceIndex).listsOnlyHits()) {
      rankHits(documents, count, scratch);
    } else if (tierCandidates != null) {
      rankCandidates(
          tierCandidates,
          documents,
          tierCandidates.matcher().retain(documents, count, scratch),
          scratch);
    } else {
      count = earlyFilter.retain(documents, count, scratch);
      float[] scores = scratch.borrowFloats();
      if (scorer != null) {
        scorer.score(documents, count, scores, scratch);
      }
      collectScored(documents, count, scores, lateFilter, scratch);
      scratch.release(scores);
    }
    scratch.release(documents);
    return false;
  }

  /** Ranks a batch from the matcher of {@code source}. */
  public void rankCandidates(Candidates source, int[] documents, int count, Scratch scratch) {
    rankBatch(source.scorer(), documents, count, lateFilter, scratch);
  }

  /** Ranks a batch of documents that are known to be hits. */
  public void rankHits(int[] documents, int count, Scratch scratch) {
    rankBatch(scorer, documents, count, Matcher.ALL, scratch);
  }

  private static boolean isDeferred(Matcher clause) {
    return clause.isLateFilter() && clause.getDensity() > SELECTIVE_FILTER_DENSITY;
  }

  private float estimateRankingNanos() {
    return wholeLeaf.estimateNanos(getCandidates().matcher(), getKeyNanos());
  }

  private boolean takeTier() {
    for (; tierSourceIndex < tierSources.size() && !isComplete; tierSourceIndex++) {
      TierSource source = tierSources.get(tierSourceIndex);
      tierCandidates = source.isMostlyUncompetitive() ? getCandidates() : null;
      IntBuffer tier = source.takeTier(this::estimateRankingNanos);
      if (tier != null) {
        if (collectedDocuments == null) {
          collectedDocuments =
              new IntOpenHashSet(4 * Math.min(collector.getLimit(), FIRST_PART_SIZE));
        }
        currentTier = tier;
        candidates = null;
        return true;
      }
      isComplete = source.isRankingComplete();
    }
    return false;
  }

  private void rankBatch(
      @Nullable Scorer batchScorer, int[] documents, int count, Matcher filter, Scratch scratch) {
    float[] scores = scratch.borrowFloats();
    if (batchScorer != null) {
      batchScorer.scoreCandidates(documents, count, scores, scratch);
    }
    collectScored(documents, count, scores, filter, scratch);
    scratch.release(scores);
  }

  private void collectScored(
      int[] documents, int count, float[] scores, Matcher filter, Scratch scratch) {
    long[] keys = scratch.borrowLongs();
    collector.computeKeys(documents, count, scores, keys);
    // In small parts, so that the threshold is tight before most documents are filtered.
    for (int next = 0; next < count; ) {
      long threshold = collector.getThreshold();
      int partCount = 0;
      for (; next < count && partCount < partSize; next++) {
        if (keys[next] <= threshold && (scorer == null || scores[next] != Scorer.NO_MATCH)) {
          documents[partCount] = documents[next];
          keys[partCount] = keys[next];
          scores[partCount++] = scores[next];
        }
      }
      if (partCount > 0) {
        collectPart(documents, keys, scores, partCount, filter, scratch);
      }
    }
    scratch.release(keys);
  }

  private void collectPart(
      int[] documents, long[] keys, float[] scores, int count, Matcher filter, Scratch scratch) {
    int[] matches = scratch.borrowInts();
    System.arraycopy(documents, 0, matches, 0, count);
    int matchCount = filter.retain(matches, count, scratch);
    partSize = Math.min(Scratch.BATCH_SIZE, matchCount * 2 < count ? partSize * 2 : partSize);
    int hitCount = 0;
    for (int i = 0, matchIndex = 0; matchIndex < matchCount; i++) {
      if (documents[i] == matches[matchIndex] && isFirstVisit(matches[matchIndex++])) {
        documents[hitCount] = documents[i];
        keys[hitCount] = keys[i];
        scores[hitCount++] = scores[i];
      }
    }
    scratch.release(matches);
    collector.collectHits(documents, keys, scores, hitCount);
  }

  private boolean isFirstVisit(int document) {
    return collectedDocuments == null
        || (tierSourceIndex < tierSources.size()
            ? collectedDocuments.add(document)
            : !collectedDocuments.contains(document));
  }
}
