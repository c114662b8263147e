package com.kavra.search.transport;

import com.kavra.search.model.codec.Codec;

/**
 * A message that has no response.
 *
 * @param name as in {@link MessageType}
 */
public record OneWayMessageType<Q>(String name, Lane lane, Codec<Q> codec) {

  /** Creates a type in the {@link Lane#INTERACTIVE} lane. */
  public OneWayMessageType(String name, Codec<Q> codec) {
    this(name, Lane.INTERACTIVE, codec);
  }
}
