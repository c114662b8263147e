package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.SortedPrefix;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.terms.SegmentTerm;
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
  private static final float PREFIX_NANOS = Integer.getInteger("x.prefix", 8000);

  private final ColumnOrder order;
  private final HitCollector collector;
  private final Matcher hits;
  private final List<SortedPrefix.Cursor> cursors = new ArrayList<>();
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
    tier.clear();
    for (SortedPrefix.Cursor cursor = findFirstCursor();
        tier.size() < minSize
            && cursor.hasMore()
            && cursor.getNextKey() <= order.getLastKey(collector);
        cursor = findFirstCursor()) {
      cursor.readBucket(tier);
    }
    takenCount += tier.size();
    return tier.isEmpty() ? null : IntBuffer.wrap(tier.elements(), 0, tier.size());
  }

  @Override
  public boolean isRankingComplete() {
    return !cursors.isEmpty()
        && findFirstCursor().getNextKey() > order.getLastKey(collector)
        && !order.canMissingValueCompete(collector);
  }

  private boolean openCursors(DoubleSupplier scanCost) {
    List<SegmentTerm> terms = hits.listCoveringTerms();
    if (terms.isEmpty() || terms.size() > MAX_TERM_COUNT) {
      return false;
    }
    maxDocumentCount =
        (int)
            ((MAX_COST_SHARE * scanCost.getAsDouble() - PREFIX_NANOS * terms.size())
                / DOCUMENT_NANOS);
    if (maxDocumentCount < collector.getLimit()) {
      return false;
    }
    for (SegmentTerm term : terms) {
      SortedPrefix.Cursor cursor =
          term.findSortedPrefix(order.column(), order.sort().isDescending());
      if (cursor == null) {
        cursors.clear();
        return false;
      }
      cursor.skipBelow(order.getFirstKey(collector));
      cursors.add(cursor);
    }
    return true;
  }

  private SortedPrefix.Cursor findFirstCursor() {
    SortedPrefix.Cursor first = cursors.getFirst();
    for (SortedPrefix.Cursor cursor : cursors) {
      first = cursor.getNextKey() < first.getNextKey() ? cursor : first;
    }
    return first;
  }
}
