package com.kavra.search.engine.batch;

import org.jspecify.annotations.Nullable;

/** Computes a value in steps. Calls may come from different threads, one after another. */
@FunctionalInterface
public interface StepwiseBuilder<V> {
  /** Does at most about 100 microseconds of work, and returns the value once it is complete. */
  @Nullable V advance(Scratch scratch);
}
