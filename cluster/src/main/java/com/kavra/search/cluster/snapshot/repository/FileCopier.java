package com.kavra.search.cluster.snapshot.repository;

import com.google.common.util.concurrent.RateLimiter;
import com.kavra.search.model.ErrorType;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/** Copies files at a limited rate, and counts the bytes. Thread-safe. */
public final class FileCopier {
  private static final int MIN_CHUNK_BYTES = 1 << 10;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  /** Dirty data is flushed this often, so that the final fsync does not stall the logs' fsyncs. */
  private static final long SYNC_INTERVAL_BYTES = 8L << 20;

  private final RateLimiter rateLimiter;
  private final AtomicLong copiedBytes = new AtomicLong();
  private final AtomicInteger copiedFileCount = new AtomicInteger();
  private volatile boolean isCancelled;

  /** {@code rateLimiter} issues one permit for each byte. */
  public FileCopier(RateLimiter rateLimiter) {
    this.rateLimiter = rateLimiter;
  }

  public long getCopiedBytes() {
    return copiedBytes.get();
  }

  public int getCopiedFileCount() {
    return copiedFileCount.get();
  }

  /** Makes running and later copies fail. */
  public void cancel() {
    isCancelled = true;
  }

  void checkNotCancelled() {
    if (isCancelled) {
      throw ErrorType.UNAVAILABLE.createException("the copy was cancelled");
    }
  }

  /** Writes and syncs {@code target}, and returns the CRC-32C of its bytes. Blocks. */
  int copyFile(Path source, Path target) throws IOException {
    checkNotCancelled();
    CRC32C checksum = new CRC32C();
    try (FileChannel input = FileChannel.open(source);
        FileChannel output =
            FileChannel.open(target, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      // At most a tenth of a second of data, so that a slow copy notices its cancellation.
      long chunkBytes = Math.min(input.size(), (long) (rateLimiter.getRate() / 10));
      ByteBuffer buffer =
          ByteBuffer.allocate(Math.clamp(chunkBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
      long offset = 0;
      long syncedOffset = 0;
      while (input.read(buffer.clear()) > 0) {
        int length = buffer.flip().limit();
        rateLimiter.acquire(length);
        checkNotCancelled();
        checksum.update(buffer.array(), 0, length);
        DurableFiles.writeFully(output, buffer, offset);
        offset += length;
        copiedBytes.addAndGet(length);
        if (offset - syncedOffset >= SYNC_INTERVAL_BYTES) {
          output.force(/* metaData= */ false);
          syncedOffset = offset;
        }
      }
      output.force(/* metaData= */ true);
    }
    copiedFileCount.incrementAndGet();
    return (int) checksum.getValue();
  }

  /** Copies a blob into {@code directory}, and throws unless it has its checksum. Blocks. */
  public void downloadFile(Repository repository, StoredFile file, Path directory)
      throws IOException {
    Path blob = repository.getBlobPath(file.uploaderId(), file.key());
    Path target = directory.resolve(file.name());
    if (copyFile(blob, target) != file.checksum() || Files.size(target) != file.sizeBytes()) {
      throw new IOException(blob + " fails its checksum");
    }
  }
}
