package com.kavra.search.engine.search.cache;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ClassToInstanceMap;
import com.google.common.collect.MutableClassToInstanceMap;
import com.kavra.search.engine.CacheScope;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.io.Prefetch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One task's view of the cache, which looks each key up once for all leaves. Not thread-safe. */
public final class CacheSession {
  private static final int MAX_REMEMBERED_KEYS = 16;

  private final SearchCache cache;
  private final @Nullable EngineSnapshot snapshot;
  private final CacheKey<?>[] keys = new CacheKey<?>[MAX_REMEMBERED_KEYS];
  private final CacheEntry[][] entriesByKey = new CacheEntry[MAX_REMEMBERED_KEYS][];
  private final ClassToInstanceMap<Object> taskValues = MutableClassToInstanceMap.create();
  private int keyCount;

  /**
   * Creates a session. Only a {@link CacheWarmer} and a {@link BackgroundBuild} have no {@code
   * snapshot}.
   */
  public CacheSession(SearchCache cache, @Nullable EngineSnapshot snapshot) {
    this.cache = cache;
    this.snapshot = snapshot;
  }

  /** Returns a new context of the leaf with {@code leafIndex}. */
  public LeafContext openLeaf(int leafIndex) {
    return new LeafContext(this, leafIndex, getSnapshot().getLeaves().get(leafIndex));
  }

  EngineSnapshot getSnapshot() {
    return requireNonNull(snapshot);
  }

  <T> T getTaskValue(Class<T> type, Supplier<T> factory) {
    return type.cast(taskValues.computeIfAbsent(type, _ -> factory.get()));
  }

  SearchCache getCache() {
    return cache;
  }

  /** Returns the cached value, as of the session's first lookup of {@code key} or later. */
  @SuppressWarnings("unchecked") // The cache stores only values of the key's type.
  <V extends LeafValue> @Nullable V findValue(CacheScope scope, CacheKey<V> key) {
    for (CacheEntry entry : findEntries(key)) {
      if (entry.scope == scope) {
        entry.recordUse();
        cache.recordLookup(key, /* isHit= */ true);
        return (V) entry.value;
      }
    }
    cache.recordLookup(key, /* isHit= */ false);
    return null;
  }

  /** Returns the value that is cached now, without counting a lookup. */
  @SuppressWarnings("unchecked") // The cache stores only values of the key's type.
  <V extends LeafValue> @Nullable V peekValue(CacheScope scope, CacheKey<V> key) {
    for (CacheEntry entry : cache.getPool(key).findEntries(key)) {
      if (entry.scope == scope) {
        return (V) entry.value;
      }
    }
    return null;
  }

  /** Adds a value to the cache. */
  <V extends LeafValue> void putValue(CacheScope scope, CacheKey<V> key, V value) {
    cache.getPool(key).put(scope, key, value);
    refreshEntries(key);
  }

  /** Adds the result of a shared build to the cache. */
  <V extends LeafValue> void putBuiltValue(CacheScope scope, CacheKey<V> key, V value) {
    cache.getPool(key).put(scope, key, value, /* isBuilt= */ true);
    cache.enforceLimit();
    refreshEntries(key);
  }

  private void refreshEntries(CacheKey<?> key) {

    for (int i = 0; i < keyCount; i++) {
      if (keys[i] == key) {
        entriesByKey[i] = cache.getPool(key).findEntries(key);
      }
    }
  }

  private CacheEntry[] findEntries(CacheKey<?> key) {
    for (int i = 0; i < keyCount; i++) {
      if (keys[i] == key) {
        return entriesByKey[i];
      }
    }
    CacheEntry[] entries = cache.getPool(key).findEntries(key);
    if (keyCount < MAX_REMEMBERED_KEYS) {
      keys[keyCount] = key;
      entriesByKey[keyCount++] = entries;
      // The values of all leaves at once, so that their cache misses overlap.
      int sum = 0;
      for (CacheEntry entry : entries) {
        sum += entry.value.touch();
      }
      Prefetch.consume(sum);
    }
    return entries;
  }
}
