package com.kavra.search.engine.search.cache;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.CacheScope;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * A node's cache of {@link LeafValue}s, bounded by bytes. Thread-safe; a lookup takes no lock and
 * writes shared memory only while an entry's use count is below its ceiling.
 *
 * <p>One lookup finds a key's values in all leaves, since a search needs them all and each lookup
 * is a chain of cache misses. Eviction is CLOCK with a small use count: the cost of reloading a
 * value is proportional to its size, so the number of uses alone decides what is worth its memory.
 * See journal/search-caches.md.
 */
public final class SearchCache {
  /** The system property that sets the capacity in bytes. 0 turns the cache off. */
  public static final String CAPACITY_PROPERTY = "kavra.search.cache_bytes";

  /** The system property that, if false, turns off the cache of rankings alone. */
  public static final String RANKINGS_PROPERTY = "kavra.search.cache_rankings";

  /** A ranking costs several searches to compute, so it waits for this many requests. */
  private static final int REQUESTS_BEFORE_ADMISSION = 4;

  private static final int ENTRY_OVERHEAD_BYTES = 320;

  /** Bounds the time of one insertion. Past it, entries are evicted whatever their use count. */
  private static final int MAX_SECOND_CHANCES = 4096;

  private static final CacheEntry[] NO_ENTRIES = {};

  private final long capacityBytes;
  private final boolean admitsRankings;
  private final RepeatDetector repeats;
  private final LookupCounter postingsLookups = new LookupCounter();
  private final LookupCounter rankingLookups = new LookupCounter();

  /** Each array is immutable. Written under this cache's lock. */
  private final ConcurrentHashMap<CacheKey<?>, CacheEntry[]> entriesByKey =
      new ConcurrentHashMap<>();

  // Guarded by this.
  private final IdentityHashMap<CacheScope, EntryList> entriesByScope = new IdentityHashMap<>();
  private final EntryList oldestFirst = new EntryList();
  private long usedBytes;
  private long evictionCount;

  /**
   * Counters since the cache was created, and its current size. A lookup is of one key in one leaf.
   *
   * @param hitCount the lookups of postings and ordinals that found them
   * @param rankingHitCount the lookups of a text's ranking that found it
   */
  public record Statistics(
      long hitCount,
      long missCount,
      long rankingHitCount,
      long rankingMissCount,
      long evictionCount,
      long usedBytes,
      long capacityBytes) {}

  private record LookupCounter(LongAdder hits, LongAdder misses) {
    LookupCounter() {
      this(new LongAdder(), new LongAdder());
    }
  }

  /**
   * Creates a cache of at most {@code capacityBytes}; with 0 it stores nothing.
   *
   * @param admitsRankings whether it stores the rankings of recurring texts
   */
  public SearchCache(long capacityBytes, boolean admitsRankings) {
    checkArgument(capacityBytes >= 0, "capacityBytes must not be negative, got %s", capacityBytes);
    this.capacityBytes = capacityBytes;
    this.admitsRankings = admitsRankings && capacityBytes > 0;
    this.repeats = new RepeatDetector(Math.clamp(capacityBytes / 4096, 64, 1 << 17));
  }

  /** Creates a cache of {@link #CAPACITY_PROPERTY} bytes, by default a sixth of the heap. */
  public static SearchCache createDefault() {
    return new SearchCache(
        Long.getLong(CAPACITY_PROPERTY, Runtime.getRuntime().maxMemory() / 6),
        Boolean.parseBoolean(System.getProperty(RANKINGS_PROPERTY, "true")));
  }

  public synchronized Statistics getStatistics() {
    return new Statistics(
        postingsLookups.hits().sum(),
        postingsLookups.misses().sum(),
        rankingLookups.hits().sum(),
        rankingLookups.misses().sum(),
        evictionCount,
        usedBytes,
        capacityBytes);
  }

  /** Returns the entries of {@code key} in all scopes. */
  CacheEntry[] findEntries(CacheKey<?> key) {
    return entriesByKey.getOrDefault(key, NO_ENTRIES);
  }

  void recordLookup(CacheKey<?> key, boolean isHit) {
    LookupCounter counter = key.isRanking() ? rankingLookups : postingsLookups;
    (isHit ? counter.hits() : counter.misses()).increment();
  }

  /** Counts a request for a missing ranking, and returns whether it is now worth computing. */
  boolean recordRequest(CacheScope scope, CacheKey<?> key) {
    return admitsRankings
        && repeats.recordRequest(31 * key.hashCode() + scope.hashCode(), REQUESTS_BEFORE_ADMISSION);
  }

  /** Adds a value. The caller retains a snapshot that has the leaf of {@code scope}. */
  <V extends LeafValue> void put(CacheScope scope, CacheKey<V> key, V value) {
    long memoryBytes = ENTRY_OVERHEAD_BYTES + key.getMemoryBytes() + value.getMemoryBytes();
    if (memoryBytes <= capacityBytes / 2
        && insert(new CacheEntry(scope, key, value, memoryBytes))) {
      scope.addCloseListener(() -> removeScope(scope));
    }
  }

  /** Inserts {@code entry} unless it is a duplicate, and returns whether its scope is new. */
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
    CacheEntry[] siblings = findEntries(entry.key);
    for (CacheEntry sibling : siblings) {
      if (sibling.scope == entry.scope) {
        return false;
      }
    }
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
