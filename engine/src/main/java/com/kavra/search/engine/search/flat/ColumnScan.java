package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.column.SortedPrefix;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.rank.ColumnOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the documents of one term for an order that a column leads. It walks the term's {@link
 * SortedPrefix} if that probably ends soon, and otherwise lists all matches.
 */
final class ColumnScan {
  /** A term with fewer documents is listed in about the time that a prefix takes to open. */
  private static final int MIN_PREFIXED_SIZE = 96;

  /** A walk of this many documents costs less than opening the sets of a lead. */
  private static final int SHORT_WALK_SIZE = 48;

  /** A walk evaluates about this many documents for each hit, since filters reject some. */
  private static final int CANDIDATES_PER_HIT = 2;

  /** The general executor soon finds denser matches in the column's value index. */
  private static final float MAX_LISTED_DENSITY = 0.002f;

  /** So many candidates cost as much as the general executor's planning and a few buckets. */
  private static final int MAX_DENSE_COUNT = 3000;

  private static final int FIRST_LIST_SIZE = 64;

  private ColumnScan() {}

  /**
   * Ranks the matches of {@code clause} that have the term of {@code leadRank} and no rarer one,
   * and maybe others. Returns false if the general executor must rank the leaf.
   *
   * @param order null if no document of the leaf has a value
   */
  static boolean tryRankLead(
      LeafClause clause, int leadRank, @Nullable ColumnOrder order, HitBatch batch) {
    LeafContext context = batch.leaf.context;
    int size = clause.estimateDocumentCount(leadRank);
    Lead lead = null;
    PositionScan scan = null;
    if (clause.clause.minimumCount() > 1 || !batch.leaf.query.keywords.isEmpty()) {
      lead = clause.findLead(leadRank, /* minScore= */ 0, context);
      scan = lead == null ? null : PositionScan.open(clause, leadRank, lead, batch);
      if (scan != null && scan.isEmpty()) {
        return true;
      }
    }
    float matchCount = scan == null ? (float) size : Math.max(1, scan.estimateCount());
    float listCount =
        scan == null ? (float) size : scan.estimateNanos() / PositionScan.CANDIDATE_NANOS;
    if (order != null && listCount >= MIN_PREFIXED_SIZE) {
      float expectedCount =
          (float) (CANDIDATES_PER_HIT * batch.collector.getLimit()) * (float) size / matchCount;
      if (tryWalkPrefix(clause, leadRank, order, expectedCount, listCount, batch)) {
        return true;
      }
    }
    boolean isDense = matchCount > MAX_LISTED_DENSITY * (float) context.getLeaf().getMaxDocument();
    if (listCount > (float) batch.getRemainingCount() || (isDense && listCount > MAX_DENSE_COUNT)) {
      return false;
    }
    if (scan == null) {
      lead = clause.findLead(leadRank, /* minScore= */ 0, context);
      if (lead == null) {
        return false;
      }
      scan = PositionScan.open(clause, leadRank, lead, batch);
    }
    batch.startLead(clause, FIRST_LIST_SIZE);
    return scan.listPositions(batch);
  }

  /**
   * Returns whether the prefix had all competitive documents of the term.
   *
   * @param expectedCount the documents to walk until the page is full
   * @param listCount the cost of listing all matches, in documents
   */
  private static boolean tryWalkPrefix(
      LeafClause clause,
      int leadRank,
      ColumnOrder order,
      float expectedCount,
      float listCount,
      HitBatch batch) {
    DistinctCollector collector = batch.collector;
    boolean hasThreshold = collector.getThreshold() != Long.MAX_VALUE;
    SortedPrefix.Cursor cursor =
        expectedCount > listCount && !hasThreshold
            ? null
            : clause.findPrefix(leadRank, order, (int) listCount, batch.leaf.context);
    if (cursor == null) {
      return false;
    }
    cursor.skipBelow(order.getFirstKey(collector));
    float walkCount =
        Math.min(expectedCount, (float) cursor.countMembersUpTo(order.getLastKey(collector)));
    if (walkCount
        > Math.min(listCount, (float) (cursor.countRemainingMembers() + SHORT_WALK_SIZE))) {
      return false;
    }
    batch.startLead(clause, (int) Math.max(1, walkCount));
    IntArrayList bucket = new IntArrayList(/* capacity= */ 32);
    int conditions =
        HitBatch.KEY_CONDITION
            | (clause.clause.minimumCount() == 1 ? CandidateBatch.CLAUSE_CONDITION : 0);
    int walkedCount = 0;
    while (cursor.hasMore() && cursor.getNextKey() <= order.getLastKey(collector)) {
      bucket.clear();
      cursor.readBucket(bucket);
      walkedCount += bucket.size();
      for (int i = 0; i < bucket.size(); i++) {
        batch.addPosition(bucket.getInt(i));
        if (batch.count == CandidateBatch.MAX_SIZE && !batch.flushDocuments(conditions)) {
          return false;
        }
      }
      if (batch.isFull()
          && (!batch.flushDocuments(conditions) || (float) walkedCount > listCount)) {
        return false;
      }
    }
    return batch.flushDocuments(conditions)
        && cursor.getNextKey() > order.getLastKey(collector)
        && !order.canMissingValueCompete(collector);
  }
}
