package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.similar.TermSelector;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.scheduler.SearchClass;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The candidate terms of {@code more_like_this}, and the memory for counting them. */
final class MoreLikeThisTest {
  private static final int FIELD_COUNT = 40;

  private SearchFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture =
        new SearchFixture(
            directory,
            """
            {"title": {"type": "text", "analyzer": "whitespace", "search_analyzer": "standard"},
             "tag": {"type": "keyword"}, %s}"""
                .formatted(joinItems(FIELD_COUNT, "\"f%d\": {\"type\": \"text\"}"::formatted)),
            "{}");
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void textUsesTheSearchAnalyzer() {
    assertThat(listTerms("'fields': ['title'], 'like': 'Sofa'")).containsExactly("sofa");
  }

  @Test
  void unlikeTextUsesTheSearchAnalyzer() {
    assertThat(listTerms("'fields': ['title'], 'like': 'red sofa', 'unlike': 'Red'"))
        .containsExactly("sofa");
  }

  @Test
  void analyzerOptionOverridesTheSearchAnalyzer() {
    assertThat(listTerms("'fields': ['title'], 'like': 'Red Sofa', 'analyzer': 'keyword'"))
        .containsExactly("Red Sofa");
  }

  @Test
  void documentUsesTheIndexAnalyzer() {
    assertThat(listTerms("'fields': ['title'], 'like': {'doc': {'title': 'Sofa'}}"))
        .containsExactly("Sofa");
  }

  @Test
  void textIsTokenizedIfTheFirstFieldIsUnmapped() {
    assertThat(listTerms("'fields': ['unmapped', 'tag'], 'like': 'red sofa'"))
        .containsExactly("red", "sofa");
  }

  /** The fields from {@code f20} on have no values. */
  @Test
  void absentTermsReserveNoMemoryOnTheShard() {
    fixture.addDocuments("{%s}".formatted(joinItems(20, "\"f%d\": \"w7\""::formatted)));
    List<StatisticsKey> keys =
        listKeys(
            "'fields': [%s], 'like': '%s'"
                .formatted(
                    joinItems(FIELD_COUNT, "'f%d'"::formatted),
                    joinItems(1000, "w%d "::formatted)));
    EngineSnapshot snapshot = fixture.createSnapshot();
    try (SearchRunner runner = new SearchRunner(1 << 20)) {
      CountTable table =
          runner
              .startTask(
                  new StatisticsTask(
                      keys, fixture.getCache(), snapshot, SearchScope.ALL_PARTITIONS),
                  SearchClass.SIMPLE)
              .join();

      assertThat(keys)
          .filteredOn(key -> key.kind() == StatisticsKey.Kind.EXACT_FREQUENCY)
          .filteredOn(key -> table.getValue(key) > 0)
          .hasSize(20)
          .allMatch(key -> key.term().equals("w7"));
    } finally {
      snapshot.release();
    }
  }

  private List<String> listTerms(String options) {
    return listKeys(options).stream()
        .filter(key -> key.kind() == StatisticsKey.Kind.EXACT_FREQUENCY)
        .map(StatisticsKey::term)
        .toList();
  }

  private List<StatisticsKey> listKeys(String options) {
    String json =
        "{'query': {'more_like_this': {'min_term_freq': 1, %s}}}"
            .formatted(options)
            .replace('\'', '"');
    return new TermSelector(
            ParsedSearch.parse(json.getBytes(UTF_8)).moreLikeThisClauses().getFirst(),
            fixture.getSchema(),
            _ -> List.of())
        .listDistinctKeys();
  }

  private static String joinItems(int count, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(joining(","));
  }
}
