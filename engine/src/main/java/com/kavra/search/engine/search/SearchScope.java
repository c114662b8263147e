package com.kavra.search.engine.search;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.LiveMatcher;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ParentMatcher;
import com.kavra.search.engine.search.nested.ElementLeaf;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.model.PartitionId;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of a search that one snapshot answers.
 *
 * @param partitions the partitions to search
 * @param hitCountLimit hits are counted exactly up to this number; negative for no count. Below the
 *     request's limit, a count with far more matches may stop at {@link
 *     ShardLimits#computeSufficientCount}.
 * @param isOnlyResult whether the result is merged with no other, so that buckets that cannot be in
 *     the response may be left out
 * @param hitLimit the result has at most this many hits, and at most the request's {@code from +
 *     size}
 * @param threshold hits that rank after this one may be left out, so the result is right only up to
 *     it. It affects neither the count nor the aggregations.
 * @param terms limits the buckets of terms aggregations
 * @param snapshotOrdinal tells the snapshots of one point in time apart; 0 in any other search
 * @param samplesValues whether percentiles aggregations also sample their values
 */
public record SearchScope(
    Predicate<PartitionId> partitions,
    int hitCountLimit,
    boolean isOnlyResult,
    int hitLimit,
    @Nullable RankedHit threshold,
    TermsSelection terms,
    int snapshotOrdinal,
    boolean samplesValues) {
  /** Selects every partition of a snapshot, and is recognized without being evaluated. */
  public static final Predicate<PartitionId> ALL_PARTITIONS = _ -> true;

  /** Creates a scope whose result has the first {@code from + size} hits. */
  public SearchScope(Predicate<PartitionId> partitions, int hitCountLimit, boolean isOnlyResult) {
    this(partitions, hitCountLimit, isOnlyResult, Integer.MAX_VALUE, null);
  }

  /** Creates a scope that selects all buckets. */
  public SearchScope(
      Predicate<PartitionId> partitions,
      int hitCountLimit,
      boolean isOnlyResult,
      int hitLimit,
      @Nullable RankedHit threshold) {
    this(partitions, hitCountLimit, isOnlyResult, hitLimit, threshold, TermsSelection.ALL);
  }

  /** Creates a scope outside a point in time. */
  public SearchScope(
      Predicate<PartitionId> partitions,
      int hitCountLimit,
      boolean isOnlyResult,
      int hitLimit,
      @Nullable RankedHit threshold,
      TermsSelection terms) {
    this(
        partitions,
        hitCountLimit,
        isOnlyResult,
        hitLimit,
        threshold,
        terms,
        /* snapshotOrdinal= */ 0);
  }

  /** Creates a scope without samples. */
  public SearchScope(
      Predicate<PartitionId> partitions,
      int hitCountLimit,
      boolean isOnlyResult,
      int hitLimit,
      @Nullable RankedHit threshold,
      TermsSelection terms,
      int snapshotOrdinal) {
    this(
        partitions,
        hitCountLimit,
        isOnlyResult,
        hitLimit,
        threshold,
        terms,
        snapshotOrdinal,
        /* samplesValues= */ false);
  }

  /** Returns the live documents of {@code partitions} in {@code leaf}. */
  static Matcher matchVisibleDocuments(Leaf leaf, Predicate<PartitionId> partitions) {
    if (leaf instanceof ElementLeaf elements) {
      return ParentMatcher.matchInLevel(
          matchVisibleDocuments(elements.getRoot(), partitions), leaf);
    }
    Matcher live = LiveMatcher.matchLive(leaf);
    return partitions == ALL_PARTITIONS
        ? live
        : Conjunction.intersect(live, LiveMatcher.matchPartitions(leaf, partitions));
  }
}
