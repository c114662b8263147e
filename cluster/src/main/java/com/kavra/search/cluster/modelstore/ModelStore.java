package com.kavra.search.cluster.modelstore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.model.ModelIds;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's copies of <em>models</em>: immutable files, such as codebooks, that the cluster map
 * names by {@link ModelIds}. A node that lacks one, or whose copy is damaged, downloads it from any
 * other. Thread-safe.
 */
public final class ModelStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ModelStore.class);
  private static final int CHUNK_BYTES = 512 << 10;
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(5);

  /** {@code totalBytes} is 0 if the node has no such model. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Chunk(int totalBytes, byte[] bytes) {}

  record ChunkRequest(long id, int offset) {}

  private static final MessageType<ChunkRequest, Chunk> READ_CHUNK =
      createMessageType("models.read_chunk");
  private static final MessageType<ChunkRequest, Chunk> READ_RANKING_CHUNK =
      createMessageType("ranking.read_chunk");

  /** What a store holds. A node has one store of each. */
  public enum Content {
    CODEBOOKS,
    RANKING_FILES
  }

  private final MessageType<ChunkRequest, Chunk> readChunkType;
  private final NodeEnvironment environment;
  private final ClusterMapSource mapSource;
  private final Path directory;

  /**
   * Creates the store in {@code directory}, which need not exist, and registers its message
   * handler.
   */
  public ModelStore(
      NodeEnvironment environment, ClusterMapSource mapSource, Content content, Path directory) {
    readChunkType = content == Content.CODEBOOKS ? READ_CHUNK : READ_RANKING_CHUNK;
    this.environment = environment;
    this.mapSource = mapSource;
    this.directory = directory;
    environment
        .transport()
        .register(readChunkType, (_, request) -> callBlocking(() -> readChunk(request)));
  }

  /**
   * Makes the model that {@code bytes} supplies durable on this node, unless it has a file for
   * {@code id}.
   */
  public CompletableFuture<Boolean> storeModel(long id, Supplier<byte[]> bytes) {
    return callBlocking(
        () -> {
          synchronized (this) {
            if (!DurableFiles.exists(getPath(id))) {
              DurableFiles.createDirectories(directory);
              DurableFiles.writeAtomically(getPath(id), bytes.get());
            }
          }
          return true;
        });
  }

  /**
   * Completes with the verified model from this node's disk or from another node, or with none.
   * Never fails.
   */
  public CompletableFuture<Optional<byte[]>> loadModel(long id) {
    ClusterMap map = mapSource.getMap();
    List<NodeId> peers =
        new ArrayList<>(
            map.getNodes().stream()
                .map(NodeInfo::id)
                .filter(node -> !node.equals(environment.getLocalNodeId()) && map.isReachable(node))
                .toList());
    // Each node starts with another peer, so that all do not download from one.
    Collections.rotate(peers, environment.getLocalNodeId().hashCode());
    CompletableFuture<Optional<byte[]>> result =
        callBlocking(() -> readFile(id)).exceptionally(_ -> Optional.empty());
    for (NodeId peer : peers) {
      result =
          result.thenCompose(
              found ->
                  found.isPresent()
                      ? completedFuture(found)
                      : downloadFrom(peer, id, new byte[0], 0)
                          .exceptionally(_ -> Optional.empty()));
    }
    return result;
  }

  /** Deletes every model but {@code retainedIds}, which it reads while no model is being stored. */
  public CompletableFuture<Boolean> retainModels(Set<Long> retainedIds) {

    return callBlocking(
        () -> {
          synchronized (this) {
            Set<Path> retained =
                retainedIds.stream().map(this::getPath).collect(Collectors.toSet());
            for (Path file :
                DurableFiles.exists(directory)
                    ? DurableFiles.listDirectory(directory)
                    : List.<Path>of()) {
              if (!retained.contains(file)) {
                Files.deleteIfExists(file);
              }
            }
          }
          return true;
        });
  }

  private CompletableFuture<Optional<byte[]>> downloadFrom(
      NodeId peer, long id, byte[] received, int offset) {
    return environment
        .transport()
        .send(peer, readChunkType, new ChunkRequest(id, offset), CHUNK_TIMEOUT)
        .thenComposeAsync(
            chunk -> {
              byte[] bytes = offset == 0 ? new byte[chunk.totalBytes] : received;
              System.arraycopy(chunk.bytes, 0, bytes, offset, chunk.bytes.length);
              int end = offset + chunk.bytes.length;
              return end < bytes.length && end > offset
                  ? downloadFrom(peer, id, bytes, end)
                  : completedFuture(
                      Optional.of(bytes).filter(_ -> ModelIds.computeId(bytes) == id));
            },
            environment.fileExecutor());
  }

  private Optional<byte[]> readFile(long id) throws IOException {
    if (!DurableFiles.exists(getPath(id))) {
      return Optional.empty();
    }
    try (FileChannel channel = FileChannel.open(getPath(id))) {
      byte[] bytes = DurableFiles.readFully(channel, 0, Math.toIntExact(channel.size()));
      if (ModelIds.computeId(bytes) == id) {
        return Optional.of(bytes);
      }
    }
    LOGGER.warn("Deleting {}, which does not match its checksum", getPath(id));
    Files.delete(getPath(id));
    return Optional.empty();
  }

  private Chunk readChunk(ChunkRequest request) throws IOException {
    try (FileChannel channel = FileChannel.open(getPath(request.id))) {
      int totalBytes = Math.toIntExact(channel.size());
      return new Chunk(
          totalBytes,
          DurableFiles.readFully(
              channel, request.offset, Math.min(CHUNK_BYTES, totalBytes - request.offset)));
    } catch (NoSuchFileException _) {
      return new Chunk(0, new byte[0]);
    }
  }

  private static MessageType<ChunkRequest, Chunk> createMessageType(String name) {
    return new MessageType<>(
        name, Lane.BULK, Codec.ofRecord(ChunkRequest.class), Codec.ofRecord(Chunk.class));
  }

  private Path getPath(long id) {
    return directory.resolve(ModelIds.formatId(id));
  }

  private <T> CompletableFuture<T> callBlocking(IOSupplier<T> operation) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return operation.get();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        environment.fileExecutor());
  }
}
