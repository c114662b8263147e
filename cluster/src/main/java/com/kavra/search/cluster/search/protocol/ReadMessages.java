package com.kavra.search.cluster.search.protocol;

import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.OneWayMessageType;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** The message types that all kinds of read share. */
public final class ReadMessages {
  /**
   * The deadline of a read that does not set its own. Below the 30 s after which the JavaScript
   * client sends a request again.
   */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(25);

  /** No read lives longer. */
  public static final Duration MAX_TIMEOUT = Duration.ofMinutes(2);

  /** A read with credit is refused by a node whose queue of simple searches is longer than this. */
  public static final Duration MAX_TOLERATED_QUEUE_DELAY = Duration.ofMillis(250);

  /**
   * The serving percent of a node that has left service because it is slow. It gets frames only
   * while the other replicas are slow too.
   */
  public static final int SLOW_NODE_PERCENT = 1;

  /** A read of this many shards is wide: among its nodes, one is often overloaded alone. */
  public static final int MIN_WIDE_READ_SHARD_COUNT = 8;

  private static final int EXPECTED_OUTCOME_BYTES = 192;

  /** Encodes an array of non-negative counts. */
  public static final Codec<long[]> COUNTS_CODEC =
      Codec.of(
          (writer, counts) -> {
            writer.writeVarInt(counts.length);
            for (long count : counts) {
              writer.writeVarLong(count);
            }
          },
          reader -> {
            long[] counts = new long[reader.readVarInt()];
            Arrays.setAll(counts, _ -> reader.readVarLong());
            return counts;
          });

  private static final Codec<List<Long>> REQUEST_IDS_CODEC =
      Codec.of(
          (writer, ids) -> writer.writeList(ids, BinaryWriter::writeLong),
          reader -> reader.readList(BinaryReader::readLong));

  /**
   * Asks which of the sender's reads are not being worked on, because they wait for a barrier or a
   * message was lost. The I/O thread answers, so silence means that the whole node has stopped. A
   * 503 means that its search workers have.
   */
  public static final MessageType<List<Long>, List<Long>> PROBE =
      new MessageType<>("read.probe", REQUEST_IDS_CODEC, REQUEST_IDS_CODEC);

  /** Asks for the share of the reads that a node accepts. The request has no content. */
  public static final MessageType<Boolean, Integer> SERVING_PERCENT =
      new MessageType<>(
          "read.serving_percent",
          Codec.of((_, _) -> {}, _ -> true),
          Codec.of(BinaryWriter::writeVarInt, BinaryReader::readVarInt));

  /** Cancels reads of the sender and releases their snapshots. */
  public static final OneWayMessageType<List<Long>> RELEASE =
      new OneWayMessageType<>("read.release", REQUEST_IDS_CODEC);

  /** Starts the read barrier of a {@link PreparedRequest} that the sender will send later. */
  public static final OneWayMessageType<StartBarrier> START_BARRIER =
      new OneWayMessageType<>(
          "read.start_barrier",
          Codec.of(
              (writer, message) ->
                  writer.writeLong(message.requestId).writeVarInt(message.shardId.value()),
              reader -> new StartBarrier(reader.readLong(), new ShardId(reader.readVarInt()))));

  public record StartBarrier(long requestId, ShardId shardId) {}

  private ReadMessages() {}

  /**
   * Returns whether a process drew the request id {@code id} from {@code startId} on and before
   * {@code endId}. Its counter starts at a random value, and may overflow.
   */
  public static boolean isIdInRange(long id, long startId, long endId) {
    return Long.compareUnsigned(id - startId, endId - startId) < 0;
  }

  /** Returns the type that carries the reads of {@code type} as {@link PreparedRequest}s. */
  public static <Q, R> MessageType<PreparedRequest<Q>, ReadResponse<R>> createPreparedType(
      String name, MessageType<ReadRequest<Q>, ReadResponse<R>> type) {
    return new MessageType<>(
        name, type.lane(), PreparedRequest.createCodec(type.requestCodec()), type.responseCodec());
  }

  /** Returns the type of a read whose request and result have the given codecs. */
  public static <Q, R> MessageType<ReadRequest<Q>, ReadResponse<R>> createReadType(
      String name, Lane lane, Codec<Q> requestCodec, Codec<R> resultCodec) {
    return new MessageType<>(
        name, lane, ReadRequest.createCodec(requestCodec), ReadResponse.createCodec(resultCodec));
  }

  /**
   * Returns the type that carries reads in {@link Frame}s. Its reply has an outcome for each item.
   *
   * @param resultCodecFactory returns the codec of the results in one reply, which may have state
   */
  public static <Q, R>
      MessageType<ReadRequest<Frame<Q>>, ReadResponse<List<ItemOutcome<R>>>> createFrameType(
          String name, Codec<Q> requestCodec, Supplier<Codec<R>> resultCodecFactory) {
    return createReadType(
        name,
        Lane.INTERACTIVE,
        Frame.createCodec(requestCodec),
        Codec.of(
            (writer, outcomes) -> {
              writer.reserveBytes(EXPECTED_OUTCOME_BYTES * outcomes.size());
              writer.writeList(outcomes, ItemOutcome.createCodec(resultCodecFactory.get())::write);
            },
            reader -> reader.readList(ItemOutcome.createCodec(resultCodecFactory.get())::read)));
  }
}
