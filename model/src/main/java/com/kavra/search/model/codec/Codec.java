package com.kavra.search.model.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** Converts values of one type to bytes and back. Implementations are thread-safe. */
public interface Codec<T> {
  /** Appends {@code value} to {@code writer}. */
  void write(BinaryWriter writer, T value);

  /** Reads one value, and leaves {@code reader} just after it. */
  T read(BinaryReader reader);

  /** Returns whether this codec is one of {@link #ofRecord}, which is slow for large values. */
  default boolean isReflective() {
    return false;
  }

  /** Returns the encoding of {@code value}. */
  default byte[] encode(T value) {
    BinaryWriter writer = new BinaryWriter();
    write(writer, value);
    return writer.toByteArray();
  }

  /** Inverts {@link #encode}. */
  default T decode(byte[] bytes) {
    return read(new BinaryReader(bytes));
  }

  /** Returns a hand-written codec, for values on a hot path. */
  static <T> Codec<T> of(BiConsumer<BinaryWriter, T> encoder, Function<BinaryReader, T> decoder) {
    return new Codec<>() {
      @Override
      public void write(BinaryWriter writer, T value) {
        encoder.accept(writer, value);
      }

      @Override
      public T read(BinaryReader reader) {
        return decoder.apply(reader);
      }
    };
  }

  /**
   * Returns a reflective codec for a record, for values off the hot path. Only record components
   * are encoded. A sealed interface of records needs {@code @JsonTypeInfo(use = SIMPLE_NAME)}.
   */
  static <T> Codec<T> ofRecord(Class<T> type) {
    return new RecordCodec<>(type);
  }
}
