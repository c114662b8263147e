package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Documents that a filter excludes neither fail a function nor give a sort value. */
final class ExcludedDocumentsTest {
  private static final int DOCUMENT_COUNT = 20_000;
  private static SearchFixture fixture;

  @BeforeAll
  static void indexDocuments(@TempDir Path directory) throws IOException {
    fixture =
        new SearchFixture(
            directory,
            """
            {"title": {"type": "text"}, "rating": {"type": "float"},
             "variants": {"type": "nested", "properties": {"size": {"type": "long"}}}}""",
            "{}");
    fixture.addDocuments(
        IntStream.range(0, DOCUMENT_COUNT)
            .mapToObj(
                number ->
                    "{\"title\": \"%s\", \"rating\": %s, \"variants\": {\"size\": %d}}"
                        .formatted(
                            number % 49 == 0 ? "sofa" : "lamp",
                            number % 50 == 0 ? "null" : "4." + number % 9,
                            number))
            .toArray(String[]::new));
    fixture.finishLoad();
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query': FUNCTION, 'post_filter': GUARD}",
        "{'query': FUNCTION, 'post_filter': GUARD, 'aggs': {'best': {'max': {'field': 'rating'}}}}",
        "{'query': GUARD, 'post_filter': THRESHOLD}",
        "{'query': {'bool': {'must': FUNCTION, 'filter': GUARD}}, 'min_score': 3, 'size': 0}",
        "{'query': {'bool': {'must': FUNCTION, 'filter': GUARD}}, 'min_score': 3, 'sort': '_id'}",
        "{'query': {'bool': {'must': [THRESHOLD, GUARD]}}}",
        "{'query': {'bool': {'filter': [THRESHOLD, GUARD]}}}",
        "{'query': {'dis_max': {'queries': [{'bool': {'filter': [THRESHOLD, GUARD]}}]}}, 'size': 0}"
      })
  void functionSkipsDocumentsWithoutItsField(String template) {
    // A repeated search builds a range index, which changes the order of evaluation.
    for (int i = 0; i < 40; i++) {
      assertThat(fixture.search(expandTemplate(template)).totalHits().value()).isEqualTo(400);
    }
  }

  @Test
  void hitWithoutTheFieldFailsTheSearch() {
    assertThatThrownBy(
            () ->
                fixture.search(
                    expandTemplate("{'query': {'bool': {'should': [FUNCTION, GUARD]}}}")))
        .hasMessageContaining("has no value for field [rating]");
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void sortFilterWithManyIdsFinishesAlthoughEverySliceExpires() {
    String search =
        """
        {"size": 2, "sort": {"variants.size": {"nested": {"path": "variants",
          "filter": {"ids": {"values": %s}}}}}}"""
            .formatted(IntStream.range(1000, 2000).boxed().toList());
    assertThat(fixture.search(search).listIds()).containsExactly("1000", "1001");
  }

  private static String expandTemplate(String template) {
    return template
        .replace(
            "FUNCTION", "{'function_score': {QUERY, 'field_value_factor': {'field': 'rating'}}}")
        .replace(
            "THRESHOLD",
            "{'function_score': {QUERY, 'field_value_factor': {'field': 'rating'}, 'min_score': 3}}")
        .replace("QUERY", "'query': {'match': {'title': 'sofa'}}")
        .replace("GUARD", "{'exists': {'field': 'rating'}}")
        .replace('\'', '"');
  }
}
