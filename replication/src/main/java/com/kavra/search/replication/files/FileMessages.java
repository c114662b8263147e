package com.kavra.search.replication.files;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The messages of a file copy. The receiver pulls, so the source keeps no state for it. */
final class FileMessages {
  static final int CHUNK_BYTES = 256 << 10;

  record FileInfo(String name, long sizeBytes) {}

  /** The location of a chunk. {@code number} counts the chunks of the whole set. */
  record FileRange(int number, String fileName, long offset, int length) {
    long getEnd() {
      return offset + length;
    }
  }

  /**
   * Asks for a range of a file.
   *
   * @param localChecksum of the bytes that the receiver already has in that range, if it has them
   */
  record ChunkRequest(String setName, FileRange range, @Nullable Integer localChecksum) {
    static final Codec<ChunkRequest> CODEC =
        Codec.of(
            (writer, request) ->
                writer
                    .writeString(request.setName)
                    .writeVarInt(request.range.number)
                    .writeString(request.range.fileName)
                    .writeVarLong(request.range.offset)
                    .writeVarInt(request.range.length)
                    .writeNullable(request.localChecksum, BinaryWriter::writeInt),
            reader ->
                new ChunkRequest(
                    reader.readString(),
                    new FileRange(
                        reader.readVarInt(),
                        reader.readString(),
                        reader.readVarLong(),
                        reader.readVarInt()),
                    reader.readNullable(BinaryReader::readInt)));
  }

  /** Asks a node for a chunk of its own download from {@code source}. */
  record RelayRequest(NodeId source, ChunkRequest chunk) {}

  /**
   * A range of a file.
   *
   * @param content null if {@code checksum} equals the receiver's
   */
  record Chunk(int checksum, byte @Nullable [] content) {
    static final Codec<Chunk> CODEC =
        Codec.of(
            (writer, chunk) ->
                writer
                    .writeInt(chunk.checksum)
                    .writeNullable(chunk.content, BinaryWriter::writeByteArray),
            reader ->
                new Chunk(reader.readInt(), reader.readNullable(BinaryReader::readByteArray)));

    static Chunk create(byte[] content) {
      return new Chunk(Crc32c.computeChecksum(content), content);
    }

    Chunk omitKnownContent(ChunkRequest request) {
      return Objects.equals(request.localChecksum, checksum) ? new Chunk(checksum, null) : this;
    }
  }

  /** An answer of the source, with the other nodes that copy the same files. */
  record SourceReply<T>(T body, List<Relay> relays) {
    static <T> Codec<SourceReply<T>> createCodec(Codec<T> bodyCodec) {
      return Codec.of(
          (writer, reply) -> {
            bodyCodec.write(writer, reply.body);
            writer.writeList(
                reply.relays,
                (_, relay) -> writer.writeLong(relay.node().value()).writeString(relay.setName()));
          },
          reader ->
              new SourceReply<>(
                  bodyCodec.read(reader),
                  reader.readList(
                      _ -> new Relay(new NodeId(reader.readLong()), reader.readString()))));
    }
  }

  static final MessageType<String, SourceReply<List<FileInfo>>> LIST_FILES =
      new MessageType<>(
          "files.list",
          Lane.BULK,
          Codec.of(BinaryWriter::writeString, BinaryReader::readString),
          SourceReply.createCodec(
              Codec.of(
                  (writer, files) ->
                      writer.writeList(
                          files,
                          (_, file) -> writer.writeString(file.name).writeLong(file.sizeBytes)),
                  reader ->
                      reader.readList(_ -> new FileInfo(reader.readString(), reader.readLong())))));

  static final MessageType<ChunkRequest, SourceReply<Chunk>> READ_CHUNK =
      new MessageType<>(
          "files.read", Lane.BULK, ChunkRequest.CODEC, SourceReply.createCodec(Chunk.CODEC));

  /** The answer is empty if the relay is still waiting for the chunk itself. */
  static final MessageType<RelayRequest, Optional<Chunk>> RELAY_CHUNK =
      new MessageType<>(
          "files.relay",
          Lane.BULK,
          Codec.of(
              (writer, request) ->
                  ChunkRequest.CODEC.write(writer.writeLong(request.source.value()), request.chunk),
              reader ->
                  new RelayRequest(new NodeId(reader.readLong()), ChunkRequest.CODEC.read(reader))),
          Codec.of(
              (writer, chunk) -> writer.writeNullable(chunk.orElse(null), Chunk.CODEC::write),
              reader -> Optional.ofNullable(reader.readNullable(Chunk.CODEC::read))));

  private FileMessages() {}
}
