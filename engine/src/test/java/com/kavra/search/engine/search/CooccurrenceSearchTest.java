package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex;
import com.kavra.search.engine.postings.cooccurrence.FieldCooccurrences;
import com.kavra.search.engine.postings.cooccurrence.TermIntersection;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/**
 * Compares searches of a segment that has co-occurrence indexes and sorted prefixes with exhaustive
 * searches of an engine that has neither, while both take the same writes.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CooccurrenceSearchTest {
  private static final int LISTING_COUNT = 33_000;
  private static final int VOCABULARY_SIZE = 3_000;
  private static final String PROPERTIES =
      """
      {"title": {"type": "text", "similarity": "custom"}, "body": {"type": "text"},
       "brand": {"type": "keyword"}, "price": {"type": "integer"}, "stock": {"type": "integer"},
       "grade": {"type": "integer"}}""";
  private static final String SETTINGS =
      """
      {"similarity": {"custom": {"type": "BM25", "k1": %s, "b": %s}}}""";

  /** Each $ is a word, and each # a text of two to six words. */
  private static final List<String> QUERY_TEMPLATES =
      """
      {"match": {"title": "#"}}
      {"match": {"title": "# #"}}
      {"match": {"title": "$"}}
      {"match": {"title": {"query": "$ $", "operator": "and"}}}
      {"match": {"title": {"query": "$ $ $", "operator": "and"}}}
      {"match": {"title": {"query": "#", "minimum_should_match": 2}}}
      {"match_phrase": {"title": "$ $"}}
      {"multi_match": {"query": "#", "fields": ["title", "body^1.5"]}}
      {"multi_match": {"query": "$ $", "fields": ["title^3", "body"], "operator": "and"}}
      {"multi_match": {"query": "$ $", "fields": ["title", "body"], "operator": "and", "tie_breaker": 0.3}}
      {"bool": {"must": {"match": {"title": "$"}}, "should": {"match": {"title": "#"}}}}
      {"bool": {"should": [{"match_phrase": {"title": "$ $"}}, {"match": {"title": {"query": "#", "boost": 0}}}, {"match": {"title": "$"}}]}}
      {"bool": {"must": [{"match": {"title": "$"}}, {"match": {"title": "$"}}, {"match": {"body": {"query": "$ $", "operator": "and"}}}]}}
      {"bool": {"must": {"match": {"title": "#"}}, "must_not": {"match": {"title": {"query": "$ $", "operator": "and"}}}}}
      {"function_score": {"query": {"match": {"title": {"query": "$ $", "operator": "and"}}}, "field_value_factor": {"field": "price", "modifier": "log1p"}}}
      """
          .lines()
          .toList();

  private static final List<String> FILTERS =
      List.of(
          "",
          "",
          "{\"term\": {\"brand\": \"$\"}}",
          "{\"range\": {\"price\": {\"gte\": 300, \"lte\": 99000}}}",
          "{\"range\": {\"stock\": {\"gte\": 1}}}");

  private static final List<String> SORT_KEYS =
      List.of(
          "\"_score\"",
          "\"_score\"",
          "\"_score\"",
          "\"price\"",
          "{\"price\": \"desc\"}",
          "{\"stock\": \"desc\"}",
          "{\"stock\": {\"missing\": \"_first\"}}");

  private final BitSet deletedListings = new BitSet();
  private SearchFixture indexed;
  private SearchFixture plain;

  @BeforeAll
  void loadListings(@TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    String[] sources =
        Stream.generate(() -> generateListing(random)).limit(LISTING_COUNT).toArray(String[]::new);
    indexed = SearchFixture.createWithCooccurrences(directory.resolve("indexed"), "{}");
    plain = new SearchFixture(directory.resolve("plain"), "{}", "{}");
    for (SearchFixture fixture : List.of(indexed, plain)) {
      fixture.setSchema(PROPERTIES, SETTINGS.formatted(1.2, 0.75));
      fixture.useGeneralExecutor();
      fixture.addDocuments(sources);
      fixture.finishLoad();
      fixture.restartEngine();
      assertThat(hasCooccurrences(fixture)).isEqualTo(fixture == indexed);
    }
  }

  @AfterAll
  void closeFixtures() {
    indexed.close();
    plain.close();
  }

  @Test
  void segmentGetsItsIndexOnlyAfterFinalization(@TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(3);
    try (SearchFixture fixture = SearchFixture.createWithCooccurrences(directory, "{}")) {
      fixture.setSchema(PROPERTIES, SETTINGS.formatted(1.2, 0.75));
      fixture.setEngineFeatureVersion(FeatureVersion.V3);
      fixture.addDocuments(
          Stream.generate(() -> generateListing(random)).limit(17_000).toArray(String[]::new));
      fixture.finishLoad();
      assertThat(hasCooccurrences(fixture)).isFalse();

      fixture.setEngineFeatureVersion(FeatureVersion.V4);
      fixture.finishLoad();
      assertThat(hasCooccurrences(fixture)).isTrue();
    }
  }

  @Test
  void indexListsTheIntersectionOfPostings() {
    EngineSnapshot snapshot = indexed.createSnapshot();
    Leaf leaf = snapshot.getLeaves().getFirst();
    FieldCooccurrences cooccurrences = leaf.findCooccurrences("title");
    SplittableRandom random = new SplittableRandom(2);
    int comparedCount = 0;
    for (int round = 0; round < 3_000; round++) {
      String lead = drawWord(random);
      String other = drawWord(random);
      int otherNumber = cooccurrences.findTermNumber(other);
      CooccurrenceIndex index = cooccurrences.findIndex(cooccurrences.findTermNumber(lead));
      if (index != null && otherNumber < cooccurrences.findTermNumber(lead)) {
        BitSet expected = readDocuments(leaf, lead);
        expected.and(readDocuments(leaf, other));
        int[] listed =
            new TermIntersection(index, new int[] {otherNumber})
                .listDocuments(Scratch.acquireForThread());
        Arrays.sort(listed);
        assertThat(listed).as("%s with %s", lead, other).isEqualTo(expected.stream().toArray());
        comparedCount++;
      }
    }
    snapshot.release();
    assertThat(comparedCount).isGreaterThan(300);
  }

  @Test
  void listedMatchesAreReserved() {
    EngineSnapshot snapshot = indexed.createSnapshot();
    FieldCooccurrences cooccurrences = snapshot.getLeaves().getFirst().findCooccurrences("title");
    SplittableRandom random = new SplittableRandom(2);
    Supplier<Long> listAllMatches =
        () -> {
          long matchCount = 0;
          for (int round = 0; round < 3_000; round++) {
            int leadNumber = cooccurrences.findTermNumber(drawWord(random));
            int otherNumber = cooccurrences.findTermNumber(drawWord(random));
            CooccurrenceIndex index = cooccurrences.findIndex(leadNumber);
            if (index != null && otherNumber < leadNumber) {
              matchCount +=
                  new TermIntersection(index, new int[] {otherNumber})
                      .listDocuments(Scratch.acquireForThread())
                      .length;
            }
          }
          return matchCount;
        };

    try (SearchRunner large = new SearchRunner(1 << 30);
        SearchRunner small = new SearchRunner(32 << 10)) {
      assertThat(large.startStep(listAllMatches).join()).isGreaterThan(20_000);
      assertThatThrownBy(small.startStep(listAllMatches)::join).hasMessageContaining("memory");
    }
    snapshot.release();
  }

  @ParameterizedTest
  @CsvSource({"1.2, 0.75, 600", "30, 1, 150", "0, 0, 100"})
  void searchEqualsExhaustiveSearch(double k1, double b, int roundCount) {
    SplittableRandom random = new SplittableRandom(Long.getLong("kavra.seed", 0) + roundCount);
    indexed.setSchema(PROPERTIES, SETTINGS.formatted(k1, b));
    plain.setSchema(PROPERTIES, SETTINGS.formatted(k1, b));
    for (int round = 0; round < roundCount; round++) {
      changeListings(random);
      String template =
          "\"size\": %d, \"track_total_hits\": %s, \"query\": {\"bool\": {\"must\": %s, \"filter\": [%s]}}%s"
              .formatted(
                  random.nextInt(1, 20),
                  pick(random, List.of("false", "30", "700", "true")),
                  pick(random, QUERY_TEMPLATES),
                  pick(random, FILTERS),
                  random.nextInt(8) == 0
                      ? ", \"aggs\": {\"brands\": {\"terms\": {\"field\": \"brand\"}}}"
                      : "");
      String body =
          Pattern.compile("[$#]")
              .matcher(template)
              .replaceAll(
                  match ->
                      drawText(
                          random,
                          match.group().equals("$") ? 1 : random.nextInt(2, 7),
                          random.nextInt(4) == 0 ? VOCABULARY_SIZE : 100));
      assertEqualsExhaustiveSearch(body, pick(random, SORT_KEYS));
    }
  }

  /** No other term starts with w300 to w330, so each is one term with a base score. */
  @Test
  void fuzzyTextWithoutExpansionsEqualsExhaustiveSearch() {
    for (int number = 300; number < 330; number++) {
      assertEqualsExhaustiveSearch(
          "\"query\": {\"match\": {\"title\": {\"query\": \"w%d w%d\", \"fuzziness\": \"AUTO\", \"prefix_length\": 4}}}"
              .formatted(number, number + 1),
          "\"_score\"");
    }
  }

  @Test
  void correlatedWordsMatchMoreOftenThanEstimated() {
    assertEqualsExhaustiveSearch(
        """
        "query": {"match": {"body": {"query": "a b c d lead", "operator": "and"}}},
        "aggs": {"brands": {"terms": {"field": "brand"}}}""",
        "\"_score\"");
  }

  /** An eighth of the documents has grade 0, so the sorted prefixes end at the filter's bound. */
  @Test
  void hitsWithTheKeyAtWhichASortedPrefixEndsAreFound() {
    for (int number = 0; number < 12; number++) {
      assertEqualsExhaustiveSearch(
          """
          "size": 3, "track_total_hits": false,
          "query": {"bool": {"must": {"match": {"title": "w%d w%d"}}, "filter": {"range": {"grade": {"lte": 0}}}}}"""
              .formatted(number, 2 * number),
          "\"grade\"");
    }
  }

  /** Repeats the search until it uses the caches. */
  private void assertEqualsExhaustiveSearch(String body, String key) {
    SearchFixture.Response expected =
        plain.searchWithoutCache(
            "{%s, \"sort\": [%s, %s]}".formatted(body, PruningTest.CONSTANT_KEY, key));
    for (int repeat = 0; repeat < 5; repeat++) {
      assertThat(describeAnswer(indexed.search("{%s, \"sort\": [%s]}".formatted(body, key))))
          .as("search %d of %s by %s", repeat, body, key)
          .isEqualTo(describeAnswer(expected));
    }
  }

  private static List<Object> describeAnswer(SearchFixture.Response response) {
    return Arrays.asList(
        response.listIds(),
        response.hits().stream().map(RankedHit::score).toList(),
        response.totalHits(),
        response.aggregations());
  }

  private static boolean hasCooccurrences(SearchFixture fixture) {
    EngineSnapshot snapshot = fixture.createSnapshot();
    try {
      return snapshot.getLeaves().getFirst().findCooccurrences("title") != null;
    } finally {
      snapshot.release();
    }
  }

  private static BitSet readDocuments(Leaf leaf, String term) {
    BitSet documents = new BitSet();
    leaf.getTerms("title")
        .findPostings(new BytesRef(term))
        .visitOccurrences((document, _) -> documents.set(document));
    return documents;
  }

  private void changeListings(SplittableRandom random) {
    for (int i = 0; i < 20; i++) {
      int number = deletedListings.nextClearBit(random.nextInt(LISTING_COUNT - 100));
      String patch =
          "{\"price\": %d}"
              .formatted(pick(random, List.of(100, 300, 99_000)) + random.nextInt(-100, 1100));
      for (SearchFixture fixture : List.of(indexed, plain)) {
        if (i == 0) {
          fixture.deleteDocument(number);
        } else {
          fixture.updateDocument(number, patch);
        }
      }
      deletedListings.set(number, i == 0);
    }
  }

  /** Some titles are missing, longer than any class, or repeat a word more often than any class. */
  private static String generateListing(SplittableRandom random) {
    ObjectNode listing =
        Json.MAPPER
            .createObjectNode()
            .put("body", drawText(random, 6, VOCABULARY_SIZE))
            .put("brand", drawWord(random))
            .put("price", random.nextInt(100, 100_000));
    // A range of prices shares five words, which are far from independent.
    int price = listing.get("price").asInt();
    listing.put("grade", price % 8);
    listing.put(
        "body",
        listing.get("body").asString()
            + (price < 12_000 ? " lead".repeat(1 + price % 4) : "")
            + (price > 2_300 && price < 16_000 ? " a b c d" : ""));
    String title =
        drawText(random, random.nextInt(1, random.nextInt(50) == 0 ? 90 : 12), VOCABULARY_SIZE);
    title += (" " + drawWord(random)).repeat(random.nextInt(20) == 0 ? random.nextInt(14) : 0);
    // Two words that nearly always occur together.
    title += title.contains("w20 ") && random.nextInt(10) > 0 ? " w10" : "";
    if (random.nextInt(20) > 0) {
      listing.put("title", title);
    }
    if (random.nextInt(20) > 0) {
      listing.put("stock", random.nextInt(200));
    }
    return listing.toString();
  }

  private static String drawText(SplittableRandom random, int wordCount, int vocabularySize) {
    return random
        .doubles(wordCount)
        .mapToObj(draw -> "w" + ((int) (6 * Math.pow(vocabularySize / 6.0, draw)) - 6))
        .collect(Collectors.joining(" "));
  }

  private static String drawWord(SplittableRandom random) {
    return drawText(random, 1, VOCABULARY_SIZE);
  }

  private static <T> T pick(SplittableRandom random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
