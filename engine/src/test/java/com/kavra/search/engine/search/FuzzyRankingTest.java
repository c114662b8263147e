package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fewer edits rank first, whatever the lengths and frequencies of the documents. */
class FuzzyRankingTest {
  @TempDir private Path directory;

  private SearchFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture =
        new SearchFixture(
            directory, "{\"title\": {\"type\": \"text\"}, \"body\": {\"type\": \"text\"}}", "{}");
    fixture.addDocuments(
        "{\"title\": \"iphone case\"}",
        "{\"title\": \"slim clear iphone case with a ring holder and a strap for the wrist\"}",
        "{\"title\": \"phone case phone\"}",
        "{\"title\": \"mobile phone case in black leather with a belt clip\"}",
        "{\"title\": \"phones phones phones case\"}");
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'match': {'title': {'query': 'iphone cse', 'fuzziness': 'AUTO', 'operator': 'and'}}}",
        "{'match': {'title': {'query': 'iphone cse', 'fuzziness': 'AUTO'}}}",
        "{'multi_match': {'query': 'iphone', 'fields': ['title^3', 'body'], 'fuzziness': 2}}",
        "{'match_bool_prefix': {'title': {'query': 'iphone ca', 'fuzziness': 'AUTO'}}}",
        "{'fuzzy': {'title': 'iphone'}}",
        "{'query_string': {'query': 'title:iphone~2'}}",
        "{'simple_query_string': {'query': 'iphone~2', 'fields': ['title']}}"
      })
  void ranksByEditCountAndThenByBm25(String query) {
    assertThat(search(query).listIds()).containsExactly("0", "1", "2", "3", "4");
  }

  private SearchFixture.Response search(String query) {
    return fixture.search("{\"query\": " + query.replace('\'', '"') + "}");
  }
}
