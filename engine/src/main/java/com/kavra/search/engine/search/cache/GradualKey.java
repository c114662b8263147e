package com.kavra.search.engine.search.cache;

/** The key of a {@link GradualValue}. */
public interface GradualKey<V> extends CacheKey<GradualValue<V>> {
  /** Returns the approximate heap size of the finished {@code value}. */
  long measureValue(V value);
}
