package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.flat.SortedLeadBuilder.Coverage;
import com.kavra.search.engine.search.rank.ColumnOrder;
import com.kavra.search.engine.search.sort.HitCollector;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the documents of one clause for an order that a column leads. For each lead it takes the
 * cheapest of: a walk of its {@link SortedLead} that tests rows, one that tests the lead's sets, a
 * walk of the whole leaf, and a list of all matches. Not thread-safe.
 */
final class ColumnScan {
  /** A walk of this many documents costs less than opening the sets of a lead. */
  private static final int SHORT_WALK_SIZE = 32;

  /** A walk evaluates about this many matches for each hit, since filters reject some. */
  private static final int MATCHES_PER_HIT = 2;

  /** The bitmap of a larger lead would not stay in the processor's cache. */
  private static final int MAX_BITMAP_SIZE = 1 << 23;

  private static final float WALK_NANOS = 1500;
  private static final float ROW_NANOS = 130;
  private static final float ENTRY_NANOS = 2;
  private static final float BUFFERED_POSTING_NANOS = 15;
  private static final float BITMAP_WORD_NANOS = 1.5f;

  /** What a search saves by walking the whole leaf, without opening any lead. */
  private static final float LEAF_WALK_SAVING_NANOS = 10_000;

  // The general executor walks the column's value index, and probes the terms.
  private static final float GENERAL_FIXED_NANOS = 150_000;
  private static final float GENERAL_PROBE_NANOS = 15;

  /** Without that index, it scans the column. */
  private static final float UNINDEXED_GENERAL_NANOS = 5_000_000;

  private static final int FIRST_LIST_SIZE = 64;

  private static final ThreadLocal<long[]> BITMAPS = ThreadLocal.withInitial(() -> new long[0]);

  private final LeafClause clause;
  private final HitBatch batch;
  private final HitCollector collector;
  private final LeafContext context;

  /** Null if no document of the leaf has a value. */
  private final @Nullable ColumnOrder order;

  /** Null if the leaf or the column can have no sorted leads. */
  private final @Nullable SortedLeadTable table;

  /** Whether a walk of the whole leaf has found the hits of every lead. */
  private boolean isComplete;

  ColumnScan(LeafClause clause, @Nullable ColumnOrder order, HitBatch batch) {
    this.clause = clause;
    this.order = order;
    this.batch = batch;
    collector = batch.collector;
    context = batch.leaf.context;
    boolean hasLargeLead =
        clause.estimateDocumentCount(clause.getLeadCount() - 1) >= SortedLeadTable.MIN_SORTED_SIZE;
    table = order != null && hasLargeLead ? clause.findSortedLeads(order, context) : null;
  }

  /** Ranks the matches of the clause. Returns false if the general executor must rank them. */
  boolean tryRankClause() {
    if (order != null
        && context.getLeaf().isGrowing()
        && collector.getThreshold() != Long.MAX_VALUE
        && BlockScan.tryRankLeaf(
            clause,
            order,
            batch,
            BUFFERED_POSTING_NANOS
                * (float) clause.countDocumentsUpTo(clause.getLeadCount() - 1))) {
      return true;
    }
    // The most frequent term comes first, since it gives the tightest threshold.
    for (int rank = clause.getLeadCount() - 1; rank >= 0 && !isComplete; rank--) {
      if (!tryRankLead(rank)) {
        return false;
      }
    }
    return true;
  }

  private boolean tryRankLead(int rank) {
    int size = clause.estimateDocumentCount(rank);
    boolean isSortable = size >= SortedLeadTable.MIN_SORTED_SIZE && clause.getTermId(rank) >= 0;
    if (isSortable && tryWalkLeaf(SHORT_WALK_SIZE)) {
      return true;
    }
    SortedWalk walk = isSortable ? openWalk(clause.getTermId(rank)) : null;
    if (walk != null
        && walk.countEntries(SHORT_WALK_SIZE) <= SHORT_WALK_SIZE
        && walk.coversRange()
        && tryWalkRows(walk, Integer.MAX_VALUE)) {
      return true;
    }
    boolean hasSets = clause.clause.minimumCount() > 1 || !batch.leaf.query.keywords.isEmpty();
    PositionScan scan = hasSets ? openScan(rank) : null;
    if (scan != null && scan.isEmpty()) {
      return true;
    }
    float matchCount = scan == null ? (float) size : Math.max(1, scan.estimateCount());
    float listNanos =
        scan == null ? (float) size * PositionScan.CANDIDATE_NANOS : scan.estimateNanos();
    // The leads that follow would probably have to be listed too.
    float scale = (float) clause.countDocumentsUpTo(rank) / (float) size;
    float hitShare = (float) (MATCHES_PER_HIT * collector.getLimit()) / matchCount;
    float generalNanos =
        GENERAL_FIXED_NANOS
            + GENERAL_PROBE_NANOS * hitShare * (float) context.getLeaf().getMaxDocument() / scale;
    float maxNanos = Math.min(listNanos, hasValueIndex() ? generalNanos : UNINDEXED_GENERAL_NANOS);
    if (isSortable
        && ((walk != null && tryWalkLead(walk, scan, hitShare * (float) size, maxNanos))
            || tryWalkLeaf((int) (maxNanos / ROW_NANOS)))) {
      return true;
    }
    boolean isListed =
        listNanos <= (float) batch.getRemainingCount() * PositionScan.CANDIDATE_NANOS
            && (!hasValueIndex() || scale * listNanos <= generalNanos)
            && tryListMatches(scan != null ? scan : openScan(rank));
    if (isSortable) {
      recordMiss(rank, scan, hitShare, maxNanos, /* hasWalk= */ walk != null);
    }
    return isListed;
  }

