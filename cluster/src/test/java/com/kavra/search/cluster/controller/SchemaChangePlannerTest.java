package com.kavra.search.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.AliasOptions;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.SchemaChange;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SchemaChangePlannerTest {
  private static final int INDEX_COUNT = 10;
  private static final int ALIAS_COUNT = 1000;

  /** Far below one copy of all aliases of an index. */
  private static final long MAX_BYTES_PER_EDIT = 5000;

  @Test
  void workForAliasActionsIsLinearInTheirNumber() {
    ClusterMap map =
        ClusterMap.EMPTY.applyChanges(
            IntStream.range(0, INDEX_COUNT)
                .mapToObj(
                    number ->
                        IndexMetadata.create(
                            new IndexId(number),
                            "logs-" + number,
                            0,
                            IndexSettings.DEFAULTS,
                            Mapping.EMPTY))
                .<MapChange>map(index -> new MapChange.PutIndex(index.asOpen(List.of())))
                .toList());
    AliasOptions options = new AliasOptions("{\"match_all\":{}}", null);

    SchemaChange addition = planWithinAllocationLimit(map, AliasAction.Type.ADD, options);
    ClusterMap extendedMap =
        map.applyChanges(
            addition.updatedIndices().stream().<MapChange>map(MapChange.PutIndex::new).toList());
    SchemaChange removal = planWithinAllocationLimit(extendedMap, AliasAction.Type.REMOVE, null);

    assertThat(addition.updatedIndices())
        .hasSize(INDEX_COUNT)
        .allSatisfy(
            index -> {
              assertThat(index.schema().epoch()).isEqualTo(2);
              assertThat(index.aliases())
                  .hasSize(ALIAS_COUNT)
                  .map(index::getAliasOptions)
                  .containsOnly(options);
            });
    assertThat(removal.updatedIndices())
        .hasSize(INDEX_COUNT)
        .allMatch(index -> index.aliases().isEmpty() && index.aliasOptions().isEmpty());
  }

  private static SchemaChange planWithinAllocationLimit(
      ClusterMap map, AliasAction.Type type, AliasOptions options) {
    List<AliasAction> actions =
        IntStream.range(0, ALIAS_COUNT)
            .mapToObj(number -> new AliasAction(type, "logs-*", "tenant-" + number, options, null))
            .toList();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    SchemaChangePlanner planner = new SchemaChangePlanner(map);
    planner.updateAliases(actions);
    SchemaChange change = planner.buildChange().orElseThrow();
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(MAX_BYTES_PER_EDIT * INDEX_COUNT * ALIAS_COUNT);
    return change;
  }
}
