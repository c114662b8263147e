package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.statistics.ShardProgress;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.model.codec.Codec;
import java.util.List;

/**
 * The merged result of one node's shards. A hit's source ordinal is the index of its shard in
 * {@code shards}.
 *
 * @param executionId tells two executions of one request apart, whose snapshots may differ
 * @param documents those of consecutive hits, from the one at index {@code firstDocumentIndex}
 */
public record QueryReply(
    long executionId,
    PartialResult result,
    List<ShardProgress> shards,
    int firstDocumentIndex,
    List<FetchedDocument> documents) {
  private static final int MAX_RESERVED_BYTES = 1 << 20;

  static final Codec<List<FetchedDocument>> DOCUMENTS_CODEC =
      Codec.of(
          (writer, documents) -> {
            writer.reserveBytes((int) Math.min(sumMemoryBytes(documents), MAX_RESERVED_BYTES));
            writer.writeList(documents, FetchedDocument.CODEC::write);
          },
          reader -> reader.readList(FetchedDocument.CODEC::read));

  static final Codec<QueryReply> CODEC =
      Codec.of(
          (writer, reply) -> {
            PartialResult.CODEC.write(writer.writeLong(reply.executionId), reply.result);
            writer
                .writeList(reply.shards, ShardProgress.CODEC::write)
                .writeVarInt(reply.firstDocumentIndex);
            DOCUMENTS_CODEC.write(writer, reply.documents);
          },
          reader ->
              new QueryReply(
                  reader.readLong(),
                  PartialResult.CODEC.read(reader),
                  reader.readList(ShardProgress.CODEC::read),
                  reader.readVarInt(),
                  DOCUMENTS_CODEC.read(reader)));

  /** Returns the reply that stands for an item of a frame until its result is known. */
  static QueryReply createPlaceholder(long executionId) {
    QueryResult empty =
        new QueryResult(0, /* isHitCountExact= */ false, Float.NaN, List.of(), List.of());
    return new QueryReply(executionId, new PartialResult(empty, null), List.of(), 0, List.of());
  }

  long estimateMemoryBytes() {
    return result.result().estimateMemoryBytes() + sumMemoryBytes(documents);
  }

  static long sumMemoryBytes(List<FetchedDocument> documents) {
    long byteCount = 0;
    for (FetchedDocument document : documents) {
      byteCount += document.estimateMemoryBytes();
    }
    return byteCount;
  }
}
