package com.kavra.search.replication.files;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of a file copy. The receiver pulls, so the source keeps no state for it. */
final class FileMessages {
  static final int CHUNK_BYTES = 256 << 10;

  record FileInfo(String name, long sizeBytes) {}

  /**
   * Asks for a range of a file.
   *
   * @param localChecksum of the bytes that the receiver already has in that range, if it has them
   */
  record ChunkRequest(
      String setName, String fileName, long offset, int length, @Nullable Integer localChecksum) {}

  /**
   * A range of a file.
   *
   * @param content null if {@code checksum} equals the receiver's
   */
  record Chunk(int checksum, byte @Nullable [] content) {}

  static final MessageType<String, List<FileInfo>> LIST_FILES =
      new MessageType<>(
          "files.list",
          Lane.BULK,
          Codec.of(BinaryWriter::writeString, BinaryReader::readString),
          Codec.of(
              (writer, files) ->
                  writer.writeList(
                      files, (_, file) -> writer.writeString(file.name).writeLong(file.sizeBytes)),
              reader ->
                  reader.readList(_ -> new FileInfo(reader.readString(), reader.readLong()))));

  static final MessageType<ChunkRequest, Chunk> READ_CHUNK =
      new MessageType<>(
          "files.read",
          Lane.BULK,
          Codec.of(
              (writer, request) ->
                  writer
                      .writeString(request.setName)
                      .writeString(request.fileName)
                      .writeVarLong(request.offset)
                      .writeVarInt(request.length)
                      .writeNullable(request.localChecksum, BinaryWriter::writeInt),
              reader ->
                  new ChunkRequest(
                      reader.readString(),
                      reader.readString(),
                      reader.readVarLong(),
                      reader.readVarInt(),
                      reader.readNullable(BinaryReader::readInt))),
          Codec.of(
              (writer, chunk) ->
                  writer
                      .writeInt(chunk.checksum)
                      .writeNullable(chunk.content, BinaryWriter::writeByteArray),
              reader ->
                  new Chunk(reader.readInt(), reader.readNullable(BinaryReader::readByteArray))));

  private FileMessages() {}
}
