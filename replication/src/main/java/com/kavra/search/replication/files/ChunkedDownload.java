package com.kavra.search.replication.files;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.files.FileMessages.Chunk;
import com.kavra.search.replication.files.FileMessages.FileInfo;
import com.kavra.search.replication.files.FileMessages.FileRange;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Copies a file set with a few concurrent workers, each of which takes the next chunk, copies it
 * and pauses for the rate limit. The last worker to stop completes the download.
 *
 * <p>Workers run on the file executor. Their shared state is guarded by this object's lock.
 */
final class ChunkedDownload implements FileDownload {
  private static final int WORKER_COUNT = 4;
  private static final int WORKERS_PER_RELAY = 2;

  private final SerialExecutor timerExecutor;
  private final Executor fileExecutor;
  private final ByteRateLimiter rateLimiter;
  private final ChunkSource source;
  private final DownloadDirectory directory;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  private List<FileInfo> files = List.of();
  private int nextFileIndex;
  private long nextOffset;
  private int nextChunkNumber;
  private long copiedBytes;
  private int runningWorkerCount = WORKER_COUNT;
  private @Nullable Throwable failure;

  ChunkedDownload(
      SerialExecutor timerExecutor,
      Executor fileExecutor,
      ByteRateLimiter rateLimiter,
      ChunkSource source,
      DownloadDirectory directory) {

    this.timerExecutor = timerExecutor;
    this.fileExecutor = fileExecutor;
    this.rateLimiter = rateLimiter;
    this.source = source;
    this.directory = directory;
  }

  void start() {
    source
        .listFiles()
        .thenAcceptAsync(this::prepareFiles, fileExecutor)
        .whenComplete(
            (_, cause) -> {
              recordFailure(cause);
              for (int i = 0; i < WORKER_COUNT; i++) {
                fileExecutor.execute(this::copyNextChunk);
              }
            });
  }

  @Override
  public CompletableFuture<Void> getCompletion() {
    return completion;
  }

  @Override
  public synchronized long getCopiedBytes() {
    return copiedBytes;
  }

  @Override
  public synchronized long getTotalBytes() {
    return files.stream().mapToLong(FileInfo::sizeBytes).sum();
  }

  @Override
  public void cancel() {
    recordFailure(new CancellationException("the copy of " + source + " was cancelled"));
  }

  private void prepareFiles(List<FileInfo> listing) {
    if (getFailure() == null) {
      directory.prepareFiles(listing);
      synchronized (this) {
        files = listing;
      }
    }
  }

  private void copyNextChunk() {
    FileRange range = takeNextRange();
    if (range == null) {
      stopWorker();
      return;
    }
    if (tryAddWorker()) {
      fileExecutor.execute(this::copyNextChunk);
    }
    CompletableFuture.completedFuture(range)
        .thenCompose(this::copyChunk)
        .whenComplete(
            (pause, cause) -> {
              recordFailure(cause);
              if (cause == null && pause.isPositive()) {
                timerExecutor.schedule(pause, () -> fileExecutor.execute(this::copyNextChunk));
              } else {
                fileExecutor.execute(this::copyNextChunk);
              }
            });
  }

  private synchronized boolean tryAddWorker() {
    boolean isNeeded =
        runningWorkerCount < WORKER_COUNT + WORKERS_PER_RELAY * source.getRelayCount();
    runningWorkerCount += isNeeded ? 1 : 0;
    return isNeeded;
  }

  private synchronized @Nullable FileRange takeNextRange() {
    while (failure == null && nextFileIndex < files.size()) {
      FileInfo file = files.get(nextFileIndex);
      if (nextOffset < file.sizeBytes()) {
        int length = (int) Math.min(FileMessages.CHUNK_BYTES, file.sizeBytes() - nextOffset);
        nextOffset += length;
        return new FileRange(nextChunkNumber++, file.name(), nextOffset - length, length);
      }
      nextFileIndex++;
      nextOffset = 0;
    }
    return null;
  }

  /** Returns how long the worker must pause. */
  private CompletableFuture<Duration> copyChunk(FileRange range) {
    byte[] localContent = directory.readChunk(range);
    Integer localChecksum = localContent == null ? null : Crc32c.computeChecksum(localContent);
    return source
        .readChunk(range, localChecksum)
        .thenApplyAsync(chunk -> storeChunk(range, chunk, localContent), fileExecutor);
  }

  /**
   * Writes a chunk even if the file already holds it. After a failed fsync of an earlier attempt,
   * the kernel keeps the pages but considers them clean, so an fsync alone would not write them.
   */
  private Duration storeChunk(FileRange range, Chunk chunk, byte @Nullable [] localContent) {
    byte[] content = chunk.content() == null ? localContent : chunk.content();
    if (content == null
        || content.length != range.length()
        || Crc32c.computeChecksum(content) != chunk.checksum()) {
      throw new IllegalStateException("checksum mismatch in " + range + " of " + source);
    }
    directory.writeChunk(range, content, chunk.checksum());
    synchronized (this) {
      copiedBytes += range.length();
    }
    return chunk.content() == null
        ? Duration.ZERO
        : rateLimiter.chargeBytes(content.length, timerExecutor.getMonotonicNanos());
  }

  private void stopWorker() {
    synchronized (this) {
      if (--runningWorkerCount > 0) {
        return;
      }
    }
    try {
      if (getFailure() == null) {
        directory.syncTree();
      }
    } catch (RuntimeException e) {
      recordFailure(e);
    }
    directory.releaseSpace();
    Throwable cause = getFailure();
    if (cause == null) {
      directory.getRelayedFiles().closeWhenIdle();
      completion.complete(null);
    } else {
      // The next attempt modifies the files in place.
      directory.getRelayedFiles().close();
      completion.completeExceptionally(cause);
    }
  }

  private synchronized void recordFailure(@Nullable Throwable cause) {
    if (failure == null && cause != null) {
      failure = KavraException.unwrap(cause);
      source.stopRetrying();
    }
  }

  private synchronized @Nullable Throwable getFailure() {
    return failure;
  }
}
