package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.column.SortedPrefix;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.rank.ColumnOrder;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.terms.SegmentTerm;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the documents of one clause for an order that a column leads. For each lead it takes the
 * cheapest of: the {@link SortedPrefix} of the lead, that of a keyword filter or of the whole leaf,
 * and a list of all matches. Costs are in candidates. Not thread-safe.
 */
final class ColumnScan {
  /** Fewer candidates are listed in about the time that a prefix takes to open. */
  private static final int MIN_PREFIXED_COUNT = 96;

  /** A walk of this many documents costs less than opening the sets of a lead. */
  private static final int SHORT_WALK_SIZE = 48;

  /** A walk evaluates about this many documents for each hit, since filters reject some. */
  private static final int CANDIDATES_PER_HIT = 2;

  /** The cost of a document that is not known to have a lead, so that its row must be read. */
  private static final int ROW_COST = 4;

  // The general executor walks the column's value index, and probes the terms.
  private static final int GENERAL_FIXED_COST = 3000;
  private static final float GENERAL_PROBE_COST = 0.3f;

  /** About the cost of finding a keyword's prefix, and applying the latest updates to it. */
  private static final int MIN_KEYWORD_WALK_SAVING = 300;

  private static final int FIRST_LIST_SIZE = 64;

  private final LeafClause clause;
  private final HitBatch batch;
  private final HitCollector collector;
  private final LeafContext context;

  /** Null if no document of the leaf has a value. */
  private final @Nullable ColumnOrder order;

  /** Whether the walk of a prefix that is not a lead's has found the hits of every lead. */
  private boolean isComplete;

  private boolean hasTriedKeyword;

  ColumnScan(LeafClause clause, @Nullable ColumnOrder order, HitBatch batch) {
    this.clause = clause;
    this.order = order;
    this.batch = batch;
    collector = batch.collector;
    context = batch.leaf.context;
  }

  /** Ranks the matches of the clause. Returns false if the general executor must rank them. */
  boolean tryRankClause() {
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
    if (size >= MIN_PREFIXED_COUNT && tryWalkLeafPrefix(SHORT_WALK_SIZE) >= 0) {
      return true;
    }
    boolean hasSets = clause.clause.minimumCount() > 1 || !batch.leaf.query.keywords.isEmpty();
    PositionScan scan = hasSets ? openScan(rank) : null;
    if (scan != null && scan.isEmpty()) {
      return true;
    }
    float matchCount = scan == null ? (float) size : Math.max(1, scan.estimateCount());
    float listCost =
        scan == null ? (float) size : scan.estimateNanos() / PositionScan.CANDIDATE_NANOS;
    float hitCandidateCount = (float) (CANDIDATES_PER_HIT * collector.getLimit());
    float expectedCount = hitCandidateCount * (float) size / matchCount;
    if (Math.min(listCost, expectedCount) >= MIN_KEYWORD_WALK_SAVING
        && tryWalkKeywordPrefix(
            hitCandidateCount / matchCount, Math.min(listCost, expectedCount))) {
      return true;
    }
    if (listCost >= MIN_PREFIXED_COUNT && tryWalkPrefixes(rank, expectedCount, listCost)) {
      return true;
    }
    // The leads that follow would probably have to be listed too.
    float scale = (float) clause.countDocumentsUpTo(rank) / (float) size;
    float probeCount =
        hitCandidateCount * (float) context.getLeaf().getMaxDocument() / (scale * matchCount);
    if (listCost > (float) batch.getRemainingCount()
        || (!context.getLeaf().isGrowing()
            && scale * listCost > GENERAL_FIXED_COST + GENERAL_PROBE_COST * probeCount)) {
      return false;
    }
    scan = scan != null ? scan : openScan(rank);
    batch.startLead(clause, FIRST_LIST_SIZE);
    return scan != null && scan.listPositions(batch);
  }

  private @Nullable PositionScan openScan(int rank) {
    Lead lead = clause.findLead(rank, /* minScore= */ 0, context);
    return lead == null ? null : PositionScan.open(clause, rank, lead, batch);
  }

