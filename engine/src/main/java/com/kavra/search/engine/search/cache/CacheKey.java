package com.kavra.search.engine.search.cache;

/**
 * Identifies a {@link LeafValue} within a leaf, by {@code equals}. The value depends only on the
 * key and on the leaf's terms, lengths and ids, never on live documents or columns, so it cannot
 * become stale.
 */
@SuppressWarnings("UnusedTypeParameter") // It ties each key to the type of its value.
public interface CacheKey<V extends LeafValue> {
  /** Decides the pool of a value, and the counter of its lookups. */
  enum Kind {
    RANKING,
    PHRASE,
    /** A pattern's documents, a field's ordinals, or a term of a buffer chunk. */
    FIELD_DATA
  }

  /** Returns the approximate heap size of this key. */
  long getMemoryBytes();

  /** Returns how many requests for a missing optional value cost about as much as computing it. */
  default int getRequestsBeforeAdmission() {
    return 4;
  }

  default Kind getKind() {
    return Kind.FIELD_DATA;
  }
}
