package com.kavra.search.cluster.search.pointintime;

import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.search.PointInTimeId;
import com.kavra.search.model.search.PointInTimeReference;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages that create, describe, list and close points in time. All need at least feature
 * version 4.
 */
final class PointInTimeMessages {
  private static final Codec<Boolean> EMPTY_CODEC = Codec.of((_, _) -> {}, _ -> true);

  /** A read that takes its snapshots, and pins them for {@link #RETAIN}. */
  static final MessageType<ReadRequest<Boolean>, ReadResponse<PinnedRead>> PIN =
      ReadMessages.createReadType(
          "point_in_time.pin", Lane.INTERACTIVE, EMPTY_CODEC, PinnedRead.CODEC);

  /** Makes the snapshots of a {@link #PIN} a part of a point in time. */
  static final MessageType<Retain, Boolean> RETAIN =
      new MessageType<>("point_in_time.retain", Codec.ofRecord(Retain.class), EMPTY_CODEC);

  /** Asks the home node for the encoded {@link PointInTimeDefinition}. */
  static final MessageType<PointInTimeReference, byte[]> DESCRIBE =
      new MessageType<>(
          "point_in_time.describe",
          PointInTimeReference.CODEC,
          Codec.of(BinaryWriter::writeByteArray, BinaryReader::readByteArray));

  /** Restarts the keep-alive of a node's part. */
  static final MessageType<Renew, Boolean> RENEW =
      new MessageType<>("point_in_time.renew", Renew.CODEC, EMPTY_CODEC);

  /** Asks for the points in time of which a node holds a part. */
  static final MessageType<Boolean, Summaries> LIST =
      new MessageType<>("point_in_time.list", EMPTY_CODEC, Codec.ofRecord(Summaries.class));

  static final MessageType<Close, Boolean> CLOSE =
      new MessageType<>("point_in_time.close", Codec.ofRecord(Close.class), EMPTY_CODEC);

  /**
   * The snapshots that one node has pinned.
   *
   * @param executionId tells two executions of a duplicated request apart
   */
  record PinnedRead(long executionId, long documentCount, List<ShardTarget> targets) {
    static final Codec<PinnedRead> CODEC =
        Codec.of(
            (writer, read) ->
                writer
                    .writeLong(read.executionId)
                    .writeVarLong(read.documentCount)
                    .writeList(read.targets, ShardTarget.CODEC::write),
            reader ->
                new PinnedRead(
                    reader.readLong(),
                    reader.readVarLong(),
                    reader.readList(ShardTarget.CODEC::read)));
  }

  /**
   * Addresses the read that {@code pinRequestId} started.
   *
   * @param keyName the API key of the creator, or null without keys
   * @param definition empty, except in one request to the home node
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Retain(
      long pinRequestId,
      long executionId,
      PointInTimeSummary summary,
      int firstSnapshotOrdinal,
      byte[] definition,
      @Nullable String keyName) {}

  /** Makes the keep-alive of {@code reference} start {@code delayMillis} after the receipt. */
  record Renew(PointInTimeReference reference, long delayMillis) {
    static final Codec<Renew> CODEC =
        Codec.of(
            (writer, renew) -> {
              PointInTimeReference.CODEC.write(writer, renew.reference);
              writer.writeVarLong(renew.delayMillis);
            },
            reader -> new Renew(PointInTimeReference.CODEC.read(reader), reader.readVarLong()));
  }

  record Summaries(List<PointInTimeSummary> summaries) {}

  /**
   * Closes {@code ids}. Later searches get {@code errorMessage}, or that of a deletion if it is
   * null.
   */
  record Close(List<PointInTimeId> ids, @Nullable String errorMessage) {}

  private PointInTimeMessages() {}
}
