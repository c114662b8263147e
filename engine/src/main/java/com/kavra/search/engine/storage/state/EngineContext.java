package com.kavra.search.engine.storage.state;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.column.UndoLog;
import com.kavra.search.engine.counts.LiveCounts;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.model.FeatureVersion;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * What the parts of one engine share.
 *
 * @param helperExecutor runs the helpers of the writer
 * @param indexingExecutor runs flushes and merges, and may be paused
 * @param backgroundExecutor runs checkpoints, exports and imports
 * @param closeExecutor frees unused leaves
 * @param mergePacers creates an action that a merge runs between its steps, and that may sleep
 * @param searchCounter the searches since the merge policy last took a sample
 */
public record EngineContext(
    EngineSettings settings,
    WorkingDirectory workingDirectory,
    UndoLog undoLog,
    TokenPipeline tokenPipeline,
    LiveCounts liveCounts,
    Executor writerExecutor,
    Executor helperExecutor,
    Executor indexingExecutor,
    Executor backgroundExecutor,
    Executor closeExecutor,
    Supplier<Runnable> mergePacers,
    EngineMemory memory,
    AtomicReference<FeatureVersion> featureVersion,
    SourceLoader sourceLoader,
    LongAdder searchCounter,
    AtomicBoolean closed) {
  /** Returns the version of the files to write. It only rises, so a task reads it once. */
  public FeatureVersion getFeatureVersion() {
    return requireNonNull(featureVersion.get());
  }

  /** Throws if the engine was closed, to stop background work. */
  public void checkNotClosed() {
    if (closed.get()) {
      throw new CancellationException("the engine was closed");
    }
  }
}
