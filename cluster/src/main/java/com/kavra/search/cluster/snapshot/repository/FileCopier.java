package com.kavra.search.cluster.snapshot.repository;

import com.google.common.util.concurrent.RateLimiter;
import com.kavra.search.cluster.snapshot.store.BlobStore;
import com.kavra.search.cluster.snapshot.store.FileBlobStore;
import com.kavra.search.model.ErrorType;
import com.kavra.search.replication.raft.RaftSettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Copies files at a limited rate, and counts the bytes. Thread-safe. */
public final class FileCopier {
  /** A download leaves this much free: an eighth more than the logs need to accept writes. */
  private static final long MIN_FREE_BYTES =
      RaftSettings.DEFAULT.storage().minFreeDiskBytes() * 9 / 8;

  private final RateLimiter copyLimiter;
  private final RateLimiter verificationLimiter;
  private final AtomicLong copiedBytes = new AtomicLong();
  private final AtomicInteger copiedFileCount = new AtomicInteger();
  private volatile boolean isCancelled;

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

  /** Copies a file to the blob {@code path}, and returns the CRC-32C of its bytes. Blocks. */
  int uploadFile(Path source, BlobStore store, String path, StallDetector stallDetector)
      throws IOException {
    CopyMeter meter =
        startMeter(copyLimiter, stallDetector, (_, length) -> copiedBytes.addAndGet(length));
    try (FileChannel input = FileChannel.open(source)) {
      store.writeBlob(path, meter.createSource(input));
    }
    copiedFileCount.incrementAndGet();
    return meter.getChecksum();
  }

  /** Copies a blob into {@code directory}, and throws unless it has its checksum. Blocks. */
  public void downloadFile(
      Repository repository, StoredFile file, Path directory, StallDetector stallDetector)
      throws IOException {
    FileStore disk = Files.getFileStore(directory);
    stallDetector.allowRetry(repository.store);
    CopyMeter meter =
        startMeter(
            copyLimiter,
            stallDetector,
            (offset, length) -> {
              checkFreeSpace(disk, file.sizeBytes() - offset);
              copiedBytes.addAndGet(length);
            });
    try (InputStream blob = repository.store.openBlob(RepositoryPaths.getBlobPath(file))) {
      FileBlobStore.copyToNewFile(meter.wrapStream(blob), directory.resolve(file.name()));
    }
    copiedFileCount.incrementAndGet();
    checkBlob(repository, file, meter);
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
    CopyMeter meter = startMeter(verificationLimiter, stallDetector, (_, _) -> {});
    try (InputStream blob = repository.store.openBlob(RepositoryPaths.getBlobPath(file))) {
      meter.wrapStream(blob).transferTo(OutputStream.nullOutputStream());
    }
    checkBlob(repository, file, meter);
  }

  private static void checkBlob(Repository repository, StoredFile file, CopyMeter meter)
      throws IOException {
    if (meter.getChecksum() != file.checksum() || meter.getByteCount() != file.sizeBytes()) {
      throw new IOException(
          repository.store.formatLocation(RepositoryPaths.getBlobPath(file))
              + " fails its checksum");
    }
  }

  private CopyMeter startMeter(
      RateLimiter rateLimiter, StallDetector stallDetector, CopyMeter.ChunkListener listener) {
    checkNotCancelled();
    stallDetector.recordProgress();
    return new CopyMeter(
        rateLimiter,
        stallDetector,
        (offset, length) -> {
          checkNotCancelled();
          listener.acceptChunk(offset, length);
        });
  }
}
