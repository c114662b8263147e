package com.kavra.search.cluster.search.protocol;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.codec.ErrorCodec;

/** What the reply to a {@link Frame} says about one of its items. */
public sealed interface ItemOutcome<R> {
  /** The item has finished. */
  record Answered<R>(R body, ReadTiming timing) implements ItemOutcome<R> {}

  /**
   * The item is still running, or its result is large. A follow-up asks for it.
   *
   * @param executionId tells two executions of one request apart, whose snapshots may differ
   */
  record Deferred<R>(long executionId) implements ItemOutcome<R> {}

  /** The item has failed, which does not affect the other items. */
  record Failed<R>(KavraException failure) implements ItemOutcome<R> {}

  static <R> Codec<ItemOutcome<R>> createCodec(Codec<R> bodyCodec) {
    return Codec.of(
        (writer, outcome) -> {
          switch (outcome) {
            case Answered<R>(R body, ReadTiming timing) -> {
              bodyCodec.write(writer.writeByte(0), body);
              ReadTiming.CODEC.write(writer, timing);
            }
            case Deferred<R>(long executionId) -> writer.writeByte(1).writeLong(executionId);
            case Failed<R>(KavraException failure) ->
                ErrorCodec.INSTANCE.write(writer.writeByte(2), failure);
          }
        },
        reader -> {
          int tag = reader.readByte();
          return switch (tag) {
            case 0 -> new Answered<>(bodyCodec.read(reader), ReadTiming.CODEC.read(reader));
            case 1 -> new Deferred<>(reader.readLong());
            case 2 -> new Failed<>(ErrorCodec.INSTANCE.read(reader));
            default -> throw new IllegalArgumentException("unknown item outcome tag " + tag);
          };
        });
  }
}
