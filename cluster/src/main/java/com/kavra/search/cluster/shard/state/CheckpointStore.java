package com.kavra.search.cluster.shard.state;

import static java.util.Objects.requireNonNull;

import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.files.FileSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint directories of one replica. A checkpoint counts from the moment that it is renamed
 * to its number, and is deleted when it is neither the newest nor pinned by a copy.
 *
 * <p>Confined to the writer thread once it is opened.
 */
final class CheckpointStore {
  private final Path directory;
  private final Executor writerExecutor;
  private final Executor fileExecutor;

  /** Complete directories whose rename may not be durable. Only a newer checkpoint frees them. */
  private final List<Path> unconfirmedPaths = new ArrayList<>();

  private long lastNumber;
  private @Nullable Checkpoint newest;

  private final class Checkpoint {
    final Path path;
    final List<String> fileNames;
    int referenceCount = 1;

    Checkpoint(Path path) {
      this.path = path;
      this.fileNames = ShardDirectory.listNames(path);
    }

    void release() {
      if (--referenceCount == 0) {
        ShardDirectory.deleteInBackground(path, fileExecutor);
      }
    }
  }

  /** Finds the newest checkpoint in {@code directory} and deletes the others. Blocks. */
  CheckpointStore(Path directory, Executor writerExecutor, Executor fileExecutor) {
    this.directory = directory;
    this.writerExecutor = writerExecutor;
    this.fileExecutor = fileExecutor;
    // The process may have ended between the newest checkpoint's rename and its sync.
    ShardDirectory.syncDirectory(directory);
    List<String> names = ShardDirectory.listNumberedNames(directory);
    lastNumber =
        names.stream()
            .filter(name -> !ShardDirectory.isPartial(name))
            .mapToLong(Long::parseLong)
            .max()
            .orElse(0);
    for (String name : names) {
      if (name.equals(Long.toString(lastNumber))) {
        newest = new Checkpoint(directory.resolve(name));
      } else {
        DurableFiles.deleteRecursivelyUnchecked(directory.resolve(name));
      }
    }
  }

  @Nullable Path findNewestDirectory() {
    return newest == null ? null : newest.path;
  }

  /**
   * Adds a checkpoint. Completes on the writer thread once recovery would use it.
   *
   * @param writer is called at once, and creates the given directory with durable files
   */
  CompletableFuture<Void> addCheckpoint(Function<Path, CompletableFuture<Void>> writer) {
    Path path = directory.resolve(Long.toString(++lastNumber));
    Path partial = ShardDirectory.toPartial(path);
    return writer
        .apply(partial)
        .thenApplyAsync(
            _ -> {
              ShardDirectory.renameDurably(partial, path);
              return new Checkpoint(path);
            },
            fileExecutor)
        .thenAcceptAsync(this::replaceNewest, writerExecutor)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                ShardDirectory.deleteInBackground(partial, fileExecutor);
                unconfirmedPaths.add(path);
              }
            },
            writerExecutor);
  }

  FileSet pinNewest() {
    Checkpoint pinned = requireNonNull(newest, "the replica has no checkpoint");
    pinned.referenceCount++;
    return new FileSet(
        pinned.path, pinned.fileNames, () -> writerExecutor.execute(pinned::release));
  }

  private void replaceNewest(Checkpoint checkpoint) {
    if (newest != null) {
      newest.release();
    }
    newest = checkpoint;
    unconfirmedPaths.forEach(path -> ShardDirectory.deleteInBackground(path, fileExecutor));
    unconfirmedPaths.clear();
  }
}
