package com.kavra.search.model.cluster;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** One table of a cluster map under construction. It is copied only if a change touches it. */
final class CopyOnWriteTable<K, V> {
  private Map<K, V> entries;
  private boolean copied;

  CopyOnWriteTable(Map<K, V> frozenEntries) {
    entries = frozenEntries;
  }

  /** Returns a mutable view that the source map does not share. */
  Map<K, V> edit() {
    if (!copied) {
      entries = new LinkedHashMap<>(entries);
      copied = true;
    }
    return entries;
  }

  /** Returns the unmodifiable result. The table must not be edited afterwards. */
  Map<K, V> freeze() {
    return copied ? Collections.unmodifiableMap(entries) : entries;
  }
}
