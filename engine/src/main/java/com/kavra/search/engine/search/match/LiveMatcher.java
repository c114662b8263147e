package com.kavra.search.engine.search.match;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.DocumentBits;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.model.PartitionFilter;
import com.kavra.search.model.PartitionId;
import java.util.function.Predicate;

/** The documents of a leaf that are live in its snapshot. Not thread-safe. */
public final class LiveMatcher extends Matcher {
  private static final float GROWING_LEAF_DENSITY = 0.5f;

  private final DocumentBits liveDocuments;
  private final int liveCount;

  private LiveMatcher(Leaf leaf) {
    super((float) leaf.getLiveDocumentCount() / leaf.getMaxDocument(), 2f, BLOCK_BITMAP_NANOS);
    this.liveDocuments = leaf.getLiveDocuments();
    this.liveCount = leaf.getLiveDocumentCount();
  }

  /** Returns the live documents of {@code leaf}. */
  public static Matcher matchLive(Leaf leaf) {
    int liveCount = leaf.getLiveDocumentCount();
    return liveCount == 0 ? NONE : liveCount == leaf.getMaxDocument() ? ALL : new LiveMatcher(leaf);
  }

  /** Returns a matcher that a live document satisfies if it is in one of {@code partitions}. */
  public static Matcher matchPartitions(Leaf leaf, Predicate<PartitionId> partitions) {
    float density = GROWING_LEAF_DENSITY;
    // The partitions of a growing leaf change too often for a filter to remember them.
    if (!leaf.isGrowing()) {
      PartitionFilter.Selection selection =
          PartitionFilter.from(partitions).selectPartitions(leaf.getPartitions());
      if (selection.included().isEmpty() || selection.excluded().isEmpty()) {
        return selection.included().isEmpty() ? NONE : ALL;
      }
      density = (float) selection.included().size() / leaf.getPartitions().size();
    }
    return ProbeMatcher.fromPredicate(
        document -> partitions.test(PartitionId.fromOrdinal(leaf.getPartitionOrdinal(document))),
        density,
        2 * ColumnMatcher.PROBE_NANOS);
  }

  @Override
  public boolean isLateFilter() {
    return true;
  }

  @Override
  public int getMinimumCount(int maxDocument) {
    return liveCount;
  }

  @Override
  public boolean isMinimumCountExact() {
    return true;
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    int[] wordIndexes = scratch.borrowInts();
    long[] words = scratch.borrowLongs();
    for (int i = 0; i < count; i++) {
      wordIndexes[i] = documents[i] >>> 6;
    }
    liveDocuments.gatherWords(wordIndexes, count, words);
    for (int i = 0; i < count; i++) {
      wordIndexes[i] = (int) (words[i] >>> documents[i]) & 1;
    }
    int keptCount = Compaction.retainFlagged(documents, wordIndexes, count);
    scratch.release(words);
    scratch.release(wordIndexes);
    return keptCount;
  }

  @Override
  void fillWords(Window window, long[] words, Scratch scratch) {
    for (int run = 0; run < window.getRunCount(); run++) {
      liveDocuments.readWords(
          window.getRunStart(run) >>> 6,
          window.getRunWordCount(run),
          words,
          window.getRunFirstWord(run));
    }
  }
}