  /**
   * Returns whether a prefix had all competitive documents of a lead.
   *
   * @param expectedCount the documents of the lead to walk until the page is full
   */
  private boolean tryWalkPrefixes(int rank, float expectedCount, float listCost) {
    if (order == null || (expectedCount > listCost && !hasThreshold())) {
      return false;
    }
    SortedPrefix.Cursor cursor = clause.findPrefix(rank, order, /* spentCount= */ 0, context);
    if (cursor == null) {
      int walkedCount = tryWalkLeafPrefix((int) listCost / ROW_COST);
      int spentCount = walkedCount >= 0 ? walkedCount * ROW_COST : (int) listCost;
      // A prefix seldom helps a search that starts in the middle of the order.
      cursor =
          order.startsAtExtreme(collector)
              ? clause.findPrefix(rank, order, spentCount, context)
              : null;
      if (isComplete || cursor == null) {
        return isComplete;
      }
    }
    cursor.skipBelow(order.getFirstKey(collector));
    float walkCount =
        Math.min(expectedCount, (float) cursor.countMembersUpTo(order.getLastKey(collector)));
    int maxCount = Math.min((int) listCost, cursor.countRemainingMembers() + SHORT_WALK_SIZE);
    int conditions = clause.clause.minimumCount() == 1 ? CandidateBatch.CLAUSE_CONDITION : 0;
    return walkCount <= (float) maxCount
        && tryWalk(cursor, order, (int) walkCount, (int) listCost, conditions);
  }

  /**
   * Returns whether the prefix of the rarest keyword had all competitive documents of the clause.
   *
   * @param expectedShare the share of the keyword's documents to walk until the page is full
   * @param maxCost the cost of the best other way
   */
  private boolean tryWalkKeywordPrefix(float expectedShare, float maxCost) {
    SegmentTerm keyword = order == null || hasTriedKeyword ? null : batch.leaf.findRarestKeyword();
    if (order == null || keyword == null) {
      return false;
    }
    float expectedCount = expectedShare * (float) keyword.getDocumentCount();
    if (expectedCount * ROW_COST > maxCost * (float) clause.getLeadCount()) {
      return false;
    }
    hasTriedKeyword = true;
    SortedPrefix.Cursor cursor =
        keyword.findSortedPrefix(
            order.column(), order.sort().isDescending(), maxCost * PositionScan.CANDIDATE_NANOS);
    if (cursor == null) {
      return false;
    }
    cursor.skipBelow(order.getFirstKey(collector));
    int firstSize = (int) Math.min(expectedCount, SHORT_WALK_SIZE / 2f);
    isComplete =
        tryWalk(
            cursor,
            order,
            firstSize,
            (int) (2 * expectedCount + maxCost / ROW_COST),
            /* conditions= */ 0);
    return isComplete;
  }

  /**
   * Evaluates all documents of the leaf up to the threshold, and returns about their number.
   * Returns -1 if they are more than {@code maxCount}, or not indexed.
   */
  private int tryWalkLeafPrefix(int maxCount) {
    SortedPrefix.Cursor cursor =
        order == null || !hasThreshold() ? null : clause.findLeafPrefix(order, context);
    if (order == null || cursor == null) {
      return -1;
    }
    cursor.skipBelow(order.getFirstKey(collector));
    int count = cursor.countMembersUpTo(order.getLastKey(collector));
    isComplete =
        count <= maxCount && tryWalk(cursor, order, count, Integer.MAX_VALUE, /* conditions= */ 0);
    return isComplete ? count : -1;
  }

  /**
   * Evaluates about {@code maxCount} documents of a prefix at most, and returns whether no other
   * member can compete.
   *
   * @param conditions those that its members satisfy
   */
  private boolean tryWalk(
      SortedPrefix.Cursor cursor,
      ColumnOrder walkOrder,
      int firstSize,
      int maxCount,
      int conditions) {
    batch.startLead(clause, Math.max(1, firstSize));
    // The keys of a short walk are read first, since most of its one bucket is past the threshold.
    boolean isShort = firstSize <= SHORT_WALK_SIZE && hasThreshold();
    int provenConditions = conditions | (isShort ? 0 : HitBatch.KEY_CONDITION);
    IntArrayList bucket = new IntArrayList(/* capacity= */ 32);
    int walkedCount = 0;
    while (cursor.hasMore() && cursor.getNextKey() <= walkOrder.getLastKey(collector)) {
      bucket.clear();
      cursor.readBucket(bucket);
      walkedCount += bucket.size();
      for (int i = 0; i < bucket.size(); i++) {
        batch.addPosition(bucket.getInt(i));
        if (batch.count == CandidateBatch.MAX_SIZE && !batch.flushDocuments(provenConditions)) {
          return false;
        }
      }
      if (batch.isFull() && (!batch.flushDocuments(provenConditions) || walkedCount > maxCount)) {
        return false;
      }
    }
    return batch.flushDocuments(provenConditions)
        && cursor.getNextKey() > walkOrder.getLastKey(collector)
        && !walkOrder.canMissingValueCompete(collector);
  }

  private boolean hasThreshold() {
    return collector.getThreshold() != Long.MAX_VALUE;
  }
}
