package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.result.TotalHits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Searches a clustered segment that is large enough for several strata, and for dense and sparse
 * blocks in one term, while its columns change. Counts are compared with a scan of the listings,
 * and rankings with searches that a leading constant sort key makes exhaustive.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusteredSearchTest {
  private static final int LISTING_COUNT = 200_000;
  private static final int TOPIC_COUNT = 8;
  private static final int WORDS_PER_TOPIC = 1_000;
  private static final String PROPERTIES =
      """
      {"title": {"type": "text"}, "body": {"type": "text"}, "price": {"type": "integer"}}""";
  private static final List<String> FUNCTIONS =
      List.of(
          "\"field_value_factor\": {\"field\": \"price\", \"modifier\": \"log1p\"}",
          "\"field_value_factor\": {\"field\": \"price\", \"modifier\": \"reciprocal\"}",
          """
      "boost_mode": "sum", "score_mode": "avg", "functions": [
        {"field_value_factor": {"field": "price", "modifier": "sqrt", "factor": 0.01}, "weight": 2},
        {"filter": {"match": {"title": "w3"}}, "weight": 3}]""");

  private final List<Listing> listings = new ArrayList<>();
  private SearchFixture fixture;

  /** A listing, whose price is 0 once it is deleted. */
  private record Listing(int[] title, int[] body, int price) {}

  private record Query(String json, Predicate<Listing> predicate) {}

  @BeforeAll
  void loadListings(@TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    String[] sources = new String[LISTING_COUNT];
    for (int number = 0; number < LISTING_COUNT; number++) {
      int topic = random.nextInt(TOPIC_COUNT);
      Listing listing =
          new Listing(
              drawWords(random, topic, random.nextInt(2, 14)),
              drawWords(random, topic, 12),
              drawPrice(random));
      listings.add(listing);
      sources[number] =
          "{\"title\": \"%s\", \"body\": \"%s\", \"price\": %d}"
              .formatted(formatWords(listing.title), formatWords(listing.body), listing.price);
    }
    fixture = new SearchFixture(directory, PROPERTIES, "{}");
    fixture.useGeneralExecutor();
    fixture.addDocuments(sources);
    fixture.finishLoad();
    EngineSnapshot snapshot = fixture.createSnapshot();
    assertThat(snapshot.getLeaves().getFirst().getFieldLengths("title").getStrata())
        .hasSizeGreaterThan(1);
    snapshot.release();
  }

  @AfterAll
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void prunedSearchEqualsExhaustiveSearch(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 200; round++) {
      changeListings(random);
      Query query = drawQuery(random);
      int minPrice = random.nextBoolean() ? 1 : drawPrice(random);
      String json =
          "{\"bool\": {\"must\": %s, \"filter\": {\"range\": {\"price\": {\"gte\": %d}}}}}"
              .formatted(query.json, minPrice);
      if (random.nextInt(4) == 0) {
        json = "{\"function_score\": {\"query\": %s, %s}}".formatted(json, pick(random, FUNCTIONS));
      }
      int countLimit = pick(random, List.of(0, 200, 5_000, 1_000_000));
      String body =
          "\"size\": %d, \"track_total_hits\": %d, \"query\": %s"
              .formatted(random.nextInt(1, 30), countLimit, json);
      String key =
          pick(random, List.of("\"_score\"", "\"_score\"", "\"price\"", "{\"price\": \"desc\"}"));
      long hitCount =
          listings.stream()
              .filter(listing -> listing.price >= minPrice && query.predicate.test(listing))
              .count();
      assertThat(searchAndCompare(body, key, LongUnaryOperator.identity()).totalHits())
          .as(body)
          .isEqualTo(new TotalHits(Math.min(hitCount, countLimit), hitCount <= countLimit));
    }
  }

  @Test
  void cachedRankingServesOtherStatistics() {
    SplittableRandom random = new SplittableRandom(3);
    for (int round = 0; round < 30; round++) {
      String body = "\"track_total_hits\": false, \"query\": " + drawQuery(random).json;
      for (int repetition = 0; repetition < 4; repetition++) {
        fixture.search("{" + body + "}");
      }
      for (double maxDrift : new double[] {0.02, 5}) {
        long hitCount = fixture.getCache().getStatistics().rankingHitCount();
        searchAndCompare(
            body,
            "\"_score\"",
            value ->
                (long) ((double) value * (1 + new SplittableRandom(value).nextDouble(maxDrift))));
        assertThat(fixture.getCache().getStatistics().rankingHitCount()).isGreaterThan(hitCount);
      }
    }
  }

  private SearchFixture.Response searchAndCompare(
      String body, String key, LongUnaryOperator drift) {
    SearchFixture.Response pruned =
        fixture.search("{%s, \"sort\": [%s]}".formatted(body, key), drift);
    String exhaustive = "{%s, \"sort\": [%s, %s]}".formatted(body, PruningTest.CONSTANT_KEY, key);
    assertThat(pruned.listIds())
        .as("%s by %s", body, key)
        .isEqualTo(fixture.search(exhaustive, drift).listIds());
    return pruned;
  }

  private void changeListings(SplittableRandom random) {
    for (int i = 0; i < 20; i++) {
      int number = random.nextInt(LISTING_COUNT);
      Listing listing = listings.get(number);
      // Some prices exceed every earlier one, so the bounds must widen.
      int price = i == 0 || listing.price == 0 ? 0 : 2 * drawPrice(random);
      listings.set(number, new Listing(listing.title, listing.body, price));
      if (price == 0) {
        fixture.deleteDocument(number);
      } else {
        fixture.updateDocument(number, "{\"price\": " + price + "}");
      }
    }
  }

  private static Query drawQuery(SplittableRandom random) {
    int[] words =
        Arrays.stream(
                drawWords(
                    random,
                    random.nextInt(TOPIC_COUNT),
                    pick(random, List.of(1, 2, 2, 2, 3, 4, 7))))
            .distinct()
            .toArray();
    String text = formatWords(words);
    int minimumCount = pick(random, List.of(1, words.length, Math.ceilDiv(words.length, 2)));
    Predicate<int[]> hasWords = field -> countWords(words, field) >= minimumCount;
    String options =
        "\"query\": \"%s\", \"minimum_should_match\": %d".formatted(text, minimumCount);
    return switch (random.nextInt(5)) {
      case 0 ->
          new Query(
              "{\"match_phrase\": {\"title\": \"" + text + "\"}}",
              listing -> hasPhrase(words, listing.title));
      case 1 ->
          new Query(
              "{\"multi_match\": {\"fields\": [\"title^2\", \"body\"], " + options + "}}",
              listing -> hasWords.test(listing.title) || hasWords.test(listing.body));
      default ->
          new Query(
              "{\"match\": {\"title\": {" + options + "}}}",
              listing -> hasWords.test(listing.title));
    };
  }

  private static int countWords(int[] words, int[] field) {
    int count = 0;
    for (int word : words) {
      count += Ints.contains(field, word) ? 1 : 0;
    }
    return count;
  }

  private static boolean hasPhrase(int[] words, int[] field) {
    return Ints.indexOf(field, words) >= 0;
  }

  /**
   * Draws words of all topics, of {@code topic}, and rarely of another, with skewed frequencies.
   */
  private static int[] drawWords(SplittableRandom random, int topic, int count) {
    int[] words = new int[count];
    for (int i = 0; i < count; i++) {
      int draw = random.nextInt(100);
      int vocabulary = draw < 45 ? 0 : 1 + (draw < 98 ? topic : random.nextInt(TOPIC_COUNT));
      words[i] =
          vocabulary * WORDS_PER_TOPIC + (int) Math.pow(WORDS_PER_TOPIC, random.nextDouble());
    }
    return words;
  }

  private static int drawPrice(SplittableRandom random) {
    return (int) Math.pow(100_000, random.nextDouble());
  }

  private static String formatWords(int[] words) {
    return Arrays.stream(words).mapToObj(word -> "w" + word).collect(Collectors.joining(" "));
  }

  private static <T> T pick(SplittableRandom random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
