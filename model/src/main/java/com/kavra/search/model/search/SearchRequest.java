package com.kavra.search.model.search;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.query.NamedQuery;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.query.SearchQuery;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One search, independent of any mapping. A {@code _count} is a search with size 0 and an exact hit
 * count.
 *
 * @param postFilter restricts the hits and their count, but not the aggregations
 * @param from with {@code size}, the hits to find; with {@code rescore}, all that it needs
 * @param sort empty for descending score; a sort on descending score alone is parsed as empty
 * @param searchAfter empty, or one value for each sort key; an element is null for a missing
 *     keyword
 * @param trackTotalHitsUpTo hits are counted exactly up to this number; {@link #TRACK_NO_HITS} or
 *     {@link #TRACK_ALL_HITS} at the extremes
 * @param trackScores whether hits carry a score although {@code sort} has no score key
 * @param version whether hits carry {@code _version}
 * @param seqNoPrimaryTerm whether hits carry {@code _seq_no} and {@code _primary_term}
 * @param explain whether hits carry {@code _explanation}
 * @param timeout replaces the default deadline; the search fails when it passes
 * @param innerHits those of the nested queries in {@code query} and {@code postFilter}
 * @param namedQueries in the order of the request; one in an aggregation or a sort matches nothing
 * @param isDerived whether a node built it from a client's search, so that it may have more clauses
 * @param hybrid null unless the hits are fused from several rankings
 */
public record SearchRequest(
    SearchQuery query,
    @Nullable SearchQuery postFilter,
    int from,
    int size,
    List<SortKey> sort,
    List<@Nullable Scalar> searchAfter,
    int trackTotalHitsUpTo,
    boolean trackScores,
    SourceFilter source,
    boolean version,
    boolean seqNoPrimaryTerm,
    List<Aggregation> aggregations,
    @Nullable Highlight highlight,
    @Nullable Duration timeout,
    @Nullable Collapse collapse,
    @Nullable Rescore rescore,
    boolean explain,
    List<InnerHitsRequest> innerHits,
    HitFields fields,
    List<NamedQuery> namedQueries,
    boolean isDerived,
    @Nullable Hybrid hybrid) {
  /** The largest {@code from + size}, whatever {@code index.max_result_window} is. */
  public static final int MAX_RESULT_WINDOW = 250_000;

  public static final int DEFAULT_SIZE = 10;
  public static final int DEFAULT_TRACK_TOTAL_HITS = 10_000;

  /** {@code track_total_hits: false}: the response has no total. */
  public static final int TRACK_NO_HITS = -1;

  /** {@code track_total_hits: true}. */
  public static final int TRACK_ALL_HITS = Integer.MAX_VALUE;

  /** Returns whether the hits are collapsed, and show the {@code inner_hits} of their groups. */
  public boolean hasCollapsedInnerHits() {
    return collapse != null && !collapse.innerHits().isEmpty();
  }

  /**
   * Returns whether the hits carry a score, or are sorted by it or by a script that may read it.
   */
  boolean mayNeedScores() {
    return trackScores
        || sort.isEmpty()
        || sort.stream()
            .anyMatch(key -> key instanceof SortKey.Score || key instanceof SortKey.Script);
  }

  /** Returns the number of hits in the longest ranking that the search needs. */
  public int getRankingDepth() {
    return hybrid == null ? from + size : hybrid.depth();
  }

  /** Throws a 400 if {@code from + size} exceeds {@code maxWindow}. */
  public void checkWindow(int maxWindow) {
    if (hybrid != null) {
      hybrid.checkDepth(maxWindow);
    }
    long window = (long) from + size;
    if (window > maxWindow) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "Result window is too large, from + size must be less than or equal to: [%d] but was"
              + " [%d]. Use [search_after] to read further.",
          maxWindow, window);
    }
  }

  /** Returns a request for the best {@code size} hits of {@code query}, otherwise the defaults. */
  public static SearchRequest of(SearchQuery query, int size) {
    return new SearchRequest(
        query,
        null,
        0,
        size,
        List.of(),
        List.of(),
        DEFAULT_TRACK_TOTAL_HITS,
        false,
        SourceFilter.ALL,
        false,
        false,
        List.of(),
        null,
        null,
        null,
        null,
        false,
        List.of(),
        HitFields.DEFAULT,
        List.of(),
        false,
        null);
  }
}
