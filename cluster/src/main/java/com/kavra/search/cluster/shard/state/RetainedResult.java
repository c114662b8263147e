package com.kavra.search.cluster.shard.state;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.kavra.search.cluster.shard.protocol.BatchResult;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.zip.Deflater;
import java.util.zip.InflaterInputStream;

/**
 * A result as a session keeps it for a repeated attempt. A large one is compressed: it repeats one
 * error message for thousands of writes, and each shard keeps the last one of each coordinator.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record RetainedResult(BatchResult.Status status, byte[] bytes, boolean isCompressed) {
  /** A successful write has a shorter result. */
  private static final int MIN_COMPRESSED_BYTES_PER_WRITE = 16;

  private static final int MIN_COMPRESSED_BYTES = 8 << 10;

  static RetainedResult create(BatchResult result, int writeCount) {
    byte[] bytes = result.encodedResults();
    if (bytes.length
        < Math.max(MIN_COMPRESSED_BYTES, MIN_COMPRESSED_BYTES_PER_WRITE * writeCount)) {
      return new RetainedResult(result.status(), bytes, /* isCompressed= */ false);
    }
    return new RetainedResult(result.status(), compressBytes(bytes), /* isCompressed= */ true);
  }

  /**
   * Uses native memory, because zlib would pin the G1 regions of arrays. A full collection cannot
   * move those, and may then find no contiguous room for a large document.
   */
  private static byte[] compressBytes(byte[] bytes) {
    try (Arena arena = Arena.ofConfined();
        Deflater deflater = new Deflater()) {
      // Above zlib's compressBound.
      MemorySegment output = arena.allocate(bytes.length + bytes.length / 1000 + 64L);
      deflater.setInput(arena.allocateFrom(JAVA_BYTE, bytes).asByteBuffer());
      deflater.finish();
      int length = deflater.deflate(output.asByteBuffer());
      checkState(deflater.finished(), "%s bytes exceed their compression buffer", bytes.length);
      return output.asSlice(0, length).toArray(JAVA_BYTE);
    }
  }

  BatchResult toBatchResult() {
    if (!isCompressed) {
      return new BatchResult(status, bytes);
    }
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return new BatchResult(status, input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
