package com.kavra.search.cluster.metadata;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file that holds one value: format version, length, CRC-32C, payload. Every method blocks
 * and reports an I/O error as {@link UncheckedIOException}.
 *
 * <p>The format version is 1, or the feature version that a reader must support if that is 4 or
 * more.
 */
public record StateFile<T>(Path path, Codec<T> codec) {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateFile.class);
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int BLOCK_BYTES = 4096;

  /** Returns the value, or throws {@link CorruptStateException}. */
  public T read() {
    ByteBuffer content;
    try {
      content = ByteBuffer.wrap(Files.readAllBytes(path));
    } catch (NoSuchFileException _) {
      throw new CorruptStateException(path + " is missing");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path + ": " + e.getMessage(), e);
    }
    return decodeValue(codec, content, path.toString());
  }

  /**
   * Consumes one value of {@code content}, or throws a {@link CorruptStateException} about {@code
   * path}.
   */
  public static <T> T decodeValue(Codec<T> codec, ByteBuffer content, String path) {
    if (content.remaining() < HEADER_BYTES) {
      throw new CorruptStateException(path + " is truncated");
    }
    int formatVersion = content.getInt();
    int payloadLength = content.getInt();
    int checksum = content.getInt();
    if (payloadLength < 0 || payloadLength > content.remaining()) {
      throw new CorruptStateException(path + " is truncated");
    }
    byte[] payload = new byte[payloadLength];
    content.get(payload);
    if (checksum != computeChecksum(formatVersion, payload)) {
      throw new CorruptStateException(path + " fails its checksum");
    }
    checkState(
        formatVersion <= FeatureVersion.LATEST.getNumber(),
        "%s has format version %s, but this release reads up to version %s; start the release that wrote it",
        path,
        formatVersion,
        FeatureVersion.LATEST.getNumber());
    return codec.decode(payload);
  }

  /** Durably replaces the value. A crash leaves the old or the new one. */
  public void replace(T value) {
    replace(value, FeatureVersion.IMPLICIT);
  }

  /**
   * Like {@link #replace(Object)}, in a file that releases before {@code requiredVersion} refuse.
   */
  public void replace(T value, FeatureVersion requiredVersion) {
    try {
      DurableFiles.writeAtomically(path, encodeValue(codec, value, requiredVersion));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Durably writes the value in place, padded to whole blocks. That needs no commit of the file
   * system's journal and no free space, but a crash can leave the file corrupt.
   */
  public void overwrite(T value) {
    byte[] content = encodeValue(codec, value, FeatureVersion.IMPLICIT);
    byte[] blocks = Arrays.copyOf(content, Math.ceilDiv(content.length, BLOCK_BYTES) * BLOCK_BYTES);
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      DurableFiles.writeFully(channel, ByteBuffer.wrap(blocks), 0);
      channel.force(/* metaData= */ false);
      allocateSpareBlock(channel, blocks.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets the value grow past {@code usedBytes} after the disk has become full. */
  private void allocateSpareBlock(FileChannel channel, int usedBytes) {
    try {
      if (channel.size() < usedBytes + BLOCK_BYTES) {
        DurableFiles.writeFully(channel, ByteBuffer.allocate(BLOCK_BYTES), usedBytes);
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot extend {}; the next write tries again", path, e);
    }
  }

  /** Returns the content of a file that releases before {@code requiredVersion} refuse. */
  public static <T> byte[] encodeValue(Codec<T> codec, T value, FeatureVersion requiredVersion) {
    int formatVersion =
        requiredVersion.isAtLeast(FeatureVersion.V4) ? requiredVersion.getNumber() : FORMAT_VERSION;

    byte[] payload = codec.encode(value);
    return ByteBuffer.allocate(HEADER_BYTES + payload.length)
        .putInt(formatVersion)
        .putInt(payload.length)
        .putInt(computeChecksum(formatVersion, payload))
        .put(payload)
        .array();
  }

  private static int computeChecksum(int formatVersion, byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(formatVersion).flip());
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
