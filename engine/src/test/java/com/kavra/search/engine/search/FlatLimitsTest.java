package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The flat executor keeps to the cache's limit, reserves memory, and can be preempted. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FlatLimitsTest {
  private static final int DOCUMENT_COUNT = 16_385;
  private static final String BY_PRICE =
      "{\"sort\": [\"price\"], \"track_total_hits\": 50, \"query\": {\"match\": {\"title\": \"%s\"}}}";

  private SearchFixture fixture;
  private EngineSnapshot snapshot;

  @BeforeAll
  void loadListings(@TempDir Path directory) throws IOException {
    fixture =
        new SearchFixture(
            directory, "{\"title\": {\"type\": \"text\"}, \"price\": {\"type\": \"long\"}}", "{}");
    fixture.addDocuments(
        IntStream.range(0, DOCUMENT_COUNT)
            .mapToObj(
                number ->
                    "{\"title\": \"desk a%d b%d c%d\", \"price\": %d}"
                        .formatted(number % 7, number % 50, number % 130, number * 7919 % 10_007))
            .toArray(String[]::new));
    snapshot = fixture.createSnapshot();
    assertThat(snapshot.getLeaves().getFirst().isGrowing()).isFalse();
  }

  @AfterAll
  void closeFixture() {
    snapshot.release();
    fixture.close();
  }

  /** The smallest cache holds no table of terms, and the next two only some leads. */
  @ParameterizedTest
  @CsvSource({"10000, false", "100000, true", "1000000, true", "100000000, true"})
  void indexesStayWithinTheCache(long capacityBytes, boolean hasForwardIndex) {
    SearchCache cache = new SearchCache(capacityBytes);
    LeafSearcher flat = new LeafSearcher(cache);
    LeafSearcher general = LeafSearcher.createGeneral(new SearchCache(0));
    int searchCount = 400;
    for (int i = 0; i < searchCount; i++) {
      String json = BY_PRICE.formatted("a%d b%d c%d".formatted(i % 7, i % 50, i % 130));
      assertThat(runSearch(flat, json).hits()).isEqualTo(runSearch(general, json).hits());
      assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(capacityBytes);
    }
    // The buffer has its own forward index.
    assertThat(flat.getCounters().flatLeaves().sum() > searchCount).isEqualTo(hasForwardIndex);
  }

  @Test
  void buildOfALeadIsReservedAndCanBeCancelled() {
    LeafSearcher searcher = new LeafSearcher(new SearchCache(1 << 26));
    for (int i = 0; i < 20; i++) {
      runSearch(searcher, BY_PRICE.formatted("c1"));
    }
    // The count needs the lead of a term that every document has.
    String json =
        """
        {"size": 0, "sort": ["price"], "track_total_hits": 50, "query": {"bool": {
          "must": {"match": {"title": "desk"}}, "filter": {"range": {"price": {"gt": 5}}}}}}""";

    try (SearchRunner runner = new SearchRunner(/* maxRequestBytes= */ 64 << 10)) {
      assertThat(
              runner.startStep(() -> runSearch(searcher, BY_PRICE.formatted("c2"))).join().hits())
          .isNotEmpty();
      assertThatThrownBy(runner.startStep(() -> runSearch(searcher, json))::join)
          .hasMessageContaining("memory");
    }
    assertThatThrownBy(
            PollCounter.startStep(() -> runSearch(searcher, json), /* maxPollCount= */ 12)::join)
        .isInstanceOf(CancellationException.class);

    long generalCount = searcher.getCounters().generalLeaves().sum();
    assertThat(runSearch(searcher, json).hitCount()).isGreaterThan(50);
    assertThat(searcher.getCounters().generalLeaves().sum()).isEqualTo(generalCount);
  }

  private QueryResult runSearch(LeafSearcher searcher, String json) {
    SearchRequest request = SearchRequestParser.parse(json.getBytes(UTF_8));
    return searcher
        .startSearch(
            CompiledSearch.compile(request, new IndexId(1), fixture.getSchema(), 0),
            new long[0],
            snapshot,
            new SearchScope(SearchScope.ALL_PARTITIONS, request.trackTotalHitsUpTo(), true))
        .runToCompletion();
  }
}
