package com.kavra.search.engine.search.plan;

import com.kavra.search.model.codec.Codec;

/**
 * One number that scoring needs about the live documents of an index. Each is a sum over shards.
 *
 * @param term empty unless {@code kind} is {@link Kind#DOCUMENT_FREQUENCY}
 */
public record StatisticsKey(Kind kind, String field, String term) {
  public static final Codec<StatisticsKey> CODEC =
      Codec.of(
          (writer, key) -> writer.writeEnum(key.kind).writeString(key.field).writeString(key.term),
          reader ->
              new StatisticsKey(
                  reader.readEnum(Kind.values()), reader.readString(), reader.readString()));

  /** What is counted, always in a text field. */
  public enum Kind {
    /** The documents that have a token in the field. */
    DOCUMENT_COUNT,
    /** The tokens of the field. */
    TOKEN_COUNT,
    /** The documents that have the term in the field. */
    DOCUMENT_FREQUENCY
  }
}
