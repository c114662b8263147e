package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.Window;

/**
 * The scan of a column that has no index for lookups. Once it has tested many documents and found
 * few, it builds a part of the index for each further one. So a column gets an index only if a
 * lookup would have been faster. Not thread-safe.
 */
final class IndexBuildingMatcher extends Matcher {
  /** A search that tests fewer than one in this many documents has a selective lead already. */
  private static final int INVERSE_MIN_TESTED_SHARE = 64;

  /** The build visits each document twice, so about eight full scans complete it. */
  private static final int TESTED_DOCUMENTS_PER_BUILT = 4;

  private final Matcher scan;
  private final NumericColumn column;
  private final int maxDocument;
  private final double maxLookupDensity;
  private long testedCount;
  private long matchCount;

  IndexBuildingMatcher(
      Matcher scan, NumericColumn column, int maxDocument, double maxLookupDensity) {
    super(scan.getDensity(), scan.getProbeNanos(), scan.getWordNanos());
    this.scan = scan;
    this.column = column;
    this.maxDocument = maxDocument;
    this.maxLookupDensity = maxLookupDensity;
  }

  @Override
  public boolean isLateFilter() {
    return true;
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    int keptCount = scan.retain(documents, count, scratch);
    recordTests(count, keptCount);
    return keptCount;
  }

  @Override
  void fillWords(Window window, long[] words, Scratch scratch) {
    fillWordsByIntersection(window, words, scratch);
  }

  @Override
  void andWords(Window window, long[] words, Scratch scratch) {
    int count = DocumentSet.countBits(words, window.getWordCount());
    scan.andWords(window, words, scratch);
    recordTests(count, DocumentSet.countBits(words, window.getWordCount()));
  }

  private void recordTests(int count, int keptCount) {
    testedCount += count;
    matchCount += keptCount;
    if (testedCount * INVERSE_MIN_TESTED_SHARE > maxDocument
        && (double) matchCount <= maxLookupDensity * (double) testedCount) {
      column.buildLookupIndex(maxDocument, Math.ceilDiv(count, TESTED_DOCUMENTS_PER_BUILT));
    }
  }
}