  private boolean hasValueIndex() {
    return order != null
        && !context.getLeaf().isGrowing()
        && order.column().findLookupIndex() != null;
  }

  private boolean tryListMatches(@Nullable PositionScan scan) {
    batch.startLead(clause, FIRST_LIST_SIZE);
    return scan != null && scan.listPositions(batch);
  }

  private @Nullable PositionScan openScan(int rank) {
    Lead lead = clause.findLead(rank, /* minScore= */ 0, context);
    return lead == null ? null : PositionScan.open(clause, rank, lead, batch);
  }

  private @Nullable SortedWalk openWalk(int termId) {
    return table == null || order == null ? null : table.openWalk(termId, order, batch);
  }

  /**
   * Returns whether {@code walk} had all competitive documents of its lead.
   *
   * @param expectedCount the entries to read until the page is full
   * @param maxNanos the cost of the best other way
   */
  private boolean tryWalkLead(
      SortedWalk walk, @Nullable PositionScan scan, float expectedCount, float maxNanos) {
    float entryCount = Math.min(expectedCount, (float) walk.countEntries((int) expectedCount));
    if (!walk.canRead(entryCount)) {
      return false;
    }
    float setWalkNanos =
        scan != null && scan.lead == walk.sorted.lead
            ? estimateSetWalkNanos(scan, entryCount)
            : Float.POSITIVE_INFINITY;
    float maxRowCount = Math.min(setWalkNanos, maxNanos) / ROW_NANOS;
    if (entryCount <= maxRowCount && tryWalkRows(walk, (int) (maxRowCount + entryCount))) {
      return true;
    }
    if (scan == null || setWalkNanos >= maxNanos) {
      return false;
    }
    long[] members = ArrayUtil.growNoCopy(BITMAPS.get(), DocumentSet.countWords(scan.lead.size));
    BITMAPS.set(members);
    scan.loadBitmap(members, batch.scratch);
    return walk.tryRankEntries(
        clause, members, scan.getProvenConditions(), (int) (maxNanos / ROW_NANOS));
  }

  private static float estimateSetWalkNanos(PositionScan scan, float entryCount) {
    return scan.hasSets() && scan.lead.size <= MAX_BITMAP_SIZE
        ? WALK_NANOS
            + scan.estimateReadNanos()
            + BITMAP_WORD_NANOS * (float) DocumentSet.countWords(scan.lead.size)
            + ENTRY_NANOS * entryCount
        : Float.POSITIVE_INFINITY;
  }

  private boolean tryWalkRows(SortedWalk walk, int maxCount) {
    int conditions = clause.clause.minimumCount() == 1 ? CandidateBatch.CLAUSE_CONDITION : 0;
    return walk.tryRankEntries(clause, /* members= */ null, conditions, maxCount);
  }

  /**
   * Evaluates all documents of the leaf up to the threshold, unless they exceed {@code maxCount}.
   */
  private boolean tryWalkLeaf(int maxCount) {
    if (table == null || collector.getThreshold() == Long.MAX_VALUE) {
      return false;
    }
    SortedWalk walk = openWalk(SortedLeadTable.ALL_DOCUMENTS);
    if (walk == null) {
      table.recordMiss(
          SortedLeadTable.ALL_DOCUMENTS,
          selectCoverage(),
          isDescending(),
          Math.max(LEAF_WALK_SAVING_NANOS, ROW_NANOS * (float) maxCount),
          context);
      return false;
    }
    isComplete =
        walk.coversRange()
            && walk.countEntries(maxCount) <= maxCount
            && walk.tryRankEntries(
                clause, /* members= */ null, /* provenConditions= */ 0, Integer.MAX_VALUE);
    return isComplete;
  }

  /** Records what a walk would have saved of {@code spentNanos}. */
  private void recordMiss(
      int rank, @Nullable PositionScan scan, float hitShare, float spentNanos, boolean hasWalk) {
    int size = clause.estimateDocumentCount(rank);
    float entryCount = Math.min(1, hitShare) * (float) size;
    float walkNanos =
        Math.min(
            WALK_NANOS + ROW_NANOS * entryCount,
            scan == null ? Float.POSITIVE_INFINITY : estimateSetWalkNanos(scan, entryCount));
    if (table != null && walkNanos < spentNanos) {
      Coverage coverage = selectCoverage();
      if (hasWalk && 2 * entryCount > (float) SortedLeadBuilder.computeCapacity(size, coverage)) {
        coverage = Coverage.ALL;
      }
      table.recordMiss(
          clause.getTermId(rank), coverage, isDescending(), spentNanos - walkNanos, context);
    }
  }

  private boolean isDescending() {
    return order != null && order.sort().isDescending();
  }

  private Coverage selectCoverage() {
    if (order != null && order.startsAtExtreme(collector)) {
      return isDescending() ? Coverage.HIGHEST : Coverage.LOWEST;
    }
    if (table != null) {
      table.recordInnerStart();
    }
    return Coverage.ALL;
  }
}
