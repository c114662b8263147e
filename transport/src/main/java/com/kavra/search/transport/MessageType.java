package com.kavra.search.transport;

import com.kavra.search.model.codec.Codec;

/**
 * A request and its response.
 *
 * @param name unique in the system and stable between releases, such as {@code "search.query"}; its
 *     hash identifies the type on the wire
 */
public record MessageType<Q, R>(
    String name, Lane lane, Codec<Q> requestCodec, Codec<R> responseCodec) {

  /** Creates a type in the {@link Lane#INTERACTIVE} lane. */
  public MessageType(String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
    this(name, Lane.INTERACTIVE, requestCodec, responseCodec);
  }

  /** Returns a type for rare messages, encoded as by {@link Codec#ofRecord}. */
  public static <Q, R> MessageType<Q, R> ofRecords(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new MessageType<>(name, Codec.ofRecord(requestType), Codec.ofRecord(responseType));
  }
}
