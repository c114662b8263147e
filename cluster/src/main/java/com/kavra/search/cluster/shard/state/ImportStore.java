package com.kavra.search.cluster.shard.state;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.PartitionTable;
import com.kavra.search.engine.PreparedImport;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.KavraException;
import com.kavra.search.replication.files.DurableFiles;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The exports that this replica has downloaded, loaded into the engine so that applying {@code
 * Import} needs no file I/O.
 *
 * <p>A complete download stays on disk until a durable checkpoint has decided its move. Until then
 * the log may yet name it, or be replayed, and at least a majority of the replicas must be able to
 * apply that record. Confined to the writer thread once it is opened.
 */
public final class ImportStore {
  /** A complete download could not be loaded, and was deleted. */
  public static final class DamagedExportException extends RuntimeException {
    DamagedExportException(ExportId export, Throwable cause) {
      super("export " + export + " is damaged: " + cause, cause);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ImportStore.class);

  private final Path directory;
  private final Executor writerExecutor;
  private final Executor fileExecutor;
  private final Set<ExportId> completeExports = new LinkedHashSet<>();
  private final Set<ExportId> partialExports = new LinkedHashSet<>();
  private final Map<ExportId, PreparedImport> preparedImports = new LinkedHashMap<>();
  private ShardEngine engine;

  /** Lists {@code directory}. Blocks. */
  ImportStore(Path directory, ShardEngine engine, Executor writerExecutor, Executor fileExecutor) {
    this.directory = directory;
    this.engine = engine;
    this.writerExecutor = writerExecutor;
    this.fileExecutor = fileExecutor;
    // The process may have ended between a download's rename and its sync.
    ShardDirectory.syncDirectory(directory);
    for (String name : ShardDirectory.listNames(directory)) {
      (ShardDirectory.isPartial(name) ? partialExports : completeExports)
          .add(ExportId.parse(ShardDirectory.removePartialSuffix(name)));
    }
  }

  /** Returns whether this replica could apply an {@code Import} of {@code export} now. */
  public boolean isPrepared(ExportId export) {
    return preparedImports.containsKey(export);
  }

  /**
   * Downloads {@code export} unless that is done, and loads it. Completes on the writer thread.
   *
   * @param downloader fills the given directory durably, resuming from what it holds
   */
  public CompletableFuture<Void> stageExport(
      ExportId export, Function<Path, CompletableFuture<Void>> downloader) {
    if (completeExports.contains(export)) {
      return prepareExport(export);
    }
    partialExports.add(export);
    return downloader
        .apply(getPartialPath(export))
        .thenRunAsync(
            () -> {
              // An earlier attempt leaves the directory behind if the sync of its rename failed.
              DurableFiles.deleteRecursivelyUnchecked(getPath(export));
              ShardDirectory.renameDurably(getPartialPath(export), getPath(export));
            },
            fileExecutor)
        .thenComposeAsync(
            _ -> {
              partialExports.remove(export);
              completeExports.add(export);
              return prepareExport(export);
            },
            writerExecutor);
  }

  /** Deletes an incomplete download, which must not be running. */
  public void deletePartialExport(ExportId export) {
    if (partialExports.remove(export)) {
      ShardDirectory.deleteInBackground(getPartialPath(export), fileExecutor);
    }
  }

  @Nullable PreparedImport takePreparedImport(ExportId export) {
    return preparedImports.remove(export);
  }

  /**
   * Loads every complete download into {@code newEngine}. Completes on the writer thread and never
   * fails.
   */
  CompletableFuture<Void> prepareAll(ShardEngine newEngine) {
    discardPreparedImports(_ -> true);
    engine = newEngine;
    CompletableFuture<?>[] preparations =
        List.copyOf(completeExports).stream()
            .map(this::prepareExport)
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(preparations)
        .exceptionally(
            failure -> {
              LOG.warn("Cannot load a downloaded partition in {}", directory, failure);
              return null;
            });
  }

  /** Frees the loaded exports that {@code filter} accepts. Their files stay. */
  void discardPreparedImports(Predicate<ExportId> filter) {
    for (ExportId export : List.copyOf(preparedImports.keySet())) {
      if (filter.test(export)) {
        requireNonNull(preparedImports.remove(export)).discard();
      }
    }
  }

  /** Deletes the downloads whose move is decided in {@code durableTable}, that of a checkpoint. */
  void deleteDecidedExports(PartitionTable durableTable) {
    for (ExportId export : List.copyOf(completeExports)) {
      if (durableTable.hasSeenEpoch(export.move())) {
        deleteCompleteExport(export);
      }
    }
    List.copyOf(partialExports).stream()
        .filter(export -> durableTable.hasSeenEpoch(export.move()))
        .forEach(this::deletePartialExport);
  }

  private CompletableFuture<Void> prepareExport(ExportId export) {
    ShardEngine preparingEngine = engine;
    return preparingEngine
        .prepareImport(getPath(export))
        .handleAsync(
            (prepared, failure) -> {
              boolean isCurrent =
                  preparingEngine.equals(engine) && completeExports.contains(export);
              if (failure != null) {
                Throwable cause = KavraException.unwrap(failure);
                if (isCurrent && cause instanceof UncheckedIOException) {
                  deleteCompleteExport(export);
                  throw new DamagedExportException(export, cause);
                }
                throw new CompletionException(cause);
              }
              if (!isCurrent || preparedImports.putIfAbsent(export, prepared) != null) {
                prepared.discard();
              }
              return prepared;
            },
            writerExecutor)
        .thenAccept(_ -> {});
  }

  private void deleteCompleteExport(ExportId export) {
    discardPreparedImports(export::equals);
    completeExports.remove(export);
    ShardDirectory.deleteInBackground(getPath(export), fileExecutor);
  }

  /** Returns the directory of a complete download. */
  public Path getPath(ExportId export) {
    return directory.resolve(export.toString());
  }

  private Path getPartialPath(ExportId export) {
    return ShardDirectory.toPartial(getPath(export));
  }
}
