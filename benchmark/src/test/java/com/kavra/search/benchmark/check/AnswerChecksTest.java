package com.kavra.search.benchmark.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.benchmark.group.ProcessGroup;
import com.kavra.search.benchmark.http.Json;
import com.kavra.search.benchmark.workload.Filter;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.Text;
import com.kavra.search.benchmark.workload.TextQuery;
import com.kavra.search.benchmark.workload.Update;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Corrupts a correct response in one way at a time, and expects the matching check to fail. */
class AnswerChecksTest {
  private static final ListingGenerator LISTINGS = new ListingGenerator(3, 2_000);
  private static final ScanningIndex INDEX =
      new ScanningIndex(LongStream.range(0, 2_000).mapToObj(LISTINGS::generateListing).toList());
  private static final Search RANKED = createSearch(Search.Sort.RELEVANCE, 0);
  private static final Search SORTED = createSearch(Search.Sort.PRICE_ASCENDING, 0);

  private final ExpectedState state = new ExpectedState(LISTINGS);
  private final CheckResults results = new CheckResults();

  @Test
  void correctResponsesPassEveryCheck() {
    for (Search.Sort sort : List.of(Search.Sort.RELEVANCE, Search.Sort.PRICE_ASCENDING)) {
      assertThat(findFailures(createSearch(sort, 0), _ -> {})).isEmpty();
      assertThat(findFailures(createSearch(sort, 20), _ -> {})).isEmpty();
    }
    assertThat(hasCorrectHighlight("<em>black</em> <em>lamp</em> laptop")).isTrue();
    assertThat(results.getSummaries()).hasSize(Check.values().length - 2);
  }

  @Test
  void missingOrExtraHighlightFails() {
    assertThat(hasCorrectHighlight("<em>black</em> lamp laptop")).isFalse();
    assertThat(hasCorrectHighlight("<em>black</em> <em>lamp</em> <em>laptop</em>")).isFalse();
  }

  @Test
  void timedOutResponseFails() {
    assertThat(findFailures(RANKED, response -> response.put("timed_out", true)))
        .containsExactly(Check.COMPLETE_RESPONSE);
  }

  @Test
  void failedShardFails() {
    assertThat(findFailures(RANKED, response -> response.withObject("/_shards").put("failed", 1)))
        .containsExactly(Check.COMPLETE_RESPONSE);
  }

  @Test
  void hitWithoutSourceFails() {
    assertThat(findFailures(RANKED, response -> getHit(response, 0).remove("_source")))
        .containsExactly(Check.COMPLETE_RESPONSE);
  }

  @Test
  void duplicateHitFails() {
    assertThat(findFailures(RANKED, response -> getHits(response).set(1, getHit(response, 0))))
        .contains(Check.NO_DUPLICATE);
  }

  @Test
  void sourceOfAnotherListingFails() {
    assertThat(findFailures(RANKED, response -> getSource(response).put("seller", "seller-x")))
        .containsExactly(Check.SOURCE);
  }

  @Test
  void hitWithoutTheWordFails() {
    assertThat(findFailures(RANKED, response -> getSource(response).put("title", "black lamp")))
        .contains(Check.HIT_MATCHES);
  }

  @Test
  void hitOutsideTheFilterFails() {
    assertThat(findFailures(RANKED, response -> getSource(response).put("stock", 0)))
        .contains(Check.HIT_MATCHES);
  }

  @Test
  void unsortedHitsFail() {
    assertThat(findFailures(SORTED, response -> getHits(response).add(getHits(response).remove(0))))
        .contains(Check.ORDER);
  }

  @Test
  void ascendingScoresFail() {
    assertThat(findFailures(RANKED, response -> getHit(response, 9).put("_score", 99.0)))
        .contains(Check.ORDER);
  }

  @Test
  void sortValueOfAnotherVersionFails() {
    assertThat(findFailures(SORTED, response -> getHit(response, 0).putArray("sort").add(0.001)))
        .containsExactly(Check.ORDER);
  }

  @Test
  void shortPageFails() {
    assertThat(findFailures(SORTED, response -> getHits(response).remove(9))).contains(Check.COUNT);
  }

  @Test
  void wrongTotalFails() {
    assertThat(
            findFailures(
                RANKED, response -> incrementField(response.withObject("/hits/total"), "value")))
        .containsExactly(Check.COUNT);
  }

  @Test
  void sortedPageThatSkipsAListingFails() {
    ObjectNode shifted = INDEX.answerSearch(createSearch(Search.Sort.PRICE_ASCENDING, 1));

    assertThat(findFailures(SORTED, response -> response.setAll(shifted)))
        .containsExactly(Check.SORTED_PAGE);
  }

  @Test
  void rankedPageThatSkipsTheBestListingFails() {
    ObjectNode shifted = INDEX.answerSearch(createSearch(Search.Sort.RELEVANCE, 1));

    assertThat(findFailures(RANKED, response -> response.setAll(shifted)))
        .containsExactly(Check.RANKING);
  }

