package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.result.AggregationResult;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** As in OpenSearch, rings keep the order of the request, and other ranges ascend. */
final class RangeOrderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'geo_distance': {'field': 'at', 'origin': '0,0', 'unit': 'km' | 100.0=2 5.0=0 25.0=1
          'range': {'field': 'distance'                                 | 5.0=0 25.0=1 100.0=2
          """)
  void bucketsHaveTheirOrderAndCounts(String start, String expected, @TempDir Path directory)
      throws IOException {
    String mapping = "{\"at\": {\"type\": \"geo_point\"}, \"distance\": {\"type\": \"long\"}}";
    try (var fixture = new SearchFixture(directory, mapping, "{}")) {
      fixture.addDocuments(
          "{\"at\": \"0.1,0\", \"distance\": 11}", "{\"at\": \"0.5,0\", \"distance\": 56}");
      String request =
          "{'aggs': {'a': {" + start + ", 'ranges': [{'to': 100}, {'to': 5}, {'to': 25}]}}}}";

      var result =
          (AggregationResult.RangeResult)
              fixture.search(request.replace('\'', '"')).aggregations().getFirst();

      assertThat(result.buckets())
          .map(bucket -> bucket.to() + "=" + bucket.docCount())
          .containsExactly(expected.split(" "));
    }
  }
}
