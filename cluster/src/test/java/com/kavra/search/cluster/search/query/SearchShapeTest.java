package com.kavra.search.cluster.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SearchShapeTest {
  @Test
  void ignoresValuesButNotQueryTypesOrFields() {
    int shape = computeShape("{'query':{'match':{'title':'red'}}}");

    assertThat(computeShape("{'query': {'match': {'title': 'blue shoe'}}}")).isEqualTo(shape);
    assertThat(computeShape("{'query':{'match':{'title':'a\\': \\\\'}}}")).isEqualTo(shape);
    assertThat(computeShape("{'query':{'match_phrase':{'title':'red'}}}")).isNotEqualTo(shape);
    assertThat(computeShape("{'query':{'match':{'description':'red'}}}")).isNotEqualTo(shape);
  }

  @Test
  void separatesAggregationsOfDifferentFields() {
    String template = "{'aggs':{'a':{'terms':{'field':'%s','missing':'%s'}}}}";

    assertThat(computeShape(template.formatted("brand", "none")))
        .isEqualTo(computeShape(template.formatted("brand", "other")))
        .isNotEqualTo(computeShape(template.formatted("seller", "none")));
  }

  @Test
  void separatesSearchesOfManyTermsFromThoseOfFew() {
    byte[] json = "{\"query\":{\"match\":{\"title\":\"red\"}}}".getBytes(UTF_8);

    assertThat(SearchShape.computeShape(json, 0, /* statisticsKeyCount= */ 4))
        .isEqualTo(SearchShape.computeShape(json, 0, /* statisticsKeyCount= */ 6))
        .isNotEqualTo(SearchShape.computeShape(json, 0, /* statisticsKeyCount= */ 14));
  }

  @Test
  void acceptsAnEmptyBody() {
    assertThat(computeShape("")).isEqualTo(computeShape("{}"));
  }

  @Test
  void acceptsTheDepthOfADerivedSearch() {
    assertThat(computeShape("{'a':".repeat(104) + "1" + "}".repeat(104)))
        .isNotEqualTo(computeShape("{'a':1}"));
  }

  private static int computeShape(String json) {
    return SearchShape.computeShape(json.replace('\'', '"').getBytes(UTF_8), /* costClass= */ 0);
  }
}
