package com.kavra.search.engine.search.cache;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.CacheScope;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Cached values with a common limit of bytes. Thread-safe; a lookup takes no lock and writes shared
 * memory only while an entry's use count is below its ceiling.
 *
 * <p>One lookup finds a key's values in all leaves, since a search needs them all and each lookup
 * is a chain of cache misses. Eviction is CLOCK with a small use count: the cost of reloading a
 * value is proportional to its size, so the number of uses alone decides what is worth its memory.
 *
 * <p>The large results of {@link SharedBuilds} have a limit of their own, and no other value evicts
 * them.
 */
final class CachePool {
  private static final int ENTRY_OVERHEAD_BYTES = 320;

  /** Bounds the time of one insertion. Past it, entries are evicted whatever their use count. */
  private static final int MAX_SECOND_CHANCES = 4096;

  private static final CacheEntry[] NO_ENTRIES = {};

  /** A smaller value is built again in about a millisecond. */
  private static final int MIN_BUILT_VALUE_BYTES = 16 << 10;

  private final long maxEntryBytes;
  private final Region ordinaryValues = new Region();
  private final Region builtValues = new Region();

  /** Entries that evict each other. Written under the pool's lock. */
  static final class Region {
    private final EntryList oldestFirst = new EntryList();
    private final AtomicLong usedBytes = new AtomicLong();
    private long capacityBytes;
  }

  /** Each array is immutable. Written under this pool's lock. */
  private final ConcurrentHashMap<CacheKey<?>, CacheEntry[]> entriesByKey =
      new ConcurrentHashMap<>();

  // Guarded by this.
  private final IdentityHashMap<CacheScope, EntryList> entriesByScope = new IdentityHashMap<>();
  private long evictionCount;

  /** Creates a pool without capacity, which drops ordinary values over {@code maxEntryBytes}. */
  CachePool(long maxEntryBytes) {
    this.maxEntryBytes = maxEntryBytes;
  }

  long getUsedBytes() {
    return ordinaryValues.usedBytes.get() + getBuiltBytes();
  }

  long getBuiltBytes() {
    return builtValues.usedBytes.get();
  }

  /** Sets the limit of the ordinary values, and evicts down to it. */
  synchronized void setOrdinaryCapacity(long capacityBytes) {
    ordinaryValues.capacityBytes = capacityBytes;
    evictEntries(ordinaryValues, 0);
  }

  /** Sets the limit of the built values, and evicts down to it. */
  synchronized void setBuiltCapacity(long capacityBytes) {
    builtValues.capacityBytes = capacityBytes;
    evictEntries(builtValues, 0);
  }

  synchronized boolean hasSpareCapacity(long byteCount) {
    return ordinaryValues.usedBytes.get() + byteCount <= ordinaryValues.capacityBytes / 2;
  }

  synchronized boolean canHold(long byteCount) {
    return ENTRY_OVERHEAD_BYTES + byteCount
        <= Math.min(maxEntryBytes, ordinaryValues.capacityBytes);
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
    put(scope, key, value, /* isBuilt= */ false);
  }

  /** Adds a value, which is the result of a shared build if {@code isBuilt}. */
  <V extends LeafValue> void put(CacheScope scope, CacheKey<V> key, V value, boolean isBuilt) {
    long memoryBytes = ENTRY_OVERHEAD_BYTES + key.getMemoryBytes() + value.getMemoryBytes();
    Region region = isBuilt && memoryBytes >= MIN_BUILT_VALUE_BYTES ? builtValues : ordinaryValues;
    if ((region == builtValues || memoryBytes <= maxEntryBytes)
        && insert(new CacheEntry(scope, key, value, memoryBytes, region))) {
      scope.addCloseListener(() -> removeScope(scope));
    }
  }

  /**
   * Inserts {@code entry} in place of any with its key and scope, and returns whether its scope is
   * new.
   */
  private synchronized boolean insert(CacheEntry entry) {
    if (entry.memoryBytes > entry.region.capacityBytes) {
      return false;
    }

    for (CacheEntry sibling : findEntries(entry.key)) {
      if (sibling.scope == entry.scope) {
        remove(sibling);
      }
    }
    evictEntries(entry.region, entry.memoryBytes);
    CacheEntry[] siblings = findEntries(entry.key);
    CacheEntry[] entries = Arrays.copyOf(siblings, siblings.length + 1);
    entries[siblings.length] = entry;
    entriesByKey.put(entry.key, entries);
    entry.region.oldestFirst.addLast(entry.ageLink);
    entry.region.usedBytes.addAndGet(entry.memoryBytes);
    boolean isNewScope = !entriesByScope.containsKey(entry.scope);
    entriesByScope.computeIfAbsent(entry.scope, _ -> new EntryList()).addLast(entry.scopeLink);
    return isNewScope;
  }

  /** Evicts entries of {@code region} until it has room for {@code addedBytes}. */
  private void evictEntries(Region region, long addedBytes) {
    int secondChanceCount = 0;
    while (region.usedBytes.get() + addedBytes > region.capacityBytes) {
      CacheEntry oldest = requireNonNull(region.oldestFirst.getFirst());
      if (oldest.ageByOneUse() && secondChanceCount++ < MAX_SECOND_CHANCES) {
        region.oldestFirst.addLast(oldest.ageLink);
      } else {
        remove(oldest);
        evictionCount++;
      }
    }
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
    entry.region.usedBytes.addAndGet(-entry.memoryBytes);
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
