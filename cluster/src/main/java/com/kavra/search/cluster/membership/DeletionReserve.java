package com.kavra.search.cluster.membership;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.replication.files.FileTransfer;
import com.kavra.search.replication.files.SpaceLender;
import com.kavra.search.transport.MessageType;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that keeps the disk space for the votes and log entries of an index deletion. It is
 * deleted only when a client requests one, so that whatever fills the disk cannot take the space
 * first. A replica's repair may borrow the space, which leaves an empty file. Thread-safe.
 */
public final class DeletionReserve implements SpaceLender {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeletionReserve.class);

  private static final MessageType<Boolean, Boolean> RELEASE =
      MessageType.ofRecords("membership.release_deletion_reserve", Boolean.class, Boolean.class);

  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);

  /** The file has this fraction of the disk reserve, and eight times what a log needs to append. */
  private static final int DISK_RESERVE_DIVISOR = 4;

  private static final int BLOCK_BYTES = 1024;

  private final Path path;

  /** Zero until {@link #enable}. */
  private volatile long diskReserveBytes;

  private volatile LongSupplier incomingBytes = () -> 0;

  DeletionReserve(Path path) {
    this.path = path;
  }

  /**
   * Asks the nodes of {@code map} to delete the file if their disks are full. Completes with
   * whether any has done so. Never fails.
   */
  public static CompletableFuture<Boolean> requestRelease(
      NodeEnvironment environment, ClusterMap map) {
    return environment
        .askNodes(map.getNodes(), RELEASE, true, RELEASE_TIMEOUT)
        .thenApply(answers -> answers.containsValue(true));
  }

  void registerHandler(NodeEnvironment environment) {
    environment
        .transport()
        .register(
            RELEASE,
            (_, _) ->
                CompletableFuture.supplyAsync(this::releaseIfFull, environment.fileExecutor()));
  }

  /** Writes the file at the first call, because the disk of a new node may fill within a second. */
  void enable(long diskReserveBytes, Executor fileExecutor) {
    if (this.diskReserveBytes != diskReserveBytes) {
      this.diskReserveBytes = diskReserveBytes;
      fileExecutor.execute(this::tryAllocate);
    }
  }

  private void tryAllocate() {
    try {
      allocateIfMissing(Files.getFileStore(requireNonNull(path.getParent())).getUsableSpace());
    } catch (IOException e) {
      LOGGER.debug("Cannot write {}; the next disk epoch tries again", path, e);
    }
  }

  /** Lets the copies of checkpoints that {@code transfer} runs borrow the space. */
  public void offerSpace(FileTransfer transfer) {
    incomingBytes = transfer::getIncomingBytes;
    transfer.setSpaceLender(this);
  }

  /** Lends only if the disk keeps its reserve, from which {@link #allocateIfMissing} is repaid. */
  @Override
  public boolean tryLendSpace(long missingBytes, long freeBytesAfterCopy) throws IOException {
    long sizeBytes = Files.exists(path) ? Files.size(path) : 0;
    if (missingBytes > sizeBytes || freeBytesAfterCopy + sizeBytes < diskReserveBytes) {
      return false;
    }
    Files.write(path, new byte[0]);
    LOGGER.info("Emptied {}, because the copy of a replica needs its disk space", path);
    return true;
  }

  /**
   * Writes the file if it is missing or empty, and the running copies leave twice the disk reserve
   * of {@code freeBytes}. Takes lent space back sooner, once the disk has lost that much of its
   * reserve, and so refuses writes either way. Blocks.
   */
  void allocateIfMissing(long freeBytes) throws IOException {
    long sizeBytes = diskReserveBytes / DISK_RESERVE_DIVISOR;
    boolean exists = Files.exists(path);
    if (sizeBytes == 0 || (exists && Files.size(path) >= sizeBytes)) {
      return;
    }
    long spareBytes = freeBytes - incomingBytes.getAsLong();
    boolean isLoanDue =
        exists && spareBytes >= 3 * sizeBytes / 2 && spareBytes <= diskReserveBytes - sizeBytes;
    if (spareBytes < 2 * diskReserveBytes && !isLoanDue) {
      return;
    }
    byte[] block = new byte[BLOCK_BYTES];
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(path), 64 << 10)) {
      for (long offset = 0; offset < sizeBytes; offset += BLOCK_BYTES) {
        output.write(block);
      }
    }
  }

  private boolean releaseIfFull() {
    try {
      boolean isReleased =
          Files.exists(path)
              && Files.size(path) > 0
              && Files.getFileStore(path).getUsableSpace() < diskReserveBytes / DISK_RESERVE_DIVISOR
              && Files.deleteIfExists(path);
      if (isReleased) {
        LOGGER.warn("Deleted {}, because the disk is full and an index is to be deleted", path);
      }
      return isReleased;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
