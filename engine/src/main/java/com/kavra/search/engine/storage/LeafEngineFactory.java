package com.kavra.search.engine.storage;

import com.kavra.search.engine.EngineFactory;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.column.UndoLog;
import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.storage.checkpoint.CheckpointReader;
import com.kavra.search.engine.storage.checkpoint.CheckpointReader.LoadedContent;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.engine.storage.state.MergeBudget;
import com.kavra.search.engine.storage.state.TokenPipeline;
import com.kavra.search.model.mapping.IndexSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.NIOFSDirectory;
import org.jspecify.annotations.Nullable;

/** Opens a node's engines, which share its executors and its buffer limit. Thread-safe. */
public final class LeafEngineFactory implements EngineFactory {
  private final Executor helperExecutor;
  private final Executor indexingExecutor;
  private final Executor backgroundExecutor;
  private final Supplier<Runnable> mergePacers;
  private final EngineSettings settings;
  private final MergeBudget mergeBudget = new MergeBudget(Runtime.getRuntime().maxMemory() / 3);
  private final AtomicLong backlogBytes = new AtomicLong();

  /**
   * Creates a factory.
   *
   * @param helperExecutor helps writers with large log entries, so its threads need their priority.
   *     It gets a few tasks at a time from each engine, and may run them late or inline.
   * @param indexingExecutor runs flushes and merges. Holding its tasks back pauses indexing.
   * @param backgroundExecutor runs checkpoints, exports, imports and file deletion
   * @param mergePacers creates an action that a merge runs between its steps, and that may sleep
   */
  public LeafEngineFactory(
      Executor helperExecutor,
      Executor indexingExecutor,
      Executor backgroundExecutor,
      Supplier<Runnable> mergePacers,
      EngineSettings settings) {
    this.helperExecutor = helperExecutor;
    this.indexingExecutor = indexingExecutor;
    this.backgroundExecutor = backgroundExecutor;
    this.mergePacers = mergePacers;
    this.settings = settings;
  }

  /** Creates a factory whose merges never sleep. */
  public LeafEngineFactory(
      Executor helperExecutor,
      Executor indexingExecutor,
      Executor backgroundExecutor,
      EngineSettings settings) {
    this(helperExecutor, indexingExecutor, backgroundExecutor, () -> () -> {}, settings);
  }

  @Override
  public byte[] readCheckpointState(Path checkpointDirectory) throws IOException {
    return CheckpointReader.readManifest(checkpointDirectory).state();
  }

  @Override
  public Map<String, String> readCheckpointFileIds(Path checkpointDirectory) throws IOException {
    return CheckpointReader.readFileIds(checkpointDirectory);
  }

  @Override
  public void verifyCheckpointFile(Path checkpointDirectory, String fileName) throws IOException {
    try (Directory directory = new NIOFSDirectory(checkpointDirectory)) {
      FileFormat.verifyChecksum(directory, fileName);
    }
  }

  /** {@code writerExecutor} must queue a task, not run it inside the call that submits it. */
  @Override
  public ShardEngine open(
      Path workingDirectory,
      @Nullable Path checkpointDirectory,
      IndexSchema schema,
      Executor writerExecutor,
      Runnable layoutListener)
      throws IOException {
    EngineContext context =
        new EngineContext(
            settings,
            new WorkingDirectory(workingDirectory),
            new UndoLog(),
            new TokenPipeline(helperExecutor),
            writerExecutor,
            helperExecutor,
            indexingExecutor,
            backgroundExecutor,
            mergePacers,
            mergeBudget,
            new AtomicBoolean());
    LoadedContent content =
        checkpointDirectory == null
            ? new LoadedContent(List.of(), List.of(), 0)
            : CheckpointReader.load(context, checkpointDirectory);
    return new LeafShardEngine(context, content, schema, backlogBytes, layoutListener);
  }
}
