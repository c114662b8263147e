package com.kavra.search.cluster.search.query;

import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.search.SearchRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A result whose hits may end early, because its shards were asked for less than the whole page.
 *
 * @param cutoff the result has every hit up to this one and none after it; null if it has all of
 *     the first {@code from + size} hits
 */
public record PartialResult(QueryResult result, @Nullable RankedHit cutoff) {
  static final Codec<PartialResult> CODEC =
      Codec.of(
          (writer, partial) -> {
            QueryResult.CODEC.write(writer, partial.result);
            writer.writeNullable(partial.cutoff, RankedHit.CODEC::write);
          },
          reader ->
              new PartialResult(
                  QueryResult.CODEC.read(reader), reader.readNullable(RankedHit.CODEC::read)));

  /** Returns the reliable part of {@code result}, which one shard gave for {@code scope}. */
  static PartialResult fromShard(SearchRequest request, SearchScope scope, QueryResult result) {
    List<RankedHit> hits = result.hits();
    boolean hasAllMatches =
        scope.hitCountLimit() >= 0 && result.isHitCountExact() && result.hitCount() == hits.size();
    if (hasAllMatches || request.hybrid() != null) {
      return new PartialResult(result, null);
    }
    boolean isTruncated =
        !hits.isEmpty()
            && hits.size() >= scope.hitLimit()
            && hits.size() < request.from() + request.size();
    return cutHits(request, result, isTruncated ? hits.getLast() : null, scope.threshold());
  }

  /** Merges this result with one over disjoint partitions. */
  PartialResult merge(SearchRequest request, PartialResult other) {
    return cutHits(
        request, new ResultMerger(request).merge(result, other.result), cutoff, other.cutoff);
  }

  /**
   * Returns whether a hit that this result lacks may belong to the first {@code from + size} hits.
   *
   * @param merged the merge of this result with those of all other partitions
   */
  boolean mayLackHits(SearchRequest request, QueryResult merged) {
    return endsBefore(request, findLastHit(request, merged));
  }

  /** Returns whether the cutoff ranks before {@code hit}, where null is the end of all hits. */
  boolean endsBefore(SearchRequest request, @Nullable RankedHit hit) {
    return cutoff != null
        && (hit == null || ResultMerger.compareHits(request.sort(), cutoff, hit) < 0);
  }

  /**
   * Returns whether this result stopped counting too early for {@code merged} to decide the total.
   */
  boolean mayLackCount(SearchRequest request, QueryResult merged) {
    return !result.isHitCountExact() && !new ResultMerger(request).isHitCountSufficient(merged);
  }

  /** Returns the hit at rank {@code from + size} of {@code merged}, if it has that many. */
  static @Nullable RankedHit findLastHit(SearchRequest request, QueryResult merged) {
    List<RankedHit> hits = merged.hits();
    return hits.isEmpty() || hits.size() < request.from() + request.size() ? null : hits.getLast();
  }

  /** Returns {@code result} up to the earlier of two cutoffs. */
  private static PartialResult cutHits(
      SearchRequest request,
      QueryResult result,
      @Nullable RankedHit first,
      @Nullable RankedHit second) {
    RankedHit cutoff =
        first == null
                || (second != null && ResultMerger.compareHits(request.sort(), second, first) < 0)
            ? second
            : first;
    List<RankedHit> hits = result.hits();
    int size = countHitsUpTo(request, hits, cutoff);
    return new PartialResult(
        size == hits.size() ? result : result.withHits(hits.subList(0, size)), cutoff);
  }

  /** Returns how many of {@code hits} do not rank after {@code last}, where null is no limit. */
  static int countHitsUpTo(SearchRequest request, List<RankedHit> hits, @Nullable RankedHit last) {
    int count = hits.size();
    while (last != null
        && count > 0
        && ResultMerger.compareHits(request.sort(), hits.get(count - 1), last) > 0) {
      count--;
    }
    return count;
  }
}
