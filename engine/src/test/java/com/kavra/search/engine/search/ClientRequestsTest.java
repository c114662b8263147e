package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches with the members, encodings and converted values that client libraries send. */
class ClientRequestsTest {
  private static final String PROPERTIES =
      """
      {"title": {"type": "text"}, "brand": {"type": "keyword"}, "price": {"type": "long"},
       "rank": {"type": "integer"}, "in_stock": {"type": "boolean"}, "location": {"type": "geo_point"},
       "date": {"type": "date"}, "day": {"type": "date", "format": "yyyy-MM-dd"},
       "variants": {"type": "nested", "properties": {"color": {"type": "keyword"}}}}""";

  private SearchFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new SearchFixture(directory, PROPERTIES, "{}");
    fixture.addDocuments(
        """
        {"brand": "a", "rank": 0, "price": [1, 2, 3], "in_stock": true, "date": "2026-03-01",
         "day": "2026-03-01", "location": ["1,2", "3,4"]}""",
        """
        {"brand": "b", "rank": 1, "price": [10, 20, 90], "in_stock": false, "day": "2026-03-02",
         "location": "1,2"}""",
        "{\"brand\": \"c\", \"rank\": 2, \"price\": [30, 31, 35], \"in_stock\": true}",
        "{\"brand\": \"d\", \"rank\": 3}",
        "{\"brand\": \"d\", \"rank\": 4}");
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  /** The file has the output of OpenSearch 3.5's builder for each supported part of a search. */
  @Test
  void acceptsDefaultsOfHighLevelClient() throws IOException {
    List<String> bodies =
        Resources.readLines(Resources.getResource("search/high-level-client.ndjson"), UTF_8);

    assertThat(bodies)
        .isNotEmpty()
        .allSatisfy(
            body ->
                assertThatCode(
                        () -> {
                          // The coordinator rewrites this query before a shard sees it.
                          if (body.contains("more_like_this")) {
                            parseRequest(body);
                          } else {
                            fixture.search(body);
                          }
                        })
                    .as(body)
                    .doesNotThrowAnyException());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'size': 3.0}",
        "{'aggs': {'a': {'value_count': {'field': 'location'}}}}",
        "{'aggs': {'a': {'terms': {'field': 'brand', 'shard_min_doc_count': 0}}}}",
        "{'aggs': {'a': {'top_hits': {'explain': false}}}}",
        "{'collapse': {'field': 'brand', 'inner_hits': {'explain': false}}}",
        "{'query': {'nested': {'path': 'variants', 'query': {'match_all': {}}, 'inner_hits': {'explain': false}}}}",
        "{'query': {'regexp': {'brand': {'value': 'a', 'flags_value': 255}}}}",
        "{'query': {'simple_query_string': {'query': 'a', 'flags': 9}}}",
        "{'suggest': {'s': {'text': 'a', 'term': {'field': 'title', 'accuracy': 0.5}}}}",
        "{'suggest': {'s': {'text': 'a', 'phrase': {'field': 'title', 'token_limit': 10}}}}",
        "{'aggs': {'a': {'terms': {'field': 'brand', 'order': {'p.50': 'asc'}}, 'aggs': {'p': {'percentiles': {'field': 'price'}}}}}}"
      })
  void optionalSyntaxIsAccepted(String body) {
    assertThatCode(() -> runSearch(body)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'size': 3.5} | size
          {'aggs': {'a': {'top_hits': {'explain': true}}}} | explain
          {'query': {'regexp': {'brand': {'value': 'a', 'flags_value': 1}}}} | flags_value
          {'suggest': {'s': {'text': 'a', 'term': {'field': 'title', 'accuracy': 0.7}}}} | accuracy
          {'query': {'wrapper': {'query': 'e30!'}}} | Base64
          {'sort': '_doc', 'search_after': [0.5]} | search_after
          """)
  void refusesValueThatItCannotApply(String body, String expectedText) {
    assertThatThrownBy(() -> runSearch(body)).hasMessageContaining(expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "0, NONE",
    "9, AND|PREFIX",
    "2, NOT",
    "4, OR",
    "560, PHRASE|PRECEDENCE|NEAR",
    "448, ESCAPE|WHITESPACE|FUZZY",
    "1023, ALL"
  })
  void numericFlagsEqualTheirNames(int mask, String names) {
    String template = "{'query': {'simple_query_string': {'query': 'a', 'flags': %s}}}";

    assertThat(parseRequest(template.formatted(mask)).query())
        .isEqualTo(parseRequest(template.formatted("'" + names + "'")).query());
  }

  @ParameterizedTest
  @ValueSource(strings = {"price", "rank", "in_stock", "date", "day", "_doc"})
  void pagesAfterSortValuesAsStringsOrDoubles(String field) {
    for (String order : List.of("asc", "desc")) {
      String sort = "'sort': [{'%s': '%s'}, 'rank']".formatted(field, order);
      List<String> expectedIds = runSearch("{" + sort + "}").listIds();

      assertThat(listPagedIds(sort, value -> "'" + value + "'")).as(order).isEqualTo(expectedIds);
      assertThat(listPagedIds(sort, value -> Double.toString((double) value)))
          .as(order)
          .isEqualTo(expectedIds);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "percentiles.50, cbad",
    "percentiles[99.9], bcad",
    "all>percentiles.50, cbad",
    "stats.variance, bcad",
    "stats[std_deviation_sampling], bcad",
    "stats.sum_of_squares, bcad",
    "stats.std_upper, bcad",
    "stats.std_lower_population, cabd"
  })
  void ordersBucketsByStatistic(String path, String expectedKeys) {
    String percentiles =
        "'percentiles': {'percentiles': {'field': 'price', 'percents': [50, 99.9]}}";
    String body =
        """
        {'aggs': {'brands': {'terms': {'field': 'brand', 'order': {'%s': 'desc'}}, 'aggs': {%s,
          'stats': {'extended_stats': {'field': 'price'}},
          'all': {'filter': {'exists': {'field': 'price'}}, 'aggs': {%s}}}}}}"""
            .formatted(path, percentiles, percentiles);

    var result = (AggregationResult.TermsResult) runSearch(body).aggregations().getFirst();

    assertThat(result.buckets())
        .map(bucket -> ((SortValue.OfString) bucket.key()).value())
        .containsExactly(expectedKeys.chars().mapToObj(Character::toString).toArray(String[]::new));
  }

  @Test
  void countsPoints() {
    List<AggregationResult> results =
        runSearch(
                "{'aggs': {'all': {'value_count': {'field': 'location'}}, 'distinct': {'cardinality': {'field': 'location'}}}}")
            .aggregations();

    assertThat(((AggregationResult.MetricResult) results.getFirst()).summary().count())
        .isEqualTo(3);
    assertThat(results.getLast()).isEqualTo(new AggregationResult.CardinalityResult("distinct", 2));
  }

  @Test
  void wrapperMayHaveLineBreaks() {
    String encoded =
        Base64.getMimeEncoder(8, "\r\n".getBytes(UTF_8))
            .encodeToString("{\"term\": {\"brand\": \"b\"}}".getBytes(UTF_8));

    assertThat(
            runSearch(
                    "{'query': {'wrapper': {'query': '%s'}}}"
                        .formatted(encoded.replace("\r\n", "\\r\\n")))
                .listIds())
        .containsExactly("1");
  }

  @Test
  void sortFilterOfInnerHitsMayBeWrapper() {
    String encoded = Base64.getEncoder().encodeToString("{\"match_all\": {}}".getBytes(UTF_8));
    String body =
        """
        {'collapse': {'field': 'brand', 'inner_hits': {'sort': {'variants.color': {
          'nested': {'path': 'variants', 'filter': {'wrapper': {'query': '%s'}}}}}}}}""";

    assertThat(runSearch(body.formatted(encoded)).listIds()).hasSize(4);
  }

  @Test
  void pagesAfterMillisecondsAsStringsUnderEpochSecond(@TempDir Path directory) throws IOException {
    fixture.close();
    fixture =
        new SearchFixture(
            directory, "{\"sold\": {\"type\": \"date\", \"format\": \"epoch_second\"}}", "{}");
    fixture.addDocuments("{\"sold\": 1772323200}", "{\"sold\": 1772323201}", "{}");

    assertThat(listPagedIds("'sort': ['sold']", value -> "'" + value + "'"))
        .containsExactly("0", "1", "2");
    assertThat(listPagedIds("'sort': {'sold': {'mode': 'avg'}}", value -> "'" + value + "'"))
        .containsExactly("0", "1", "2");
    assertThat(listPagedIds("'sort': ['sold']", value -> "'" + (double) value + "'"))
        .containsExactly("0", "1", "2");
  }

  /** Each cursor is the milliseconds of the first date, and also another date in the format. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          epoch_second                            ; 1772323             ; 1772323000
          epoch_second                            ; 1772323.5           ; 1772323500
          epoch_second                            ; -86400              ; -86400000
          epoch_second                            ; 1772323             ; 1.772323E9
          strict_date_optional_time||epoch_millis ; 1970-01-01T00:00:01 ; 1000
          yyyyMMdd||epoch_millis                  ; 20260301.0          ; 20260301
          yyyyMMddHHmm||yyyy-MM-dd HH:mm:ss       ; 1976-05-02 16:03:31 ; 199901011000
          """)
  void ambiguousDateStringIsRefused(
      String format, String date, String cursor, @TempDir Path directory) throws IOException {
    openDateFixture(directory, format, date);
    String search = "{'sort': ['sold'], 'search_after': [%s]}";

    assertThatThrownBy(() -> runSearch(search.formatted("'" + cursor + "'")))
        .hasMessageContaining("send the milliseconds as a number");
    assertThat(runSearch(search.formatted(cursor)).listIds()).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({"epoch_second, 0", "epoch_millis, 1000", "yyyyMMdd, 20260301", "date, 1970-01-02"})
  void dateStringWithOneReadingIsAccepted(String format, String date, @TempDir Path directory)
      throws IOException {
    openDateFixture(directory, format, date);

    assertThat(runSearch("{'sort': ['sold'], 'search_after': ['%s']}".formatted(date)).listIds())
        .containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'query': {'term': {'title._index_prefix': 'la'}}",
        "'query': {'terms': {'title._index_prefix': ['la']}}",
        "'query': {'prefix': {'title._index_prefix': 'la'}}",
        "'query': {'match': {'title._index_prefix': {'query': 'la', 'lenient': true}}}",
        "'query': {'match_phrase': {'title._index_phrase': 'desk lamp'}}",
        "'query': {'match_bool_prefix': {'title._index_prefix': 'la'}}",
        "'query': {'exists': {'field': 'title._index_prefix'}}",
        "'query': {'multi_match': {'query': 'la', 'fields': ['title', 'title._index_prefix^2']}}",
        "'query': {'multi_match': {'query': 'la', 'fields': '*._index_prefix', 'type': 'bool_prefix'}}",
        "'query': {'query_string': {'query': 'title._index_prefix:la', 'lenient': true}}",
        "'query': {'simple_query_string': {'query': 'la', 'fields': ['title._index_prefix']}}",
        "'aggs': {'words': {'terms': {'field': 'title._index_prefix'}}}"
      })
  void searchOfAnAuxiliaryFieldOfOpenSearchIsRefused(String member) {
    assertThatThrownBy(() -> runSearch("{" + member + "}"))
        .hasMessageContaining("is not indexed; search [title]");
  }

  @Test
  void prefixQueryMayNameThePrefixFieldBesideItsParent() {
    fixture.addDocuments("{\"title\": \"desk lamp\"}");
    String search =
        "{'query': {'multi_match': {'query': 'la', 'type': 'bool_prefix', 'fields': ['title', 'title._index_prefix']}}}";

    assertThat(runSearch(search).hits()).hasSize(1);
  }

  /** The cursors are 2^60, exactly and as JavaScript prints it. */
  @ParameterizedTest
  @CsvSource({"1152921504606846976", "1152921504606847000"})
  void integerCursorOfADoubleIsRoundedIfNoIndexHasLongs(long cursor, @TempDir Path directory)
      throws IOException {
    fixture.close();
    fixture = new SearchFixture(directory, "{\"code\": {\"type\": \"double\"}}", "{}");
    fixture.addDocuments("{\"code\": 9007199254740992}", "{\"code\": 1152921504606846976}");

    assertThat(
            runSearch("{'sort': {'code': 'desc'}, 'search_after': [%d]}".formatted(cursor)).hits())
        .hasSize(1);
  }

  @Test
  void wrapperInTheSortOfInnerHitsIsReplacedByItsQuery() {
    String query = "{\"term\": {\"variants.color\": \"red\"}}";
    String wrapper =
        "{'wrapper': {'query': '%s'}}"
            .formatted(Base64.getEncoder().encodeToString(query.getBytes(UTF_8)));
    String body =
        """
        {'collapse': {'field': 'brand', 'inner_hits': [{'name': 'a'}, {'sort': [{'variants.color': {
          'nested_filter': %1$s, 'nested_path': 'variants'}}]}]},
         'query': {'nested': {'path': 'variants', 'inner_hits': {'sort': {'variants.sizes.value': {
           'nested': {'filter': %1$s, 'path': 'variants.sizes'}}}}, 'query': %1$s}}}""";

    assertThat(
            ParsedSearch.parse(body.formatted(wrapper).replace('\'', '"').getBytes(UTF_8)).json())
        .asString(UTF_8)
        .isEqualToIgnoringWhitespace(body.formatted(query).replace('\'', '"'));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'match_all': {}}", "{'bool': {}}", "{'bool': {'must': []}}"})
  void averageKeepsTheWeightOfOneFunctionWithAnEmptyFilter(String filter) {
    String body =
        "{'size': 1, 'query': {'function_score': {'score_mode': 'avg', 'functions': [{'filter': %s, 'weight': 4}]}}}";

    assertThat(runSearch(body.formatted(filter)).hits().getFirst().score()).isEqualTo(4);
  }

  /** Document 0 has {@code date}, and document 1 has none. */
  private void openDateFixture(Path directory, String format, String date) throws IOException {
    fixture.close();
    fixture =
        new SearchFixture(
            directory, "{\"sold\": {\"type\": \"date\", \"format\": \"" + format + "\"}}", "{}");
    fixture.addDocuments("{\"sold\": \"" + date + "\"}", "{}");
  }

  private List<String> listPagedIds(String sort, LongFunction<String> converter) {
    List<String> ids = new ArrayList<>();
    SearchFixture.Response page = runSearch("{'size': 1, " + sort + "}");
    // The bound ends a paging that repeats a hit.
    while (!page.hits().isEmpty() && ids.size() < 10) {
      ids.addAll(page.listIds());
      String values =
          page.hits().getLast().sortValues().stream()
              .map(value -> converter.apply(((SortValue.OfLong) value).value()))
              .collect(Collectors.joining(","));
      page = runSearch("{'size': 1, %s, 'search_after': [%s]}".formatted(sort, values));
    }
    return ids;
  }

  private SearchFixture.Response runSearch(String body) {
    return fixture.search(body.replace('\'', '"'));
  }

  private static SearchRequest parseRequest(String body) {
    return SearchRequestParser.parse(body.replace('\'', '"').getBytes(UTF_8));
  }
}
