package com.kavra.search.engine;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.codec.ErrorCodec;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.Mapping;
import org.jspecify.annotations.Nullable;

/**
 * What applying a {@link WriteOperation} did. It omits the index and id, which the sender knows.
 */
public sealed interface OperationOutcome {
  // The tags are part of the stored format.
  int FAILURE_TAG = 0;
  int SUCCESS_TAG = 1;
  int MAPPING_REQUIRED_TAG = 2;
  int SUCCESS_WITH_SOURCE_TAG = 3;
  int INFERENCE_FAILED_TAG = 4;

  Codec<OperationOutcome> CODEC = Codec.of(OperationOutcome::write, OperationOutcome::read);

  /** The operation's condition held. See {@link WriteOutcome.Success} for {@code source}. */
  @SuppressWarnings("ArrayRecordComponent") // Compared only without a source.
  record Success(WriteResult result, long version, long sequenceNumber, byte @Nullable [] source)
      implements OperationOutcome {
    private static final WriteResult[] RESULTS = WriteResult.values();

    public Success(WriteResult result, long version, long sequenceNumber) {
      this(result, version, sequenceNumber, null);
    }
  }

  /** The operation changed nothing. */
  record Failure(KavraException error) implements OperationOutcome {}

  /**
   * An update changed nothing, because the stored document has fields that must be mapped first.
   *
   * @param additions those fields, for {@link Mapping#mergeDynamic}
   */
  record MappingRequired(Mapping additions) implements OperationOutcome {
    private static final Codec<MappingRequired> RECORD_CODEC =
        Codec.ofRecord(MappingRequired.class);
  }

  /**
   * A script changed nothing, because the new fields of its result cannot be inferred. Only the
   * coordinator knows whether an earlier write of the request maps them. Needs feature version 5.
   */
  record InferenceFailed(KavraException error) implements OperationOutcome {}

  /** Returns the answer for the client that wrote {@code id} to {@code index}. */
  default WriteOutcome toWriteOutcome(String index, String id, long primaryTerm) {
    return switch (this) {
      case Success(WriteResult result, long version, long sequenceNumber, byte[] source) ->
          new WriteOutcome.Success(index, id, result, version, sequenceNumber, primaryTerm, source);
      case Failure(KavraException error) ->
          new WriteOutcome.Failure(translatePrimaryTerm(error, id, primaryTerm));
      case MappingRequired _, InferenceFailed _ ->
          throw new IllegalStateException("the write must be sent again");
    };
  }

  /** A shard's conflict names {@link WriteCondition#PRIMARY_TERM}, whatever the index's term is. */
  private static KavraException translatePrimaryTerm(
      KavraException error, String id, long primaryTerm) {
    String prefix = "[" + id + "]: ";
    String message = error.getMessage();
    if (primaryTerm == WriteCondition.PRIMARY_TERM
        || error.getType() != ErrorType.VERSION_CONFLICT
        || !message.startsWith(prefix)) {
      return error;
    }
    String format = "primary term [%d]";
    return new KavraException(
        error.getType(),
        prefix
            + message
                .substring(prefix.length())
                .replace(
                    format.formatted(WriteCondition.PRIMARY_TERM), format.formatted(primaryTerm)));
  }

  private static void write(BinaryWriter writer, OperationOutcome outcome) {
    switch (outcome) {
      case Success(WriteResult result, long version, long sequenceNumber, byte[] source) -> {
        writer
            .writeByte(source == null ? SUCCESS_TAG : SUCCESS_WITH_SOURCE_TAG)
            .writeEnum(result)
            .writeVarLong(version)
            .writeVarLong(sequenceNumber);
        if (source != null) {
          writer.writeByteArray(source);
        }
      }
      case Failure(KavraException error) ->
          ErrorCodec.INSTANCE.write(writer.writeByte(FAILURE_TAG), error);
      case InferenceFailed(KavraException error) ->
          ErrorCodec.INSTANCE.write(writer.writeByte(INFERENCE_FAILED_TAG), error);
      case MappingRequired required ->
          MappingRequired.RECORD_CODEC.write(writer.writeByte(MAPPING_REQUIRED_TAG), required);
    }
  }

  private static OperationOutcome read(BinaryReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case SUCCESS_TAG, SUCCESS_WITH_SOURCE_TAG ->
          new Success(
              reader.readEnum(Success.RESULTS),
              reader.readVarLong(),
              reader.readVarLong(),
              tag == SUCCESS_TAG ? null : reader.readByteArray());
      case FAILURE_TAG -> new Failure(ErrorCodec.INSTANCE.read(reader));
      case INFERENCE_FAILED_TAG -> new InferenceFailed(ErrorCodec.INSTANCE.read(reader));
      case MAPPING_REQUIRED_TAG -> MappingRequired.RECORD_CODEC.read(reader);
      default -> throw new IllegalArgumentException("unknown operation outcome tag " + tag);
    };
  }
}