  @Test
  void wrongScoresFail() {
    Consumer<ObjectNode> inflateScores =
        response ->
            getHits(response)
                .forEach(
                    hit -> ((ObjectNode) hit).put("_score", hit.get("_score").asDouble() * 1.2));

    assertThat(findFailures(RANKED, inflateScores)).containsExactly(Check.SCORE);
  }

  @Test
  void wrongTermsFacetFails() {
    assertThat(
            findFailures(
                RANKED,
                response ->
                    incrementField(
                        response.withObject("/aggregations/category/buckets/0"), "doc_count")))
        .containsExactly(Check.FACETS);
  }

  @Test
  void wrongRangeFacetFails() {
    assertThat(
            findFailures(
                RANKED,
                response ->
                    incrementField(
                        response.withObject("/aggregations/price/buckets/1"), "doc_count")))
        .containsExactly(Check.FACETS);
  }

  @Test
  void oneLostUpdateFails() {
    int unchanged = Update.Partial.UNCHANGED;
    Update lost = new Update.Partial(5, unchanged, unchanged, 2_000_000, unchanged, null);
    state.recordSent(lost);
    state.recordAcknowledged(lost, 2);

    assertThat(findFailures(RANKED, _ -> {})).containsExactly(Check.FINAL_STATE);
  }

  @Test
  void probeFailsOnAStaleAMissingAndAnUndeletedListing() {
    Listing stored = LISTINGS.generateListing(5);
    Listing updated = stored.withNumbers(stored.priceCents(), stored.stock(), 2_000_000);
    List<ResponseChecker.Hit> hits = List.of(new ResponseChecker.Hit(stored, 1));

    Probe.expectListing(stored).checkHits(hits, Check.READ_AFTER_WRITE, results);
    Probe.expectDeleted(5).checkHits(List.of(), Check.READ_AFTER_WRITE, results);
    assertThat(results.getSummaries().getFirst().failureCount()).isZero();

    Probe.expectListing(updated).checkHits(hits, Check.READ_AFTER_WRITE, results);
    Probe.expectListing(stored).checkHits(List.of(), Check.READ_AFTER_WRITE, results);
    Probe.expectDeleted(5).checkHits(hits, Check.READ_AFTER_WRITE, results);
    assertThat(results.getSummaries().getFirst().failureCount()).isEqualTo(3);
  }

  /** The query has a transposition and an insertion. */
  private boolean hasCorrectHighlight(String highlight) {
    ObjectNode response = INDEX.answerSearch(RANKED);
    ObjectNode hit = getHit(response, 0);
    hit.withObject("/_source").put("title", "black lamp laptop");
    hit.withArray("/highlight/title").add(highlight);
    getHits(response).removeAll().add(hit);
    long failureCount = countFailures();
    var _ =
        new ResponseChecker(LISTINGS, results)
            .checkResponse(
                new Search(
                    new TextQuery.FuzzyWords(List.of("balck", "lamps")),
                    List.of(),
                    Search.Sort.RELEVANCE,
                    0,
                    1,
                    Search.HitCount.NONE,
                    false),
                Json.MAPPER.writeValueAsBytes(response));
    return countFailures() == failureCount;
  }

  private long countFailures() {
    return results.getSummaries().stream().mapToLong(CheckResults.Summary::failureCount).sum();
  }

  private List<Check> findFailures(Search search, Consumer<ObjectNode> corruption) {
    ObjectNode response = INDEX.answerSearch(search);
    corruption.accept(response);
    new ModelComparison(
            state,
            ProcessGroup.createSingle(),
            body ->
                Json.MAPPER.writeValueAsBytes(
                    body.equals(ModelComparison.TOTALS_REQUEST) ? INDEX.answerTotals() : response),
            results)
        .compareSearches(List.of(search));
    return results.getSummaries().stream()
        .filter(summary -> summary.failureCount() > 0)
        .map(CheckResults.Summary::check)
        .toList();
  }

  private static Search createSearch(Search.Sort sort, int from) {
    TextQuery query = new TextQuery.Words(TextQuery.Mode.ALL_WORDS, Text.parseWords("new"));
    return new Search(
        query, List.of(new Filter.MinimumStock(1)), sort, from, 10, Search.HitCount.DEFAULT, true);
  }

  private static ArrayNode getHits(ObjectNode response) {
    return response.withArray("/hits/hits");
  }

  private static ObjectNode getHit(ObjectNode response, int rank) {
    return (ObjectNode) getHits(response).get(rank);
  }

  private static ObjectNode getSource(ObjectNode response) {
    return getHit(response, 0).withObject("/_source");
  }

  private static void incrementField(ObjectNode object, String field) {
    object.put(field, object.get(field).asLong() + 1);
  }
}
