package com.kavra.search.engine.search;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches in which two limits multiply are cheap, or reserve the product. */
final class SearchAllocationTest {
  private static final String MIN_SCORE =
      "{\"function_score\": {\"query\": %s, \"weight\": 1, \"min_score\": 0}}";
  private static final String MATCH = "{\"match\": {\"title\": \"lamp desk\"}}";

  private SearchFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture =
        new SearchFixture(
            directory,
            """
            {"title": {"type": "text"}, "price": {"type": "long"}, "sold": {"type": "date"},
             "sku": {"type": "keyword"}, "shops": {"type": "geo_point"}}""",
            "{}");
    fixture.addDocuments(
        IntStream.range(0, 3000)
            .mapToObj(
                number ->
                    "{\"title\": \"lamp desk w%d\", \"price\": %d, \"sold\": %d}"
                        .formatted(number % 7, number % 100, number * 86_400_000L))
            .toArray(String[]::new));
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  /** Each template has one level, and matches what its inner query matches. */
  static List<String> listCompoundQueries() {
    return List.of(
        MIN_SCORE,
        "{\"function_score\": {\"query\": %s, \"boost_mode\": \"sum\", \"min_score\": 0.001,"
            + " \"field_value_factor\": {\"field\": \"price\"}}}",
        "{\"function_score\": {\"functions\": [{\"filter\": %s, \"weight\": 2}], \"min_score\": 2}}",
        "{\"script_score\": {\"query\": %s, \"script\": \"_score + 1\", \"min_score\": 1}}",
        "{\"bool\": {\"must\": [%s, " + MATCH + "]}}",
        "{\"bool\": {\"must\": %s, \"should\": " + MATCH + "}}",
        "{\"bool\": {\"should\": [%s, " + MATCH + "]}}",
        "{\"bool\": {\"should\": [%s, " + MATCH + ", " + MATCH + "], \"minimum_should_match\": 2}}",
        "{\"bool\": {\"must\": " + MATCH + ", \"filter\": %s}}",
        "{\"bool\": {\"must\": %s, \"filter\": " + MATCH + "}}",
        "{\"dis_max\": {\"queries\": [%s, " + MATCH + "], \"tie_breaker\": 0.5}}",
        "{\"constant_score\": {\"filter\": %s}}");
  }

  @ParameterizedTest
  @MethodSource("listCompoundQueries")
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nestingWithMinScoreIsNotExponential(String template) {
    String query = MATCH;
    for (int level = 0; level < 28; level++) {
      query = (level % 2 == 0 ? template : MIN_SCORE).formatted(query);
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(fixture.search("{\"query\": %s}".formatted(query)).hits()).hasSize(10);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(100 << 20);
  }

  /** Each request needs over 16 MB. */
  static List<String> listLargeSearches() {
    String format = "yyyy'" + "x".repeat(200) + "'";
    String histogram =
        """
        {"size": 0, "aggs": {"outer": {"histogram": {"field": "price", "interval": 1,
          "extended_bounds": {"min": 0, "max": %d}}, "aggs": {"inner": %s}}}}""";
    String percents = IntStream.range(0, 1000).mapToObj(i -> "" + i / 10.0).collect(joining(","));
    String sources =
        IntStream.range(0, 16)
            .mapToObj(
                i ->
                    """
                    {"s%d": {"date_histogram":
                      {"field": "sold", "calendar_interval": "day", "format": "%s"}}}"""
                        .formatted(i, format))
            .collect(joining(","));
    String named =
        "{\"terms\": {\"sku\": %s}}".formatted(IntStream.range(0, 20_000).boxed().toList());
    for (int level = 0; level < 27; level++) {
      named = "{\"bool\": {\"filter\": %s, \"_name\": \"n%d\"}}".formatted(named, level);
    }
    return List.of(
        histogram.formatted(
            5000,
            "{\"percentiles\": {\"field\": \"price\", \"percents\": [%s]}}".formatted(percents)),
        histogram.formatted(
            20_000,
            """
            {"date_range": {"field": "sold", "format": "%s||epoch_millis",
              "ranges": [{"from": 1, "to": 2}]}}"""
                .formatted(format)),
        """
        {"size": 0, "aggs": {"days": {"date_histogram":
          {"field": "sold", "fixed_interval": "90m", "format": "%s"}}}}"""
            .formatted(format),
        "{\"size\": 0, \"aggs\": {\"page\": {\"composite\": {\"size\": 2900, \"sources\": [%s]}}}}"
            .formatted(sources),
        "{\"query\": %s}".formatted(named));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listLargeSearches")
  void productOfLimitsIsReserved(String body) {
    assertRefusedOnlyBySmallBudget(body);
  }

  @Test
  void distancesOfASortAreReserved() {
    fixture.addDocuments("{\"shops\": %s}".formatted(listPoints(50_000)));

    assertRefusedOnlyBySmallBudget(
        "{\"sort\": {\"_geo_distance\": {\"shops\": %s, \"mode\": \"avg\"}}}"
            .formatted(Collections.nCopies(64, "[1, 2]")));
  }

  private static List<String> listPoints(int count) {
    return IntStream.range(0, count).mapToObj(i -> "[" + i / 1000.0 + ", 1]").toList();
  }

  private void assertRefusedOnlyBySmallBudget(String body) {
    try (SearchRunner small = new SearchRunner(16 << 20);
        SearchRunner large = new SearchRunner(1 << 30)) {
      assertThatThrownBy(small.startStep(() -> fixture.search(body))::join)
          .hasMessageContaining("the limit for one request");
      assertThat(large.startStep(() -> fixture.search(body)).join()).isNotNull();
    }
  }
}
