package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.SortedPrefix;
import com.kavra.search.engine.search.match.CoveringTerm;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.sort.HitCollector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges the {@link SortedPrefix}es of terms of which every hit has one, in the order of the sort.
 * Not thread-safe.
 */
final class PrefixTierSource implements TierSource {
  /** Each term costs a lookup and its share of the column's updates. */
  private static final int MAX_TERM_COUNT = 12;

  /** The share of the cost of a scan that tiers may take. */
  private static final float MAX_COST_SHARE = 0.7f;

  /** The cost of finding one prefix, and bringing it up to date. */
  private static final float PREFIX_NANOS = 30_000;

  /** A prefix that takes longer to build waits until it recurs. */
  private static final float MAX_BUILD_NANOS = 60_000;

  private final ColumnOrder order;
  private final HitCollector collector;
  private final Matcher hits;
  private final List<SortedPrefix.Cursor> cursors = new ArrayList<>();
  private List<CoveringTerm> terms = List.of();

  /** For each term, the documents that were read for the next tier. */
  private final List<IntArrayList> documentsByTerm = new ArrayList<>();

  private final IntArrayList tier = new IntArrayList();
  private int maxDocumentCount;
  private int takenCount;

  PrefixTierSource(ColumnOrder order, HitCollector collector, Matcher hits) {
    this.order = order;
    this.collector = collector;
    this.hits = hits;
  }

  @Override
  public @Nullable IntBuffer takeTier(DoubleSupplier scanCost) {
    if ((cursors.isEmpty() && !openCursors(scanCost)) || takenCount > maxDocumentCount) {
      return null;
    }
    int minSize = Math.min(Scratch.BATCH_SIZE / 2, Math.max(collector.getLimit(), takenCount / 2));
    int readCount = 0;
    for (SortedPrefix.Cursor cursor = findFirstCursor();
        readCount < minSize
            && cursor.hasMore()
            && cursor.getNextKey() <= order.getLastKey(collector);
        cursor = findFirstCursor()) {
      IntArrayList documents = documentsByTerm.get(cursors.indexOf(cursor));
      readCount -= documents.size();
      cursor.readBucket(documents);
      readCount += documents.size();
    }
    takenCount += readCount;
    tier.clear();
    for (int i = 0; i < terms.size(); i++) {
      moveHitsToTier(documentsByTerm.get(i), terms.get(i).condition());
    }
    return readCount == 0 ? null : IntBuffer.wrap(tier.elements(), 0, tier.size());
  }

  @Override
  public boolean listsOnlyHits() {
    return true;
  }

  /** The documents are known to have their term, whose probe would be the costliest. */
  private void moveHitsToTier(IntArrayList documents, Matcher condition) {
    Scratch scratch = Scratch.getForThread();
    int[] batch = scratch.borrowInts();
    for (int start = 0; start < documents.size(); start += Scratch.BATCH_SIZE) {
      int count = Math.min(Scratch.BATCH_SIZE, documents.size() - start);
      documents.getElements(start, batch, 0, count);
      tier.addElements(tier.size(), batch, 0, condition.retain(batch, count, scratch));
    }
    scratch.release(batch);
    documents.clear();
  }

  @Override
  public boolean isRankingComplete() {
    return !cursors.isEmpty()
        && findFirstCursor().getNextKey() > order.getLastKey(collector)
        && !order.canMissingValueCompete(collector);
  }

  private boolean openCursors(DoubleSupplier scanCost) {
    terms = hits.listCoveringTerms();
    if (terms.isEmpty() || terms.size() > MAX_TERM_COUNT) {
      return false;
    }
    double scanNanos = scanCost.getAsDouble();
    maxDocumentCount =
        (int) ((MAX_COST_SHARE * scanNanos - PREFIX_NANOS * terms.size()) / DOCUMENT_NANOS);
    if (maxDocumentCount < collector.getLimit()) {
      return false;
    }
    for (CoveringTerm covering : terms) {
      SortedPrefix.Cursor cursor =
          covering
              .term()
              .findSortedPrefix(
                  order.column(),
                  order.sort().isDescending(),
                  Math.min(scanNanos / 2, MAX_BUILD_NANOS));
      if (cursor != null) {
        cursor.skipBelow(order.getFirstKey(collector));
        cursors.add(cursor);
        documentsByTerm.add(new IntArrayList());
      }
    }
    if (cursors.size() < terms.size()) {
      cursors.clear();
    }
    return !cursors.isEmpty();
  }

  private SortedPrefix.Cursor findFirstCursor() {
    SortedPrefix.Cursor first = cursors.getFirst();
    for (SortedPrefix.Cursor cursor : cursors) {
      first = cursor.getNextKey() < first.getNextKey() ? cursor : first;
    }
    return first;
  }
}
