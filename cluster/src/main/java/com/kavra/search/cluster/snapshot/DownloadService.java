package com.kavra.search.cluster.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.state.ShardStateMachine;
import com.kavra.search.cluster.snapshot.SnapshotMessages.DownloadRequest;
import com.kavra.search.cluster.snapshot.SnapshotMessages.DownloadState;
import com.kavra.search.cluster.snapshot.SnapshotMessages.JobReference;
import com.kavra.search.cluster.snapshot.repository.FileCopier;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.replication.files.DurableFiles;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Stages checkpoints from a repository on this node's replicas. Confined to the control executor.
 */
public final class DownloadService {
  private final SnapshotContext context;
  private final ShardService shardService;
  private final CopyLimits limits;
  private final Map<ShardReplica, Download> downloads = new LinkedHashMap<>();

  private record Download(
      JobReference job, FileCopier copier, CompletableFuture<Void> completion) {}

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
    CompletableFuture<Void> completion =
        downloads.computeIfAbsent(replica, _ -> startDownload(replica, request)).completion();
    return completion.isDone()
        ? completion.thenApply(_ -> DownloadState.READY)
        : completedFuture(DownloadState.RUNNING);
  }

  private Download startDownload(ShardReplica replica, DownloadRequest request) {
    RepositoryInfo repository = request.job().repository();
    FileCopier copier = limits.createCopier(repository, repository.getRestoreBytesPerSecond());
    ShardStateMachine machine = replica.getStateMachine();
    CompletableFuture<Void> completion =
        replica
            .getWriterExecutor()
            .submit(
                () ->
                    machine.getMetadata().getPartitions().hasSeenEpoch(request.export().move())
                        ? completedFuture(null)
                        : machine
                            .getImports()
                            .stageExport(
                                request.export(),
                                directory -> downloadFiles(request, copier, directory)));
    return new Download(
        request.job(),
        copier,
        completion.exceptionally(
            failure -> {
              throw ErrorType.SNAPSHOT_FAILED.createException(
                  "%s", KavraException.from(failure).getMessage());
            }));
  }

  private CompletableFuture<Void> downloadFiles(
      DownloadRequest request, FileCopier copier, Path directory) {
    RepositoryInfo info = request.job().repository();
    return context
        .callRepository(
            info,
            repository -> {
              DurableFiles.deleteRecursively(directory);
              DurableFiles.createDirectories(directory);
              return repository;
            })
        .thenComposeAsync(
            repository ->
                limits.copyFiles(
                    request.files(),
                    file -> {
                      copier.downloadFile(repository, file, directory);
                      return file;
                    }),
            context.getExecutor())
        .thenCompose(
            _ -> context.runOnRepository(info, _ -> DurableFiles.syncDirectory(directory)));
  }

  private void cancelEndedDownloads(ClusterMap map) {
    List<Download> ended =
        downloads.values().stream().filter(download -> download.job().hasEnded(map)).toList();
    ended.forEach(download -> download.copier().cancel());
    downloads.values().removeAll(ended);
  }
}
