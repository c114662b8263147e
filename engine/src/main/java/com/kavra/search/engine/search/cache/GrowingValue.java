package com.kavra.search.engine.search.cache;

import org.jspecify.annotations.Nullable;

/**
 * The latest value of a key in the buffer chunk that is still growing. It serves searches until the
 * next document arrives, which on a quiet index may be never. Thread-safe.
 */
final class GrowingValue<V extends LeafValue> implements LeafValue {
  private final long memoryBytes;
  private volatile Version<V> latest;

  record Key<V extends LeafValue>(LeafKey<V> key) implements CacheKey<GrowingValue<V>> {
    @Override
    public long getMemoryBytes() {
      return key.getMemoryBytes();
    }

    @Override
    public Kind getKind() {
      return key.getKind();
    }
  }

  private record Version<V>(int documentCount, V value) {}

  GrowingValue(int documentCount, V value) {
    // The cache needs a constant size, so the entry is replaced when its value has doubled.
    this.memoryBytes = 2 * value.getMemoryBytes();
    this.latest = new Version<>(documentCount, value);
  }

  /** Returns the value if it was computed for a chunk of {@code documentCount} documents. */
  @Nullable V findValue(int documentCount) {
    Version<V> version = latest;
    return version.documentCount() == documentCount ? version.value() : null;
  }

  /** Replaces the value, unless {@code value} is larger than the size that the cache knows. */
  boolean trySetValue(int documentCount, V value) {
    if (value.getMemoryBytes() > memoryBytes) {
      return false;
    }
    latest = new Version<>(documentCount, value);
    return true;
  }

  @Override
  public long getMemoryBytes() {
    return memoryBytes;
  }
}
