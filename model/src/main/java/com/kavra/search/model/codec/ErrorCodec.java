package com.kavra.search.model.codec;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;

/** Encodes the type and message of an error. The cause stays on the node where it occurred. */
public final class ErrorCodec {
  public static final Codec<KavraException> INSTANCE =
      Codec.of(
          (writer, error) ->
              writer.writeString(error.getType().name()).writeString(error.getMessage()),
          reader ->
              new KavraException(ErrorType.valueOf(reader.readString()), reader.readString()));

  private ErrorCodec() {}
}
