package com.kavra.search.benchmark.check;

import static com.kavra.search.benchmark.check.ResponseChecker.describe;

import com.google.common.collect.MinMaxPriorityQueue;
import com.google.common.primitives.Ints;
import com.kavra.search.benchmark.check.ResponseChecker.CheckedResponse;
import com.kavra.search.benchmark.check.ResponseChecker.Hit;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Evaluates one search over the listings that it is shown, and compares the result with a server's
 * response. Confined to one thread; instances for disjoint listings can be merged.
 */
final class NaiveSearch {
  private static final int DEFAULT_COUNT_LIMIT = 10_000;

  /** What was found in some of the listings. */
  record Tally(
      long matchCount,
      FacetCounts.Tally facets,
      List<Integer> smallestSortKeys,
      List<String> betterIds,
      List<Integer> documentFrequencies) {}

  private final Search search;
  private final NaiveMatcher matcher;
  private final CheckedResponse response;
  private final @Nullable NaiveScorer scorer;
  private final int[] documentFrequencies;
  private final Queue<Integer> smallestSortKeys;
  private final FacetCounts facets = new FacetCounts();

  /** Listings outside the page that must outscore its last hit. Only earlier pages may hold any. */
  private final List<String> betterIds = new ArrayList<>();

  private long matchCount;

  /** {@code scorer} is null unless the search is a keyword query sorted by relevance. */
  NaiveSearch(Search search, CheckedResponse response, @Nullable NaiveScorer scorer) {
    this.search = search;
    this.matcher = new NaiveMatcher(search);
    this.response = response;
    this.scorer = scorer;
    this.documentFrequencies = scorer == null ? new int[0] : scorer.createDocumentFrequencies();
    this.smallestSortKeys = MinMaxPriorityQueue.maximumSize(search.from() + search.size()).create();
  }

  void addListing(Listing listing) {
    if (scorer != null) {
      scorer.addDocumentFrequencies(listing, documentFrequencies);
    }
    if (!matcher.matchesQuery(listing)) {
      return;
    }

    if (search.hasFacets()) {
      facets.addListing(listing);
    }
    if (!matcher.matchesPostFilters(listing)) {
      return;
    }
    matchCount++;
    if (!search.sort().isByScore()) {
      smallestSortKeys.add(search.sort().getAscendingKey(listing));
    }
    List<Hit> hits = response.hits();
    if (scorer != null
        && !hits.isEmpty()
        && betterIds.size() <= search.from()
        && scorer.mustOutscore(listing, hits.getLast().listing())
        && hits.stream().noneMatch(hit -> hit.listing().number() == listing.number())) {
      betterIds.add(listing.getId());
    }
  }

  Tally getTally() {
    return new Tally(
        matchCount,
        facets.getTally(),
        List.copyOf(smallestSortKeys),
        betterIds,
        Ints.asList(documentFrequencies));
  }

  void addTally(Tally tally) {
    matchCount += tally.matchCount();
    facets.addTally(tally.facets());
    smallestSortKeys.addAll(tally.smallestSortKeys());
    betterIds.addAll(tally.betterIds());
    Arrays.setAll(
        documentFrequencies,
        index -> documentFrequencies[index] + tally.documentFrequencies().get(index));
  }

  /** Compares the response with the listings that were added. */
  void checkResponse(CheckResults results) {
    checkCount(results);
    if (search.hasFacets()) {
      facets.checkAggregations(search, response.json().path("aggregations"), results);
    }
    if (!search.sort().isByScore()) {
      List<Integer> expected = smallestSortKeys.stream().sorted().skip(search.from()).toList();
      List<Integer> actual =
          response.hits().stream()
              .map(hit -> search.sort().getAscendingKey(hit.listing()))
              .toList();
      results.recordCheck(
          Check.SORTED_PAGE,
          actual.equals(expected),
          () -> describe(search, "sort keys %s, expected %s".formatted(actual, expected)));
    }
    if (scorer != null) {
      checkRanking(scorer, results);
    }
  }

  /** Returns the largest relative difference between a hit's score and exact BM25. */
  OptionalDouble computeScoreError(int listingCount) {
    NaiveScorer bm25 = scorer;
    if (bm25 == null) {
      return OptionalDouble.empty();
    }
    return response.hits().stream()
        .mapToDouble(
            hit ->
                hit.score() / bm25.computeScore(hit.listing(), documentFrequencies, listingCount))
        .map(ratio -> Math.abs(ratio - 1))
        .max();
  }

  private void checkCount(CheckResults results) {
    JsonNode total = response.json().at("/hits/total");
    long value = total.path("value").asLong(-1);
    String relation = total.path("relation").asString("");
    boolean isExact = value == matchCount && relation.equals("eq");
    boolean isTotalCorrect =
        switch (search.hitCount()) {
          case NONE -> true;
          case EXACT -> isExact;
          case DEFAULT ->
              isExact
                  || (value == DEFAULT_COUNT_LIMIT
                      && matchCount >= value
                      && relation.equals("gte"));
        };
    int hitCount = response.hits().size();
    results.recordCheck(
        Check.COUNT,
        isTotalCorrect && hitCount == ResponseChecker.computePageSize(search, matchCount),
        () ->
            describe(
                search,
                "%d hits and total %s, expected %d matches"
                    .formatted(hitCount, total, matchCount)));
  }

  private void checkRanking(NaiveScorer bm25, CheckResults results) {
    results.recordCheck(
        Check.RANKING,
        betterIds.size() <= search.from(),
        () -> describe(search, "missing %s, which outscore the last hit,".formatted(betterIds)));
    List<Hit> hits = response.hits();
    for (int rank = 1; rank < hits.size(); rank++) {
      Listing previous = hits.get(rank - 1).listing();
      Listing current = hits.get(rank).listing();
      results.recordCheck(
          Check.RANKING,
          !bm25.mustOutscore(current, previous),
          () -> describe(search, "%s ranks below %s".formatted(current.getId(), previous.getId())));
    }
  }
}
