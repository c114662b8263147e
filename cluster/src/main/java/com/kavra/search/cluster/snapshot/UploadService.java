package com.kavra.search.cluster.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.state.ComparisonApplier;
import com.kavra.search.cluster.shard.state.ShardMetadata;
import com.kavra.search.cluster.snapshot.SnapshotMessages.Capture;
import com.kavra.search.cluster.snapshot.SnapshotMessages.CaptureRequest;
import com.kavra.search.cluster.snapshot.SnapshotMessages.JobReference;
import com.kavra.search.cluster.snapshot.SnapshotMessages.NodeProgress;
import com.kavra.search.cluster.snapshot.SnapshotMessages.UploadRequest;
import com.kavra.search.cluster.snapshot.SnapshotMessages.UploadResult;
import com.kavra.search.cluster.snapshot.repository.BaseSnapshots;
import com.kavra.search.cluster.snapshot.repository.CheckpointUpload;
import com.kavra.search.cluster.snapshot.repository.FileCopier;
import com.kavra.search.cluster.snapshot.repository.StallDetector;
import com.kavra.search.cluster.snapshot.repository.StoredFile;
import com.kavra.search.engine.EngineFactory;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.replication.files.FileSet;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pins checkpoints of this node's replicas for a snapshot, and copies them to its repository. What
 * a job holds is released when the job ends in the map. Confined to the control executor.
 */
public final class UploadService {
  private final SnapshotContext context;
  private final ShardService shardService;
  private final EngineFactory engineFactory;
  private final CopyLimits limits;
  private final Map<String, PinnedCheckpoint> checkpointsByCaptureId = new LinkedHashMap<>();

  /** A repeated request waits for the checkpoint that the first one started. */
  private final Map<CaptureRequest, CompletableFuture<Capture>> runningCaptures = new HashMap<>();

  private UploadService(
      SnapshotContext context, ShardService shardService, EngineFactory engineFactory) {
    this.context = context;
    this.shardService = shardService;
    this.engineFactory = engineFactory;
    limits = new CopyLimits(context);
  }

  /** Registers the message handlers. */
  public static void start(
      SnapshotContext context, ShardService shardService, EngineFactory engineFactory) {
    UploadService service = new UploadService(context, shardService, engineFactory);
    context.registerHandler(SnapshotMessages.CAPTURE, service::joinOrStartCapture);
    context.registerHandler(SnapshotMessages.UPLOAD, service::pollUpload);
    context.registerHandler(SnapshotMessages.GET_PROGRESS, service::getProgress);
    context
        .mapSource()
        .addListener(map -> service.releaseCaptures(request -> request.job().hasEnded(map)));
  }

  private CompletableFuture<Capture> joinOrStartCapture(CaptureRequest request) {
    ShardReplica replica = shardService.findReplica(request.shardId());
    if (replica != null && replica.getGroup().isStalled()) {
      throw ErrorType.UNAVAILABLE.createException(
          "the disk of the replica of shard %s does not complete its writes", request.shardId());
    }
    CompletableFuture<Capture> capture =
        runningCaptures.computeIfAbsent(request, this::captureShard);
    return capture.whenCompleteAsync(
        (_, _) -> runningCaptures.remove(request, capture), context.getExecutor());
  }

  private CompletableFuture<Capture> captureShard(CaptureRequest request) {
    releaseCaptures(
        other ->
            other.job().id().equals(request.job().id())
                && other.indexName().equals(request.indexName())
                && !other.attemptId().equals(request.attemptId()));
    ShardReplica replica = shardService.findReplica(request.shardId());
    if (replica == null) {
      throw ErrorType.UNAVAILABLE.createException(
          "the replica of shard %s is not open", request.shardId());
    }
    return replica
        .awaitReadBarrier()
        .thenRun(() -> checkNotDivergent(replica))
        .thenCompose(_ -> replica.getGroup().writeCheckpoint())
        .thenApplyAsync(_ -> replica.getStateMachine().pinCheckpoint(), replica.getWriterExecutor())
        .thenComposeAsync(files -> addCapture(request, replica, files), context.getExecutor());
  }

  /** The snapshot would keep the content of an arbitrary replica. */
  private static void checkNotDivergent(ShardReplica replica) {
    ComparisonApplier comparisons = replica.getStateMachine().getComparisons();
    if (comparisons.getState().hasUnresolvedDivergence()) {
      throw ErrorType.SNAPSHOT_FAILED.createException(
          "the copies of shard %s differ, and no majority agrees; see GET /_kavra/comparisons",
          replica.getShardId());
    }
    if (comparisons.findDivergence() != null) {
      throw ErrorType.UNAVAILABLE.createException(
          "the replica of shard %s differs from the majority", replica.getShardId());
    }
  }

  private CompletableFuture<Capture> addCapture(
      CaptureRequest request, ShardReplica replica, FileSet files) {
    String captureId = context.generateId();
    PinnedCheckpoint checkpoint = new PinnedCheckpoint(request, files);
    checkpointsByCaptureId.put(captureId, checkpoint);
    releaseCaptures(other -> other.job().hasEnded(context.getMap()));
    return context.callBlocking(
        context.environment().fileExecutor(),
        files,
        _ -> {
          for (String fileName : files.fileNames()) {
            checkpoint.totalBytes.addAndGet(Files.size(files.directory().resolve(fileName)));
          }
          return describeCapture(
              captureId,
              replica.getStateMachine().readCheckpointMetadata(files),
              checkpoint.totalBytes.get());
        });
  }

