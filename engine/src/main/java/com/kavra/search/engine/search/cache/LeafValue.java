package com.kavra.search.engine.search.cache;

/** An immutable structure that is derived from a leaf. */
public interface LeafValue {
  /** Returns the approximate heap size. */
  long getMemoryBytes();
}
