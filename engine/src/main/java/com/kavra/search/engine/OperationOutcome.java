package com.kavra.search.engine;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.codec.ErrorCodec;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteResult;

/**
 * What applying a {@link WriteOperation} did. It omits the index and id, which the sender knows.
 */
public sealed interface OperationOutcome {
  Codec<OperationOutcome> CODEC = Codec.of(OperationOutcome::write, OperationOutcome::read);

  /** The operation's condition held. */
  record Success(WriteResult result, long version, long sequenceNumber)
      implements OperationOutcome {
    private static final WriteResult[] RESULTS = WriteResult.values();
  }

  /** The operation changed nothing. */
  record Failure(KavraException error) implements OperationOutcome {}

  /** Returns the answer for the client that wrote {@code id} to {@code index}. */
  default WriteOutcome toWriteOutcome(String index, String id) {
    return switch (this) {
      case Success(WriteResult result, long version, long sequenceNumber) ->
          new WriteOutcome.Success(index, id, result, version, sequenceNumber);
      case Failure(KavraException error) -> new WriteOutcome.Failure(error);
    };
  }

  private static void write(BinaryWriter writer, OperationOutcome outcome) {
    switch (outcome) {
      case Success(WriteResult result, long version, long sequenceNumber) ->
          writer
              .writeBoolean(true)
              .writeEnum(result)
              .writeVarLong(version)
              .writeVarLong(sequenceNumber);
      case Failure(KavraException error) ->
          ErrorCodec.INSTANCE.write(writer.writeBoolean(false), error);
    }
  }

  private static OperationOutcome read(BinaryReader reader) {
    return reader.readBoolean()
        ? new Success(reader.readEnum(Success.RESULTS), reader.readVarLong(), reader.readVarLong())
        : new Failure(ErrorCodec.INSTANCE.read(reader));
  }
}
