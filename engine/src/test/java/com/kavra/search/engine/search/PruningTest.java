package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares pruned searches with exhaustive ones, on more documents than the naive model can handle
 * quickly. Only there do tiers decide most rankings. A leading sort key on which all documents tie
 * turns pruning off.
 */
class PruningTest {
  static final String CONSTANT_KEY = "{\"none\": {\"unmapped_type\": \"long\"}}";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(longs = 1)
  void prunedSearchEqualsExhaustiveSearch(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    RandomDocuments values = new RandomDocuments(random);
    try (SearchFixture fixture =
        new SearchFixture(
            directory,
            "{\"title\": {\"type\": \"text\"}, \"price\": {\"type\": \"double\"}}",
            "{}")) {
      Supplier<String> sources =
          () ->
              "{\"title\": \"%s\", \"price\": %s}"
                  .formatted(
                      values.generateText(random.nextInt(4, 16)), values.generateValue("price"));
      fixture.addDocuments(Stream.generate(sources).limit(40_000).toArray(String[]::new));
      for (int round = 0; round < 400; round++) {
        String body =
            """
            "size": %d, "track_total_hits": false, "query": {"bool": {
              "must": {"match": {"title": {"query": "%s", "operator": "%s"}}},
              "filter": {"range": {"price": {"gte": %d}}}}}"""
                .formatted(
                    random.nextInt(1, 60),
                    values.generateText(random.nextInt(1, 5)),
                    values.pick(List.of("and", "or")),
                    values.pick(List.of(-5, -5, 20, 45)));
        String key =
            values.pick(List.of("\"_score\"", "\"_score\"", "\"price\"", "{\"price\": \"desc\"}"));
        assertThat(fixture.search("{%s, \"sort\": [%s]}".formatted(body, key)).listIds())
            .as("%s by %s", body, key)
            .isEqualTo(
                fixture
                    .search("{%s, \"sort\": [%s, %s]}".formatted(body, CONSTANT_KEY, key))
                    .listIds());
      }
    }
  }
}
