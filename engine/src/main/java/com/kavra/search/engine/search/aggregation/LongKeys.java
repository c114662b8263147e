package com.kavra.search.engine.search.aggregation;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Numbers distinct longs from 0, in the order of their first use. */
final class LongKeys {
  private final Long2IntOpenHashMap idsByKey = new Long2IntOpenHashMap();
  private final LongArrayList keys = new LongArrayList();

  int getOrAssignId(long key) {
    int id = idsByKey.getOrDefault(key, -1);
    if (id < 0) {
      id = keys.size();
      idsByKey.put(key, id);
      keys.add(key);
    }
    return id;
  }

  long getKey(int id) {
    return keys.getLong(id);
  }
}
