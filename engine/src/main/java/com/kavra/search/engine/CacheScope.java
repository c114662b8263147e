package com.kavra.search.engine;

/**
 * The lifetime of what is cached for a leaf. Its identity is a key for caches. A buffer chunk has
 * one scope while it grows and another afterwards. Thread-safe.
 */
public interface CacheScope {
  /** Runs {@code listener} once no new snapshot can have this scope, which may be at once. */
  void addCloseListener(Runnable listener);
}
