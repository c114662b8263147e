package com.kavra.search.cluster.shard.state;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableList;
import com.kavra.search.cluster.shard.legacy.ReplayPolicy;
import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.PartitionTable;
import com.kavra.search.cluster.shard.protocol.EmptiedShard;
import com.kavra.search.cluster.shard.protocol.EntryResult;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.state.ContentOpener.Content;
import com.kavra.search.engine.EngineFactory;
import com.kavra.search.engine.PreparedImport;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.CheckpointRequiredException;
import com.kavra.search.replication.CorruptCheckpointException;
import com.kavra.search.replication.GroupStatus;
import com.kavra.search.replication.StateMachine;
import com.kavra.search.replication.StoredCommands;
import com.kavra.search.replication.files.FileSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies a shard's log to its engine and metadata, publishes snapshots, and recovers from
 * checkpoints. Confined to the writer thread, except for {@link #acquireSnapshot} and {@link
 * #getEngine}.
 */
public final class ShardStateMachine implements StateMachine<EntryResult> {
  private final Executor writerExecutor;
  private final Executor fileExecutor;
  private final ReplayPolicy replayPolicy;
  private final ContentOpener contentOpener;
  private final CheckpointStore checkpoints;
  private final ImportStore imports;
  private final SourcePrefetcher prefetcher;

  private final byte @Nullable [] recoveredGroupState;
  private final List<Listener> listeners = new ArrayList<>();
  private volatile Content content;
  private volatile @Nullable ShardSnapshot snapshot;
  private Runnable publishAction = () -> {};
  private final List<Runnable> tickActions = new ArrayList<>();
  private long publishedIndex;
  private boolean hasAppliedWithoutFiles;
  private long lastIndexOfPeers = Long.MAX_VALUE;
  private boolean isControlStateChanged;
  private CompletableFuture<?> pendingCheckpoint = completedFuture(true);

  /** Observes a replica on its writer thread. */
  public interface Listener {
    /**
     * A command was applied, a checkpoint was installed, the group's status has changed, or the
     * replica has closed.
     */
    void onControlStateChanged();
  }

  private ShardStateMachine(
      ShardDirectory directory,
      StoredCommands storedCommands,
      EngineFactory engineFactory,
      Executor writerExecutor,
      Executor fileExecutor,
      boolean recoversCheckpoint) {
    this.writerExecutor = writerExecutor;
    this.fileExecutor = fileExecutor;
    prefetcher = new SourcePrefetcher(fileExecutor, this::acquireSnapshot);
    directory.prepareForOpen();
    replayPolicy = new ReplayPolicy(directory.root(), storedCommands);
    contentOpener =
        new ContentOpener(
            directory,
            engineFactory,
            writerExecutor,
            this::republishSnapshot,
            this::takePreparedImport);
    checkpoints =
        new CheckpointStore(directory.getCheckpointsDirectory(), writerExecutor, fileExecutor);
    Path checkpoint = recoversCheckpoint ? checkpoints.findNewestDirectory() : null;
    CheckpointState state =
        checkpoint == null
            ? new CheckpointState(null, new ShardMetadata())
            : contentOpener.readCheckpointState(checkpoint);
    recoveredGroupState = state.groupState();
    content = contentOpener.openContent(checkpoint, state.metadata(), /* replacedEngine= */ null);
    imports =
        new ImportStore(
            directory.getImportsDirectory(),
            engineFactory,
            content.engine(),
            writerExecutor,
            fileExecutor);
  }

  /**
   * Recovers the newest checkpoint in {@code directory}, or starts empty. Completes on the writer
   * thread. Fails with {@link CorruptCheckpointException} if the checkpoint cannot be read.
   */
  public static CompletableFuture<ShardStateMachine> open(
      ShardDirectory directory,
      StoredCommands storedCommands,
      EngineFactory engineFactory,
      Executor writerExecutor,
      Executor fileExecutor) {
    return createInBackground(
            directory,
            storedCommands,
            engineFactory,
            writerExecutor,
            fileExecutor,
            /* recoversCheckpoint= */ true)
        .thenComposeAsync(
            machine -> machine.closeOnFailure(machine.reloadImports()).thenApply(_ -> machine),
            writerExecutor);
  }

  /** Starts empty, so that {@link #installCheckpoint} can replace a damaged checkpoint. */
  public static CompletableFuture<ShardStateMachine> openForRestore(
      ShardDirectory directory,
      StoredCommands storedCommands,
      EngineFactory engineFactory,
      Executor writerExecutor,
      Executor fileExecutor) {
    return createInBackground(
        directory,
        storedCommands,
        engineFactory,
        writerExecutor,
        fileExecutor,
        /* recoversCheckpoint= */ false);
  }

  private static CompletableFuture<ShardStateMachine> createInBackground(
      ShardDirectory directory,
      StoredCommands storedCommands,
      EngineFactory engineFactory,
      Executor writerExecutor,
      Executor fileExecutor,
      boolean recoversCheckpoint) {
    return CompletableFuture.supplyAsync(
        () ->
            new ShardStateMachine(
                directory,
                storedCommands,
                engineFactory,
                writerExecutor,
                fileExecutor,
                recoversCheckpoint),
        fileExecutor);
  }

  /** Returns the group's part of the checkpoint that was recovered, or null if there was none. */
  public byte @Nullable [] getRecoveredGroupState() {
    return recoveredGroupState;
  }

  public ShardMetadata getMetadata() {
    return content.metadata();
  }

  public ShardEngine getEngine() {
    return content.engine();
  }

  /**
   * Returns the value of {@link ShardCommand.Activate#emptiedShards} for a fenced partition of this
   * shard, {@code shardId}.
   */
  public List<EmptiedShard> listEmptiedShardsForActivation(ShardId shardId) {
    ShardMetadata metadata = getMetadata();
    if (!metadata.getFeatureVersion().isAtLeast(FeatureVersion.V4)
        || metadata.getPartitions().getOwnedCount() > 0) {
      return List.of();
    }
    return ImmutableList.<EmptiedShard>builder()
        .addAll(metadata.getEmptiedShards())
        .add(new EmptiedShard(shardId, getEngine().getTextChangeCount()))
        .build();
  }

  /** Callable on any thread. */
  public ComparisonApplier getComparisons() {
    return content.commandApplier().getComparisonApplier();
  }

  public ImportStore getImports() {
    return imports;
  }

  /**
   * Says that no checkpoint after {@code logIndex} can be copied, because the replicas that had one
   * are lost. A later entry whose files this replica lacks is then applied without them.
   */
  public void setLastIndexOfPeers(long logIndex) {
    lastIndexOfPeers = logIndex;
  }

  public boolean hasAppliedWithoutFiles() {
    return hasAppliedWithoutFiles;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /** Sets an action that runs after each snapshot is published. It must be quick. */
  public void setPublishAction(Runnable action) {
    publishAction = action;
  }

  /** Adds an action that runs about once a second. */
  public void addTickAction(Runnable action) {
    tickActions.add(action);
  }

  /** Returns the newest snapshot with a reference, or null before the first and after closing. */
  public @Nullable ShardSnapshot acquireSnapshot() {
    ShardSnapshot current = snapshot;
    while (current != null && !current.engine().tryRetain()) {
      current = snapshot;
    }
    return current;
  }

  @Override
  public boolean prepareReplay(Iterator<byte[]> commands) {
    return replayPolicy.prepareReplay(commands);
  }

  @Override
  public boolean tryWaiveCheckpoint() {
    return replayPolicy.tryWaiveLimit();
  }

  @Override
  public void prefetchCommands(Supplier<List<byte[]>> commands) {
    if (getEngine().hasUncachedSources()) {
      prefetcher.prefetchCommands(commands);
    }
  }

  @Override
  public EntryResult apply(long index, byte[] command) {
    ShardEntry decoded = ShardEntry.decode(command);
    if (!replayPolicy.allowsEntry(index, decoded.version())) {
      if (index <= lastIndexOfPeers) {
        throw new CheckpointRequiredException(
            "the entry has version %d, and this replica did not receive it from that release"
                .formatted(decoded.version().getNumber()));
      }
      hasAppliedWithoutFiles = true;
    }
    return switch (replayPolicy.prepareEntry(decoded)) {
      case ShardEntry.Writes writes -> content.writeApplier().applyEntry(index, writes);
      case ShardEntry.Command entry -> {
        isControlStateChanged = true;
        int incompleteCount = getMetadata().getMovesWithoutFiles().size();
        try {
          EntryResult result =
              content.commandApplier().applyCommand(index, entry.command(), entry.version());
          hasAppliedWithoutFiles |= getMetadata().getMovesWithoutFiles().size() > incompleteCount;
          yield result;
        } catch (CheckpointRequiredException e) {
          if (index <= lastIndexOfPeers) {
            throw e;
          }
          hasAppliedWithoutFiles = true;
          yield content.commandApplier().applyWithoutFiles(entry.command());
        }
      }
    };
  }

  @Override
  public void publish(long appliedIndex) {
    publishedIndex = appliedIndex;
    ShardMetadata metadata = getMetadata();
    replaceSnapshot(
        new ShardSnapshot(
            appliedIndex,
            metadata.getSchema(),
            metadata.getServingState(),
            metadata.getPartitions(),
            metadata.getEmptiedShards(),
            getEngine().createSnapshot()));
    getEngine().setOutgoingGroups(metadata.getOutgoingGroups());
    getEngine()
        .setHasHiddenPartitions(
            metadata.getPartitions().getStoredCount() > metadata.getPartitions().getOwnedCount());
    getEngine().setMetadataBytes(metadata.getSessionBytes() + metadata.computeMoveBytes());
    getEngine().setSuspended(metadata.getServingState().isSuspended());
    publishAction.run();
    if (isControlStateChanged) {
      isControlStateChanged = false;
      imports.discardPreparedImports(
          export -> metadata.getPartitions().hasSeenEpoch(export.move()));
      notifyListeners();
    }
  }

  @Override
  public void onStatusChanged(GroupStatus status) {
    notifyListeners();
  }

  @Override
  public CompletableFuture<Void> writeCheckpoint(byte[] groupState) {
    PartitionTable partitions = getMetadata().getPartitions();
    byte[] state = new CheckpointState(groupState, getMetadata()).encode();
    CompletableFuture<Void> result =
        checkpoints
            .addCheckpoint(path -> getEngine().writeCheckpoint(path, state))
            .thenRunAsync(() -> imports.deleteDecidedExports(partitions), writerExecutor);
    pendingCheckpoint = result;
    return result;
  }

  @Override
  public void onTick(long nowNanos) {
    getEngine().runPeriodicChecks(nowNanos);
    tickActions.forEach(Runnable::run);
  }

  @Override
  public FeatureVersion decodeCommandVersion(byte[] command) {
    return ShardEntry.decodeVersion(command);
  }

  /** Before its first finalization, a shard keeps the evidence that {@link ReplayPolicy} needs. */
  @Override
  public FeatureVersion getMinRetainedVersion() {
    FeatureVersion version = getMetadata().getFeatureVersion();
    return version == FeatureVersion.IMPLICIT ? FeatureVersion.V1 : version;
  }

  @Override
  public boolean retainsObsoleteFiles() {
    return getEngine().retainsObsoleteFiles();
  }

  @Override
  public boolean isCheckpointCostly() {
    return getEngine().isCheckpointCostly();
  }

  @Override
  public boolean isBulkLoading() {
    return getEngine().isBulkLoading();
  }

  @Override
  public FileSet pinCheckpoint() {
    return checkpoints.pinNewest();
  }

  /** Returns the metadata that a pinned checkpoint holds. Blocks; callable on any thread. */
  public ShardMetadata readCheckpointMetadata(FileSet files) {
    return contentOpener.readCheckpointState(files.directory()).metadata();
  }

  @Override
  public CompletableFuture<Void> verifyCheckpoint(FileSet files) {
    return CompletableFuture.runAsync(
        () -> contentOpener.verifyFiles(files.directory(), files.fileNames()), fileExecutor);
  }

  /** Opens the peer's checkpoint before adopting it, so that a damaged one replaces nothing. */
  @Override
  public CompletableFuture<byte[]> installCheckpoint(Path download) {
    CompletableFuture<byte[]> result =
        CompletableFuture.supplyAsync(
                () -> {
                  CheckpointState state = contentOpener.readCheckpointState(download);
                  getComparisons().checkReplaceable(state.metadata().getComparisonState());
                  return state;
                },
                fileExecutor)
            .thenCompose(
                state ->
                    CompletableFuture.supplyAsync(
                            () ->
                                contentOpener.openPeerContent(
                                    download, state.metadata(), getEngine()),
                            fileExecutor)
                        .thenComposeAsync(
                            newContent -> adoptCheckpoint(download, newContent), writerExecutor)
                        .thenApply(_ -> requireNonNull(state.groupState())));
    pendingCheckpoint = result;
    return result;
  }

  @Override
  public boolean needsFiles(byte[] command) {
    return findExport(command).isPresent();
  }

  @Override
  public boolean hasFiles(byte[] command) {
    return findExport(command).map(imports::getPath).filter(Files::isDirectory).isPresent();
  }

  /** Returns the export whose files {@code command} attaches. */
  public static Optional<ExportId> findExport(byte[] command) {
    if (!(ShardEntry.decode(command) instanceof ShardEntry.Command entry)) {
      return Optional.empty();
    }
    return switch (entry.command()) {
      case ShardCommand.Import request -> Optional.of(request.export());
      case ShardCommand.Restore request -> Optional.of(request.export());
      default -> Optional.empty();
    };
  }

  @Override
  public boolean needsDiskReserve(byte[] command) {
    return ShardEntry.decode(command).addsData();
  }

  @Override
  public long getBacklogBytes() {
    long bufferBytes = getEngine().isBufferFull() ? getEngine().getStatistics().bufferBytes() : 0;
    return isBacklogStalled() ? Math.max(1, bufferBytes) : bufferBytes;
  }

  @Override
  public boolean isBacklogStalled() {
    return getEngine().isFlushStalled();
  }

  @Override
  public boolean isBacklogOverrun() {
    return getEngine().isBufferOverrun();
  }

  @Override
  public long getReachedMemoryLimitBytes() {
    return getEngine().getReachedColumnLimitBytes();
  }

  @Override
  public boolean isHardMemoryLimitReached() {
    return getEngine().isTombstoneLimitReached();
  }

  @Override
  public long getUnflushedBytes() {
    return getEngine().getNodeUnflushedBytes();
  }

  @Override
  public long getFreeHeapBytes() {
    return getEngine().getFreeHeapBytes();
  }

  @Override
  public boolean isMemoryOverrun() {
    return getEngine().isColumnLimitOverrun();
  }

  /** Closes the engine once no checkpoint is being written. Call after the group has closed. */
  public CompletableFuture<Void> close() {
    replaceSnapshot(null);
    return pendingCheckpoint.handleAsync(
        (_, _) -> {
          imports.discardPreparedImports(_ -> true);
          getEngine().close();
          return null;
        },
        writerExecutor);
  }

  /** Returns the outcome of {@code step}, after closing this state machine if that is a failure. */
  public <T> CompletableFuture<T> closeOnFailure(CompletableFuture<T> step) {
    return step.exceptionallyComposeAsync(
        failure -> close().thenCompose(_ -> CompletableFuture.failedFuture(failure)),
        writerExecutor);
  }

  private CompletableFuture<Void> adoptCheckpoint(Path download, Content newContent) {
    return checkpoints
        .addCheckpoint(
            path ->
                CompletableFuture.runAsync(
                    () -> {
                      replayPolicy.recordPeerCheckpoint();
                      getComparisons().recordPeerCheckpoint();
                      ShardDirectory.renameDurably(download, path);
                    },
                    fileExecutor))
        .whenCompleteAsync(
            (_, failure) -> {
              Content obsolete = failure == null ? content : newContent;
              if (failure == null) {
                content = newContent;
                isControlStateChanged = true;
              }
              obsolete.engine().close();
              ShardDirectory.deleteInBackground(obsolete.engineDirectory(), fileExecutor);
            },
            writerExecutor)
        .thenComposeAsync(_ -> reloadImports(), writerExecutor);
  }

  /** Called when the metadata equals that of the newest checkpoint. */
  private CompletableFuture<Void> reloadImports() {
    imports.deleteDecidedExports(getMetadata().getPartitions());
    return imports.prepareAll(getEngine());
  }

  private @Nullable PreparedImport takePreparedImport(ExportId export) {
    return imports.takePreparedImport(export);
  }

  /** Lets the engine free the leaves that a flush or merge has replaced. */
  private void republishSnapshot() {
    if (snapshot != null) {
      publish(publishedIndex);
    }
  }

  private void replaceSnapshot(@Nullable ShardSnapshot newSnapshot) {
    ShardSnapshot previous = snapshot;
    snapshot = newSnapshot;
    if (previous != null) {
      previous.release();
    }
  }

  /** Defers the calls, so that a listener may use the group without re-entering it. */
  public void notifyListeners() {
    listeners.forEach(listener -> writerExecutor.execute(listener::onControlStateChanged));
  }
}
