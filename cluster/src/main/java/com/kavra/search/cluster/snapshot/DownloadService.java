package com.kavra.search.cluster.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.state.ShardStateMachine;
import com.kavra.search.cluster.snapshot.SnapshotMessages.DownloadRequest;
import com.kavra.search.cluster.snapshot.SnapshotMessages.DownloadState;
import com.kavra.search.cluster.snapshot.repository.FileCopier;
import com.kavra.search.cluster.snapshot.repository.StallDetector;
import com.kavra.search.cluster.snapshot.repository.StoredFile;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.replication.files.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Stages checkpoints from a repository on this node's replicas. Confined to the control executor.
 */
public final class DownloadService {
  private final SnapshotContext context;
  private final ShardService shardService;
  private final CopyLimits limits;
  private final Map<ShardReplica, Download> downloads = new LinkedHashMap<>();

  private DownloadService(SnapshotContext context, ShardService shardService) {
    this.context = context;
    this.shardService = shardService;
    limits = new CopyLimits(context);
  }

  /** Registers the message handler. */
  public static void start(SnapshotContext context, ShardService shardService) {
    DownloadService service = new DownloadService(context, shardService);
    context.registerHandler(SnapshotMessages.DOWNLOAD, service::pollDownload);
    context.mapSource().addListener(service::cancelEndedDownloads);
  }

  private CompletableFuture<DownloadState> pollDownload(DownloadRequest request) {
    ShardReplica replica = shardService.findReplica(request.shardId());
    if (replica == null || request.job().hasEnded(context.getMap())) {
      return completedFuture(DownloadState.UNAVAILABLE);
    }
    return downloads.computeIfAbsent(replica, _ -> new Download(replica, request)).pollState();
  }

  private void cancelEndedDownloads(ClusterMap map) {
    List<Download> ended =
        downloads.values().stream()
            .filter(download -> download.request.job().hasEnded(map))
            .toList();
    ended.forEach(download -> download.transfer.copier.cancel());
    downloads.values().removeAll(ended);
  }

  /** Copies one checkpoint to one replica, which then loads it. */
  private final class Download {
    final DownloadRequest request;
    final CopyLimits.Transfer transfer;
    private final CompletableFuture<Void> completion;
    private OptionalLong loadStartNanos = OptionalLong.empty();

    Download(ShardReplica replica, DownloadRequest request) {
      this.request = request;
      RepositoryInfo repository = request.job().repository();
      transfer = limits.createTransfer(repository, repository.getRestoreBytesPerSecond());
      completion = replica.getWriterExecutor().submit(() -> stageExport(replica.getStateMachine()));
    }

    CompletableFuture<DownloadState> pollState() {
      if (!completion.isDone()) {
        return completedFuture(
            isCopyStalled() || isLoadOverdue() ? DownloadState.STALLED : DownloadState.RUNNING);
      }
      return completion.handle(
          (_, failure) -> {
            if (failure != null) {
              throw ErrorType.SNAPSHOT_FAILED.createException(
                  "%s", KavraException.from(failure).getMessage());
            }
            return DownloadState.READY;
          });
    }

    /** The downloads of a job share the disk, the mount and the queue, so they stall together. */
    private boolean isCopyStalled() {
      return downloads.values().stream()
          .anyMatch(
              other ->
                  other.request.job().id().equals(request.job().id())
                      && other.transfer.isStalled());
    }

    /** Loading reports no progress, and may wait for the loads of this node's other replicas. */
    private boolean isLoadOverdue() {
      long totalBytes =
          downloads.values().stream()
              .mapToLong(download -> StoredFile.sumSizes(download.request.files()))
              .sum();
      return loadStartNanos.isPresent()
          && context.getExecutor().getMonotonicNanos() - loadStartNanos.getAsLong()
              > StallDetector.computeTimeout(totalBytes).toNanos();
    }

    /** Runs on the writer thread. */
    private CompletableFuture<Void> stageExport(ShardStateMachine machine) {
      return machine.getMetadata().getPartitions().hasSeenEpoch(request.export().move())
          ? completedFuture(null)
          : machine
              .getImports()
              .stageExport(
                  request.export(),
                  directory -> context.getExecutor().submit(() -> downloadFiles(directory)));
    }

    /** Deletes the files after a failure, because recording the failure needs disk space. */
    private CompletableFuture<Void> downloadFiles(Path directory) {
      return transfer
          .runTask(
              stallDetector -> {
                transfer.copier.checkNotCancelled();
                DurableFiles.deleteRecursively(directory);
                DurableFiles.createDirectories(directory);
                FileCopier.checkFreeSpace(
                    Files.getFileStore(directory), StoredFile.sumSizes(request.files()));
                return context
                    .repositories()
                    .openRepository(request.job().repository(), stallDetector);
              })
          .thenCompose(
              repository ->
                  transfer.copyFiles(
                      request.files(),
                      (file, stallDetector) -> {
                        transfer.copier.downloadFile(repository, file, directory, stallDetector);
                        return file;
                      }))
          .thenCompose(
              _ ->
                  transfer.runTask(
                      _ -> {
                        DurableFiles.syncDirectory(directory);
                        return true;
                      }))
          .thenRun(
              () -> loadStartNanos = OptionalLong.of(context.getExecutor().getMonotonicNanos()))
          .whenCompleteAsync(
              (_, failure) -> {
                if (failure != null) {
                  DurableFiles.deleteRecursivelyUnchecked(directory);
                }
              },
              context.environment().fileExecutor());
    }
  }
}
