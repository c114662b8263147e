package com.kavra.search.benchmark.check;

import com.kavra.search.benchmark.check.NaiveScorer.Field;
import com.kavra.search.benchmark.check.ResponseChecker.CheckedResponse;
import com.kavra.search.benchmark.check.ResponseChecker.Hit;
import com.kavra.search.benchmark.http.Json;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.benchmark.workload.TextQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Compares a quiescent index with a scan of every listing in the {@link ExpectedState}. */
public final class ModelComparison {
  /** Sums over the whole index: one lost or misordered numeric update changes them. */
  static final String TOTALS_REQUEST =
      """
      {"size":0,"track_total_hits":true,"aggs":{"price":{"sum":{"field":"price"}},\
      "stock":{"sum":{"field":"stock"}},"popularity":{"sum":{"field":"popularity"}}}}""";

  private static final int SIMPLE_SEARCH_COUNT = 120;
  private static final int POPULARITY_SEARCH_COUNT = 20;
  private static final int RESULT_PAGE_COUNT = 40;
  private static final int EXPENSIVE_SEARCH_COUNT = 4;
  private static final int TITLE_PROBE_COUNT = 500;
  private static final int LENGTH_SAMPLE_SIZE = 20_000;

  /** Term weights may lag and count deleted documents, so only the median error is limited. */
  private static final double MAX_MEDIAN_SCORE_ERROR = 0.10;

  private record Answer(Search search, CheckedResponse response) {}

  private final ExpectedState state;
  private final Function<String, byte[]> searchFunction;
  private final CheckResults results;
  private final ResponseChecker responseChecker;
  private final int listingCount;
  private final Field title;
  private final Field description;

  /** {@code searchFunction} maps the body of a search request to the body of its response. */
  public ModelComparison(
      ExpectedState state, Function<String, byte[]> searchFunction, CheckResults results) {
    this.state = state;
    this.searchFunction = searchFunction;
    this.results = results;
    this.responseChecker = new ResponseChecker(state.getListings(), results);
    this.listingCount = state.getListings().getListingCount();
    this.title = new Field(true, estimateAverage(listing -> listing.title().getLength()));
    this.description =
        new Field(false, estimateAverage(listing -> listing.description().getLength()));
  }

  /** Runs every comparison, with searches drawn from {@code seed}. */
  public void compareIndex(long seed) {
    SearchGenerator generator = new SearchGenerator(state.getListings(), seed);
    List<Search> searches = new ArrayList<>();
    addSearches(searches, generator::generateSimpleSearch, SIMPLE_SEARCH_COUNT);
    addSearches(searches, generator::generatePopularitySearch, POPULARITY_SEARCH_COUNT);
    addSearches(searches, generator::generateResultPage, RESULT_PAGE_COUNT);
    addSearches(searches, generator::generateExpensiveSearch, EXPENSIVE_SEARCH_COUNT);
    addSearches(searches, generator::generateDisguisedExpensiveSearch, 2);
    compareSearches(searches);
    probeNewTitles(seed);
  }

  void compareSearches(List<Search> searches) {
    List<Answer> answers = new ArrayList<>();
    for (Search search : searches) {
      responseChecker
          .checkResponse(search, searchFunction.apply(search.toJson()))
          .ifPresent(response -> answers.add(new Answer(search, response)));
    }
    answers.forEach(answer -> answer.response().hits().forEach(this::checkHitIsCurrent));
    Scan scan =
        IntStream.range(0, listingCount)
            .parallel()
            .mapToObj(state::getListing)
            .collect(() -> new Scan(answers), Scan::addListing, Scan::mergeFrom);
    scan.searches.forEach(search -> search.checkResponse(results));
    checkScores(scan.searches);
    checkTotals(scan.totals);
  }

  private void checkHitIsCurrent(Hit hit) {
    Listing expected = state.getListing(state.getListings().getRow(hit.listing().number()));
    results.recordCheck(
        Check.FINAL_STATE,
        hit.listing().equals(expected),
        () ->
            "a hit and its expected state differ: "
                + Probe.summarize(List.of(hit.listing(), expected)));
  }

  private void checkScores(List<NaiveSearch> searches) {
    double[] errors =
        searches.stream()
            .flatMapToDouble(search -> search.computeScoreError(listingCount).stream())
            .sorted()
            .toArray();
    if (errors.length > 0) {
      double median = errors[errors.length / 2];
      results.recordCheck(
          Check.SCORE,
          median <= MAX_MEDIAN_SCORE_ERROR,
          () ->
              "median relative score error is %.3f, limit %s"
                  .formatted(median, MAX_MEDIAN_SCORE_ERROR));
    }
  }

  private void checkTotals(long[] expected) {
    JsonNode json = Json.MAPPER.readTree(searchFunction.apply(TOTALS_REQUEST));
    long[] actual = {
      json.at("/hits/total/value").asLong(-1),
      Math.round(json.at("/aggregations/price/value").asDouble(-1) * 100),
      Math.round(json.at("/aggregations/stock/value").asDouble(-1)),
      Math.round(json.at("/aggregations/popularity/value").asDouble(-1))
    };
    results.recordCheck(
        Check.FINAL_STATE,
        Arrays.equals(actual, expected),
        () ->
            "[count, sum of priceCents, sum of stock, sum of popularity] is %s, expected %s"
                .formatted(Arrays.toString(actual), Arrays.toString(expected)));
  }

  private void probeNewTitles(long seed) {
    int[] rows =
        new SplittableRandom(seed)
            .ints(listingCount, 0, listingCount)
            .filter(state::hasNewTitle)
            .limit(TITLE_PROBE_COUNT)
            .toArray();
    for (int row : rows) {
      Probe probe = Probe.expectListing(state.getListing(row));
      responseChecker
          .checkResponse(probe.search(), searchFunction.apply(probe.search().toJson()))
          .ifPresent(response -> probe.checkHits(response.hits(), Check.FINAL_STATE, results));
    }
  }

  private double estimateAverage(ToIntFunction<Listing> length) {
    return IntStream.range(0, Math.min(listingCount, LENGTH_SAMPLE_SIZE))
        .mapToObj(state::getListing)
        .mapToInt(length)
        .average()
        .orElseThrow();
  }

  private static void addSearches(List<Search> searches, Supplier<Search> generator, int count) {
    Stream.generate(generator).limit(count).forEach(searches::add);
  }

  /** One thread's share of the pass over the listings. */
  private final class Scan {
    private final List<NaiveSearch> searches = new ArrayList<>();
    private final long[] totals = new long[4];

    Scan(List<Answer> answers) {
      for (Answer answer : answers) {
        Search search = answer.search();
        NaiveScorer scorer =
            search.sort().isByScore() && search.query() instanceof TextQuery.Words words
                ? new NaiveScorer(words, search.sort(), title, description)
                : null;
        searches.add(new NaiveSearch(search, answer.response(), scorer));
      }
    }

    void addListing(Listing listing) {
      searches.forEach(search -> search.addListing(listing));
      totals[0]++;
      totals[1] += listing.priceCents();
      totals[2] += listing.stock();
      totals[3] += listing.popularity();
    }

    void mergeFrom(Scan other) {
      for (int index = 0; index < searches.size(); index++) {
        searches.get(index).mergeFrom(other.searches.get(index));
      }
      Arrays.setAll(totals, index -> totals[index] + other.totals[index]);
    }
  }
}
