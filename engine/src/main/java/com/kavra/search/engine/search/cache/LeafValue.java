package com.kavra.search.engine.search.cache;

/** A thread-safe structure that is derived from a leaf. */
public interface LeafValue {
  /** Returns the approximate heap size. */
  long getMemoryBytes();

  /** Loads the memory that a search reads first. The result has no meaning. */
  default int touch() {
    return 0;
  }
}
