package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which parts of a query string {@code minimum_should_match} counts. */
final class QueryStringClausesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          V5 | red sofa -oak        | 2    | 0
          V5 | red sofa -oak        | 100% | 0
          V5 | red sofa oa*         | 2    | 0 3
          V5 | (red sofa) oa*       | 2    | 3
          V5 | red-sofa oa*         | 2    | 3
          V5 | red\\\\ sofa oa*| 2    | 3
          V5 | red sofa /#{1,2}/    | 2    | 0 3
          V4 | red sofa oa*         | 2    | 0 3
          """)
  void countsEachWordOfARun(
      FeatureVersion version,
      String text,
      String minimum,
      String expectedIds,
      @TempDir Path directory)
      throws IOException {
    try (var fixture = new SearchFixture(directory, "{\"title\": {\"type\": \"text\"}}", "{}")) {
      fixture.addDocuments(
          "{\"title\": \"red sofa\"}",
          "{\"title\": \"red chair\"}",
          "{\"title\": \"blue sofa\"}",
          "{\"title\": \"red oak sofa\"}");
      fixture.setSearchFeatureVersion(version);

      assertThat(
              fixture
                  .search(
                      "{\"query\": {\"query_string\": {\"default_field\": \"title\", \"query\": \"%s\", \"minimum_should_match\": \"%s\"}}}"
                          .formatted(text, minimum))
                  .listIds())
          .containsExactlyInAnyOrder(expectedIds.split(" "));
    }
  }
}
