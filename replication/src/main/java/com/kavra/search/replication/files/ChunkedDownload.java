package com.kavra.search.replication.files;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.files.FileMessages.Chunk;
import com.kavra.search.replication.files.FileMessages.ChunkRequest;
import com.kavra.search.replication.files.FileMessages.FileInfo;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import com.kavra.search.transport.TransportException;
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
  private static final int MAX_ATTEMPTS = 4;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** All downloads from {@code node} share {@code requests}. */
  record Source(NodeId node, String setName, AsyncSemaphore requests) {}

  private record Range(String fileName, long offset, int length) {}

  private final Transport transport;
  private final SerialExecutor timerExecutor;
  private final Executor fileExecutor;
  private final ByteRateLimiter rateLimiter;
  private final Source source;
  private final DownloadDirectory directory;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  private List<FileInfo> files = List.of();
  private int nextFileIndex;
  private long nextOffset;
  private long copiedBytes;
  private int runningWorkerCount = WORKER_COUNT;
  private @Nullable Throwable failure;

  ChunkedDownload(
      Transport transport,
      SerialExecutor timerExecutor,
      Executor fileExecutor,
      ByteRateLimiter rateLimiter,
      Source source,
      DownloadDirectory directory) {
    this.transport = transport;
    this.timerExecutor = timerExecutor;
    this.fileExecutor = fileExecutor;
    this.rateLimiter = rateLimiter;
    this.source = source;
    this.directory = directory;
  }

  void start() {
    sendWithRetries(FileMessages.LIST_FILES, source.setName(), 1)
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
    recordFailure(new CancellationException("the copy of " + source.setName() + " was cancelled"));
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
    Range range = takeNextRange();
    if (range == null) {
      stopWorker();
      return;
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

  private synchronized @Nullable Range takeNextRange() {
    while (failure == null && nextFileIndex < files.size()) {
      FileInfo file = files.get(nextFileIndex);
      if (nextOffset < file.sizeBytes()) {
        int length = (int) Math.min(FileMessages.CHUNK_BYTES, file.sizeBytes() - nextOffset);
        nextOffset += length;
        return new Range(file.name(), nextOffset - length, length);
      }
      nextFileIndex++;
      nextOffset = 0;
    }
    return null;
  }

  /** Returns how long the worker must pause. */
  private CompletableFuture<Duration> copyChunk(Range range) {
    byte[] localContent = directory.readChunk(range.fileName, range.offset, range.length);
    Integer localChecksum = localContent == null ? null : Crc32c.computeChecksum(localContent);
    return sendWithRetries(
            FileMessages.READ_CHUNK,
            new ChunkRequest(
                source.setName, range.fileName, range.offset, range.length, localChecksum),
            1)
        .thenApplyAsync(chunk -> storeChunk(range, chunk, localContent), fileExecutor);
  }

  /**
   * Writes a chunk even if the file already holds it. After a failed fsync of an earlier attempt,
   * the kernel keeps the pages but considers them clean, so an fsync alone would not write them.
   */
  private Duration storeChunk(Range range, Chunk chunk, byte @Nullable [] localContent) {
    byte[] content = chunk.content() == null ? localContent : chunk.content();
    if (content == null
        || content.length != range.length
        || Crc32c.computeChecksum(content) != chunk.checksum()) {
      throw new IllegalStateException("checksum mismatch in " + range + " of " + source);
    }
    directory.writeChunk(range.fileName, range.offset, content);
    synchronized (this) {
      copiedBytes += range.length;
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
    Throwable cause = getFailure();
    if (cause == null) {
      completion.complete(null);
    } else {
      completion.completeExceptionally(cause);
    }
  }

  private <Q, R> CompletableFuture<R> sendWithRetries(
      MessageType<Q, R> type, Q request, int attempt) {
    return source
        .requests
        .runWithPermit(() -> transport.send(source.node(), type, request, REQUEST_TIMEOUT))
        .exceptionallyCompose(
            cause -> {
              boolean isTransient = KavraException.unwrap(cause) instanceof TransportException;
              if (!isTransient || attempt == MAX_ATTEMPTS || getFailure() != null) {
                return CompletableFuture.failedFuture(cause);
              }
              CompletableFuture<Void> delay = new CompletableFuture<>();
              timerExecutor.schedule(RETRY_DELAY, () -> delay.complete(null));
              return delay.thenCompose(_ -> sendWithRetries(type, request, attempt + 1));
            });
  }

  private synchronized void recordFailure(@Nullable Throwable cause) {
    if (failure == null && cause != null) {
      failure = KavraException.unwrap(cause);
    }
  }

  private synchronized @Nullable Throwable getFailure() {
    return failure;
  }
}
