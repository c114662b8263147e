package com.kavra.search.cluster.move;

import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.transport.MessageType;
import java.time.Duration;

/**
 * The message by which a source's leader has a replica of the target run its {@link
 * PartitionWarmer}.
 */
final class WarmUpMessage {
  /** The longest that a replica spends on it. */
  static final Duration TIME_LIMIT = Duration.ofSeconds(10);

  /** Answered when the warm-up has ended, with false if the node has no replica of the target. */
  static final MessageType<Request, Boolean> TYPE =
      new MessageType<>(
          "move.warm_up",
          Codec.ofRecord(Request.class),
          Codec.of(BinaryWriter::writeBoolean, BinaryReader::readBoolean));

  private WarmUpMessage() {}

  record Request(ShardId targetId, PartitionId partition) {}
}
