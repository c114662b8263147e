package com.kavra.search.engine.search;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a segment of at least 2^23 documents, also rarer terms have resident copies. */
@Tag("long")
final class LargeSegmentSearchTest {
  private static final int BATCH_SIZE = 1 << 15;
  private static final int DOCUMENT_COUNT = 13 << 20;

  /** Document n has the word {@code wD} for each D here that divides n, twice if 2D does. */
  private static final int[] DIVISORS = {7, 331, 1009};

  private static final Map<String, IntPredicate> MATCHES_BY_QUERY =
      Map.of(
          "{\"match\": {\"title\": \"w1009\"}}", number -> number % 1009 == 0,
          "{\"match\": {\"title\": \"w331 w1009\"}}",
              number -> number % 331 == 0 || number % 1009 == 0,
          "{\"match\": {\"title\": {\"query\": \"w7 w331\", \"operator\": \"and\"}}}",
              number -> number % (7 * 331) == 0,
          "{\"match_phrase\": {\"title\": \"w331 w1009\"}}", number -> number % (331 * 1009) == 0,
          "{\"match_phrase\": {\"title\": \"w331 w331\"}}", number -> number % (2 * 331) == 0);

  @Test
  void repeatedSearchesEqualUncachedOnes(@TempDir Path directory) throws IOException {
    try (SearchFixture fixture =
        new SearchFixture(
            directory,
            "{\"title\": {\"type\": \"text\"}}",
            "{}",
            BATCH_SIZE,
            /* mergeFactor= */ 16)) {
      for (int first = 0; first < DOCUMENT_COUNT; first += BATCH_SIZE) {
        fixture.addDocuments(
            IntStream.range(first, first + BATCH_SIZE)
                .mapToObj(LargeSegmentSearchTest::createSource)
                .toArray(String[]::new));
      }
      fixture.finishLoad();
      EngineSnapshot snapshot = fixture.createSnapshot();
      assertThat(snapshot.getLeaves().getFirst().getMaxDocument()).isGreaterThanOrEqualTo(1 << 23);
      snapshot.release();

      MATCHES_BY_QUERY.forEach(
          (query, isMatch) -> {
            long matchCount = IntStream.range(0, DOCUMENT_COUNT).filter(isMatch).count();
            for (int size = 10; size < 16; size++) {
              String body =
                  "{\"size\": %d, \"track_total_hits\": true, \"query\": %s}"
                      .formatted(size, query);
              SearchFixture.Response response = fixture.search(body);

              assertThat(response.totalHits().value()).as(body).isEqualTo(matchCount);
              assertThat(response.listIds())
                  .as(body)
                  .allMatch(id -> isMatch.test(Integer.parseInt(id)));
              assertThat(response.hits())
                  .as(body)
                  .isEqualTo(fixture.searchWithoutCache(body).hits());
            }
          });
    }
  }

  private static String createSource(int number) {
    return IntStream.of(DIVISORS)
        .filter(divisor -> number % divisor == 0)
        .mapToObj(divisor -> (" w" + divisor).repeat(number % (2 * divisor) == 0 ? 2 : 1))
        .collect(joining("", "{\"title\": \"item", "\"}"));
  }
}
