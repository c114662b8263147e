package com.kavra.search.transport;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.codec.ErrorCodec;
import com.kavra.search.transport.TransportException.Reason;
import java.net.InetSocketAddress;

/**
 * The wire format. Each frame is a little-endian 32-bit length and a body:
 *
 * <pre>
 * first frame each way: magic, minimum version, node id, advertised host, advertised port,
 *                       maximum version, analysis fingerprint
 * client to server:     request id (0 if one-way), type id, payload
 * server to client:     request id, response kind, payload
 * </pre>
 */
final class Frames {

  static final int MAX_FRAME_BYTES = 256 << 20;
  static final int MAX_HANDSHAKE_BYTES = 512;
  static final long ONE_WAY_REQUEST_ID = 0;

  private static final int MAGIC = 0x4152564B; // "KVRA"
  private static final int RESPONSE_VALUE = 0;
  private static final int RESPONSE_CLIENT_ERROR = 1;
  private static final int RESPONSE_TRANSPORT_ERROR = 2;
  private static final int INITIAL_FRAME_BYTES = 256;
  private static final Reason[] REASONS = Reason.values();

  private Frames() {}

  /**
   * The identity that each side of a connection sends first. Releases up to 0.3.0, which only
   * {@link OlderReleaseProbe} connects to, neither write nor read what follows the port.
   */
  record Handshake(NodeId node, InetSocketAddress advertisedAddress, Compatibility compatibility) {
    Handshake withCompatibility(Compatibility newCompatibility) {
      return new Handshake(node, advertisedAddress, newCompatibility);
    }

    BinaryWriter encode() {
      return new BinaryWriter()
          .writeInt(MAGIC)
          .writeInt(compatibility.minVersion())
          .writeLong(node.value())
          .writeString(advertisedAddress.getHostString())
          .writeVarInt(advertisedAddress.getPort())
          .writeInt(compatibility.maxVersion())
          .writeLong(compatibility.analysisFingerprint());
    }

    static Handshake decode(BinaryReader reader) {
      if (reader.readInt() != MAGIC) {
        throw new IllegalArgumentException("the peer does not use the Kavra transport protocol");
      }
      int minVersion = reader.readInt();
      return new Handshake(
          new NodeId(reader.readLong()),
          InetSocketAddress.createUnresolved(reader.readString(), reader.readVarInt()),
          reader.getRemainingBytes() == 0
              ? new Compatibility(minVersion, minVersion, Compatibility.ANY_FINGERPRINT)
              : new Compatibility(minVersion, reader.readInt(), reader.readLong()));
    }
  }

  /** Returns the id of a message type on the wire. The Java specification fixes this hash. */
  static int getTypeId(String typeName) {
    return typeName.hashCode();
  }

  static <Q> BinaryWriter encodeRequest(long requestId, String typeName, Codec<Q> codec, Q value) {
    BinaryWriter writer =
        BinaryWriter.createChunked(INITIAL_FRAME_BYTES)
            .writeVarLong(requestId)
            .writeInt(getTypeId(typeName));
    codec.write(writer, value);
    return writer;
  }

  static <R> BinaryWriter encodeResponse(long requestId, Codec<R> codec, R value) {
    BinaryWriter writer =
        BinaryWriter.createChunked(INITIAL_FRAME_BYTES)
            .writeVarLong(requestId)
            .writeByte(RESPONSE_VALUE);
    codec.write(writer, value);
    return writer;
  }

  /** Encodes a {@link KavraException} or a {@link TransportException}. */
  static BinaryWriter encodeFailure(long requestId, RuntimeException failure) {
    BinaryWriter writer = new BinaryWriter().writeVarLong(requestId);
    if (failure instanceof TransportException error) {
      return writer
          .writeByte(RESPONSE_TRANSPORT_ERROR)
          .writeEnum(error.getReason())
          .writeString(String.valueOf(error.getMessage()));
    }
    ErrorCodec.INSTANCE.write(
        writer.writeByte(RESPONSE_CLIENT_ERROR), KavraException.from(failure));
    return writer;
  }

  /** Reads what follows the request id, and throws the failure if the frame holds one. */
  static <R> R decodeResponse(BinaryReader reader, Codec<R> codec) {
    int kind = reader.readByte();
    return switch (kind) {
      case RESPONSE_VALUE -> codec.read(reader);
      case RESPONSE_CLIENT_ERROR -> throw ErrorCodec.INSTANCE.read(reader);
      case RESPONSE_TRANSPORT_ERROR ->
          throw new TransportException(reader.readEnum(REASONS), reader.readString());
      default -> throw new IllegalArgumentException("unknown response kind " + kind);
    };
  }
}
