package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.statistics.ShardCounts;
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
 * @param counts one for each snapshot if {@link QueryLimits#reportsCounts}, and otherwise none
 */
public record QueryReply(
    long executionId,
    PartialResult result,
    List<ShardProgress> shards,
    int firstDocumentIndex,
    List<FetchedDocument> documents,
    List<ShardCounts> counts) {
  private static final int MAX_RESERVED_BYTES = 1 << 20;

  static final Codec<List<FetchedDocument>> DOCUMENTS_CODEC =
      Codec.of(
          (writer, documents) -> {
            writer.reserveBytes((int) Math.min(sumMemoryBytes(documents), MAX_RESERVED_BYTES));
            writer.writeList(documents, FetchedDocument.CODEC::write);
          },
          reader -> reader.readList(FetchedDocument.CODEC::read));

  /** For a reply that ends its message. Without counts it has the bytes of feature version 5. */
  static final Codec<QueryReply> CODEC =
      Codec.of(
          (writer, reply) -> {
            PartialResult.CODEC.write(writer.writeLong(reply.executionId), reply.result);
            writer
                .writeList(reply.shards, ShardProgress.CODEC::write)
                .writeVarInt(reply.firstDocumentIndex);
            DOCUMENTS_CODEC.write(writer, reply.documents);
            if (!reply.counts.isEmpty()) {
              writer.writeList(reply.counts, ShardCounts.CODEC::write);
            }
          },
          reader ->
              new QueryReply(
                  reader.readLong(),
                  PartialResult.CODEC.read(reader),
                  reader.readList(ShardProgress.CODEC::read),
                  reader.readVarInt(),
                  DOCUMENTS_CODEC.read(reader),
                  reader.getRemainingBytes() == 0
                      ? List.of()
                      : reader.readList(ShardCounts.CODEC::read)));

  /** Returns the reply that stands for an item of a frame until its result is known. */
  static QueryReply createPlaceholder(long executionId) {
    return createWithoutHits(executionId, List.of());
  }

  static QueryReply createWithoutHits(long executionId, List<ShardCounts> counts) {
    QueryResult empty =
        new QueryResult(0, /* isHitCountExact= */ false, Float.NaN, List.of(), List.of());
    return new QueryReply(
        executionId, new PartialResult(empty, null), List.of(), 0, List.of(), counts);
  }

  long estimateMemoryBytes() {
    long byteCount = result.result().estimateMemoryBytes() + sumMemoryBytes(documents);
    for (ShardCounts shard : counts) {
      byteCount += shard.estimateMemoryBytes();
    }
    return byteCount;
  }

  static long sumMemoryBytes(List<FetchedDocument> documents) {
    long byteCount = 0;
    for (FetchedDocument document : documents) {
      byteCount += document.estimateMemoryBytes();
    }
    return byteCount;
  }
}
