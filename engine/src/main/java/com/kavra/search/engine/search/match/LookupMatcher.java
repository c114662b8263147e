package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.ValueIndex;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.Window;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A selective numeric condition. It is enumerated from the candidates that a {@link ValueIndex}
 * lists, but only {@code scan}, which reads the snapshot's column, decides whether a document
 * matches. Not thread-safe.
 */
final class LookupMatcher extends Matcher {
  /** Listing, sorting and verifying a candidate costs as much as this many probes of the column. */
  private static final float LOOKUP_COST_FACTOR = 4;

  private final Matcher scan;
  private final ValueIndex.Lookup lookup;
  private final int maxDocument;
  private @Nullable Matcher candidates;

  LookupMatcher(Matcher scan, ValueIndex.Lookup lookup, int maxDocument, float density) {
    super(
        density,
        scan.getProbeNanos(),
        BLOCK_BITMAP_NANOS + density * BlockSet.BLOCK_DOCUMENTS * scan.getProbeNanos());
    this.scan = scan;
    this.lookup = lookup;
    this.maxDocument = maxDocument;
  }

  @Override
  Matcher adaptToLead(float leadDensity) {
    return candidates == null && leadDensity < LOOKUP_COST_FACTOR * getDensity() ? scan : this;
  }

  @Override
  BlockSummary getSummary() {
    return getCandidates().getSummary();
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    int candidateCount = candidates == null ? count : candidates.retain(documents, count, scratch);
    return scan.retain(documents, candidateCount, scratch);
  }

  @Override
  void scanSparse(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    getCandidates()
        .scanSparse(
            blocks,
            scratch,
            (documents, count) ->
                consumer.acceptIfAny(documents, scan.retain(documents, count, scratch)));
  }

  @Override
  void fillWords(Window window, long[] words, Scratch scratch) {
    getCandidates().fillWords(window, words, scratch);
    window.clearExcessBits(words);
    scan.clearMismatches(window, words, words, scratch);
  }

  private Matcher getCandidates() {
    if (candidates == null) {
      IntArrayList documents = lookup.listCandidates();
      candidates =
          SetMatcher.matchSet(
              DocumentSet.fromUnsortedArray(documents.elements(), documents.size(), maxDocument),
              maxDocument);
    }
    return candidates;
  }
}
