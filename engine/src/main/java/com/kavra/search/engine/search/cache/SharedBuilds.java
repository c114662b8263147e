package com.kavra.search.engine.search.cache;

import static java.util.Objects.requireNonNullElse;

import com.kavra.search.engine.CacheScope;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One task's part in the builds of one leaf's field data. The first task that lacks a value builds
 * it in one step, even if its request ends meanwhile, and the others wait without a worker.
 * Confined to the task. See journal/bug-field-data-stampede.md.
 */
final class SharedBuilds {
  /** Identifies a build on a node. {@code scope} is that of the documents, in any {@code level}. */
  record Key(CacheScope scope, String level, CacheKey<?> valueKey) {}

  private static final class BuildPendingException extends RuntimeException {
    BuildPendingException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final ConcurrentMap<Key, CompletableFuture<LeafValue>> runningBuilds;

  /** The builds that this task has run or waited for, whose values the cache may not keep. */
  private final Map<Key, CompletableFuture<LeafValue>> knownBuilds = new HashMap<>();

  /** Set during {@link #callRestartably}. */
  private @Nullable TimeSlice slice;

  SharedBuilds(SearchCache cache) {
    runningBuilds = cache.getRunningBuilds();
  }

  /**
   * Returns the result of {@code step}, or null if it must be repeated after another task's build.
   */
  <T> @Nullable T callRestartably(TimeSlice currentSlice, Supplier<T> step) {
    slice = currentSlice;
    try {
      return step.get();
    } catch (BuildPendingException _) {
      return null;
    } finally {
      slice = null;
    }
  }

  /**
   * Returns the value of {@code key}, which the task has not found in the cache. Outside {@link
   * #callRestartably} a task cannot wait, and builds a copy.
   *
   * @param builder returns the value from the cache if it has arrived there, or builds and caches
   *     it
   */
  @SuppressWarnings("unchecked") // Equal keys have values of one type.
  <V extends LeafValue> V obtainValue(Key key, Supplier<V> builder) {
    CompletableFuture<LeafValue> known = knownBuilds.get(key);
    if (known != null && known.state() == Future.State.SUCCESS) {
      return (V) known.resultNow();
    }
    if (known != null
        && known.state() == Future.State.FAILED
        && known.exceptionNow() instanceof KavraException refusal) {
      throw new KavraException(refusal.getType(), refusal.getMessage());
    }
    CurrentTask.pollPreemption();
    CompletableFuture<LeafValue> build = new CompletableFuture<>();
    CompletableFuture<LeafValue> running = runningBuilds.putIfAbsent(key, build);
    knownBuilds.put(key, requireNonNullElse(running, build));
    if (running == null) {
      return runBuild(key, builder, build);
    }
    if (slice == null) {
      return CurrentTask.callAsSharedWork(builder, LeafValue::getMemoryBytes);
    }
    slice.suspendUntil(running);
    throw new BuildPendingException();
  }

  private <V extends LeafValue> V runBuild(
      Key key, Supplier<V> builder, CompletableFuture<LeafValue> build) {
    V value;
    try {
      value = CurrentTask.callAsSharedWork(builder, LeafValue::getMemoryBytes);
    } catch (RuntimeException | Error e) {
      runningBuilds.remove(key);
      build.completeExceptionally(e);
      throw e;
    }
    runningBuilds.remove(key);
    build.complete(value);
    return value;
  }
}
