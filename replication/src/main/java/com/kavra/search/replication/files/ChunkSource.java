package com.kavra.search.replication.files;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.files.FileMessages.Chunk;
import com.kavra.search.replication.files.FileMessages.ChunkRequest;
import com.kavra.search.replication.files.FileMessages.FileInfo;
import com.kavra.search.replication.files.FileMessages.FileRange;
import com.kavra.search.replication.files.FileMessages.RelayRequest;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import com.kavra.search.transport.TransportException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The remote side of one download. It reads chunks from the relay until that fails or stalls, and
 * from the source after that. Thread-safe.
 */
final class ChunkSource {
  private static final int MAX_ATTEMPTS = 4;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** The relay may start its own download slightly later than this node does. */
  private static final Duration RELAY_FAILURE_TIMEOUT = Duration.ofSeconds(1);

  /** Longer than the relay needs to give up on its own relay, so that only one node falls back. */
  private static final Duration RELAY_STALL_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration RELAY_RETRY_DELAY = Duration.ofMillis(20);

  private final Transport transport;
  private final SerialExecutor timerExecutor;
  private final NodeId source;
  private final String setName;
  private final AsyncSemaphore sourceRequests;
  private volatile @Nullable Relay relay;
  private volatile boolean isStopped;

  /** All downloads from {@code source} share {@code sourceRequests}. */
  ChunkSource(
      Transport transport,
      SerialExecutor timerExecutor,
      NodeId source,
      String setName,
      AsyncSemaphore sourceRequests,
      @Nullable Relay relay) {
    this.transport = transport;
    this.timerExecutor = timerExecutor;
    this.source = source;
    this.setName = setName;
    this.sourceRequests = sourceRequests;
    this.relay = relay;
  }

  CompletableFuture<List<FileInfo>> listFiles() {
    return sendToSource(FileMessages.LIST_FILES, setName, 1);
  }

  CompletableFuture<Chunk> readChunk(FileRange range, @Nullable Integer localChecksum) {
    return readChunk(range, localChecksum, timerExecutor.getMonotonicNanos());
  }

  private CompletableFuture<Chunk> readChunk(
      FileRange range, @Nullable Integer localChecksum, long startNanos) {
    Relay current = relay;
    if (current == null) {
      return sendToSource(
          FileMessages.READ_CHUNK, new ChunkRequest(setName, range, localChecksum), 1);
    }
    RelayRequest request =
        new RelayRequest(source, new ChunkRequest(current.setName(), range, localChecksum));
    return transport
        .send(current.node(), FileMessages.RELAY_CHUNK, request, REQUEST_TIMEOUT)
        .handle(
            (chunk, failure) -> {
              if (failure == null && chunk.isPresent()) {
                return CompletableFuture.completedFuture(chunk.get());
              }
              Duration timeout = failure == null ? RELAY_STALL_TIMEOUT : RELAY_FAILURE_TIMEOUT;
              if (timerExecutor.getMonotonicNanos() - startNanos > timeout.toNanos()) {
                relay = null;
              }
              return awaitDelay(RELAY_RETRY_DELAY)
                  .thenCompose(_ -> readChunk(range, localChecksum, startNanos));
            })
        .thenCompose(chunk -> chunk);
  }

  /** Makes each running request end after at most one more attempt. */
  void stopRetrying() {
    isStopped = true;
    relay = null;
  }

  @Override
  public String toString() {
    return "file set [%s] of node %s".formatted(setName, source);
  }

  private <Q, R> CompletableFuture<R> sendToSource(MessageType<Q, R> type, Q request, int attempt) {
    return sourceRequests
        .runWithPermit(() -> transport.send(source, type, request, REQUEST_TIMEOUT))
        .exceptionallyCompose(
            cause -> {
              boolean isTransient = KavraException.unwrap(cause) instanceof TransportException;
              return !isTransient || attempt == MAX_ATTEMPTS || isStopped
                  ? CompletableFuture.failedFuture(cause)
                  : awaitDelay(RETRY_DELAY)
                      .thenCompose(_ -> sendToSource(type, request, attempt + 1));
            });
  }

  private CompletableFuture<Void> awaitDelay(Duration delay) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    timerExecutor.schedule(delay, () -> end.complete(null));
    return end;
  }
}
