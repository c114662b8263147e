package com.kavra.search.engine.search;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares fuzzy searches with ones that use no cache, and so no index of the vocabulary, and that
 * score every match. The words have rare and frequent expansions, and the vocabulary grows.
 */
class FuzzySearchTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @EnumSource(names = {"V3", "V5"})
  void indexesCachesAndPruningChangeNoAnswer(FeatureVersion version, @TempDir Path directory)
      throws IOException {
    try (SearchFixture fixture =
        new SearchFixture(directory, "{\"title\": {\"type\": \"text\"}}", "{}", 4096, 2)) {
      fixture.setSearchFeatureVersion(version);
      fixture.addDocuments(generateSources(8300));
      List<String> queries = Stream.generate(this::generateQuery).limit(20).toList();
      for (int round = 0; round < 6; round++) {
        for (String query : queries) {
          fixture.addDocuments(generateSources(5));
          fixture.deleteDocument(random.nextInt(8300));

          SearchFixture.Response actual = fixture.search("{\"query\": " + query + "}");

          SearchFixture.Response all =
              fixture.searchWithoutCache(
                  "{\"size\": 10000, \"_source\": false, \"query\": " + query + "}");
          assertThat(actual.totalHits()).as(query).isEqualTo(all.totalHits());
          assertThat(actual.hits()).as(query).isEqualTo(all.hits().stream().limit(10).toList());
        }
      }
    }
  }

  private String generateQuery() {
    return "{\"match\": {\"title\": {\"query\": \"%s\", \"fuzziness\": %d, \"operator\": \"%s\"}}}"
        .formatted(generateText(4), random.nextInt(1, 3), random.nextBoolean() ? "and" : "or");
  }

  private String[] generateSources(int count) {
    return Stream.generate(() -> "{\"title\": \"" + generateText(12) + "\"}")
        .limit(count)
        .toArray(String[]::new);
  }

  /** A word is a number in base 4. Half of the words are one of eight. */
  private String generateText(int maxWordCount) {
    return Stream.generate(
            () -> Integer.toString(1024 + random.nextInt(random.nextBoolean() ? 8 : 8000), 4))
        .limit(random.nextInt(1, maxWordCount + 1))
        .collect(joining(" "));
  }
}
