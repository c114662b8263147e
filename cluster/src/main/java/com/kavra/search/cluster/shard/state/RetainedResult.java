package com.kavra.search.cluster.shard.state;

import com.kavra.search.cluster.shard.protocol.BatchResult;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterOutputStream;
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
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new DeflaterOutputStream(compressed)) {
      output.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new RetainedResult(result.status(), compressed.toByteArray(), /* isCompressed= */ true);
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
