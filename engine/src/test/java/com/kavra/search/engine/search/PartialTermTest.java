package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The literals of a pattern pass a field's filters, and its operators do not. */
final class PartialTermTest {
  private static SearchFixture fixture;

  @BeforeAll
  static void indexDocuments(@TempDir Path directory) throws IOException {
    fixture =
        new SearchFixture(
            directory,
            """
            {"sku": {"type": "keyword", "normalizer": "sku"},
             "brand": {"type": "keyword", "normalizer": "trimmed"},
             "number": {"type": "keyword", "normalizer": "number"},
             "doubled": {"type": "keyword", "normalizer": "doubled"},
             "code": {"type": "text", "analyzer": "code"},
             "title": {"type": "text", "analyzer": "title"}}""",
            """
            {"char_filter": {
               "alphanumeric": {"type": "pattern_replace", "pattern": "[^A-Za-z0-9]", "replacement": ""},
               "umlauts": {"type": "mapping", "mappings": ["ö => oe", "ü => ue", "ß => ss"]},
               "zeros": {"type": "pattern_replace", "pattern": "^0+", "replacement": ""},
               "doubled": {"type": "mapping", "mappings": ["a => aa", "x => *"]}},
             "filter": {
               "alphanumeric": {"type": "pattern_replace", "pattern": "[^a-z0-9]", "replacement": ""}},
             "normalizer": {
               "sku": {"char_filter": ["alphanumeric"], "filter": ["lowercase"]},
               "trimmed": {"filter": ["trim", "lowercase"]},
               "number": {"char_filter": ["zeros"], "filter": ["asciifolding"]},
               "doubled": {"char_filter": ["doubled"]}},
             "analyzer": {
               "code": {"tokenizer": "whitespace", "filter": ["lowercase", "alphanumeric"]},
               "title": {"tokenizer": "standard", "char_filter": ["html_strip", "umlauts"],
                 "filter": ["lowercase"]}}}""");
    fixture.addDocuments(
        """
        {"sku": "AB-12", "code": "AB-12", "brand": "Red Oak", "doubled": "abx", "title": "Möbel Füße"}
        {"sku": "AB-1234", "code": "AB-1234", "brand": "Redoak", "doubled": "abc", "title": "Mobel", "number": "1007"}
        {"sku": "XY-77", "code": "XY-77", "brand": "123", "title": "Mbel", "number": "017a"}
        """
            .lines()
            .toArray(String[]::new));
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          {"wildcard": {"sku": "AB-*"}}; 0 1
          {"wildcard": {"sku": "AB-12??"}}; 1
          {"wildcard": {"sku": "AB-??-??"}}; 1
          {"match_bool_prefix": {"sku": {"query": "zzz -", "analyzer": "whitespace"}}}; ''
          {"wildcard": {"brand": " Red *"}}; 0
          {"wildcard": {"brand": "* *"}}; 0
          {"wildcard": {"brand": "Red\\\\*"}}; ''
          {"wildcard": {"doubled": "abx"}}; 0
          {"regexp": {"sku": "AB-?1.*"}}; 0 1
          {"regexp": {"sku": "[A-Z]{2}-?<70-80>"}}; 2
          {"regexp": {"sku": "[A-Z]{2}-<70-80>"}}; 2
          {"regexp": {"sku": "(AB|EF)-.*"}}; 0 1
          {"regexp": {"sku": "(AB|EF)-(x|[0-9]+)|.*-.*"}}; 0 1
          {"regexp": {"sku": "(AB)?.*-.*"}}; ''
          {"regexp": {"sku": "(AB)+-.*"}}; 0 1
          {"regexp": {"sku": "(AB){1,2}-.*"}}; 0 1
          {"regexp": {"sku": "(AB)+?.*-.*|A{0,2}.*-.*"}}; ''
          {"regexp": {"sku": "(.*-.*|EF)"}}; ''
          {"regexp": {"sku": "\\"AB-\\"\\\\d{4}"}}; 1
          {"regexp": {"brand": "Red .*"}}; 0
          {"regexp": {"brand": "\\\\D+"}}; 0 1
          {"regexp": {"brand": "[^A-Z]+"}}; 2
          {"regexp": {"doubled": "abx"}}; 0
          {"regexp": {"brand": ".*[^!-~].*"}}; 0
          {"regexp": {"sku": ".*-.*"}}; ''
          {"wildcard": {"sku": "*-*"}}; ''
          {"query_string": {"query": "sku:?\\\\-*"}}; ''
          {"regexp": {"number": ".*00.*"}}; 1
          {"regexp": {"number": "10+7.*"}}; 1
          {"regexp": {"number": "0017.*"}}; 2
          {"regexp": {"number": ".*[à-ÿ]"}}; ''
          {"wildcard": {"number": "*07*"}}; 1
          {"query_string": {"query": "brand:/[!-_]+/"}}; 2
          {"query_string": {"query": "sku:*12*"}}; 0 1
          {"query_string": {"query": "sku:AB\\\\-1?"}}; 0
          {"query_string": {"query": "code:*12*"}}; 0 1
          {"query_string": {"query": "code:/ab12.+/"}}; 1
          {"query_string": {"query": "doubled:a*"}}; 0 1
          {"query_string": {"query": "doubled:a?c"}}; 1
          {"query_string": {"query": "title:Füß*"}}; 0
          {"query_string": {"query": "title:*öbel"}}; 0
          {"query_string": {"query": "title:[Möa TO Möz]"}}; 0
          {"query_string": {"query": "title:/Mö?bel/"}}; 0 2
          {"simple_query_string": {"query": "Füße~1", "fields": ["title"]}}; 0
          """)
  void patternMatchesNormalizedTerms(String query, String expectedIds) {
    assertThat(fixture.search("{\"sort\": \"_id\", \"query\": %s}".formatted(query)).listIds())
        .isEqualTo(Splitter.on(' ').omitEmptyStrings().splitToList(expectedIds));
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "([)]", "(\\\\)"})
  void deeplyNestedRegexpIsRefused(String group) {
    assertThatThrownBy(
            () ->
                fixture.search(
                    "{\"query\": {\"regexp\": {\"code\": \"%s\"}}}".formatted(group.repeat(240))))
        .hasMessageContaining("groups nest more than 100 levels");
  }

  /** Without its literal, each of these patterns would match some values. */
  @ParameterizedTest
  @CsvSource({"wildcard, * ?* *??", "regexp, .* .+ [a-z]* (.|..)+"})
  void literalThatFiltersRemoveMatchesNothing(String queryType, String operatorList) {
    Random random = new Random(1);
    List<String> operators = Splitter.on(' ').splitToList(operatorList);
    for (int i = 0; i < 300; i++) {
      List<String> parts =
          random
              .ints(random.nextInt(1, 4), 0, operators.size())
              .mapToObj(operators::get)
              .collect(Collectors.toCollection(ArrayList::new));
      parts.add(
          random.nextInt(parts.size() + 1),
          random
              .ints(random.nextInt(1, 3), 0, 4)
              .mapToObj(index -> "-_ /".substring(index, index + 1))
              .collect(Collectors.joining()));
      String search =
          "{\"query\": {\"%s\": {\"sku\": \"%s\"}}}".formatted(queryType, String.join("", parts));
      assertThat(fixture.search(search).listIds()).as(search).isEmpty();
    }
  }
}
