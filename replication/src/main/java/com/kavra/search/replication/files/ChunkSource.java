package com.kavra.search.replication.files;

import com.google.common.hash.Hashing;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.files.FileMessages.Chunk;
import com.kavra.search.replication.files.FileMessages.ChunkRequest;
import com.kavra.search.replication.files.FileMessages.FileInfo;
import com.kavra.search.replication.files.FileMessages.FileRange;
import com.kavra.search.replication.files.FileMessages.RelayRequest;
import com.kavra.search.replication.files.FileMessages.SourceReply;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import com.kavra.search.transport.TransportException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The remote side of one download. Of this node and its relays, the one with the highest hash for a
 * chunk reads it from the source, and the others read it from that one. Nodes that know different
 * relays therefore never wait for each other in a cycle. A relay that fails is not used again.
 * Thread-safe.
 */
final class ChunkSource {
  private static final int MAX_ATTEMPTS = 4;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** Longer than a relay needs to give up on another one that has failed. */
  private static final Duration RELAY_STALL_TIMEOUT = Duration.ofSeconds(10);

  private final Transport transport;
  private final SerialExecutor timerExecutor;
  private final NodeId source;
  private final String setName;
  private final AsyncSemaphore sourceRequests;
  private final Set<Relay> failedRelays = ConcurrentHashMap.newKeySet();
  private volatile List<Relay> relays = List.of();
  private volatile boolean isStopped;

  /** All downloads from {@code source} share {@code sourceRequests}. */
  ChunkSource(
      Transport transport,
      SerialExecutor timerExecutor,
      NodeId source,
      String setName,
      AsyncSemaphore sourceRequests) {
    this.transport = transport;
    this.timerExecutor = timerExecutor;
    this.source = source;
    this.setName = setName;
    this.sourceRequests = sourceRequests;
  }

  CompletableFuture<List<FileInfo>> listFiles() {
    return sendToSource(FileMessages.LIST_FILES, setName, 1);
  }

  CompletableFuture<Chunk> readChunk(FileRange range, @Nullable Integer localChecksum) {
    return readChunk(range, localChecksum, timerExecutor.getMonotonicNanos());
  }

  private CompletableFuture<Chunk> readChunk(
      FileRange range, @Nullable Integer localChecksum, long startNanos) {
    Relay relay = findRelay(range);
    if (relay == null) {
      return sendToSource(
          FileMessages.READ_CHUNK, new ChunkRequest(setName, range, localChecksum), 1);
    }
    RelayRequest request =
        new RelayRequest(source, new ChunkRequest(relay.setName(), range, localChecksum));
    return transport
        .send(relay.node(), FileMessages.RELAY_CHUNK, request, REQUEST_TIMEOUT)
        .handle(
            (chunk, failure) -> {
              if (failure == null && chunk.isPresent()) {
                return CompletableFuture.completedFuture(chunk.get());
              }
              if (failure != null
                  || timerExecutor.getMonotonicNanos() - startNanos
                      > RELAY_STALL_TIMEOUT.toNanos()) {
                failedRelays.add(relay);
                return readChunk(range, localChecksum);
              }
              return readChunk(range, localChecksum, startNanos);
            })
        .thenCompose(chunk -> chunk);
  }

  /** Makes each running request end after at most one more attempt. */
  void stopRetrying() {
    isStopped = true;
  }

  int getRelayCount() {
    return relays.size();
  }

  @Override
  public String toString() {
    return "file set [%s] of node %s".formatted(setName, source);
  }

  /** Returns the relay that reads {@code range} from the source, or null if this node does. */
  private @Nullable Relay findRelay(FileRange range) {
    Relay best = null;
    long bestHash = hashChunk(transport.getLocalNodeId(), range);
    for (Relay relay : relays) {
      long hash = hashChunk(relay.node(), range);
      if (hash > bestHash && !isStopped && !failedRelays.contains(relay)) {
        best = relay;
        bestHash = hash;
      }
    }
    return best;
  }

  private static long hashChunk(NodeId node, FileRange range) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(node.value())
        .putInt(range.number())
        .hash()
        .asLong();
  }

  private <Q, R> CompletableFuture<R> sendToSource(
      MessageType<Q, SourceReply<R>> type, Q request, int attempt) {
    return sourceRequests
        .runWithPermit(() -> transport.send(source, type, request, REQUEST_TIMEOUT))
        .thenApply(
            reply -> {
              relays = reply.relays();
              return reply.body();
            })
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
