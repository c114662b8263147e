package com.kavra.search.engine.search.cache;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/**
 * Adds to a cached value on a background thread, ahead of the searches that would each build a
 * part. It starts once searches have missed enough parts, and again after as many further misses if
 * it ended early. Thread-safe. See journal/prebuilt-leads.md.
 */
public final class BackgroundBuild {
  /** Between two slices, the thread is free for other tasks and the leaf can close. */
  private static final int STEPS_PER_SLICE = 16;

  private final int startMissCount;
  private final Predicate<LeafContext> step;
  private final AtomicBoolean isRunning = new AtomicBoolean();

  /** Races may lose some. */
  private int missCount;

  /**
   * Creates a build that has not started.
   *
   * @param step does about a millisecond of work, and returns whether to continue. Its context has
   *     no snapshot. Calls do not overlap.
   */
  public BackgroundBuild(int startMissCount, Predicate<LeafContext> step) {
    this.startMissCount = startMissCount;
    this.step = step;
  }

  /** Records that a search of the leaf of {@code context} lacked {@code count} parts. */
  public void recordMisses(int count, LeafContext context) {
    missCount = Math.min(startMissCount, missCount + count);
    if (missCount == startMissCount && isRunning.compareAndSet(false, true)) {
      context.getCache().addBackgroundBuilds(1);
      submitSlice(context.getCache(), context.getLeaf());
    }
  }

  private void submitSlice(SearchCache cache, Leaf leaf) {
    try {
      cache.getBuildExecutor().execute(() -> runSlice(cache, leaf));
    } catch (RejectedExecutionException _) {
      recordEnd(cache);
    }
  }

  private void runSlice(SearchCache cache, Leaf leaf) {
    AtomicBoolean continues = new AtomicBoolean();
    try {
      boolean _ = leaf.getCacheScope().tryRunWhileOpen(() -> continues.set(runSteps(cache, leaf)));
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(BackgroundBuild.class).warn("Could not build a search index", e);
    } finally {
      if (continues.get()) {
        submitSlice(cache, leaf);
      } else {
        recordEnd(cache);
      }
    }
  }

  private boolean runSteps(SearchCache cache, Leaf leaf) {
    LeafContext context =
        new LeafContext(new CacheSession(cache, /* snapshot= */ null), /* leafIndex= */ 0, leaf);
    Scratch _ = Scratch.acquireForThread();
    for (int i = 0; i < STEPS_PER_SLICE; i++) {
      if (!step.test(context)) {
        return false;
      }
    }
    return true;
  }

  private void recordEnd(SearchCache cache) {
    missCount = 0;
    isRunning.set(false);
    cache.addBackgroundBuilds(-1);
  }
}
