package com.kavra.search.engine.search.cache;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.CacheScope;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * A node's cache of {@link LeafValue}s, bounded by bytes. Thread-safe; a lookup takes no lock and
 * writes shared memory only while an entry's use count is below its ceiling.
 *
 * <p>Eviction is CLOCK with a small use count. The cost of reloading a value is proportional to its
 * size, so the number of uses alone decides what is worth its memory.
 */
public final class SearchCache {
  /** The system property that sets the capacity in bytes. 0 turns the cache off. */
  public static final String CAPACITY_PROPERTY = "kavra.search.cache_bytes";

  /** The system property that, if false, turns off the cache of rankings alone. */
  public static final String RANKINGS_PROPERTY = "kavra.search.cache_rankings";

  /** An optional value costs several searches to compute, so it waits for this many requests. */
  private static final int REQUESTS_BEFORE_ADMISSION = 4;

  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int MAX_USE_COUNT = 3;

  /** Bounds the time of one insertion. Past it, entries are evicted whatever their use count. */
  private static final int MAX_SECOND_CHANCES = 4096;

  private final long capacityBytes;
  private final ConcurrentHashMap<CacheScope, Map<CacheKey<?>, Entry>> entriesByScope =
      new ConcurrentHashMap<>();
  private final Counter requiredLookups = new Counter();
  private final Counter optionalLookups = new Counter();
  private final RepeatDetector repeats;
  private final boolean storesOptionalValues;

  // Guarded by this. The entries form a ring through the sentinel, oldest first.
  private final Entry sentinel = new Entry(null, null, Map.of(), 0);
  private long usedBytes;
  private long evictionCount;

  /**
   * Counters since the cache was created, and its current size.
   *
   * @param hitCount the lookups of postings and ordinals in a leaf that found them
   * @param rankingHitCount the lookups of a text's ranking in a leaf that found it
   */
  public record Statistics(
      long hitCount,
      long missCount,
      long rankingHitCount,
      long rankingMissCount,
      long evictionCount,
      long usedBytes,
      long capacityBytes) {}

  private record Counter(LongAdder hits, LongAdder misses) {
    Counter() {
      this(new LongAdder(), new LongAdder());
    }
  }

  private static final class Entry {
    final @Nullable CacheKey<?> key;
    final @Nullable LeafValue value;
    final Map<CacheKey<?>, Entry> owner;
    final long memoryBytes;
    Entry previous = this;
    Entry next = this;

    /** Updated without synchronization: a lost update only makes eviction less accurate. */
    int useCount;

    Entry(
        @Nullable CacheKey<?> key,
        @Nullable LeafValue value,
        Map<CacheKey<?>, Entry> owner,
        long memoryBytes) {
      this.key = key;
      this.value = value;
      this.owner = owner;
      this.memoryBytes = memoryBytes;
    }
  }

  /**
   * Creates a cache of at most {@code capacityBytes}; with 0 it stores nothing.
   *
   * @param storesOptionalValues whether it stores the rankings of recurring texts
   */
  public SearchCache(long capacityBytes, boolean storesOptionalValues) {
    checkArgument(capacityBytes >= 0, "capacityBytes must not be negative, got %s", capacityBytes);
    this.capacityBytes = capacityBytes;
    this.storesOptionalValues = storesOptionalValues && capacityBytes > 0;
    this.repeats = new RepeatDetector(Math.clamp(capacityBytes / 4096, 64, 1 << 17));
  }

  /** Creates a cache of {@link #CAPACITY_PROPERTY} bytes, by default an eighth of the heap. */
  public static SearchCache createDefault() {
    return new SearchCache(
        Long.getLong(CAPACITY_PROPERTY, Runtime.getRuntime().maxMemory() / 8),
        Boolean.parseBoolean(System.getProperty(RANKINGS_PROPERTY, "true")));
  }

  public synchronized Statistics getStatistics() {
    return new Statistics(
        requiredLookups.hits().sum(),
        requiredLookups.misses().sum(),
        optionalLookups.hits().sum(),
        optionalLookups.misses().sum(),
        evictionCount,
        usedBytes,
        capacityBytes);
  }

  @SuppressWarnings("unchecked") // put stores only values of the key's type.
  <V extends LeafValue> @Nullable V get(CacheScope scope, CacheKey<V> key) {
    Map<CacheKey<?>, Entry> entries = entriesByScope.get(scope);
    Entry entry = entries == null ? null : entries.get(key);
    Counter counter = key instanceof LeafKey ? requiredLookups : optionalLookups;
    (entry == null ? counter.misses() : counter.hits()).increment();
    if (entry == null) {
      return null;
    }
    if (entry.useCount < MAX_USE_COUNT) {
      entry.useCount++;
    }
    return (V) entry.value;
  }

  /** Counts a request for an optional value, and returns whether it is now worth computing. */
  boolean recordRequest(CacheScope scope, CacheKey<?> key) {
    return storesOptionalValues
        && repeats.recordRequest(31 * key.hashCode() + scope.hashCode(), REQUESTS_BEFORE_ADMISSION);
  }

  /** Adds a value. The caller retains a snapshot that has the leaf of {@code scope}. */
  <V extends LeafValue> void put(CacheScope scope, CacheKey<V> key, V value) {
    long memoryBytes = ENTRY_OVERHEAD_BYTES + key.getMemoryBytes() + value.getMemoryBytes();
    if (memoryBytes > capacityBytes / 2) {
      return;
    }
    Map<CacheKey<?>, Entry> entries = entriesByScope.get(scope);
    if (entries == null) {
      Map<CacheKey<?>, Entry> newEntries = new ConcurrentHashMap<>();
      entries =
          Objects.requireNonNullElse(entriesByScope.putIfAbsent(scope, newEntries), newEntries);
      if (entries == newEntries) {
        scope.addCloseListener(() -> removeScope(scope));
      }
    }
    insert(new Entry(key, value, entries, memoryBytes));
  }

  private synchronized void insert(Entry entry) {
    if (entry.owner.putIfAbsent(entry.key, entry) != null) {
      return;
    }
    int secondChanceCount = 0;
    while (usedBytes + entry.memoryBytes > capacityBytes) {
      Entry oldest = sentinel.next;
      unlink(oldest);
      if (oldest.useCount > 0 && secondChanceCount++ < MAX_SECOND_CHANCES) {
        oldest.useCount--;
        linkAsNewest(oldest);
      } else {
        oldest.owner.remove(oldest.key);
        evictionCount++;
      }
    }
    linkAsNewest(entry);
  }

  private void removeScope(CacheScope scope) {
    for (Entry entry : requireNonNull(entriesByScope.remove(scope)).values()) {
      // Locks for each entry, so that a large scope does not block insertions.
      synchronized (this) {
        if (entry.next != entry) {
          unlink(entry);
        }
      }
    }
  }

  private void linkAsNewest(Entry entry) {
    entry.previous = sentinel.previous;
    entry.next = sentinel;
    sentinel.previous.next = entry;
    sentinel.previous = entry;
    usedBytes += entry.memoryBytes;
  }

  private void unlink(Entry entry) {
    entry.previous.next = entry.next;
    entry.next.previous = entry.previous;
    entry.previous = entry;
    entry.next = entry;
    usedBytes -= entry.memoryBytes;
  }
}
