package com.kavra.search.cluster.search.protocol;

import com.kavra.search.model.codec.Codec;

/**
 * A request that was planned some time before it was sent.
 *
 * @param planningId the request id that the sender drew when it planned the read. It sent every
 *     message with a later id after that, so the read barrier of such a message serves this read.
 */
public record PreparedRequest<Q>(long planningId, ReadRequest<Q> request) {
  static <Q> Codec<PreparedRequest<Q>> createCodec(Codec<ReadRequest<Q>> requestCodec) {
    return Codec.of(
        (writer, prepared) ->
            requestCodec.write(writer.writeLong(prepared.planningId), prepared.request),
        reader -> new PreparedRequest<>(reader.readLong(), requestCodec.read(reader)));
  }
}
