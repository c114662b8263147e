package com.kavra.search.engine.search.cache;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.CacheScope;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Cached values with a common limit of bytes. Thread-safe; a lookup takes no lock and writes shared
 * memory only while an entry's use count is below its ceiling.
 *
 * <p>One lookup finds a key's values in all leaves, since a search needs them all and each lookup
 * is a chain of cache misses. Eviction is CLOCK with a small use count: the cost of reloading a
 * value is proportional to its size, so the number of uses alone decides what is worth its memory.
 */
final class CachePool {
  private static final int ENTRY_OVERHEAD_BYTES = 320;

  /** Bounds the time of one insertion. Past it, entries are evicted whatever their use count. */
  private static final int MAX_SECOND_CHANCES = 4096;

  private static final CacheEntry[] NO_ENTRIES = {};

  private final long capacityBytes;
  private final long maxEntryBytes;

  /** Each array is immutable. Written under this pool's lock. */
  private final ConcurrentHashMap<CacheKey<?>, CacheEntry[]> entriesByKey =
      new ConcurrentHashMap<>();

  // Guarded by this.
  private final IdentityHashMap<CacheScope, EntryList> entriesByScope = new IdentityHashMap<>();
  private final EntryList oldestFirst = new EntryList();
  private long usedBytes;
  private long evictionCount;

  CachePool(long capacityBytes, long maxEntryBytes) {
    this.maxEntryBytes = maxEntryBytes;
    this.capacityBytes = capacityBytes;
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  synchronized boolean hasSpareCapacity(long byteCount) {
    return usedBytes + byteCount <= capacityBytes / 2;
  }

  synchronized long getEvictionCount() {
    return evictionCount;
  }

  /** Returns the entries of {@code key} in all scopes. */
  CacheEntry[] findEntries(CacheKey<?> key) {
    return entriesByKey.getOrDefault(key, NO_ENTRIES);
  }

  /** Adds a value. The caller retains a snapshot that has the leaf of {@code scope}. */
  <V extends LeafValue> void put(CacheScope scope, CacheKey<V> key, V value) {
    long memoryBytes = ENTRY_OVERHEAD_BYTES + key.getMemoryBytes() + value.getMemoryBytes();
    if (memoryBytes <= maxEntryBytes && insert(new CacheEntry(scope, key, value, memoryBytes))) {
      scope.addCloseListener(() -> removeScope(scope));
    }
  }

  /**
   * Inserts {@code entry} in place of any with its key and scope, and returns whether its scope is
   * new.
   */
  private synchronized boolean insert(CacheEntry entry) {
    int secondChanceCount = 0;
    while (usedBytes + entry.memoryBytes > capacityBytes) {
      CacheEntry oldest = requireNonNull(oldestFirst.getFirst());
      if (oldest.ageByOneUse() && secondChanceCount++ < MAX_SECOND_CHANCES) {
        oldestFirst.addLast(oldest.ageLink);
      } else {
        remove(oldest);
        evictionCount++;
      }
    }
    for (CacheEntry sibling : findEntries(entry.key)) {
      if (sibling.scope == entry.scope) {
        remove(sibling);
      }
    }
    CacheEntry[] siblings = findEntries(entry.key);
    CacheEntry[] entries = Arrays.copyOf(siblings, siblings.length + 1);
    entries[siblings.length] = entry;
    entriesByKey.put(entry.key, entries);
    oldestFirst.addLast(entry.ageLink);
    usedBytes += entry.memoryBytes;
    boolean isNewScope = !entriesByScope.containsKey(entry.scope);
    entriesByScope.computeIfAbsent(entry.scope, _ -> new EntryList()).addLast(entry.scopeLink);
    return isNewScope;
  }

  private void removeScope(CacheScope scope) {
    boolean hasMore = true;
    while (hasMore) {
      // Locks for each entry, so that a large scope does not block insertions.
      hasMore = removeOneEntry(scope);
    }
  }

  private synchronized boolean removeOneEntry(CacheScope scope) {
    CacheEntry entry = requireNonNull(entriesByScope.get(scope)).getFirst();
    if (entry == null) {
      entriesByScope.remove(scope);
    } else {
      remove(entry);
    }
    return entry != null;
  }

  private void remove(CacheEntry entry) {
    entry.ageLink.unlink();
    entry.scopeLink.unlink();
    usedBytes -= entry.memoryBytes;
    CacheEntry[] entries = findEntries(entry.key);
    if (entries.length == 1) {
      entriesByKey.remove(entry.key);
    } else {
      CacheEntry[] others = Arrays.copyOf(entries, entries.length - 1);
      int index = Arrays.asList(others).indexOf(entry);
      if (index >= 0) {
        others[index] = entries[others.length];
      }
      entriesByKey.put(entry.key, others);
    }
  }
}
