package com.kavra.search.cluster.search.protocol;

import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.search.PointInTimeReference;
import com.kavra.search.transport.MessageType;

/** A request that reads the snapshots of a point in time, with no barrier. */
public record PointInTimeRequest<Q>(PointInTimeReference reference, ReadRequest<Q> request) {
  /** Returns the type that carries the reads of {@code type} to a point in time. */
  public static <Q, R> MessageType<PointInTimeRequest<Q>, ReadResponse<R>> createType(
      String name, MessageType<ReadRequest<Q>, ReadResponse<R>> type) {
    Codec<PointInTimeRequest<Q>> codec =
        Codec.of(
            (writer, message) -> {
              PointInTimeReference.CODEC.write(writer, message.reference);
              type.requestCodec().write(writer, message.request);
            },
            reader ->
                new PointInTimeRequest<>(
                    PointInTimeReference.CODEC.read(reader), type.requestCodec().read(reader)));
    return new MessageType<>(name, type.lane(), codec, type.responseCodec());
  }
}
