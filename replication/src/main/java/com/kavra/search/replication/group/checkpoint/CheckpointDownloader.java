package com.kavra.search.replication.group.checkpoint;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.CorruptCheckpointException;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.files.FileDownload;
import com.kavra.search.replication.files.InsufficientSpaceException;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.GroupMessages;
import com.kavra.search.replication.group.state.GroupMessages.CheckpointOffer;
import com.kavra.search.replication.group.state.GroupMessages.CheckpointRequest;
import com.kavra.search.scheduler.SerialExecutor.ScheduledTask;
import com.kavra.search.transport.TransportException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies a peer's checkpoint, one at a time. An interrupted copy stays on disk for the next one.
 *
 * <p>Confined to the group's executor, where its futures complete.
 */
final class CheckpointDownloader {
  /** The peer may have to write a checkpoint first. If it takes longer, a retry finds it. */
  static final Duration LEASE_REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration LEASE_RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** Syncing and loading report no progress. A copy that is slower than this loses its lease. */
  private static final long MIN_LOAD_BYTES_PER_SECOND = 10 << 20;

  /** A complete and durable copy of the checkpoint at {@code index}. */
  record DownloadedCheckpoint(Path directory, long index) {}

  private final GroupContext context;
  private @Nullable ScheduledTask leaseRenewal;
  private @Nullable FileDownload download;
  private CompletableFuture<Void> lastFileWork = CompletableFuture.completedFuture(null);
  private long lastCopiedBytes;
  private long lastProgressNanos;

  /** The size of the last download, if all its bytes have arrived, and otherwise 0. */
  private long loadingBytes;

  private boolean isClosed;

  CheckpointDownloader(GroupContext context) {
    this.context = context;
  }

  CompletableFuture<DownloadedCheckpoint> downloadCheckpoint(
      NodeId peer, long minimumIndex, @Nullable LogPosition committedPosition) {
    CheckpointRequest request =
        new CheckpointRequest(context.groupId(), minimumIndex, committedPosition);
    lastProgressNanos = context.getMonotonicNanos();
    scheduleLeaseRenewal(peer);
    return context
        .transport()
        .send(peer, GroupMessages.LEASE_CHECKPOINT, request, LEASE_REQUEST_TIMEOUT)
        .thenCombine(lastFileWork.handle((_, _) -> null), (offer, _) -> offer)
        .thenComposeAsync(offer -> copyFiles(peer, offer), context.executor())
        .whenCompleteAsync((_, failure) -> finishDownload(peer, failure), context.executor());
  }

  /**
   * Ends the lease of a copy that does not fit: it retains files that the peer's merges replace.
   */
  private void finishDownload(NodeId peer, @Nullable Throwable failure) {
    checkProgress();
    download = null;
    if (failure != null && KavraException.unwrap(failure) instanceof InsufficientSpaceException) {
      context.transport().sendOneWay(peer, GroupMessages.END_CHECKPOINT_LEASE, context.groupId());
    }
  }

  /** Deletes what is left of the last copy, and stops renewing its lease. */
  void finishInstall() {
    stopLeaseRenewal();
    if (!isClosed) {
      lastFileWork =
          CompletableFuture.runAsync(this::deleteInstallDirectory, context.fileExecutor());
    }
  }

  static boolean isNetworkFailure(Throwable failure) {
    return failure instanceof TransportException error
        && error.getReason() != TransportException.Reason.HANDLER_FAILED;
  }

  /** Asks {@code peer} to verify its checkpoint, if {@code failure} may come from its files. */
  void reportFailure(NodeId peer, Throwable failure) {
    boolean isRemoteError = failure instanceof TransportException && !isNetworkFailure(failure);
    if (isRemoteError || failure instanceof CorruptCheckpointException) {
      context.transport().sendOneWay(peer, GroupMessages.VERIFY_CHECKPOINT, context.groupId());
    }
  }

  /** Cancels a running copy. The future completes when the directory is no longer written. */
  CompletableFuture<Void> close() {
    isClosed = true;
    stopLeaseRenewal();
    if (download != null) {
      download.cancel();
    }
    return lastFileWork.handle((_, _) -> null);
  }

  private void scheduleLeaseRenewal(NodeId peer) {
    leaseRenewal =
        context
            .executor()
            .schedule(
                LEASE_RENEWAL_INTERVAL,
                () -> {
                  if (checkProgress()) {
                    context
                        .transport()
                        .sendOneWay(peer, GroupMessages.RENEW_CHECKPOINT_LEASE, context.groupId());
                  }
                  scheduleLeaseRenewal(peer);
                });
  }

  /**
   * Records the progress of the copy, and returns whether it is recent. A lease keeps the peer from
   * truncating its log, so that of a copy on a hung disk must expire.
   */
  private boolean checkProgress() {
    long nowNanos = context.getMonotonicNanos();
    if (download != null && download.getCopiedBytes() != lastCopiedBytes) {
      lastCopiedBytes = download.getCopiedBytes();
      lastProgressNanos = nowNanos;
      loadingBytes = lastCopiedBytes == download.getTotalBytes() ? lastCopiedBytes : 0;
    }
    return nowNanos - lastProgressNanos
        < LEASE_REQUEST_TIMEOUT.plusSeconds(loadingBytes / MIN_LOAD_BYTES_PER_SECOND).toNanos();
  }

  private void stopLeaseRenewal() {
    if (leaseRenewal != null) {
      leaseRenewal.cancel();
    }
  }

  private CompletableFuture<DownloadedCheckpoint> copyFiles(NodeId peer, CheckpointOffer offer) {
    if (isClosed) {
      throw new CancellationException("group " + context.groupId() + " is closed");
    }
    download = context.fileTransfer().download(peer, offer.fileSetName(), getDownloadDirectory());
    lastFileWork =
        download.getCompletion().thenRunAsync(this::renameDownload, context.fileExecutor());
    return lastFileWork.thenApply(
        _ -> new DownloadedCheckpoint(getInstallDirectory(), offer.index()));
  }

  /**
   * The state machine may link to the files. A later copy modifies its directory in place, so it
   * must never find them there.
   */
  private void renameDownload() {
    try {
      DurableFiles.deleteRecursively(getInstallDirectory());
      DurableFiles.renameDurably(getDownloadDirectory(), getInstallDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void deleteInstallDirectory() {
    DurableFiles.deleteRecursivelyUnchecked(getInstallDirectory());
  }

  private Path getDownloadDirectory() {
    return context.directory().resolve("download");
  }

  private Path getInstallDirectory() {
    return context.directory().resolve("install");
  }
}
