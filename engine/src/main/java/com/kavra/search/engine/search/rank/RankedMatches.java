package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.TopHits;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The best matches of a text query in one leaf, live or not, in the order of relevance. Filters and
 * live documents are applied when it is read, so one value serves every search with that text.
 * Under other statistics, its documents are scored again. Immutable. See journal/search-caches.md.
 *
 * @param isComplete whether the query has no other match in the leaf
 * @param parameters the {@linkplain RankingQuery#listParameters statistics} that gave the scores
 */
public record RankedMatches(int[] documents, float[] scores, boolean isComplete, float[] parameters)
    implements LeafValue {
  private static final long MATCHES_PER_HIT = 8;
  private static final int GROWTH_FACTOR = 6;
  private static final int MIN_SIZE = 24;
  private static final int MAX_SIZE = Scratch.BATCH_SIZE;

  /**
   * Returns how many matches to keep for searches of about {@code hitLimit} hits, of which filters
   * reject most. A small leaf supplies a small share of a search's hits.
   */
  public static int chooseSize(Leaf leaf, RankingQuery query, int hitLimit) {
    // A query without terms has one ranking for all its filters, many of which are selective.
    long size = query.weights().isEmpty() ? MAX_SIZE : hitLimit * MATCHES_PER_HIT;
    return Math.clamp(Math.min(leaf.getMaxDocument() / 1024, size), MIN_SIZE, MAX_SIZE);
  }

  /** Returns whether a ranking of the same query can be longer. */
  public boolean canGrow() {
    return !isComplete && documents.length < MAX_SIZE;
  }

  /** Returns the size of the ranking that replaces this one. */
  public int chooseNextSize(boolean mustGrow) {
    return Math.min(MAX_SIZE, documents.length * (mustGrow ? GROWTH_FACTOR : 1));
  }

  /** Returns the matches of {@code query} that {@code collector} selected from one leaf. */
  public static RankedMatches fromCollector(HitCollector collector, RankingQuery query) {
    List<RankedHit> hits = collector.finish();
    int[] documents = new int[hits.size()];
    float[] scores = new float[hits.size()];
    for (int i = 0; i < documents.length; i++) {
      documents[i] = TopHits.getDocument(hits.get(i).address());
      scores[i] = hits.get(i).score();
    }
    return new RankedMatches(
        documents, scores, hits.size() < collector.getLimit(), query.listParameters());
  }

  @Override
  public long getMemoryBytes() {
    return (long) documents.length * Integer.BYTES
        + (long) (scores.length + parameters.length) * Float.BYTES;
  }

  @Override
  public int touch() {
    return documents.length + scores.length + parameters.length;
  }

  /** Returns whether the scores are those of {@code query} under its statistics. */
  public boolean hasScoresOf(RankingQuery query) {
    return documents.length == 0 || Arrays.equals(parameters, query.listParameters());
  }

  /** Returns how many of the matches {@code filter} accepts. */
  public int countHits(Matcher filter, Scratch scratch) {
    int[] batch = scratch.borrowInts();
    System.arraycopy(documents, 0, batch, 0, documents.length);
    int hitCount = filter.retain(batch, documents.length, scratch);
    scratch.release(batch);
    return hitCount;
  }

  /**
   * Passes the leaf's competitive hits to {@code collector}, whose only key is relevance, and
   * returns true. If {@code filter} leaves too few of these matches to be sure, it passes none.
   */
  public boolean collectHits(Matcher filter, HitCollector collector, Scratch scratch) {
    int[] hits = scratch.borrowInts();
    float[] hitScores = scratch.borrowFloats();
    int[] batch = scratch.borrowInts();
    float minScore = collector.getMinCompetitiveScore();
    int limit = collector.getLimit();
    int hitCount = 0;
    int start = 0;
    while (hitCount < limit && start < documents.length && scores[start] >= minScore) {
      int end = Math.min(documents.length, start + Math.max(start / 2, limit + 8));
      while (scores[end - 1] < minScore) {
        end--;
      }
      System.arraycopy(documents, start, batch, 0, end - start);
      int matchCount = filter.retain(batch, end - start, scratch);
      for (int i = start, matchIndex = 0; matchIndex < matchCount; i++) {
        if (documents[i] == batch[matchIndex]) {
          hits[hitCount] = batch[matchIndex++];
          hitScores[hitCount++] = scores[i];
        }
      }
      start = end;
    }
    boolean isSufficient = isComplete || hitCount >= limit || start < documents.length;
    if (isSufficient) {
      long[] keys = scratch.borrowLongs();
      collector.computeKeys(hits, hitCount, hitScores, keys);
      collector.collectHits(hits, keys, hitScores, Math.min(hitCount, limit));
      scratch.release(keys);
    }
    scratch.release(batch);
    scratch.release(hitScores);
    scratch.release(hits);
    return isSufficient;
  }

  /** Returns these matches as tiers, for a search that has to score them, or to look further. */
  public TierSource openTiers(RankingQuery query, HitCollector collector) {
    return new TierSource() {
      private int takenCount;

      @Override
      public @Nullable IntBuffer takeTier(DoubleSupplier scanCost) {
        if (takenCount == documents.length || isRankingComplete()) {
          return null;
        }
        int start = takenCount;
        takenCount = Math.min(documents.length, 3 * start + 2 * collector.getLimit() + 8);
        return IntBuffer.wrap(documents, start, takenCount - start);
      }

      @Override
      public boolean isRankingComplete() {
        if (isComplete && takenCount == documents.length) {
          return true;
        }
        float nextScore = scores[Math.min(takenCount, scores.length - 1)];
        return query.boundScore(nextScore, parameters) < collector.getMinCompetitiveScore();
      }
    };
  }
}
