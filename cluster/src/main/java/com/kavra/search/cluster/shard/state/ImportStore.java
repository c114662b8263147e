package com.kavra.search.cluster.shard.state;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.PartitionTable;
import com.kavra.search.engine.EngineFactory;
import com.kavra.search.engine.PreparedImport;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.files.UnreadableLogException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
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
 * <p>A complete download stays on disk until a durable checkpoint has decided its move, or the log
 * has superseded it. Until then the log may yet name it, or be replayed, and at least a majority of
 * the replicas must be able to apply that record. Confined to the writer thread once it is opened.
 */
public final class ImportStore {
  /** A file of a complete download is missing or fails its checksum. */
  public static final class DamagedExportException extends RuntimeException {
    DamagedExportException(ExportId export, Throwable cause) {
      super("export " + export + " is damaged: " + cause, cause);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ImportStore.class);

  private final Path directory;
  private final EngineFactory engineFactory;
  private final Executor writerExecutor;
  private final Executor fileExecutor;
  private final Set<ExportId> completeExports = new LinkedHashSet<>();
  private final Set<ExportId> partialExports = new LinkedHashSet<>();
  private final Map<ExportId, PreparedImport> preparedImports = new LinkedHashMap<>();
  private ShardEngine engine;

  /** Lists {@code directory}. Blocks. */
  ImportStore(
      Path directory,
      EngineFactory engineFactory,
      ShardEngine engine,
      Executor writerExecutor,
      Executor fileExecutor) {
    this.directory = directory;
    this.engineFactory = engineFactory;
    this.engine = engine;
    this.writerExecutor = writerExecutor;
    this.fileExecutor = fileExecutor;
    // The process may have ended between a download's rename and its sync.
    ShardDirectory.syncDirectory(directory);
    for (String name : ShardDirectory.listNumberedNames(directory)) {
      (ShardDirectory.isPartial(name) ? partialExports : completeExports)
          .add(ExportId.parse(ShardDirectory.removePartialSuffix(name)));
    }
  }

  /** Returns whether this replica could apply an {@code Import} of {@code export} now. */
  public boolean isPrepared(ExportId export) {
    return preparedImports.containsKey(export);
  }

  public int countPreparedImports() {
    return preparedImports.size();
  }

  /**
   * Downloads {@code export} unless that is done, and loads it. Completes on the writer thread.
   *
   * @param downloader fills the given directory durably, resuming from what it holds
   */
  public CompletableFuture<Void> stageExport(
      ExportId export, Function<Path, CompletableFuture<Void>> downloader) {
    if (completeExports.contains(export)) {
      return prepareOrDeleteExport(export, engine::prepareImport);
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
              return prepareNewExport(export);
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
   * Loads every complete download into {@code newEngine}. Completes on the writer thread, and fails
   * if an intact one cannot be loaded. It deletes none: the source may have dropped the partition,
   * and a file that is unreadable now may be readable at the next start.
   */
  CompletableFuture<Void> prepareAll(ShardEngine newEngine) {
    discardPreparedImports(_ -> true);
    engine = newEngine;
    CompletableFuture<?>[] preparations =
        List.copyOf(completeExports).stream()
            .map(
                export ->
                    prepareExport(export, engine::prepareImport).exceptionally(this::ignoreDamage))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(preparations);
  }

  private @Nullable Void ignoreDamage(Throwable failure) {
    LOG.warn("Cannot load a downloaded partition in {}", directory, failure);
    if (!isDamage(failure)) {
      throw new CompletionException(KavraException.unwrap(failure));
    }

    return null;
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
    deleteExports(export -> durableTable.hasSeenEpoch(export.move()));
  }

  /** Deletes the downloads that {@code filter} accepts, which no log entry may attach any more. */
  public void deleteExports(Predicate<ExportId> filter) {
    List.copyOf(completeExports).stream().filter(filter).forEach(this::deleteCompleteExport);
    List.copyOf(partialExports).stream().filter(filter).forEach(this::deletePartialExport);
  }

  /**
   * Deletes a download that does not fit the heap, which the next start would otherwise have to
   * load.
   */
  private CompletableFuture<Void> prepareNewExport(ExportId export) {
    return prepareOrDeleteExport(export, engine::prepareNewImport)
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && KavraException.from(failure).getType() == ErrorType.TOO_LARGE
                  && !isPrepared(export)) {
                deleteCompleteExport(export);
              }
            });
  }

  /** Deletes damaged files, so that the next request downloads them again. */
  private CompletableFuture<Void> prepareOrDeleteExport(
      ExportId export, Function<Path, CompletableFuture<PreparedImport>> loader) {
    return prepareExport(export, loader)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && isDamage(failure)) {
                deleteCompleteExport(export);
              }
            });
  }

  private CompletableFuture<Void> prepareExport(
      ExportId export, Function<Path, CompletableFuture<PreparedImport>> loader) {
    ShardEngine preparingEngine = engine;
    return loader
        .apply(getPath(export))
        .exceptionallyComposeAsync(
            failure -> failedFuture(classifyFailure(export, KavraException.unwrap(failure))),
            fileExecutor)
        .handleAsync(
            (prepared, failure) -> {
              boolean isCurrent =
                  preparingEngine.equals(engine) && completeExports.contains(export);
              if (failure != null && isCurrent) {
                throw new CompletionException(KavraException.unwrap(failure));
              }
              if (failure == null
                  && (!isCurrent || preparedImports.putIfAbsent(export, prepared) != null)) {
                prepared.discard();
              }
              return prepared;
            },
            writerExecutor)
        .thenAccept(_ -> {});
  }

  /** Loading also writes, so a full disk fails it although the download is intact. Blocks. */
  private Throwable classifyFailure(ExportId export, Throwable cause) {
    try {
      for (String fileName : ShardDirectory.listNames(getPath(export))) {
        checkReadable(getPath(export).resolve(fileName));
        engineFactory.verifyCheckpointFile(getPath(export), fileName);
      }
    } catch (IOException e) {
      return new DamagedExportException(export, e);
    }
    return Throwables.getRootCause(cause) instanceof NoSuchFileException
        ? new DamagedExportException(export, cause)
        : cause;
  }

  /** A read error may be transient, so it fails the load, which is repeated, and is no damage. */
  private static void checkReadable(Path file) throws NoSuchFileException {
    try {
      Files.copy(file, OutputStream.nullOutputStream());
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException e) {
      throw new UncheckedIOException(new UnreadableLogException(file, e));
    }
  }

  private static boolean isDamage(Throwable failure) {
    return KavraException.unwrap(failure) instanceof DamagedExportException;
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
