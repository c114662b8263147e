package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nothing that was cached under one scoring function affects a search under the next. */
final class ScoringChangeTest {
  private static final String SETTINGS =
      "{\"similarity\":{\"steep\":{\"type\":\"BM25\",\"k1\":30,\"b\":0.1}}}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "norms":true         | "norms":false
          "norms":true         | "similarity":"steep"
          "similarity":"steep" | "similarity":"BM25"
          """)
  void hitsEqualThoseOfAnIndexThatAlwaysHadTheNewFunction(
      String oldParameter, String newParameter, @TempDir Path directory) throws IOException {
    try (SearchFixture changed = createFixture(directory.resolve("changed"), oldParameter);
        SearchFixture expected = createFixture(directory.resolve("expected"), newParameter)) {
      for (int i = 0; i < 8; i++) {
        searchWords(changed);
      }

      changed.setSchema(formatProperties(newParameter), SETTINGS);

      assertThat(searchWords(changed)).isEqualTo(searchWords(expected));
    }
  }

  private static List<List<String>> searchWords(SearchFixture fixture) {
    return IntStream.range(0, 10)
        .mapToObj(
            word ->
                fixture
                    .search(
                        "{\"track_total_hits\":false,\"query\":{\"match\":{\"title\":\"w%d\"}}}"
                            .formatted(word))
                    .listIds())
        .toList();
  }

  /** Returns an engine with one segment and a buffer chunk. */
  private static SearchFixture createFixture(Path directory, String parameter) throws IOException {
    SearchFixture fixture = new SearchFixture(directory, "{}", "{}");
    fixture.setSchema(formatProperties(parameter), SETTINGS);
    SplittableRandom random = new SplittableRandom(1);
    fixture.addDocuments(
        Stream.generate(
                () ->
                    random
                        .ints(random.nextInt(1, 30), 0, 20)
                        .mapToObj(word -> "w" + word)
                        .collect(Collectors.joining(" ", "{\"title\":\"", "\"}")))
            .limit(24_000)
            .toArray(String[]::new));
    return fixture;
  }

  private static String formatProperties(String parameter) {
    return "{\"title\":{\"type\":\"text\"," + parameter + "}}";
  }
}
