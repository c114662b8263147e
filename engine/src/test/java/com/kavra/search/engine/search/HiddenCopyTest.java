package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard can hold an id twice, in a partition that a search covers and in one that it omits. */
final class HiddenCopyTest {
  private static final String SOURCE = "{\"price\": 1}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'rescore': {'query': {'rescore_query': {'ids': {'values': ['0'], 'boost': 5}}}}}",
        "{'explain': true, 'query': {'ids': {'values': ['0'], 'boost': 5}}}",
        "{'query': {'ids': {'values': ['0'], '_name': 'listed'}}}"
      })
  void hiddenCopyChangesNoDetailOfAHit(String body, @TempDir Path directory) throws IOException {
    String json = body.replace('\'', '"');
    try (SearchFixture plain = createFixture(directory.resolve("plain"));
        SearchFixture doubled = createFixture(directory.resolve("doubled"))) {
      plain.addDocuments(SOURCE);
      doubled.addHiddenCopy(0, SOURCE);
      doubled.addDocuments(SOURCE);

      SearchFixture.Response expected = plain.searchVisiblePartition(json);
      SearchFixture.Response actual = doubled.searchVisiblePartition(json);

      assertThat(doubled.search("{}").listIds()).containsExactly("0", "0");
      assertThat(actual.hits().getFirst().score()).isEqualTo(expected.hits().getFirst().score());
      assertThat(actual.documents()).usingRecursiveComparison().isEqualTo(expected.documents());
    }
  }

  private static SearchFixture createFixture(Path directory) throws IOException {
    return new SearchFixture(
        Files.createDirectory(directory), "{\"price\": {\"type\": \"long\"}}", "{}");
  }
}
