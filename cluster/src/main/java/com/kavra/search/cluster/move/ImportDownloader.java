package com.kavra.search.cluster.move;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.move.StageMessage.Progress;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.state.ImportStore;
import com.kavra.search.cluster.shard.state.ImportStore.DamagedExportException;
import com.kavra.search.cluster.shard.state.ShardMetadata;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.files.FileDownload;
import com.kavra.search.replication.files.FileTransfer;
import com.kavra.search.replication.files.InsufficientSpaceException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On one replica of a target, downloads the exports that sources announce. A failed download
 * resumes from its files at the next request. Confined to the replica's writer thread.
 */
final class ImportDownloader {
  private static final Logger LOG = LoggerFactory.getLogger(ImportDownloader.class);

  /**
   * An export whose columns do not fit the heap is deleted, so each attempt downloads all of it.
   */
  private static final Duration MEMORY_RETRY_DELAY = Duration.ofSeconds(10);

  private final ShardReplica replica;
  private final FileTransfer fileTransfer;
  private final ImportStore imports;
  private final Map<ExportId, Staging> stagings = new LinkedHashMap<>();

  private static final class Staging {
    @Nullable FileDownload download;
    boolean isRunning;
    boolean isCancelled;
    boolean hasUnreportedDamage;
    boolean isOutOfSpace;
    boolean isRetryDelayed;

    /** The bytes that were copied when the last attempt failed, or -1. */
    long bytesAtFailure = -1;

    long getCopiedBytes() {
      return download == null ? 0 : download.getCopiedBytes();
    }
  }

  ImportDownloader(ShardReplica replica, FileTransfer fileTransfer) {
    this.replica = replica;
    this.fileTransfer = fileTransfer;
    this.imports = replica.getStateMachine().getImports();
  }

  Progress stageExport(NodeId source, StageMessage.Request request) {
    ExportId export = request.export();
    if (isObsolete(export)) {
      return Progress.FAILING;
    }
    cancelStagings(other -> other.move().equals(export.move()) && other.term() < export.term());
    Staging staging = stagings.computeIfAbsent(export, _ -> new Staging());
    if (staging.hasUnreportedDamage) {
      staging.hasUnreportedDamage = false;
      return new Progress(StageMessage.State.DAMAGED, 0, 0);
    }
    StageMessage.State state = StageMessage.State.READY;
    if (!imports.isPrepared(export)) {
      if (!staging.isRunning && !staging.isRetryDelayed) {
        startAttempt(source, request, staging);
      }
      StageMessage.State failedState =
          staging.isOutOfSpace ? StageMessage.State.OUT_OF_SPACE : StageMessage.State.FAILING;
      state =
          staging.getCopiedBytes() > staging.bytesAtFailure
              ? StageMessage.State.RUNNING
              : failedState;
    }
    return new Progress(
        state,
        staging.getCopiedBytes(),
        staging.download == null ? 0 : staging.download.getTotalBytes());
  }

  /**
   * Stops the downloads that the log has made pointless, and all of them if the replica has closed.
   */
  void cancelObsoleteStagings() {
    cancelStagings(this::isObsolete);
    deleteSupersededExports();
  }

  /** Omits a download that is still running, which calls this method again when it ends. */
  private void deleteSupersededExports() {
    if (!replica.isClosed()) {
      ShardMetadata metadata = replica.getStateMachine().getMetadata();
      imports.deleteExports(
          export -> metadata.isExportSuperseded(export) && !stagings.containsKey(export));
    }
  }

  private boolean isObsolete(ExportId export) {
    return replica.isClosed() || replica.getStateMachine().getMetadata().isExportObsolete(export);
  }

  private void startAttempt(NodeId source, StageMessage.Request request, Staging staging) {
    staging.isRunning = true;
    String shareName = StageMessage.getShareName(replica.getShardId(), request.export());
    ShardEngine engine = replica.getStateMachine().getEngine();
    long unflushedBytes = engine.getNodeUnflushedBytes();

    var _ =
        imports
            .stageExport(
                request.export(),
                directory -> {
                  FileDownload download =
                      fileTransfer.downloadLeavingReserve(
                          source,
                          shareName,
                          directory,
                          unflushedBytes,
                          engine::getNodeReclaimingBytes);
                  staging.download = download;
                  return download.getCompletion();
                })
            .whenCompleteAsync(
                (_, failure) -> {
                  staging.isRunning = false;
                  if (staging.isCancelled) {
                    discardStaging(request.export());
                  } else if (failure != null) {
                    // Routine when the source has changed its leader, which withdraws the export.
                    LOG.info(
                        "Shard {} cannot stage export {}: {}",
                        replica.getShardId(),
                        request.export(),
                        KavraException.unwrap(failure).toString());
                    staging.hasUnreportedDamage =
                        KavraException.unwrap(failure) instanceof DamagedExportException;
                    boolean isOutOfMemory =
                        KavraException.from(failure).getType() == ErrorType.TOO_LARGE;
                    boolean isDiskFull =
                        KavraException.unwrap(failure) instanceof InsufficientSpaceException;
                    staging.isOutOfSpace = isOutOfMemory || isDiskFull;
                    if (isDiskFull) {
                      engine.requestNodeDiskSpace();
                    }
                    if (isOutOfMemory) {
                      staging.isRetryDelayed = true;
                      replica.scheduleWhileOpen(
                          MEMORY_RETRY_DELAY, () -> staging.isRetryDelayed = false);
                    }
                    staging.bytesAtFailure =
                        Math.max(staging.bytesAtFailure, staging.getCopiedBytes());
                  }
                },
                replica.getWriterExecutor());
  }

  private void cancelStagings(Predicate<ExportId> filter) {
    for (ExportId export : stagings.keySet().stream().filter(filter).toList()) {
      Staging staging = requireNonNull(stagings.get(export));
      staging.isCancelled = true;
      if (!staging.isRunning) {
        discardStaging(export);
      } else if (staging.download != null) {
        staging.download.cancel();
      }
    }
  }

  /** A replica that has closed keeps its partial files, and resumes when it opens again. */
  private void discardStaging(ExportId export) {
    stagings.remove(export);
    if (!replica.isClosed()) {
      imports.deletePartialExport(export);
    }
    deleteSupersededExports();
  }
}
