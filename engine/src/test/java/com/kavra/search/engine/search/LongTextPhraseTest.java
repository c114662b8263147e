package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LongTextPhraseTest {
  private static final int DOCUMENT_COUNT = 60;

  @ParameterizedTest
  @CsvSource({"0, false, 40", "3, false, 40", "3, true, 40"})
  void phraseYieldsBetweenLongTexts(
      int slop, boolean isFlushed, int expectedCount, @TempDir Path directory) throws IOException {
    try (SearchFixture fixture =
        new SearchFixture(directory, "{\"text\": {\"type\": \"text\"}}", "{}")) {
      fixture.addDocuments(
          IntStream.range(0, DOCUMENT_COUNT)
              .mapToObj(
                  number ->
                      number % 3 == 0
                          ? "red ".repeat(1000) + "shoe ".repeat(1000)
                          : "red shoe ".repeat(1000))
              .map("{\"text\": \"%s\"}"::formatted)
              .toArray(String[]::new));
      if (isFlushed) {
        fixture.finishLoad();
      }

      SearchFixture.Response response =
          fixture.searchWithoutCache(
              "{\"size\": 100, \"query\": {\"match_phrase\": {\"text\": {\"query\": \"%s\", \"slop\": %d}}}}"
                  .formatted("red shoe ".repeat(10), slop));

      assertThat(response.listIds()).hasSize(expectedCount).doesNotHaveDuplicates();
      assertThat(response.sliceCount()).isGreaterThanOrEqualTo(DOCUMENT_COUNT - 1);
    }
  }
}
