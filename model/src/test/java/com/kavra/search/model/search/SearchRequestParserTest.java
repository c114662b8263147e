package com.kavra.search.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.query.BoostedField;
import com.kavra.search.model.query.MatchOptions;
import com.kavra.search.model.query.MinimumShouldMatch;
import com.kavra.search.model.query.MultiMatchType;
import com.kavra.search.model.query.Operator;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.query.SearchQuery;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SearchRequestParserTest {
  private static final String STOREFRONT_SEARCH =
      """
      {'query': {'function_score': {
         'query': {'bool': {
           'must': {'multi_match': {'query': 'usb hub', 'fields': ['title^3', 'brand']}},
           'filter': [{'range': {'price': {'gt': 5, 'lte': 9.5}}}, {'terms': {'brand': ['a', 1]}}],
           'should': [{'match': {'title': {'query': 'x', 'fuzziness': 'AUTO:2,5'}}}],
           'minimum_should_match': '2<-25%'}},
         'functions': [{'weight': 2, 'field_value_factor': {'field': 'sales', 'modifier': 'ln1p'}}]}},
       'sort': [{'price': {'order': 'desc', 'missing': '_first'}}, '_score'],
       'search_after': [1, null], '_source': {'includes': ['a.*']}, 'timeout': '2s',
       'highlight': {'fields': {'title': {}}, 'pre_tags': ['<b>']},
       'aggs': {'brands': {'terms': {'field': 'brand', 'order': {'p.max': 'desc'}},
                           'aggs': {'p': {'stats': {'field': 'price'}}}}}}
      """;

  @Test
  void emptyObjectHasOpenSearchDefaults() {
    assertThat(parse("{}")).isEqualTo(SearchRequest.of(SearchQuery.MATCH_ALL, 10));
  }

  @Test
  void parsesNestedQueriesWithTheirDefaults() {
    var functionScore = (SearchQuery.FunctionScore) parse(STOREFRONT_SEARCH).query();
    var bool = (SearchQuery.Bool) functionScore.query();

    assertThat(bool.must())
        .containsExactly(
            new SearchQuery.MultiMatch(
                List.of(new BoostedField("title", 3), new BoostedField("brand", 1)),
                "usb hub",
                MultiMatchType.BEST_FIELDS,
                0,
                0,
                MatchOptions.DEFAULT,
                1));
    assertThat(bool.filter())
        .containsExactly(
            new SearchQuery.Range(
                "price", new Scalar.Integral(5), false, new Scalar.Decimal(9.5), true, null, 1),
            new SearchQuery.Terms(
                "brand", List.of(new Scalar.Text("a"), new Scalar.Integral(1)), 1));
  }

  @Test
  void acceptsQuotedNumbersAndUpperCaseEnums() {
    assertThat(parse("{'size': '3', 'query': {'match': {'t': {'query': 7, 'operator': 'AND'}}}}"))
        .isEqualTo(
            SearchRequest.of(
                new SearchQuery.Match("t", "7", MatchOptions.withOperator(Operator.AND), 1), 3));
  }

  @Test
  void bucketOrderEndsWithTheKey() {
    var terms = (Aggregation.Terms) parse(STOREFRONT_SEARCH).aggregations().getFirst();

    assertThat(terms.order())
        .containsExactly(
            new BucketOrder.Metric(List.of(0), Aggregation.MetricType.MAX, true),
            new BucketOrder.Key(false));
  }

  @Test
  void highlightFieldInheritsOptionsThatFollowIt() {
    assertThat(parse(STOREFRONT_SEARCH).highlight().fields())
        .containsExactly(
            new Highlight.Field("title", "<b>", "</em>", 100, 5, 0, true, true, false));
  }

  @ParameterizedTest
  @CsvSource({
    "2, 5, 2",
    "-2, 5, 3",
    "75%, 5, 3",
    "-25%, 5, 4",
    "9, 5, 9",
    "-9, 5, 0",
    "3<90%, 3, 3",
    "3<90%, 10, 9",
    "2<-25% 9<-3, 8, 6",
    "2<-25% 9<-3, 12, 9"
  })
  void computesMinimumShouldMatch(String text, int clauseCount, int expected) {
    assertThat(MinimumShouldMatch.parse(text).getRequiredCount(clauseCount)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'query': {'match_all': {}}                          | malformed JSON at line 1
          {} {}                                                | after the end
          []                                                   | must be an object
          {'size': 1, 'size': 2}                               | Duplicate
          {'size': -1}                                         | [size] parameter cannot be negative
          {'size': 1.5}                                        | [size] must be an integer, got [1.5]
          {'from': 999995}                                     | but was [1000005]
          {'suggest': {'a': {'completion': {}}}}               | does not support [completion]
          {'profile': 'yes'}                                   | [profile] must be true or false
          {'query': {}}                                        | empty clause
          {'query': {'script': {'a': 'b'}}}                    | unsupported query [script]
          {'query': {'term': {'a': 1, 'b': 2}}}                | found [a] and [b]
          {'query': {'term': {'a': null}}}                     | [a] must be a string, number
          {'query': {'term': {'a': {'value': 1, '_cache': 'n'}}}} | does not support [_cache]
          {'query': {'match': {'a': {'query': 'b', 'slop': 1}}}} | [match] does not support [slop]
          {'query': {'match_all': {'boost': -1}}}              | [boost] must be at least 0
          {'query': {'match_all': {'boost': 'NaN'}}}           | a finite number
          {'query': {'range': {'a': {'gt': 1, 'gte': 2}}}}     | another bound
          {'query': {'bool': {'minimum_should_match': '1 2'}}} | got [1 2]
          {'query': {'multi_match': {'query': 'a', 'fields': ['b^c']}}} | got [b^c]
          {'sort': [{'a': 'up'}]}                              | asc or desc, got [up]
          {'sort': 'a', 'search_after': [1, 2]}                | has 2 value(s) but [sort] has 1
          {'aggs': {'a': {'geohash_grid': {'field': 'b'}}}}    | aggregation type [geohash_grid]
          {'aggs': {'a': {'histogram': {'field': 'b', 'interval': 0}}}} | greater than 0
          {'aggs': {'a': {'terms': {'field': 'b', 'order': {'c': 'asc'}}}}} | got [c]
          """)
  void errorNamesTheCause(String json, String expectedMessage) {
    assertRejected(json, expectedMessage);
  }

  @Test
  void enforcesLimits() {
    String clause = "{'match_all': {}}";
    assertRejected(
        "{'query': " + "{'bool': {'must': ".repeat(30) + clause + "}}".repeat(30) + "}",
        "at most 30 levels");
    assertRejected(
        "{'query': {'bool': {'should': " + Collections.nCopies(1024, clause) + "}}}",
        "at most 1024 query clauses");
    assertRejected(
        "{'query': {'terms': {'a': " + Collections.nCopies(65_537, 1) + "}}}", "got 65537");
    assertRejected(" ".repeat(SearchRequestParser.MAX_BODY_BYTES) + "{}", "at most 4194304 bytes");
  }

  @Test
  void clientCannotMarkItsSearchAsDerived() {
    assertThatExceptionOfType(KavraException.class)
        .isThrownBy(() -> ParsedSearch.parse(encode("{'_derived': true}")))
        .withMessageContaining("does not support [_derived]");
  }

  /** Any other exception would reach the client as a 500. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void corruptedRequestIsParsedOrRejectedAsBadInput(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] replacements = "{}[]\",:-0e9 ^<%\\".getBytes(UTF_8);
    int rejectedCount = 0;
    for (int attempt = 0; attempt < 10_000; attempt++) {
      byte[] json = encode(STOREFRONT_SEARCH);
      json[random.nextInt(json.length)] =
          random.nextBoolean()
              ? replacements[random.nextInt(replacements.length)]
              : (byte) random.nextInt();
      try {
        SearchRequestParser.parse(json);
      } catch (KavraException e) {
        assertThat(e.getType().getHttpStatus()).isEqualTo(400);
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(5_000, 9_999);
  }

  private static void assertRejected(String json, String expectedMessage) {
    assertThatExceptionOfType(KavraException.class)
        .isThrownBy(() -> parse(json))
        .withMessageContaining(expectedMessage)
        .satisfies(error -> assertThat(error.getType().getHttpStatus()).isIn(400, 413));
  }

  private static SearchRequest parse(String json) {
    return SearchRequestParser.parse(encode(json));
  }

  private static byte[] encode(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
