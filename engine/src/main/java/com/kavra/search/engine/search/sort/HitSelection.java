package com.kavra.search.engine.search.sort;

import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first few hits of one bucket or one parent document, and the number of all. Not thread-safe.
 */
public final class HitSelection {
  private final SortPlan sort;
  private final int limit;
  private final List<RankedHit> hits = new ArrayList<>(0);
  private long hitCount;
  private float maxScore = Float.NEGATIVE_INFINITY;

  /** The key of the last of a full list of hits, in the leaf of {@link #thresholdReader}. */
  private long threshold;

  private @Nullable HitReader thresholdReader;

  public HitSelection(SortPlan sort, int limit) {
    this.sort = sort;
    this.limit = limit;
  }

  /** Adds a document of the leaf of {@code reader}, which has computed {@code key}. */
  public void addHit(HitReader reader, int document, long key, float score) {
    hitCount++;
    maxScore = Math.max(maxScore, score);
    if (hits.size() < limit || (limit > 0 && ranksBeforeLast(reader, document, key, score))) {
      insertHit(reader.createHit(document, score));
    }
  }

  public List<RankedHit> getHits() {
    return hits;
  }

  public long getHitCount() {
    return hitCount;
  }

  /** Returns NaN if there are no hits or the sort does not track it. */
  public float getMaxScore() {
    return !hits.isEmpty() && (sort.isLedByRelevance() || sort.tracksScores())
        ? maxScore
        : Float.NaN;
  }

  private boolean ranksBeforeLast(HitReader reader, int document, long key, float score) {
    if (thresholdReader != reader) {
      thresholdReader = reader;
      threshold = reader.computeKey(hits.getLast());
    }
    return key == threshold ? reader.winsTie(document, score, hits.getLast()) : key < threshold;
  }

  private void insertHit(RankedHit hit) {
    int index = Collections.binarySearch(hits, hit, sort::compareHits);
    hits.add(index < 0 ? ~index : index, hit);
    thresholdReader = null;
    if (hits.size() > limit) {
      CurrentTask.releaseMemory(hits.removeLast().estimateMemoryBytes());
    }
  }
}
