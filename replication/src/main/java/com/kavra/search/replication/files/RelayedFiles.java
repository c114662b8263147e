package com.kavra.search.replication.files;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.replication.files.FileMessages.Chunk;
import com.kavra.search.replication.files.FileMessages.FileRange;
import com.kavra.search.scheduler.SerialExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Serves the stored chunks of one download to other nodes that copy the same files. It reads
 * through open channels, because the owner renames the files as soon as they are complete.
 * Thread-safe.
 */
final class RelayedFiles {
  /**
   * Shorter than the requester's timeout, so that it can tell a waiting relay from a failed one.
   */
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);

  private final SerialExecutor timerExecutor;
  private final Executor fileExecutor;

  /** Completes with the checksum that the source sent, once the chunk is stored. */
  private final Map<FileRange, CompletableFuture<Integer>> storedChunks = new ConcurrentHashMap<>();

  private final AtomicBoolean wasRequested = new AtomicBoolean();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  @GuardedBy("this")
  private final Map<String, FileChannel> channels = new HashMap<>();

  RelayedFiles(SerialExecutor timerExecutor, Executor fileExecutor) {
    this.timerExecutor = timerExecutor;
    this.fileExecutor = fileExecutor;
  }

  synchronized void openFile(String fileName, Path path) throws IOException {
    channels.put(fileName, FileChannel.open(path));
  }

  void recordStoredChunk(FileRange range, int checksum) {
    awaitChunk(range).complete(checksum);
  }

  /**
   * Returns the bytes of {@code range}, or nothing if they are not stored within {@link #MAX_WAIT}.
   */
  CompletableFuture<Optional<Chunk>> readChunk(FileRange range) {
    wasRequested.set(true);
    CompletableFuture<Boolean> outcome = awaitChunk(range).thenApply(_ -> true);
    if (!outcome.isDone()) {
      var _ =
          outcome.thenRun(timerExecutor.schedule(MAX_WAIT, () -> outcome.complete(false))::cancel);
    }
    return outcome.thenApplyAsync(
        isStored -> isStored ? Optional.of(readRange(range)) : Optional.empty(), fileExecutor);
  }

  CompletableFuture<Void> awaitClose() {
    return closed;
  }

  /** Closes the files once no node has asked for a chunk for {@link #IDLE_TIMEOUT}. */
  void closeWhenIdle() {
    timerExecutor.schedule(
        IDLE_TIMEOUT,
        () -> {
          if (wasRequested.getAndSet(false)) {
            closeWhenIdle();
          } else {
            fileExecutor.execute(this::close);
          }
        });
  }

  /** Makes every later read fail. Blocks. */
  synchronized void close() {
    closed.complete(null);
    try (Closer closer = Closer.create()) {
      channels.values().forEach(closer::register);
      channels.clear();
    } catch (IOException _) {
      // Nothing was written through these channels.
    }
  }

  private CompletableFuture<Integer> awaitChunk(FileRange range) {
    return storedChunks.computeIfAbsent(range, _ -> new CompletableFuture<>());
  }

  private Chunk readRange(FileRange range) {
    try {
      Chunk chunk =
          Chunk.create(
              DurableFiles.readFully(getChannel(range.fileName()), range.offset(), range.length()));
      checkState(
          chunk.checksum() == awaitChunk(range).resultNow(), "checksum mismatch in %s", range);
      return chunk;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized FileChannel getChannel(String fileName) throws ClosedChannelException {
    FileChannel channel = channels.get(fileName);
    if (channel == null) {
      throw new ClosedChannelException();
    }
    return channel;
  }
}
