package com.kavra.search.model.script;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Caches what is derived from a script's text, and is emptied when full. Keeping a recency order
 * took an eighth of a scripted update's CPU (journal/update-scripts.md). Thread-safe.
 */
final class ScriptCache<V> {
  /** A tree takes about 20 times the length of its key on the heap. */
  private static final int MAX_TOTAL_KEY_LENGTH = 256 << 10;

  private final Map<String, V> valuesByKey = new ConcurrentHashMap<>();
  private final Function<String, V> loader;
  private int totalKeyLength;

  ScriptCache(Function<String, V> loader) {
    this.loader = loader;
  }

  V getValue(String key) {
    V value = valuesByKey.get(key);
    if (value == null) {
      value = loader.apply(key);
      addValue(key, value);
    }
    return value;
  }

  private synchronized void addValue(String key, V value) {
    totalKeyLength += key.length();
    if (totalKeyLength > MAX_TOTAL_KEY_LENGTH) {
      valuesByKey.clear();
      totalKeyLength = key.length();
    }
    valuesByKey.put(key, value);
  }
}
