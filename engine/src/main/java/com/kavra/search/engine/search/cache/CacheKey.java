package com.kavra.search.engine.search.cache;

/**
 * Identifies a {@link LeafValue} within a leaf, by {@code equals}. The value depends only on the
 * key and on the leaf's terms, lengths and ids, never on live documents or columns, so it cannot
 * become stale.
 */
@SuppressWarnings("UnusedTypeParameter") // It ties each key to the type of its value.
public interface CacheKey<V extends LeafValue> {
  /** Returns the approximate heap size of this key. */
  long getMemoryBytes();

  /** Returns whether the value is a ranking, whose lookups are counted separately. */
  default boolean isRanking() {
    return false;
  }
}
