package com.kavra.search.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.AliasOptions;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.SchemaChange;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingParser;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

final class DefinitionLimitsTest {
  private static final long HEAP_BYTES = 64 << 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final DefinitionLimits limits = new DefinitionLimits(() -> HEAP_BYTES / 4);

  @Test
  void indexPastTheShareOfTheHeapIsRefused() {
    ClusterMap map = addIndex(ClusterMap.EMPTY, 3_000_000);

    limits.checkGrowth(ClusterMap.EMPTY, map);
    assertThatThrownBy(() -> limits.checkGrowth(map, addIndex(map, 3_000_000)))
        .hasMessageContaining("the limit is 16777216");
  }

  @Test
  void clusterPastTheLimitAcceptsAnAliasButNoField() {
    ClusterMap map = addIndex(ClusterMap.EMPTY, 5_000_000);
    IndexMetadata index = map.getIndices().iterator().next();
    Mapping mapping = index.schema().mapping();
    Mapping extended =
        mapping.merge(
            MappingParser.parse(
                Json.MAPPER.readTree("{\"properties\": {\"a\": {\"type\": \"long\"}}}")),
            10);

    limits.checkGrowth(
        map, startChange(map, index.createSuccessor(index.settings(), mapping, List.of("live"))));
    assertThatThrownBy(
            () ->
                limits.checkGrowth(
                    map,
                    startChange(map, index.createSuccessor(index.settings(), extended, List.of()))))
        .hasMessageContaining("the limit is 16777216");
  }

  @Test
  void schemaThatFitsNoLogEntryIsRefusedWhateverTheHeap() {
    assertThatThrownBy(
            () ->
                new DefinitionLimits(() -> Long.MAX_VALUE)
                    .checkGrowth(ClusterMap.EMPTY, addIndex(ClusterMap.EMPTY, 15_000_000)))
        .hasMessageContaining("at most 14680064 bytes");
  }

  /** The encoding would have 6 GB. */
  @Test
  void sharedAliasFilterIsRefusedWithoutEncodingItsCopies() {
    ClusterMap map = addIndex(ClusterMap.EMPTY, 1);
    IndexMetadata index = map.getIndices().iterator().next();
    List<String> aliases = IntStream.range(0, 1000).mapToObj(number -> "a" + number).toList();
    AliasOptions options = new AliasOptions("x".repeat(6_000_000), null);
    IndexMetadata next =
        index
            .createSuccessor(index.settings(), index.schema().mapping(), aliases)
            .withAliasOptions(Maps.toMap(aliases, _ -> options));

    assertThatThrownBy(() -> limits.checkGrowth(map, startChange(map, next)))
        .hasMessageContaining("the limit is 16777216");
  }

  private ClusterMap addIndex(ClusterMap map, int sizeBytes) {
    ObjectNode definition = Json.MAPPER.createObjectNode();
    definition.putObject("_meta").put("padding", "x".repeat(sizeBytes));
    IndexMetadata index =
        IndexMetadata.create(
            IndexId.generate(random),
            "index-" + map.getVersion(),
            0,
            IndexSettings.DEFAULTS,
            MappingParser.parse(definition));
    return map.applyChanges(List.of(new MapChange.PutIndex(index)));
  }

  private static ClusterMap startChange(ClusterMap map, IndexMetadata successor) {
    return map.applyChanges(
        List.of(new MapChange.PutSchemaChange(new SchemaChange(1, List.of(successor), List.of()))));
  }
}
