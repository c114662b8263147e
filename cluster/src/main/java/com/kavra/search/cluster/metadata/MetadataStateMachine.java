package com.kavra.search.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.kavra.search.cluster.shard.state.ShardDirectory;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapUpdate;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.CorruptCheckpointException;
import com.kavra.search.replication.GroupStatus;
import com.kavra.search.replication.StateMachine;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.files.FileSet;
import com.kavra.search.scheduler.SerialExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The metadata group's state: the cluster map. A command is a {@link MapUpdate}, which applies only
 * to the version that it was planned against, so a repeated or overtaken update changes nothing.
 *
 * <p>Confined to the control executor.
 */
final class MetadataStateMachine implements StateMachine<Boolean> {
  private static final String CHECKPOINT_FILE_NAME = "checkpoint";
  private static final Codec<Checkpoint> CHECKPOINT_CODEC = Codec.ofRecord(Checkpoint.class);

  private final Path directory;
  private final LocalClusterMap localMap;
  private final SerialExecutor executor;
  private final Executor fileExecutor;
  private final Consumer<GroupStatus> statusListener;
  private final List<MapUpdate> unpublishedUpdates = new ArrayList<>();
  private ClusterMap map = ClusterMap.EMPTY;
  private UpdateFragments fragments = new UpdateFragments(List.of());
  private long pinCount;

  record Checkpoint(
      MapUpdate map,
      byte[] groupState,
      // Stored format versions 1 and 2 lack it.
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<UpdateFragments.Fragment> fragments) {}

  MetadataStateMachine(
      Path directory,
      LocalClusterMap localMap,
      SerialExecutor executor,
      Executor fileExecutor,
      Consumer<GroupStatus> statusListener) {
    this.directory = directory;
    this.localMap = localMap;
    this.executor = executor;
    this.fileExecutor = fileExecutor;
    this.statusListener = statusListener;
  }

  /** Loads the stored checkpoint, and returns the group's state in it if there is one. */
  CompletableFuture<Optional<byte[]>> recoverState() {
    return CompletableFuture.supplyAsync(this::readStoredCheckpoint, fileExecutor)
        .thenApplyAsync(checkpoint -> checkpoint.map(this::restoreCheckpoint), executor);
  }

  long getMapVersion() {
    return map.getVersion();
  }

  @Override
  public Boolean apply(long index, byte[] command) {
    MapUpdate update = fragments.decodeEntry(command);
    if (update == null) {
      return false;
    }
    boolean isNewerWholeMap = update.baseVersion() == 0 && update.version() > map.getVersion();
    if (update.baseVersion() != map.getVersion() && !isNewerWholeMap) {
      return false;
    }
    map = map.apply(update);
    unpublishedUpdates.add(update);
    return true;
  }

  /** Space is freed or added by changes of the map. */
  @Override
  public boolean needsDiskReserve(byte[] command) {
    return false;
  }

  @Override
  public void publish(long appliedIndex) {
    List<MapUpdate> updates = List.copyOf(unpublishedUpdates);
    unpublishedUpdates.clear();
    localMap.applyUpdates(updates);
  }

  @Override
  public void onStatusChanged(GroupStatus status) {
    statusListener.accept(status);
  }

  @Override
  public CompletableFuture<Void> writeCheckpoint(byte[] groupState) {
    Checkpoint checkpoint =
        new Checkpoint(map.toUpdate(), groupState, fragments.getAppliedFragments());
    return CompletableFuture.runAsync(
        () -> getCheckpointFile(directory).replace(checkpoint), fileExecutor);
  }

  /** Pins by hard link, since the next checkpoint replaces the file and never writes into it. */
  @Override
  public FileSet pinCheckpoint() {
    Path pinDirectory = getPinsDirectory().resolve(Long.toString(pinCount++));
    try {
      Files.createDirectories(pinDirectory);
      Files.createLink(getCheckpointFile(pinDirectory).path(), getCheckpointFile(directory).path());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new FileSet(
        pinDirectory,
        List.of(CHECKPOINT_FILE_NAME),
        () -> ShardDirectory.deleteInBackground(pinDirectory, fileExecutor));
  }

  @Override
  public CompletableFuture<byte[]> installCheckpoint(Path sourceDirectory) {
    return CompletableFuture.supplyAsync(
            () -> {
              Checkpoint checkpoint = readCheckpoint(sourceDirectory);
              getCheckpointFile(directory).replace(checkpoint);
              return checkpoint;
            },
            fileExecutor)
        .thenApplyAsync(this::restoreCheckpoint, executor);
  }

  @Override
  public CompletableFuture<Void> verifyCheckpoint(FileSet files) {
    return CompletableFuture.runAsync(() -> readCheckpoint(files.directory()), fileExecutor);
  }

  private Optional<Checkpoint> readStoredCheckpoint() {
    DurableFiles.deleteRecursivelyUnchecked(getPinsDirectory());
    return DurableFiles.existsUnchecked(getCheckpointFile(directory).path())
        ? Optional.of(readCheckpoint(directory))
        : Optional.empty();
  }

  private static Checkpoint readCheckpoint(Path parent) {
    try {
      return getCheckpointFile(parent).read();
    } catch (CorruptStateException | UncheckedIOException e) {
      throw new CorruptCheckpointException(parent, e);
    }
  }

  private byte[] restoreCheckpoint(Checkpoint checkpoint) {
    map = ClusterMap.EMPTY.apply(checkpoint.map());
    fragments = new UpdateFragments(checkpoint.fragments());
    unpublishedUpdates.add(checkpoint.map());
    return checkpoint.groupState();
  }

  private Path getPinsDirectory() {
    return directory.resolve("pins");
  }

  private static StateFile<Checkpoint> getCheckpointFile(Path parent) {
    return new StateFile<>(parent.resolve(CHECKPOINT_FILE_NAME), CHECKPOINT_CODEC);
  }
}
