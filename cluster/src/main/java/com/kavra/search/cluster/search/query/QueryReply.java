package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.statistics.ShardProgress;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.model.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The merged result of one node's shards. A hit's source ordinal is the index of its shard in
 * {@code shards}.
 *
 * @param executionId tells two executions of one request apart, whose snapshots may differ
 * @param documents those of the requested page if the node has fetched them, else null
 */
record QueryReply(
    long executionId,
    QueryResult result,
    List<ShardProgress> shards,
    @Nullable List<FetchedDocument> documents) {
  static final Codec<List<FetchedDocument>> DOCUMENTS_CODEC =
      Codec.of(
          (writer, documents) -> writer.writeList(documents, FetchedDocument.CODEC::write),
          reader -> reader.readList(FetchedDocument.CODEC::read));

  static final Codec<QueryReply> CODEC =
      Codec.of(
          (writer, reply) -> {
            QueryResult.CODEC.write(writer.writeLong(reply.executionId), reply.result);
            writer
                .writeList(reply.shards, ShardProgress.CODEC::write)
                .writeNullable(reply.documents, DOCUMENTS_CODEC::write);
          },
          reader ->
              new QueryReply(
                  reader.readLong(),
                  QueryResult.CODEC.read(reader),
                  reader.readList(ShardProgress.CODEC::read),
                  reader.readNullable(DOCUMENTS_CODEC::read)));
}
