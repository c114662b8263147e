package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Compares features that skip documents with the full ranking, over several leaves of many
 * documents.
 */
class ResultPagesTest {
  private static final int DOCUMENT_COUNT = 40_000;
  private static final String MATCH = "{'match': {'title': 'w3 w17'}}";
  private static SearchFixture fixture;

  @BeforeAll
  static void addDocuments(@TempDir Path directory) throws IOException {
    fixture =
        new SearchFixture(
            directory,
            """
            {"title": {"type": "text", "fields": {"flat": {"type": "text", "norms": false}}},
             "seller": {"type": "keyword"}, "kind": {"type": "byte"}, "price": {"type": "integer"},
             "sales": {"type": "rank_feature"}}""",
            "{}");
    Random random = new Random(1);
    String[] sources = new String[DOCUMENT_COUNT];
    Arrays.setAll(
        sources,
        id ->
            "{'title': '%s', 'seller': 's%d', 'kind': %d, 'price': %d, 'sales': %d}"
                .formatted(
                    random
                        .ints(random.nextInt(1, 9), 0, 50)
                        .mapToObj(word -> "w" + word)
                        .collect(Collectors.joining(" ")),
                    random.nextInt(1 + random.nextInt(40)),
                    random.nextInt(3),
                    id,
                    random.nextInt(1, 100_000))
                .replace('\'', '"'));
    fixture.addDocuments(sources);
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'match': {'title.flat': 'w3 w17'}}",
        "{'function_score': {'query': "
            + MATCH
            + ", 'gauss': {'price': {'origin': 21000, 'scale': 300}}}}",
        "{'bool': {'must': "
            + MATCH
            + ", 'should': {'rank_feature': {'field': 'sales', 'boost': 9}}}}"
      })
  void firstPageStartsTheFullRanking(String query) {
    assertThat(search("{'track_total_hits': false, 'query': %s}".formatted(query)).listIds())
        .isEqualTo(
            search("{'size': 10000, 'query': %s}".formatted(query)).listIds().subList(0, 10));
  }

  @ParameterizedTest
  @CsvSource({"seller, _score", "kind, _score", "seller, price", "kind, seller"})
  void collapseKeepsTheFirstHitOfEachGroup(String field, String sortKey) {
    String options = "'query': %s, 'sort': '%s'".formatted(MATCH, sortKey);
    Set<JsonNode> groups = new HashSet<>();
    List<String> expectedIds =
        search("{'size': 10000, %s}".formatted(options)).documents().stream()
            .filter(document -> groups.add(Json.MAPPER.readTree(document.source()).get(field)))
            .map(FetchedDocument::id)
            .limit(10)
            .toList();

    // A repeated text is served from a cached ranking.
    for (int round = 0; round < 4; round++) {
      assertThat(search("{'collapse': {'field': '%s'}, %s}".formatted(field, options)).listIds())
          .isEqualTo(expectedIds);
    }
  }

  @ParameterizedTest
  @CsvSource({"3000, 0, 0", "3500, 0, 2.5", "40000, 0, 2.5", "40000, 40000, 0"})
  void cardinalityIsExactUpToItsThreshold(long count, int threshold, double errorPercentage) {
    String json =
        "{'query': {'range': {'price': {'lt': %d}}}, 'aggs': {'a': {'cardinality': {'field': 'price', 'precision_threshold': %d}}}}";
    var result =
        (AggregationResult.CardinalityResult)
            search(json.formatted(count, threshold)).aggregations().getFirst();

    assertThat(result.value()).isCloseTo(count, Percentage.withPercentage(errorPercentage));
  }

  @Test
  void pagesInDocumentOrderCoverEveryMatchOnce() {
    List<String> expectedIds =
        IntStream.range(100, DOCUMENT_COUNT)
            .mapToObj(Integer::toString)
            .sorted(Comparator.comparingLong(DocumentIds::computeHash))
            .toList();
    long after = Long.MIN_VALUE;

    for (List<String> page : Lists.partition(expectedIds, 250)) {
      String json =
          "{'size': 250, 'track_total_hits': false, 'query': {'range': {'price': {'gte': 100}}}, 'sort': '_doc', 'search_after': [%d]}";
      assertThat(search(json.formatted(after)).listIds()).isEqualTo(page);
      after = DocumentIds.computeHash(page.getLast()) >> 11;
    }
  }

  private static SearchFixture.Response search(String json) {
    return fixture.search(json.replace('\'', '"'));
  }
}
