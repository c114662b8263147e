package com.kavra.search.engine;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.document.JobTag;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;

/** The form of a {@link WriteOperation} in the log. The tags are part of the stored format. */
final class WriteOperationCodec implements Codec<WriteOperation> {
  private static final int INDEX = 0;
  private static final int CREATE = 1;
  private static final int UPDATE = 2;
  private static final int DELETE = 3;
  private static final int DEFERRING_UPDATE = 4;
  private static final int SOURCE_RETURNING_UPDATE = 5;
  private static final int SCRIPTED_UPDATE = 6;
  private static final int SCRIPTED_UPDATE_WITH_LIMIT = 7;

  private static final int NO_CONDITION = 0;
  private static final int IF_SEQ_NO = 1;
  private static final int EXTERNAL_VERSION = 2;
  private static final int IN_JOB = 3;
  private static final int COPIED_VERSION = 4;

  @Override
  public void write(BinaryWriter writer, WriteOperation operation) {
    writer.writeString(operation.id());
    writeAction(writer, operation.action());
    writeCondition(writer, operation.condition());
    writer.writeList(operation.columnValues(), WriteOperationCodec::writeColumnValue);
  }

  @Override
  public WriteOperation read(BinaryReader reader) {
    return new WriteOperation(
        reader.readString(),
        readAction(reader),
        readCondition(reader),
        reader.readList(WriteOperationCodec::readColumnValue));
  }

  private static void writeAction(BinaryWriter writer, WriteAction action) {
    switch (action) {
      case WriteAction.Update update ->
          writer
              .writeByte(
                  update.defersLaterWrites()
                      ? DEFERRING_UPDATE
                      : update.returnsSource() ? SOURCE_RETURNING_UPDATE : UPDATE)
              .writeByteArray(update.patch())
              .writeNullable(update.upsert(), BinaryWriter::writeByteArray)
              .writeBoolean(update.detectNoop());
      case WriteAction.ScriptedUpdate update -> {
        boolean hasLimit =
            update.maxNestedCount() != WriteAction.ScriptedUpdate.DEFAULT_MAX_NESTED_COUNT;
        writer
            .writeByte(hasLimit ? SCRIPTED_UPDATE_WITH_LIMIT : SCRIPTED_UPDATE)
            .writeByteArray(update.program())
            .writeByteArray(update.params())
            .writeNullable(update.upsert(), BinaryWriter::writeByteArray)
            .writeBoolean(update.isScriptedUpsert())
            .writeBoolean(update.returnsSource());
        if (hasLimit) {
          writer.writeVarInt(update.maxNestedCount());
        }
      }
      case WriteAction.Index index -> writer.writeByte(INDEX).writeByteArray(index.source());
      case WriteAction.Create create -> writer.writeByte(CREATE).writeByteArray(create.source());
      case WriteAction.Delete _ -> writer.writeByte(DELETE);
    }
  }

  private static WriteAction readAction(BinaryReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case UPDATE, DEFERRING_UPDATE, SOURCE_RETURNING_UPDATE ->
          new WriteAction.Update(
              reader.readByteArray(),
              reader.readNullable(BinaryReader::readByteArray),
              reader.readBoolean(),
              tag == DEFERRING_UPDATE,
              tag == SOURCE_RETURNING_UPDATE);
      case SCRIPTED_UPDATE, SCRIPTED_UPDATE_WITH_LIMIT ->
          new WriteAction.ScriptedUpdate(
              reader.readByteArray(),
              reader.readByteArray(),
              reader.readNullable(BinaryReader::readByteArray),
              reader.readBoolean(),
              reader.readBoolean(),
              tag == SCRIPTED_UPDATE
                  ? WriteAction.ScriptedUpdate.DEFAULT_MAX_NESTED_COUNT
                  : reader.readVarInt());
      case INDEX -> new WriteAction.Index(reader.readByteArray());
      case CREATE -> new WriteAction.Create(reader.readByteArray());
      case DELETE -> new WriteAction.Delete();
      default -> throw new IllegalArgumentException("unknown write action tag " + tag);
    };
  }

  private static void writeCondition(BinaryWriter writer, WriteCondition condition) {
    switch (condition) {
      case WriteCondition.None _ -> writer.writeByte(NO_CONDITION);
      case WriteCondition.IfSeqNo(long seqNo, long primaryTerm) ->
          writer.writeByte(IF_SEQ_NO).writeVarLong(seqNo).writeVarLong(primaryTerm);
      case WriteCondition.ExternalVersion(long version, boolean allowEqual) ->
          writer.writeByte(EXTERNAL_VERSION).writeVarLong(version).writeBoolean(allowEqual);
      case WriteCondition.CopiedVersion(long version) ->
          writer.writeByte(COPIED_VERSION).writeVarLong(version);
      case WriteCondition.InJob inJob -> {
        JobTag.CODEC.write(writer.writeByte(IN_JOB), inJob.tag());
        writeCondition(writer, inJob.condition());
      }
    }
  }

  private static WriteCondition readCondition(BinaryReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case NO_CONDITION -> WriteCondition.NONE;
      case IF_SEQ_NO -> new WriteCondition.IfSeqNo(reader.readVarLong(), reader.readVarLong());
      case EXTERNAL_VERSION ->
          new WriteCondition.ExternalVersion(reader.readVarLong(), reader.readBoolean());
      case COPIED_VERSION -> new WriteCondition.CopiedVersion(reader.readVarLong());
      case IN_JOB -> new WriteCondition.InJob(JobTag.CODEC.read(reader), readCondition(reader));
      default -> throw new IllegalArgumentException("unknown write condition tag " + tag);
    };
  }

  private static void writeColumnValue(BinaryWriter writer, ColumnValue value) {
    writer
        .writeVarInt(value.fieldOrdinal())
        .writeSignedVarLong(value.value())
        .writeByte(value.literalFormat());
  }

  private static ColumnValue readColumnValue(BinaryReader reader) {
    return new ColumnValue(reader.readVarInt(), reader.readSignedVarLong(), reader.readByte());
  }
}
