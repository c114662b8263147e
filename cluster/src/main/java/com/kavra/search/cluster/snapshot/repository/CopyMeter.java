package com.kavra.search.cluster.snapshot.repository;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.RateLimiter;
import com.kavra.search.cluster.snapshot.store.BlobSource;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/**
 * Limits the rate at which one file is read, reports the progress, and computes its CRC-32C. Bytes
 * that a retry reads again count only towards the rate. Used by one thread.
 */
final class CopyMeter {
  private static final int MIN_CHUNK_BYTES = 1 << 10;
  private static final int DIGEST_CHUNK_BYTES = 64 << 10;

  private final RateLimiter rateLimiter;
  private final StallDetector stallDetector;
  private final ChunkListener listener;
  private final CRC32C checksum = new CRC32C();
  private long byteCount;

  /**
   * Receives the range of new bytes after each read, which may be empty. Throws to end the copy.
   */
  @FunctionalInterface
  interface ChunkListener {
    void acceptChunk(long offset, int length) throws IOException;
  }

  /** Has the contract of {@link FileChannel#read(ByteBuffer, long)}, or returns 0 at the end. */
  @FunctionalInterface
  private interface ChunkReader {
    int readChunk(ByteBuffer buffer, long position) throws IOException;
  }

  CopyMeter(RateLimiter rateLimiter, StallDetector stallDetector, ChunkListener listener) {
    this.rateLimiter = rateLimiter;
    this.stallDetector = stallDetector;
    this.listener = listener;
  }

  int getChecksum() {
    return (int) checksum.getValue();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns a metered view of {@code input}, which the caller still has to close. */
  InputStream wrapStream(InputStream input) {
    return new MeteredStream(
        (buffer, _) ->
            input.readNBytes(
                buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining()),
        0);
  }

  /** Returns a metered view of {@code file}, which the caller still has to close. */
  BlobSource createSource(FileChannel file) throws IOException {
    long sizeBytes = file.size();
    return new BlobSource() {
      @Override
      public long getSizeBytes() {
        return sizeBytes;
      }

      @Override
      public void recordProgress() {
        stallDetector.recordProgress();
      }

      @Override
      public byte[] computeMd5(long offset, long length) throws IOException {
        @SuppressWarnings("deprecation") // S3 prescribes MD5.
        Hasher hasher = Hashing.md5().newHasher();
        ByteBuffer buffer = ByteBuffer.allocate(DIGEST_CHUNK_BYTES);
        for (long position = offset; position < offset + length; position += buffer.limit()) {
          buffer.clear().limit((int) Math.min(DIGEST_CHUNK_BYTES, offset + length - position));
          if (file.read(buffer, position) < 0) {
            throw new EOFException(
                "the file ends at %d of %d bytes".formatted(position, sizeBytes));
          }
          hasher.putBytes(buffer.flip());
          stallDetector.recordProgress();
        }
        return hasher.hash().asBytes();
      }

      @Override
      public InputStream openRange(long offset, long length) {
        return ByteStreams.limit(new MeteredStream(file::read, offset), length);
      }
    };
  }

  private final class MeteredStream extends InputStream {
    private final ChunkReader reader;
    private long position;

    MeteredStream(ChunkReader reader, long position) {
      checkArgument(position <= byteCount, "position %s skips bytes after %s", position, byteCount);
      this.reader = reader;
      this.position = position;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = readNBytes(1);
      return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int maxLength) throws IOException {
      // At most a tenth of a second of data, so that a slow copy notices its cancellation.
      int chunkBytes = Math.max(MIN_CHUNK_BYTES, (int) (rateLimiter.getRate() / 10));
      int length =
          reader.readChunk(
              ByteBuffer.wrap(buffer, offset, Math.min(maxLength, chunkBytes)), position);
      if (length <= 0) {
        return maxLength == 0 ? 0 : -1;
      }
      stallDetector.suspendTimeout();
      rateLimiter.acquire(length);
      stallDetector.recordProgress();
      position += length;
      int newLength = (int) Math.max(0, position - byteCount);
      listener.acceptChunk(byteCount, newLength);
      checksum.update(buffer, offset + length - newLength, newLength);
      byteCount += newLength;
      return length;
    }
  }
}
