package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes each document of one leaf to another collector at most once. Several leads can propose a
 * document, and so can the general executor after the flat one has given up. Not thread-safe.
 */
final class DistinctCollector implements HitCollector {
  /** The documents that the set takes between two reservations. */
  private static final int RESERVED_DOCUMENT_COUNT = 1024;

  private static final int EXPECTED_DOCUMENT_COUNT = 40;
  private static final long BYTES_PER_DOCUMENT = 16;

  private final HitCollector target;

  /** Null until a document is collected, which in most small leaves none is. */
  private @Nullable IntOpenHashSet collectedDocuments;

  private boolean isRecording = true;

  DistinctCollector(HitCollector target) {
    this.target = target;
  }

  /** Returns the collector for the general executor, which itself proposes no document twice. */
  HitCollector getRemainderCollector() {
    isRecording = false;
    return collectedDocuments == null ? target : this;
  }

  @Override
  public void collectHits(int[] documents, long[] keys, float[] scores, int count) {
    long threshold = target.getThreshold();
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      if (keys[i] <= threshold && isFirstVisit(documents[i])) {
        documents[keptCount] = documents[i];
        keys[keptCount] = keys[i];
        scores[keptCount++] = scores[i];
      }
    }
    target.collectHits(documents, keys, scores, keptCount);
  }

  private boolean isFirstVisit(int document) {
    if (collectedDocuments == null) {
      collectedDocuments = new IntOpenHashSet(EXPECTED_DOCUMENT_COUNT);
    }
    if (!isRecording) {
      return !collectedDocuments.contains(document);
    }
    boolean isNew = collectedDocuments.add(document);
    if (isNew && collectedDocuments.size() % RESERVED_DOCUMENT_COUNT == 0) {
      CurrentTask.reserveMemory(BYTES_PER_DOCUMENT * RESERVED_DOCUMENT_COUNT);
    }
    return isNew;
  }

  @Override
  public void startLeaf(LeafContext context) {
    target.startLeaf(context);
  }

  @Override
  public int getLimit() {
    return target.getLimit();
  }

  @Override
  public long getLowestKey() {
    return target.getLowestKey();
  }

  @Override
  public long getThreshold() {
    return target.getThreshold();
  }

  @Override
  public long findMaxCompetitiveTieKey() {
    return target.findMaxCompetitiveTieKey();
  }

  @Override
  public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
    target.computeKeys(documents, count, scores, keys);
  }

  @Override
  public List<RankedHit> finish() {
    return target.finish();
  }
}
