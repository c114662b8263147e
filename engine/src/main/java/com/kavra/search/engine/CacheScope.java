package com.kavra.search.engine;

import java.util.function.Consumer;

/**
 * The lifetime of what is cached for a leaf. Its identity is a key for caches. A buffer chunk has
 * one scope while it grows and another afterwards. Thread-safe.
 */
public interface CacheScope {
  /** Runs {@code listener} once no new snapshot can have this scope, which may be at once. */
  void addCloseListener(Runnable listener);

  /**
   * Has a merge call {@code warmer} with the leaf that will replace this scope's, before any
   * snapshot has it. It replaces the warmer of an equal {@code key}, and may be dropped.
   */
  default void putWarmer(Object key, Consumer<Leaf> warmer) {}

  /**
   * Runs {@code task} while the files of this scope's leaf stay open, for a caller without a
   * snapshot. Returns false, without running it, if the leaf has been replaced or closed.
   */
  default boolean tryRunWhileOpen(Runnable task) {
    return false;
  }
}
