package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Phrases over terms of the write buffer that are decoded in several parts and pages. */
final class LongBufferedTermTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void phrasesMatchTheTextsThatContainThem(long seed, @TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> texts = new ArrayList<>();
    try (SearchFixture fixture =
        new SearchFixture(directory, "{\"title\": {\"type\": \"text\"}}", "{}")) {
      for (int round = 0; round < 3; round++) {
        for (int i = 0; i < 40; i++) {
          // Positions from 4,095 on take two entries.
          texts.add(generateText(random, random.nextInt(1, random.nextBoolean() ? 20 : 12_000)));
          fixture.addDocuments("{\"title\": \"%s\"}".formatted(texts.getLast()));
        }
        for (int i = 0; i < 2; i++) {
          String phrase = generateText(random, 13);
          String search =
              "{\"size\": 200, \"query\": {\"match_phrase\": {\"title\": \"%s\"}}}"
                  .formatted(phrase);
          long expectedCount = texts.stream().filter(text -> text.contains(phrase)).count();

          assertThat(fixture.search(search).hits()).as(phrase).hasSize((int) expectedCount);
          assertThat(fixture.searchWithoutCache(search).hits())
              .as(phrase)
              .hasSize((int) expectedCount);
        }
      }
    }
  }

  private static String generateText(SplittableRandom random, int wordCount) {
    return Stream.generate(() -> random.nextBoolean() ? "oak" : "elm")
        .limit(wordCount)
        .collect(Collectors.joining(" "));
  }
}
