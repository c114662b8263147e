package com.kavra.search.engine;

/** The lifetime of a leaf's immutable content. Its identity is a key for caches. Thread-safe. */
public interface CacheScope {
  /** Runs {@code listener} once no snapshot can use the leaf. The caller must retain a snapshot. */
  void addCloseListener(Runnable listener);
}
