package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.scheduler.InlineStep;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class InlineCompilationTest {
  private static final String SETTINGS =
      """
      {"analysis": {
        "char_filter": {"dashes": {"type": "pattern_replace", "pattern": "-+", "replacement": " "}},
        "filter": {"synonyms": {"type": "synonym_graph", "synonyms": ["sofa, couch bed"]}},
        "analyzer": {"default": {"char_filter": ["dashes"], "tokenizer": "standard",
          "filter": ["lowercase", "synonyms", "flatten_graph", "unique"]}}}}""";
  private static final String MAPPING =
      """
      {"properties": {"title": {"type": "text"}, "price": {"type": "long"}}}""";

  @ParameterizedTest
  @ValueSource(strings = {"multi_match", "query_string", "simple_query_string"})
  void compilationThatExpiresAtAnyPollCanBeRepeated(String queryType) {
    IndexMetadata index =
        IndexMetadata.create(
            new IndexId(1),
            "listings",
            0,
            IndexSettings.parse(Json.MAPPER.readTree(SETTINGS)),
            MappingParser.parse(Json.MAPPER.readTree(MAPPING)));
    String body =
        """
        {"query": {"%s": {"query": "Red-Oak sofa La*", "fields": ["*"], "lenient": true}}}"""
            .formatted(queryType);
    Supplier<CompiledSearch> step =
        () ->
            CompiledSearch.compile(
                SearchRequestParser.parse(body.getBytes(UTF_8)), index.id(), index.schema(), 0);
    var expectedKeys = step.get().getStatisticsKeys();

    int pollLimit = 0;
    CompiledSearch compiled = null;
    while (compiled == null) {
      AtomicInteger remainingPollCount = new AtomicInteger(++pollLimit);
      compiled =
          InlineStep.tryCall(
              () -> remainingPollCount.getAndDecrement() > 0 ? 0 : 1_000_000_000, step);
      assertThat(step.get().getStatisticsKeys()).isEqualTo(expectedKeys);
    }

    assertThat(pollLimit).isGreaterThan(10);
    assertThat(compiled.getStatisticsKeys()).isEqualTo(expectedKeys);
  }
}
