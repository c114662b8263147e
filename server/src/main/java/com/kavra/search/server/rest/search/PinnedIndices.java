package com.kavra.search.server.rest.search;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.UsedStatistics;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.List;
import java.util.stream.Collectors;

/** Indices by id, so that no other index can take their place by taking over a name or an alias. */
record PinnedIndices(List<Index> indices, List<UsedStatistics> pinnedStatistics)
    implements IndexTarget {
  record Index(String name, IndexId id) {}

  PinnedIndices(List<Index> indices) {
    this(indices, List.of());
  }

  static PinnedIndices fromMetadata(List<IndexMetadata> indices) {
    return new PinnedIndices(
        indices.stream().map(index -> new Index(index.name(), index.id())).toList());
  }

  static PinnedIndices readFrom(BinaryReader reader) {
    return new PinnedIndices(
        reader.readList(_ -> new Index(reader.readString(), new IndexId(reader.readLong()))));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        indices, (_, index) -> writer.writeString(index.name).writeLong(index.id.value()));
  }

  @Override
  public String expression() {
    return indices.stream().map(Index::name).collect(Collectors.joining(","));
  }

  @Override
  public List<IndexMetadata> resolveIndices(ClusterMap map) {
    return indices.stream().distinct().map(index -> resolveIndex(map, index)).toList();
  }

  private static IndexMetadata resolveIndex(ClusterMap map, Index index) {
    IndexMetadata metadata = map.findIndex(index.id);
    if (metadata == null || !metadata.open() || !metadata.name().equals(index.name)) {
      throw IndexNameResolver.createNotFoundException(index.name);
    }
    return metadata;
  }
}
