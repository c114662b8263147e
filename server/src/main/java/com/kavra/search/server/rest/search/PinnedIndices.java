package com.kavra.search.server.rest.search;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.UsedStatistics;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Indices by id, so that no other index can take their place by taking over a name or an alias. */
record PinnedIndices(
    List<Index> indices,
    List<UsedStatistics> pinnedStatistics,
    Map<IndexId, String> aliasFilters,
    IndexScope indexScope)
    implements IndexTarget {
  private static final int MAX_NAME_LENGTH = 255;

  /** Above the longest union of alias filters. A client can put any text into a scroll id. */
  private static final int MAX_FILTER_LENGTH = 320 << 10;

  record Index(String name, IndexId id) {}

  PinnedIndices(List<Index> indices) {
    this(indices, List.of(), Map.of(), IndexScope.ALL);
  }

  static PinnedIndices fromMetadata(List<IndexMetadata> indices) {
    return new PinnedIndices(
        indices.stream().map(index -> new Index(index.name(), index.id())).toList());
  }

  PinnedIndices withStatistics(List<UsedStatistics> statistics) {
    return new PinnedIndices(indices, statistics, aliasFilters, indexScope);
  }

  PinnedIndices withAliasFilters(Map<IndexId, String> filters) {
    return new PinnedIndices(indices, pinnedStatistics, filters, indexScope);
  }

  PinnedIndices withIndexScope(IndexScope scope) {
    return new PinnedIndices(indices, pinnedStatistics, aliasFilters, scope);
  }

  /** Reads what {@link #writeAliasFilters} wrote at the end of a scroll id. */
  PinnedIndices readAliasFilters(BinaryReader reader) {
    Map<IndexId, String> filters = new HashMap<>();
    // The time of a scroll can follow, and is shorter than a filter.
    for (int i = 0; i < indices.size() && reader.getRemainingBytes() > Long.BYTES; i++) {
      filters.put(new IndexId(reader.readLong()), readString(reader, MAX_FILTER_LENGTH));
    }
    return withAliasFilters(filters);
  }

  /** Writes nothing without filters, which is the format of release 0.3.0. */
  void writeAliasFilters(BinaryWriter writer) {
    aliasFilters.forEach(
        (indexId, filter) -> writer.writeLong(indexId.value()).writeString(filter));
  }

  /** Reads one element of the list that {@link #writeTo} wrote. */
  static Index readIndex(BinaryReader reader) {
    return new Index(readString(reader, MAX_NAME_LENGTH), new IndexId(reader.readLong()));
  }

  private static String readString(BinaryReader reader, int maxLength) {
    String text = reader.readString();
    checkArgument(text.length() <= maxLength, "a string has %s characters", text.length());
    return text;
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
    return indices.stream()
        .distinct()
        .map(index -> map.resolveIndex(index.id, index.name))
        .toList();
  }

  @Override
  public @Nullable String findAliasFilter(IndexMetadata index) {
    return aliasFilters.get(index.id());
  }
}
