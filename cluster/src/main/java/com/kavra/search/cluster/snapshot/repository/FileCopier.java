package com.kavra.search.cluster.snapshot.repository;

import com.google.common.util.concurrent.RateLimiter;
import com.kavra.search.model.ErrorType;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.raft.RaftSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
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

  /** A download leaves this much free: an eighth more than the logs need to accept writes. */
  private static final long MIN_FREE_BYTES =
      RaftSettings.DEFAULT.storage().minFreeDiskBytes() * 9 / 8;

  private final RateLimiter copyLimiter;
  private final RateLimiter verificationLimiter;
  private final AtomicLong copiedBytes = new AtomicLong();
  private final AtomicInteger copiedFileCount = new AtomicInteger();
  private volatile boolean isCancelled;

  /** Receives each chunk of a file, and its offset. */
  @FunctionalInterface
  private interface ChunkConsumer {
    void acceptChunk(ByteBuffer chunk, long offset) throws IOException;
  }

  /** Both limiters issue one permit for each byte. */
  public FileCopier(RateLimiter copyLimiter, RateLimiter verificationLimiter) {
    this.copyLimiter = copyLimiter;
    this.verificationLimiter = verificationLimiter;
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

  public void checkNotCancelled() {
    if (isCancelled) {
      throw ErrorType.UNAVAILABLE.createException("the copy was cancelled");
    }
  }

  /** Writes and syncs {@code target}, and returns the CRC-32C of its bytes. Blocks. */
  int uploadFile(Path source, Path target, StallDetector stallDetector) throws IOException {
    return copyFile(source, target, stallDetector, (_, _) -> {});
  }

  /** Copies a blob into {@code directory}, and throws unless it has its checksum. Blocks. */
  public void downloadFile(
      Repository repository, StoredFile file, Path directory, StallDetector stallDetector)
      throws IOException {
    Path blob = repository.getBlobPath(file.uploaderId(), file.key());
    FileStore disk = Files.getFileStore(directory);
    int checksum =
        copyFile(
            blob,
            directory.resolve(file.name()),
            stallDetector,
            (_, offset) -> checkFreeSpace(disk, file.sizeBytes() - offset));
    checkBlob(blob, file, checksum);
  }

  /** Throws if {@code requiredBytes} more would leave the logs on {@code disk} too little space. */
  public static void checkFreeSpace(FileStore disk, long requiredBytes) throws IOException {
    long reserveBytes = Math.min(MIN_FREE_BYTES, disk.getTotalSpace() / 2);
    long freeBytes = disk.getUsableSpace();
    if (freeBytes - requiredBytes < reserveBytes) {
      throw new IOException(
          "not enough disk space: the download needs %d more bytes and a reserve of %d, and %d are free"
              .formatted(requiredBytes, reserveBytes, freeBytes));
    }
  }

  /** Reads a blob, and throws unless it has its checksum. Blocks. */
  void verifyBlob(Repository repository, StoredFile file, StallDetector stallDetector)
      throws IOException {
    Path blob = repository.getBlobPath(file.uploaderId(), file.key());
    checkBlob(blob, file, readChunks(blob, verificationLimiter, stallDetector, (_, _) -> {}));
  }

  private static void checkBlob(Path blob, StoredFile file, int checksum) throws IOException {
    if (checksum != file.checksum() || Files.size(blob) != file.sizeBytes()) {
      throw new IOException(blob + " fails its checksum");
    }
  }

  private int copyFile(
      Path source, Path target, StallDetector stallDetector, ChunkConsumer precondition)
      throws IOException {
    checkNotCancelled();
    stallDetector.recordProgress();
    try (FileChannel output =
        FileChannel.open(target, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      int checksum =
          readChunks(
              source,
              copyLimiter,
              stallDetector,
              (chunk, offset) -> {
                precondition.acceptChunk(chunk, offset);
                int length = chunk.remaining();
                DurableFiles.writeFully(output, chunk, offset);
                copiedBytes.addAndGet(length);
                if ((offset + length) / SYNC_INTERVAL_BYTES > offset / SYNC_INTERVAL_BYTES) {
                  output.force(/* metaData= */ false);
                }
              });
      output.force(/* metaData= */ true);
      copiedFileCount.incrementAndGet();
      return checksum;
    }
  }

  /** Passes the bytes of {@code source} to {@code consumer}, and returns their CRC-32C. */
  private int readChunks(
      Path source, RateLimiter rateLimiter, StallDetector stallDetector, ChunkConsumer consumer)
      throws IOException {
    stallDetector.recordProgress();
    CRC32C checksum = new CRC32C();
    try (FileChannel input = FileChannel.open(source)) {
      // At most a tenth of a second of data, so that a slow copy notices its cancellation.
      long chunkBytes = Math.min(input.size(), (long) (rateLimiter.getRate() / 10));
      ByteBuffer buffer =
          ByteBuffer.allocate(Math.clamp(chunkBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
      long offset = 0;
      while (input.read(buffer.clear()) > 0) {
        int length = buffer.flip().limit();
        stallDetector.suspendTimeout();
        rateLimiter.acquire(length);
        stallDetector.recordProgress();
        checkNotCancelled();
        checksum.update(buffer.array(), 0, length);
        consumer.acceptChunk(buffer, offset);
        offset += length;
      }
    }
    return (int) checksum.getValue();
  }
}
