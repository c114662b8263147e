package com.kavra.search.engine.search.cache;

import com.kavra.search.engine.CacheScope;

/** The value of one key in one leaf. Equal only to itself. */
final class CacheEntry {
  private static final int MAX_USE_COUNT = 3;

  final CacheScope scope;
  final CacheKey<?> key;
  final LeafValue value;
  final long memoryBytes;
  final CachePool.Region region;
  final EntryList.Link ageLink = new EntryList.Link(this);
  final EntryList.Link scopeLink = new EntryList.Link(this);

  /** Updated without synchronization: a lost update only makes eviction less accurate. */
  private int useCount;

  CacheEntry(
      CacheScope scope,
      CacheKey<?> key,
      LeafValue value,
      long memoryBytes,
      CachePool.Region region) {
    this.scope = scope;
    this.key = key;
    this.value = value;
    this.memoryBytes = memoryBytes;
    this.region = region;
  }

  void recordUse() {
    if (useCount < MAX_USE_COUNT) {
      useCount++;
    }
  }

  /** Forgets one use, and returns whether there was one. */
  boolean ageByOneUse() {
    int count = useCount;
    useCount = Math.max(0, count - 1);
    return count > 0;
  }
}
