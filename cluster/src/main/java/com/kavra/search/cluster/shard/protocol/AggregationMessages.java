package com.kavra.search.cluster.shard.protocol;

import com.kavra.search.cluster.shard.protocol.ShardMessages.WriteBatchRequest;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.OneWayMessageType;
import java.util.List;

/** The messages of write batches that pass an aggregator. All need feature version 6. */
public final class AggregationMessages {
  /** A larger batch is worth its own message, and is sent directly. */
  public static final int MAX_BATCH_BYTES = 16 << 10;

  /** A batch, and the node to which its coordinator would have sent it. */
  public record RoutedBatch(NodeId leader, WriteBatchRequest request) {
    static final Codec<RoutedBatch> CODEC =
        Codec.of(
            (writer, routed) ->
                WriteBatchRequest.CODEC.write(
                    writer.writeLong(routed.leader.value()), routed.request),
            reader ->
                new RoutedBatch(
                    new NodeId(reader.readLong()), WriteBatchRequest.CODEC.read(reader)));
  }

  /** The batches of several coordinators for one shard. */
  public record ShardBatches(ShardId shardId, List<WriteBatch> batches) {}

  /**
   * The outcome of one batch.
   *
   * @param isAggregationAdvised whether the leader still asks for aggregated batches
   */
  public record BatchReply(LeaderReply<BatchResult> reply, boolean isAggregationAdvised) {
    private static final Codec<LeaderReply<BatchResult>> REPLY_CODEC =
        LeaderReply.createCodec(BatchResult.CODEC);

    static final Codec<BatchReply> CODEC =
        Codec.of(
            (writer, value) ->
                REPLY_CODEC.write(writer.writeBoolean(value.isAggregationAdvised), value.reply),
            reader -> {
              boolean isAggregationAdvised = reader.readBoolean();
              return new BatchReply(REPLY_CODEC.read(reader), isAggregationAdvised);
            });

    /** Describes the failure of a message, including whether it may have been delivered. */
    public static BatchReply fromFailure(Throwable failure) {
      return new BatchReply(LeaderReply.fromFailure(failure), /* isAggregationAdvised= */ false);
    }
  }

  /**
   * The outcomes in the order of the request.
   *
   * @param serviceNanos the time between the request's arrival and this response
   */
  public record AggregatorResponse(long serviceNanos, List<BatchReply> replies) {}

  /** From a coordinator to an aggregator. */
  public static final MessageType<List<RoutedBatch>, AggregatorResponse> AGGREGATE =
      new MessageType<>(
          "shard.write.aggregate",
          Lane.WRITE,
          Codec.of(
              (writer, batches) -> writer.writeList(batches, RoutedBatch.CODEC::write),
              reader -> reader.readList(RoutedBatch.CODEC::read)),
          Codec.of(
              (writer, response) ->
                  writer
                      .writeVarLong(response.serviceNanos)
                      .writeList(response.replies, BatchReply.CODEC::write),
              reader ->
                  new AggregatorResponse(
                      reader.readVarLong(), reader.readList(BatchReply.CODEC::read))));

  /** From an aggregator to a leader. */
  public static final MessageType<ShardBatches, List<BatchReply>> WRITE_BATCHES =
      new MessageType<>(
          "shard.write.batches",
          Lane.WRITE,
          Codec.of(
              (writer, request) ->
                  writer
                      .writeVarInt(request.shardId.value())
                      .writeList(request.batches, WriteBatch.CODEC::write),
              reader ->
                  new ShardBatches(
                      new ShardId(reader.readVarInt()), reader.readList(WriteBatch.CODEC::read))),
          Codec.of(
              (writer, replies) -> writer.writeList(replies, BatchReply.CODEC::write),
              reader -> reader.readList(BatchReply.CODEC::read)));

  /** From a leader to a coordinator that sends it batches directly. */
  public static final OneWayMessageType<ShardId> ADVISE_AGGREGATION =
      new OneWayMessageType<>(
          "shard.advise_aggregation",
          Lane.WRITE,
          Codec.of(
              (writer, shardId) -> writer.writeVarInt(shardId.value()),
              reader -> new ShardId(reader.readVarInt())));

  private AggregationMessages() {}
}
