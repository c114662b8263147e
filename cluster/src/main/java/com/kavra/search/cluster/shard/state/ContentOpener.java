package com.kavra.search.cluster.shard.state;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.engine.EngineFactory;
import com.kavra.search.engine.PreparedImport;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.io.DamagedFileException;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.replication.CorruptCheckpointException;
import com.kavra.search.replication.files.InsufficientSpaceException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens a replica's engine on a checkpoint, and distinguishes damage from other failures. Every
 * method blocks.
 */
final class ContentOpener {
  /** Everything that installing a checkpoint replaces. */
  record Content(
      ShardMetadata metadata,
      ShardEngine engine,
      Path engineDirectory,
      WriteApplier writeApplier,
      CommandApplier commandApplier) {}

  private final ShardDirectory directory;
  private final EngineFactory engineFactory;
  private final Executor writerExecutor;
  private final Runnable republishAction;
  private final Function<ExportId, @Nullable PreparedImport> importSource;
  private int lastEngineNumber;

  ContentOpener(
      ShardDirectory directory,
      EngineFactory engineFactory,
      Executor writerExecutor,
      Runnable republishAction,
      Function<ExportId, @Nullable PreparedImport> importSource) {
    this.directory = directory;
    this.engineFactory = engineFactory;
    this.writerExecutor = writerExecutor;
    this.republishAction = republishAction;
    this.importSource = importSource;
  }

  CheckpointState readCheckpointState(Path checkpoint) {
    try {
      return CheckpointState.decode(engineFactory.readCheckpointState(checkpoint));
    } catch (IOException e) {
      throw new CorruptCheckpointException(checkpoint, e);
    }
  }

  void verifyFiles(Path checkpoint, List<String> fileNames) {
    try {
      for (String fileName : fileNames) {
        engineFactory.verifyCheckpointFile(checkpoint, fileName);
      }
    } catch (IOException e) {
      throw new CorruptCheckpointException(checkpoint, e);
    }
  }

  /**
   * If the heap cannot hold both contents, the replica is replaced, which frees the old one first.
   */
  Content openPeerContent(Path download, ShardMetadata metadata, ShardEngine replacedEngine) {
    try {
      return openContent(download, metadata, replacedEngine);
    } catch (KavraException e) {
      throw e.getType() == ErrorType.TOO_LARGE ? new InsufficientSpaceException(e) : e;
    }
  }

  /** Runs on the file executor, never twice at once. */
  Content openContent(
      @Nullable Path checkpoint, ShardMetadata metadata, @Nullable ShardEngine replacedEngine) {
    Path engineDirectory =
        directory.getEnginesDirectory().resolve(Integer.toString(++lastEngineNumber));
    try {
      IndexSchema schema = metadata.getSchema();
      ShardEngine engine =
          replacedEngine == null
              ? engineFactory.open(
                  engineDirectory, checkpoint, schema, writerExecutor, republishAction)
              : engineFactory.openCopy(
                  engineDirectory,
                  requireNonNull(checkpoint),
                  schema,
                  writerExecutor,
                  republishAction,
                  replacedEngine);
      return new Content(
          metadata,
          engine,
          engineDirectory,
          new WriteApplier(metadata, engine),
          new CommandApplier(metadata, engine, directory, importSource));
    } catch (IOException e) {
      if (checkpoint != null) {
        if (!isSystemError(e)) {
          throw new CorruptCheckpointException(checkpoint, e);
        }
        verifyFiles(checkpoint, ShardDirectory.listNames(checkpoint));
      }
      throw new UncheckedIOException(e);
    } catch (DamagedFileException e) {
      throw new CorruptCheckpointException(requireNonNull(checkpoint), e);
    }
  }

  /**
   * Returns whether the operating system refused a call, as a full disk does despite intact files.
   */
  private static boolean isSystemError(IOException failure) {
    return failure.getClass() == IOException.class
        || (failure instanceof FileSystemException && !(failure instanceof NoSuchFileException));
  }
}
