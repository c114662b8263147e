package com.kavra.search.cluster;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.Generation;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.SchemaChange;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a recovery changes in the map, because the shards of an index know better.
 *
 * @param expectedGenerations those of the map from which {@code changes} were derived
 * @param schema the newest schema that a shard has
 */
public record IndexRepair(
    IndexId indexId,
    List<Generation> expectedGenerations,
    List<MapChange> changes,
    IndexSchema schema) {
  /** Returns the changes to {@code map}, or throws a 503 if a partition has moved meanwhile. */
  public List<MapChange> planChanges(ClusterMap map) {
    IndexMetadata index = map.findIndex(indexId);
    if (index == null) {
      return List.of();
    }
    if (!changes.isEmpty()
        && (!map.getRouting(indexId).getAllGenerations().equals(expectedGenerations)
            || !hasEveryUsedShard(map.applyChanges(changes)))) {
      throw ErrorType.UNAVAILABLE.createException(
          "the layout of index [%s] changed during its recovery", index.name());
    }
    List<MapChange> allChanges = new ArrayList<>(changes);
    boolean isSchemaNewer = schema.epoch() > map.getNewestDefinition(indexId).schema().epoch();
    boolean isChangePending = map.findSchemaChange(indexId).isPresent();
    if (isSchemaNewer && isChangePending && !changes.isEmpty()) {
      // The pending change may wait for these changes. The next repair adopts the schema.
      return changes;
    }
    // A reopened shard gets the changes that it has missed.
    if (isSchemaNewer || changes.stream().anyMatch(MapChange.ReopenShard.class::isInstance)) {
      if (isChangePending) {
        throw ErrorType.UNAVAILABLE.createException(
            "a change of index [%s] is still pending", index.name());
      }
      allChanges.add(
          new MapChange.PutSchemaChange(
              new SchemaChange(
                  map.getNextOperationId(),
                  List.of(
                      isSchemaNewer
                          ? index
                              .withSchema(schema)
                              .withSettings(index.settings().withValuesOf(schema))
                          : index),
                  List.of())));
    }
    return allChanges;
  }

  private boolean hasEveryUsedShard(ClusterMap map) {
    return Stream.concat(
            map.getRouting(indexId).getAllGenerations().stream()
                .flatMap(generation -> generation.shardsBySlot().stream()),
            map.getMoves().stream().flatMap(move -> Stream.of(move.source(), move.target())))
        .allMatch(shardId -> map.findShard(shardId) != null);
  }
}
