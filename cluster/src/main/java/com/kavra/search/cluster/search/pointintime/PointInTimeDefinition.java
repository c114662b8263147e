package com.kavra.search.cluster.search.pointintime;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.search.PointInTimeReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The indices of a point in time as they were defined at its creation, and the nodes that have its
 * snapshots. It takes the place of the cluster map in a search, so no later move, rollover, or
 * change of a mapping or an alias has an effect. Immutable.
 */
public record PointInTimeDefinition(
    String expression, long creationEpochMillis, List<PinnedIndex> indices) implements IndexTarget {
  private static final Codec<IndexMetadata> METADATA_CODEC = Codec.ofRecord(IndexMetadata.class);

  static final Codec<PointInTimeDefinition> CODEC =
      Codec.of(
          (writer, definition) ->
              writer
                  .writeString(definition.expression)
                  .writeLong(definition.creationEpochMillis)
                  .writeList(definition.indices, PinnedIndex::write),
          reader ->
              new PointInTimeDefinition(
                  reader.readString(), reader.readLong(), reader.readList(PinnedIndex::read)));

  /** One index, whose {@code snapshots} cover each partition exactly once (I6). */
  record PinnedIndex(
      IndexMetadata metadata,
      @Nullable String aliasFilter,
      long documentCount,
      List<SnapshotLocation> snapshots) {
    private static void write(BinaryWriter writer, PinnedIndex index) {
      METADATA_CODEC.write(writer, index.metadata);
      writer.writeNullable(index.aliasFilter, BinaryWriter::writeString);
      writer.writeVarLong(index.documentCount).writeList(index.snapshots, SnapshotLocation::write);
    }

    private static PinnedIndex read(BinaryReader reader) {
      return new PinnedIndex(
          METADATA_CODEC.read(reader),
          reader.readNullable(input -> input.readString()),
          reader.readVarLong(),
          reader.readList(SnapshotLocation::read));
    }
  }

  record SnapshotLocation(NodeId node, ShardTarget target) {
    private static void write(BinaryWriter writer, SnapshotLocation location) {
      ShardTarget.CODEC.write(writer.writeLong(location.node.value()), location.target);
    }

    private static SnapshotLocation read(BinaryReader reader) {
      return new SnapshotLocation(new NodeId(reader.readLong()), ShardTarget.CODEC.read(reader));
    }
  }

  @Override
  public List<IndexMetadata> resolveIndices(ClusterMap map) {
    return indices.stream().map(PinnedIndex::metadata).toList();
  }

  @Override
  public @Nullable String findAliasFilter(IndexMetadata metadata) {
    return indices.stream()
        .filter(index -> index.metadata.id().equals(metadata.id()))
        .findFirst()
        .orElseThrow()
        .aliasFilter;
  }

  /** Returns the definition that reads all documents of the same snapshots. */
  public PointInTimeDefinition withoutAliasFilters() {
    return new PointInTimeDefinition(
        expression,
        creationEpochMillis,
        indices.stream()
            .map(
                index ->
                    new PinnedIndex(index.metadata, null, index.documentCount, index.snapshots))
            .toList());
  }

  /** Returns the plan that reads the index at {@code indexOrdinal}. */
  public ReadPlan createPlan(int indexOrdinal, PointInTimeReference reference) {
    PinnedIndex index = indices.get(indexOrdinal);
    return new ReadPlan(
        index.metadata,
        Integer.MAX_VALUE,
        index.snapshots.stream()
            .map(snapshot -> new ReadPlan.Route(snapshot.target, List.of(snapshot.node)))
            .toList(),
        new ReadPlan.PointInTime(reference, index.documentCount));
  }

  /** Returns the nodes that hold a part. */
  List<NodeId> listNodes() {
    return indices.stream()
        .flatMap(index -> index.snapshots.stream())
        .map(SnapshotLocation::node)
        .distinct()
        .toList();
  }

  /** Returns why the point in time has ended according to {@code map}, or null if it has not. */
  @Nullable String findLossReason(ClusterMap map) {
    for (PinnedIndex index : indices) {
      if (map.findIndex(index.metadata.id()) == null) {
        return "index [%s] was deleted".formatted(index.metadata.name());
      }
      for (SnapshotLocation snapshot : index.snapshots) {
        String reason = findLossReason(map, snapshot.node);
        if (reason != null) {
          return reason;
        }
      }
    }
    return null;
  }

  static @Nullable String findLossReason(ClusterMap map, NodeId node) {
    return map.findNode(node) == null
        ? "its node [%s] is not in the cluster".formatted(node)
        : null;
  }
}
