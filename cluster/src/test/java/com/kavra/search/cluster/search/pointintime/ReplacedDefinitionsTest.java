package com.kavra.search.cluster.search.pointintime;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ReplacedDefinitionsTest {
  /** Above the 3 MB of one version's synonyms, and below those of two. */
  private static final long LIMIT_BYTES = 4 << 20;

  private static final IndexId INDEX_ID = IndexId.generate(new Random(1));

  @Test
  void onlyReplacedAnalyzersAreChargedAndEachOnce() {
    IndexMetadata current = createIndex("c");
    current = current.createSuccessor(current.settings(), current.schema().mapping(), List.of());
    ReplacedDefinitions definitions =
        new ReplacedDefinitions(
            ClusterMap.EMPTY.applyChanges(List.of(new MapChange.PutIndex(current))));

    assertThat(definitions.tryAddSchemas(Map.of(INDEX_ID, current.schema()), 0)).isTrue();
    assertThat(List.of("a", "a", "b", "c", "a"))
        .map(
            version ->
                definitions.tryAddSchemas(
                    Map.of(INDEX_ID, createIndex(version).schema()), LIMIT_BYTES))
        .containsExactly(true, true, false, true, true);
  }

  private static IndexMetadata createIndex(String version) {
    String rule =
        IntStream.range(0, 1000)
            .mapToObj(number -> version + number)
            .collect(Collectors.joining(","));
    String settings =
        """
        {"analysis": {"filter": {"f": {"type": "synonym_graph", "synonyms": ["%s"]}},
          "analyzer": {"s": {"tokenizer": "standard", "filter": ["f"]}}}}""";
    return IndexMetadata.create(
        INDEX_ID,
        "offers",
        0,
        IndexSettings.parse(Json.MAPPER.readTree(settings.formatted(rule))),
        Mapping.EMPTY);
  }
}
