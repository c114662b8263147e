package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.forwarding.Coordinator;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search that the node of its client has resolved and authorized, and that another node
 * coordinates. It selects its index only at {@code schemaEpoch}, which every change of an alias
 * raises, so the shards check the resolution as they do for any search (I1). Needs feature version
 * 6.
 *
 * @param requestId names the search in the sender's probes and releases
 * @param coordinatorRank see {@link Coordinator#rank}
 * @param coordinatorCount among how many coordinators the sender has chosen
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ForwardedSearch(
    long requestId,
    IndexId indexId,
    long schemaEpoch,
    @Nullable String aliasFilter,
    byte[] json,
    long nowMillis,
    long timeoutMillis,
    int coordinatorRank,
    int coordinatorCount)
    implements IndexTarget {
  static final Codec<ForwardedSearch> CODEC =
      Codec.of(
          (writer, search) ->
              writer
                  .writeLong(search.requestId)
                  .writeLong(search.indexId.value())
                  .writeVarLong(search.schemaEpoch)
                  .writeNullable(search.aliasFilter, BinaryWriter::writeString)
                  .writeByteArray(search.json)
                  .writeLong(search.nowMillis)
                  .writeVarLong(search.timeoutMillis)
                  .writeVarInt(search.coordinatorRank)
                  .writeVarInt(search.coordinatorCount),
          reader ->
              new ForwardedSearch(
                  reader.readLong(),
                  new IndexId(reader.readLong()),
                  reader.readVarLong(),
                  reader.readNullable(BinaryReader::readString),
                  reader.readByteArray(),
                  reader.readLong(),
                  reader.readVarLong(),
                  reader.readVarInt(),
                  reader.readVarInt()));

  @Override
  public String expression() {
    return "_forwarded";
  }

  @Override
  public List<IndexMetadata> resolveIndices(ClusterMap map) {
    IndexMetadata index = map.findIndex(indexId);
    if (index == null || index.schema().epoch() != schemaEpoch) {
      throw new DeclinedException("the index is not at schema epoch " + schemaEpoch);
    }
    return List.of(index);
  }

  @Override
  public @Nullable String findAliasFilter(IndexMetadata index) {
    return aliasFilter;
  }

  /** Leaves a forwarded search to its sender, for a reason that says nothing about this node. */
  static final class DeclinedException extends KavraException {
    DeclinedException(String reason) {
      super(ErrorType.UNAVAILABLE, reason);
    }
  }
}
