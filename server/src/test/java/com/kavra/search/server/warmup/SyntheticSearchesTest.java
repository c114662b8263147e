package com.kavra.search.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.query.SearchSample;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.model.search.ParsedSearch;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

final class SyntheticSearchesTest {

  private final SyntheticSearches generator =
      new SyntheticSearches(
          "listings",
          MappingParser.parse(
              Json.MAPPER.readTree(
                  """
      {"properties": {"title": {"type": "text"}, "brand": {"type": "keyword"}, "price": {"type": "double"}}}""")),
          new SplittableRandom(1));

  @Test
  void derivesValidSearchesOfEveryKind() {
    JsonNode response =
        Json.MAPPER.readTree(
            """
        {"hits": {"hits": [
          {"_source": {"title": "red 12\\" lamp", "brand": "acme", "price": 9.5}},
          {"_source": {"title": ""}},
          {"_source": {"title": null, "price": [1, 2]}}]}}""");

    List<byte[]> bodies =
        Stream.generate(() -> generator.deriveSearches(response))
            .limit(50)
            .flatMap(List::stream)
            .map(SearchSample.Search::json)
            .toList();

    assertThat(bodies).allSatisfy(body -> assertThat(ParsedSearch.parse(body)).isNotNull());
    assertThat(bodies.stream().map(body -> new String(body, UTF_8)).collect(Collectors.joining()))
        .contains(
            "match_phrase",
            "multi_match",
            "{\"brand\":\"acme\"}",
            "{\"gte\":9.5}",
            "{\"price\":\"asc\"}");
  }

  @Test
  void derivesNoSearchFromAnError() {
    assertThat(generator.deriveSearches(Json.MAPPER.readTree("{\"status\": 429}"))).isEmpty();
  }
}
