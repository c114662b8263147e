package com.kavra.search.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.cluster.membership.DataDirectory;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running node. It holds the lock on the data directory, and restarts its services under a new
 * identity whenever the disk turns out to be rolled back or corrupt (I11). Thread-safe.
 */
public final class KavraNode implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(KavraNode.class);
  private static final String LOCK_FILE_NAME = "node.lock";

  private final NodeConfig config;
  private final FileChannel lockChannel;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final CompletableFuture<Void> stopRequest = new CompletableFuture<>();

  /** Null once closed. Guarded by this. */
  private @Nullable NodeInstance instance;

  private KavraNode(NodeConfig config, FileChannel lockChannel) {
    this.config = config;
    this.lockChannel = lockChannel;
  }

  /**
   * Starts a node, and returns once its ports are open. It joins its cluster in the background.
   *
   * @throws IllegalArgumentException if the configuration does not fit the data directory
   */
  public static KavraNode start(NodeConfig config) throws IOException {
    return start(config, _ -> {});
  }

  /**
   * Likewise, and first passes the node to {@code listener}, so that it can be closed meanwhile.
   */
  public static KavraNode start(NodeConfig config, Consumer<KavraNode> listener)
      throws IOException {
    checkArgument(
        config.bootstrap()
            || !config.settings().seeds().isEmpty()
            || !DataDirectory.isEmpty(config.dataDirectory()),
        "data.directory [%s] is empty: set cluster.seeds to join a cluster, or pass --bootstrap to found one",
        config.dataDirectory());
    OlderClusterCheck.checkPeers(config);
    KavraNode node = new KavraNode(config, lockDirectory(config.dataDirectory()));
    try {
      listener.accept(node);
      node.startInstance();
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  /** Blocks until the node is closed. Throws if it stopped because it could not restart itself. */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      termination.get();
    } catch (ExecutionException e) {
      throw new IOException("the node could not rejoin under a new identity: " + e.getCause(), e);
    }
  }

  /** Stops the node gracefully. Does nothing if it has stopped. */
  @Override
  public void close() {
    // Outside the monitor, which a starting instance holds during its warm-up.
    stopRequest.complete(null);
    stopAndUnlock();
  }

  private synchronized void stopAndUnlock() {
    try (lockChannel) {
      stopInstance();
    } catch (IOException e) {
      LOGGER.warn("The node did not stop cleanly", e);
    } finally {
      termination.complete(null);
    }
  }

  private synchronized void startInstance() throws IOException {
    if (stopRequest.isDone()) {
      return;
    }
    instance = NodeInstance.start(config, stopRequest);
    instance
        .getIdentityLoss()
        .whenComplete(
            (_, failure) ->
                Thread.ofPlatform().name("kavra-restart").start(() -> restartInstance(failure)));
  }

  private synchronized void stopInstance() throws IOException {
    NodeInstance stopping = instance;
    instance = null;
    if (stopping != null) {
      LOGGER.info("Stopping node [{}]", config.getNode().name());
      stopping.close();
    }
  }

  /**
   * {@code invalidationFailure} is why the old identity could not be marked invalid on disk, if so.
   */
  private synchronized void restartInstance(@Nullable Throwable invalidationFailure) {
    if (instance == null) {
      return;
    }
    try {
      stopInstance();
      if (invalidationFailure != null) {
        throw new IOException("cannot mark the data directory invalid", invalidationFailure);
      }
      startInstance();
    } catch (IOException | RuntimeException e) {
      termination.completeExceptionally(e);
      close();
    }
  }

  private static FileChannel lockDirectory(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    FileChannel channel =
        FileChannel.open(
            directory.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("data.directory [%s] is in use by another node".formatted(directory));
    }
    return channel;
  }
}
