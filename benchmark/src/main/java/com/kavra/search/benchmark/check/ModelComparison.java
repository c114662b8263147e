package com.kavra.search.benchmark.check;

import com.google.common.primitives.Longs;
import com.kavra.search.benchmark.check.NaiveScorer.Field;
import com.kavra.search.benchmark.check.ResponseChecker.CheckedResponse;
import com.kavra.search.benchmark.check.ResponseChecker.Hit;
import com.kavra.search.benchmark.group.ProcessGroup;
import com.kavra.search.benchmark.http.Json;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.benchmark.workload.TextQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Compares a quiescent index with a scan of every listing. Each process scans its own {@link
 * ExpectedState}, and the leader checks the sums.
 */
public final class ModelComparison {
  /** Sums over the whole index: one lost or misordered numeric update changes them. */
  static final String TOTALS_REQUEST =
      """
      {"size":0,"track_total_hits":true,"aggs":{"price":{"sum":{"field":"price"}},\
      "stock":{"sum":{"field":"stock"}},"popularity":{"sum":{"field":"popularity"}}}}""";

  private static final int SIMPLE_SEARCH_COUNT = 120;
  private static final int POPULARITY_SEARCH_COUNT = 20;
  private static final int RESULT_PAGE_COUNT = 40;
  private static final int STOREFRONT_SEARCH_COUNT = 40;
  private static final int EXPENSIVE_SEARCH_COUNT = 4;
  private static final int TITLE_PROBE_COUNT = 500;
  private static final int LENGTH_SAMPLE_SIZE = 20_000;

  /** Term weights may lag and count deleted documents, so only the median error is limited. */
  private static final double MAX_MEDIAN_SCORE_ERROR = 0.10;

  private record Answer(Search search, CheckedResponse response) {}

  /** What a {@link Scan} found. */
  private record ScanTally(List<NaiveSearch.Tally> searches, List<Long> totals) {}

  private final ExpectedState state;
  private final ProcessGroup group;
  private final Function<String, byte[]> searchFunction;
  private final CheckResults results;
  private final ResponseChecker responseChecker;
  private final int rowCount;
  private final Field title;
  private final Field description;

  /** {@code searchFunction} maps the body of a search request to the body of its response. */
  public ModelComparison(
      ExpectedState state,
      ProcessGroup group,
      Function<String, byte[]> searchFunction,
      CheckResults results) {
    this.state = state;
    this.searchFunction = searchFunction;
    this.results = results;
    this.responseChecker = new ResponseChecker(state.getListings(), results);
    this.group = group;
    this.rowCount = state.getRowCount();
    this.title = new Field(true, estimateAverage(listing -> listing.title().getLength()));
    this.description =
        new Field(false, estimateAverage(listing -> listing.description().getLength()));
  }

  /**
   * Runs every comparison, with {@code searchPercent} of the searches, drawn from {@code seed}.
   *
   * @param includesStorefront false for a server that keeps only some expansions of a fuzzy word
   */
  public void compareIndex(long seed, int searchPercent, boolean includesStorefront) {
    // Every process draws the searches of the first share.
    SearchGenerator generator =
        new SearchGenerator(new ListingGenerator(state.getListings().getCorpus(), 0), seed);
    List<Search> searches = new ArrayList<>();
    ObjIntConsumer<Supplier<Search>> addSearches =
        (kind, count) ->
            Stream.generate(kind)
                .limit(Math.ceilDiv(count * searchPercent, 100))
                .forEach(searches::add);
    addSearches.accept(generator::generateSimpleSearch, SIMPLE_SEARCH_COUNT);
    addSearches.accept(generator::generatePopularitySearch, POPULARITY_SEARCH_COUNT);
    addSearches.accept(generator::generateResultPage, RESULT_PAGE_COUNT);
    addSearches.accept(
        generator::generateStorefrontSearch, includesStorefront ? STOREFRONT_SEARCH_COUNT : 0);
    addSearches.accept(generator::generateExpensiveSearch, EXPENSIVE_SEARCH_COUNT);
    addSearches.accept(generator::generateDisguisedExpensiveSearch, 2);
    compareSearches(searches);
    probeNewTitles(seed);
  }

  void compareSearches(List<Search> searches) {
    List<Answer> answers = new ArrayList<>();
    for (Search search : searches) {
      byte[] body =
          group.computeInLeader(() -> searchFunction.apply(search.toJson()), byte[].class);
      responseChecker
          .checkResponse(search, body)
          .ifPresent(response -> answers.add(new Answer(search, response)));
    }
    answers.stream()
        .flatMap(answer -> answer.response().hits().stream())
        .filter(hit -> state.getListings().isInShare(hit.listing().number()))
        .forEach(this::checkHitIsCurrent);
    Scan share =
        IntStream.range(0, rowCount)
            .parallel()
            .mapToObj(state::getListing)
            .collect(
                () -> new Scan(answers),
                Scan::addListing,
                (sum, other) -> sum.addTally(other.getTally()));
    Scan scan = new Scan(answers);
    group.gatherValues(share.getTally(), ScanTally.class).forEach(scan::addTally);
    group.runInLeader(
        () -> {
          scan.searches.forEach(search -> search.checkResponse(results));
          checkScores(scan.searches);
          checkTotals(scan.totals);
        });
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
            .flatMapToDouble(
                search -> search.computeScoreError(rowCount * group.getProcessCount()).stream())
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
            .ints(rowCount, 0, rowCount)
            .filter(state::hasNewTitle)
            .limit(Math.ceilDiv(TITLE_PROBE_COUNT, group.getProcessCount()))
            .toArray();
    for (int row : rows) {
      Probe probe = Probe.expectListing(state.getListing(row));
      responseChecker
          .checkResponse(probe.search(), searchFunction.apply(probe.search().toJson()))
          .ifPresent(response -> probe.checkHits(response.hits(), Check.FINAL_STATE, results));
    }
  }

  private double estimateAverage(ToIntFunction<Listing> length) {
    return IntStream.range(0, Math.min(rowCount, LENGTH_SAMPLE_SIZE))
        .mapToObj(state::getListing)
        .mapToInt(length)
        .average()
        .orElseThrow();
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

    ScanTally getTally() {
      return new ScanTally(
          searches.stream().map(NaiveSearch::getTally).toList(), Longs.asList(totals));
    }

    void addTally(ScanTally tally) {
      for (int index = 0; index < searches.size(); index++) {
        searches.get(index).addTally(tally.searches().get(index));
      }
      Arrays.setAll(totals, index -> totals[index] + tally.totals().get(index));
    }
  }
}
