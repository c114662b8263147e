package com.kavra.search.cluster.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.model.search.ParsedSearch;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SearchForwarderTest {
  /**
   * A new component must travel in the forwarding messages, or keep its searches from being
   * forwarded.
   */
  @Test
  void forwardingAccountsForEveryPartOfASearchAndItsResponse() {
    assertThat(streamComponentNames(ParsedSearch.class))
        .isSubsetOf(
            "request",
            "json",
            "aggregationMetadata",
            "isProfiled",
            "suggestions",
            "pointInTime",
            "moreLikeThisClauses",
            "knnClauses",
            "ltrClauses",
            "pipeline",
            "nowMillis",
            "sumsStatistics");
    assertThat(streamComponentNames(SearchResponse.class))
        .isSubsetOf(
            "indices",
            "statistics",
            "aliasFilters",
            "shardCount",
            "totalHits",
            "maxScore",
            "hits",
            "aggregations",
            "aggregatedHits",
            "trace",
            "suggestions");
    assertThat(streamComponentNames(SearchResponse.Hit.class))
        .isSubsetOf("index", "primaryTerm", "rank", "document", "innerHits");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'aggs':{'a':{'max':{'field':'price'}}}}",
        "{'suggest':{'s':{'text':'a','term':{'field':'title'}}}}",
        "{'collapse':{'field':'brand','inner_hits':{'name':'n'}}}",
        "{'from':500}"
      })
  void searchWithALargeOrCompositeAnswerIsNotForwarded(String json) {
    assertThat(isForwardable("{'query':{'match':{'title':'a'}}}")).isTrue();
    assertThat(isForwardable(json)).isFalse();
  }

  private static boolean isForwardable(String json) {
    return SearchForwarder.isForwardable(
        () -> "listings", ParsedSearch.parse(json.replace('\'', '"').getBytes(UTF_8)));
  }

  private static Stream<String> streamComponentNames(Class<? extends Record> type) {
    return Arrays.stream(type.getRecordComponents()).map(RecordComponent::getName);
  }
}
