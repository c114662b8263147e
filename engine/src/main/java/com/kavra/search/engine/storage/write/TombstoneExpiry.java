package com.kavra.search.engine.storage.write;

import com.google.common.collect.MapMaker;
import com.kavra.search.engine.TombstoneTimes;
import com.kavra.search.engine.column.VersionedBits;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.storage.state.CurrentDocument;
import com.kavra.search.engine.storage.state.OpenLeaf;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Finds the expired tombstones of a shard. Confined to the writer thread. */
final class TombstoneExpiry {
  /**
   * The earliest delete of each segment whose tombstones all have an external version. Those stay
   * for days, and a segment gains no tombstone, so most expiries need not read them.
   */
  private final Map<LeafContent, Long> earliestMillisBySegment =
      new MapMaker().weakKeys().makeMap();

  /**
   * Passes to {@code remover} each tombstone of {@code leaf} that {@code isExpired} accepts, unless
   * it {@linkplain TombstoneTimes#isRetained is retained}.
   */
  void removeExpired(
      OpenLeaf leaf,
      Predicate<CurrentDocument> isExpired,
      long retainedSinceMillis,
      Consumer<CurrentDocument> remover) {
    LeafContent content = leaf.getContent();
    if (leaf.getColumns().getTombstoneCount() == 0
        || earliestMillisBySegment.getOrDefault(content, Long.MIN_VALUE) >= retainedSinceMillis) {
      return;
    }
    VersionedBits tombstones = leaf.getColumns().getTombstones();
    int limit = content.getDocumentCount();
    long earliestMillis = Long.MAX_VALUE;
    for (int document = tombstones.findNext(0, limit);
        document >= 0;
        document = tombstones.findNext(document + 1, limit)) {
      long deletedAtMillis = content.getDeletedAtMillis(document);
      CurrentDocument tombstone = new CurrentDocument(leaf, document);
      if (!TombstoneTimes.isRetained(deletedAtMillis, retainedSinceMillis)
          && isExpired.test(tombstone)) {
        remover.accept(tombstone);
      } else {
        earliestMillis =
            TombstoneTimes.isExternal(deletedAtMillis)
                ? Math.min(earliestMillis, TombstoneTimes.getEpochMillis(deletedAtMillis))
                : Long.MIN_VALUE;
      }
    }
    if (content instanceof Segment) {
      earliestMillisBySegment.put(content, earliestMillis);
    }
  }
}
