package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index of feature version 3 answers the searches that later releases added. */
class SearchFeatureVersionTest {
  private static final String ORDERED_TERMS =
      """
      {"aggs": {"prices": {"terms": {"field": "price", "order": {"%s": "asc"}}, "aggs": {
        "summary": {"stats": {"field": "price"}},
        "kinds.value": {"cardinality": {"field": "price"}},
        "some.doc_count": {"filter": {"match_all": {}}},
        "high.value": {"filter": {"match_all": {}}},
        "least.value": {"min": {"field": "price"}},
        "high": {"max": {"field": "price"}},
        "all": {"filter": {"match_all": {}}, "aggs": {"low": {"min": {"field": "price"}}}}}}}}
      """;

  @TempDir private Path directory;

  private SearchFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new SearchFixture(directory, "{\"price\": {\"type\": \"long\"}}", "{}");
    fixture.addDocuments("{\"price\": 1}");
    fixture.setSearchFeatureVersion(FeatureVersion.V3);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "summary.min",
        "high",
        "high.value",
        "all.doc_count",
        "all>_count",
        "least.value",
        "kinds.value.value"
      })
  void directOrderPathIsAccepted(String path) {
    assertThat(fixture.search(ORDERED_TERMS.formatted(path)).listIds()).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "summary[min]",
        "high[value]",
        "all[doc_count]",
        "all>low",
        "kinds.value",
        "some.doc_count"
      })
  void indirectOrderPathIsAccepted(String path) {
    assertDocumentIsFound(ORDERED_TERMS.formatted(path));
  }

  @Test
  void storedFieldNameIsAccepted() {
    assertDocumentIsFound("{\"stored_fields\": [\"price\"]}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query': {'function_score': {'random_score': {'seed': 1}}}}",
        "{'post_filter': {'script_score': {'query': {'match_all': {}}, 'script': '1'}}}",
        "{'sort': {'_script': {'type': 'number', 'script': '1'}}}",
        "{'query': {'match_all': {'_name': 'all'}}}",
        "{'aggs': {'all': {'filter': {'match_all': {'_name': 'all'}}}}}"
      })
  void rankingFeatureIsAccepted(String search) {
    assertDocumentIsFound(search.replace('\'', '"'));
  }

  private void assertDocumentIsFound(String search) {

    assertThat(fixture.search(search).listIds()).containsExactly("0");
  }
}
