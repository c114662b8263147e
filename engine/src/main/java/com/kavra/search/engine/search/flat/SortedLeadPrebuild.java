package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.search.cache.BackgroundBuild;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.flat.SortedLeadBuilder.Coverage;
import org.jspecify.annotations.Nullable;

/**
 * Fills a {@link SortedLeadTable} in the background, from the most frequent term, for each
 * direction in which searches have lacked a sorted lead. A search that lacks that of a frequent
 * term takes milliseconds. Thread-safe.
 */
final class SortedLeadPrebuild {
  /** A rarer term than one in this many documents is sorted by its first search. */
  private static final int INVERSE_MIN_SHARE = 1024;

  private static final int START_MISS_COUNT = 32;

  private final SortedLeadTable table;
  private final SegmentField field;
  private final int minSize;

  /** The terms from this id on are left to searches. */
  private final int endTermId;

  private final BackgroundBuild build = new BackgroundBuild(START_MISS_COUNT, this::buildPart);
  private volatile boolean needsLowest;
  private volatile boolean needsHighest;

  /** Confined to the build. */
  private int termId = SortedLeadTable.ALL_DOCUMENTS;

  SortedLeadPrebuild(SortedLeadTable table, SegmentField field) {
    this.table = table;
    this.field = field;
    minSize = Math.max(SortedLeadTable.MIN_SORTED_SIZE, field.getMaxDocument() / INVERSE_MIN_SHARE);
    endTermId = field.countTermsWithSize(minSize);
  }

  /** Records that a search from {@code end} lacked the sorted lead of {@code documentCount}. */
  void recordMiss(int documentCount, Coverage end, LeafContext context) {
    if (documentCount < minSize) {
      return;
    }
    if (end == Coverage.HIGHEST) {
      needsHighest = true;
    } else {
      needsLowest = true;
    }
    build.recordMisses(1, context);
  }

  private boolean buildPart(LeafContext context) {
    Coverage end = findMissingEnd();
    boolean continues =
        end != null
            && field.isCached(context)
            && context.hasRoomToPrebuild()
            && table.tryPrebuild(termId, end, context);
    // The next start also replaces the sorted leads that were removed since.
    termId = continues ? termId : SortedLeadTable.ALL_DOCUMENTS;
    return continues;
  }

  /**
   * Moves to the next term that lacks a sorted lead, and returns its end, or null after the last.
   */
  private @Nullable Coverage findMissingEnd() {
    for (; termId < endTermId; termId++) {
      if (needsLowest && !table.hasSortedLead(termId, Coverage.LOWEST)) {
        return Coverage.LOWEST;
      }
      if (needsHighest && !table.hasSortedLead(termId, Coverage.HIGHEST)) {
        return Coverage.HIGHEST;
      }
    }
    return null;
  }
}
