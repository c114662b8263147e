package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dates of a search follow its feature version, also in a field from an earlier one. */
final class DateRulesTest {
  private SearchFixture fixture;

  @BeforeEach
  void addDocuments(@TempDir Path directory) throws IOException {
    fixture =
        new SearchFixture(
            directory,
            """
            {"day": {"type": "date", "format": "date||epoch_millis"},
             "second": {"type": "date", "format": "epoch_second"}, "time": {"type": "date"}}
            """,
            "{}");
    fixture.addDocuments(
        "{\"day\": \"2025-06-01\", \"second\": 1772600000, \"time\": \"2026-09-01T00:30-04:00\"}",
        "{\"day\": \"2026-06-01\", \"second\": 1772700000}");
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource({"V4, 2", "V5, 1"})
  void boundOfFourDigitsIsAYear(FeatureVersion version, int expectedCount) {
    assertThat(search(version, "{'query': {'range': {'day': {'gte': '2026'}}}}").listIds())
        .hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"V4, 0", "V5, 1"})
  void monthStartsAtMidnightAlthoughTheAnchorsDayDoesNot(
      FeatureVersion version, long expectedCount) {
    var result =
        (AggregationResult.RangeResult)
            search(
                    version,
                    "{'aggs': {'a': {'date_range': {'field': 'time', 'time_zone': 'America/Santiago', 'ranges': [{'from': '2026-09-06T12:00||/M'}]}}}}")
                .aggregations()
                .getFirst();

    assertThat(result.buckets().getFirst().docCount()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'terms': {'field': 'second'}                                                          | '1772600000000' | OfLong[value=1772700000000]
          'terms': {'field': 'day'}                                                             | '1748736000000' | OfLong[value=1780272000000]
          'date_histogram': {'field': 'day', 'calendar_interval': 'day', 'format': 'yyyyMMdd'}  | 20250601        | OfString[value=20260601]
          'date_histogram': {'field': 'day', 'calendar_interval': 'day', 'format': '8yyyy-MM-dd'} | '2025-06-01'  | OfString[value=2026-06-01]
          """)
  void compositeReadsAfterAsItRendersKeys(String source, String after, String expectedKey) {
    var result =
        (AggregationResult.CompositeResult)
            search(
                    FeatureVersion.V5,
                    "{'aggs': {'a': {'composite': {'sources': [{'s': {%s}}], 'after': {'s': %s}}}}}"
                        .formatted(source, after))
                .aggregations()
                .getFirst();

    assertThat(result.buckets())
        .map(bucket -> ((SortValue.OfTuple) bucket.key()).values().getFirst().toString())
        .isEqualTo(List.of(expectedKey));
  }

  @ParameterizedTest
  @CsvSource({"V4, 2", "V5, 1"})
  void boundOfARangeAggregationIsAYearToo(FeatureVersion version, long expectedCount) {
    var result =
        (AggregationResult.RangeResult)
            search(
                    version,
                    "{'aggs': {'a': {'range': {'field': 'day', 'ranges': [{'from': '2026'}]}}}}")
                .aggregations()
                .getFirst();

    assertThat(result.buckets().getFirst().docCount()).isEqualTo(expectedCount);
  }

  private SearchFixture.Response search(FeatureVersion version, String request) {
    fixture.setSearchFeatureVersion(version);
    return fixture.search(request.replace('\'', '"'));
  }
}