  private Capture describeCapture(String captureId, ShardMetadata metadata, long sizeBytes) {
    // A suspended survivor passes read barriers, but its partitions may belong to other shards.
    if (metadata.getServingState().isSuspended()) {
      throw ErrorType.UNAVAILABLE.createException("a shard is being recovered or deleted");
    }
    List<PartitionId> covered = new ArrayList<>();
    List<PartitionId> held = new ArrayList<>();
    metadata
        .getPartitions()
        .getStates()
        .forEach(
            (partition, state) -> {
              if (state.phase().isOwned() || state.phase() == PartitionPhase.RETIRED) {
                covered.add(partition);
              }
              if (state.phase().hasDocuments()) {
                held.add(partition);
              }
            });
    return new Capture(
        context.environment().getLocalNodeId(),
        captureId,
        metadata.getSchema(),
        covered,
        held,
        sizeBytes);
  }

  private CompletableFuture<UploadResult> pollUpload(UploadRequest request) {
    PinnedCheckpoint checkpoint = checkpointsByCaptureId.get(request.captureId());
    if (checkpoint == null) {
      throw ErrorType.UNAVAILABLE.createException(
          "checkpoint %s is no longer pinned", request.captureId());
    }
    CompletableFuture<List<StoredFile>> upload = checkpoint.ensureUploadStarted();
    if (checkpoint.transfer.isStalled()) {
      throw ErrorType.SNAPSHOT_FAILED.createException(
          "copying a file to the repository made no progress for %d s",
          StallDetector.TIMEOUT_SECONDS);
    }
    long storedBytes = checkpoint.storedBytes.get();
    return upload.isDone()
        ? upload.thenApply(files -> new UploadResult(files, storedBytes))
        : completedFuture(new UploadResult(null, storedBytes));
  }

  private CompletableFuture<NodeProgress> getProgress(String jobId) {
    return completedFuture(
        new NodeProgress(
            checkpointsByCaptureId.values().stream()
                .filter(checkpoint -> checkpoint.request.job().id().equals(jobId))
                .map(PinnedCheckpoint::getProgress)
                .toList()));
  }

  private void releaseCaptures(Predicate<CaptureRequest> filter) {
    for (var iterator = checkpointsByCaptureId.values().iterator(); iterator.hasNext(); ) {
      PinnedCheckpoint checkpoint = iterator.next();
      if (filter.test(checkpoint.request)) {
        iterator.remove();
        checkpoint.release();
      }
    }
  }

  private final class PinnedCheckpoint {
    final CaptureRequest request;
    final AtomicLong totalBytes = new AtomicLong();
    private final FileSet files;
    private final CopyLimits.Transfer transfer;
    private final FileCopier copier;
    private final BaseSnapshots baseSnapshots;
    private final AtomicLong storedBytes = new AtomicLong();
    private @Nullable CompletableFuture<List<StoredFile>> upload;
    private boolean isReleased;

    PinnedCheckpoint(CaptureRequest request, FileSet files) {
      this.request = request;
      this.files = files;
      RepositoryInfo repository = request.job().repository();
      transfer = limits.createTransfer(repository, repository.getSnapshotBytesPerSecond());
      copier = transfer.copier;
      baseSnapshots =
          checkpointsByCaptureId.values().stream()
              .filter(other -> other.request.job().id().equals(request.job().id()))
              .map(other -> other.baseSnapshots)
              .findFirst()
              .orElseGet(BaseSnapshots::new);
    }

    CompletableFuture<List<StoredFile>> ensureUploadStarted() {
      if (upload == null) {
        JobReference job = request.job();
        upload =
            context
                .callRepository(
                    job.repository(),
                    repository ->
                        new CheckpointUpload(
                            repository,
                            job.id(),
                            request.indexName(),
                            files.directory(),
                            engineFactory,
                            copier,
                            baseSnapshots))
                .thenCompose(this::storeFiles)
                .whenComplete((_, _) -> release());
      }
      return upload;
    }

    private CompletableFuture<List<StoredFile>> storeFiles(CheckpointUpload uploader) {
      return transfer.copyFiles(
          files.fileNames(),
          (fileName, stallDetector) -> {
            StoredFile file = uploader.storeFile(fileName, stallDetector);
            storedBytes.addAndGet(file.sizeBytes());
            return file;
          });
    }

    ShardProgress getProgress() {
      return upload != null && upload.state() == Future.State.SUCCESS
          ? ShardProgress.ofStoredFiles(request.indexName(), request.job().id(), upload.resultNow())
          : new ShardProgress(
              request.indexName(),
              false,
              files.fileNames().size(),
              totalBytes.get(),
              copier.getCopiedFileCount(),
              copier.getCopiedBytes());
    }

    void release() {
      if (!isReleased) {
        isReleased = true;
        copier.cancel();
        files.releaseAction().run();
      }
    }
  }
}
