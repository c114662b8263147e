package com.kavra.search.engine.search.cache;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.engine.CacheScope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * A node's cache of {@link LeafValue}s, in two bounded pools: one for the rankings, matches and
 * phrases of search texts, and one for field data. So a scan does not evict what simple searches
 * use. Every search would repeat the {@linkplain SharedBuilds build} of a missing value, so those
 * values take precedence, and may also use heap that the node has free. Thread-safe. See
 * journal/search-caches.md.
 */
public final class SearchCache {
  /** The system property that sets the capacity in bytes. 0 turns the cache off. */
  public static final String CAPACITY_PROPERTY = "kavra.search.cache_bytes";

  /**
   * Texts have no end, so their pool is always full. It gets one byte of the capacity in this many.
   */
  private static final int INVERSE_TEXT_SHARE = 3;

  /** A ranking costs several searches to compute, so it waits for this many requests. */
  private static final int REQUESTS_BEFORE_ADMISSION = 4;

  /** Built values take at most this multiple of the capacity, however much heap is free. */
  private static final double MAX_BUILT_MULTIPLE = 3;

  private static final Executor NO_EXECUTOR =
      _ -> {
        throw new RejectedExecutionException("the cache has no buildExecutor");
      };

  private final long capacityBytes;
  private final CachePool textPool;
  private final CachePool fieldPool;
  private final RepeatDetector repeats;
  private final Executor buildExecutor;
  private final AtomicInteger backgroundBuildCount = new AtomicInteger();
  private final ConcurrentMap<SharedBuilds.Key, CompletableFuture<LeafValue>> runningBuilds =
      new ConcurrentHashMap<>();
  private final LookupCounter postingsLookups = new LookupCounter();
  private final LookupCounter rankingLookups = new LookupCounter();

  @GuardedBy("this")
  private long limitBytes;

  /** Leaves room for the built values that searches need, and for ordinary values. */
  private volatile long maxOptionalBuiltBytes;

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

  /** Creates a cache of at most {@code capacityBytes}; with 0 it stores nothing. */
  public SearchCache(long capacityBytes) {
    this(capacityBytes, NO_EXECUTOR);
  }

  /** Creates a cache whose {@link BackgroundBuild}s run on {@code buildExecutor}. */
  public SearchCache(long capacityBytes, Executor buildExecutor) {
    this.buildExecutor = buildExecutor;
    checkArgument(capacityBytes >= 0, "capacityBytes must not be negative, got %s", capacityBytes);
    long textBytes = capacityBytes / INVERSE_TEXT_SHARE;
    this.capacityBytes = capacityBytes;
    this.textPool = new CachePool(/* maxEntryBytes= */ textBytes / 2);
    this.fieldPool = new CachePool(/* maxEntryBytes= */ capacityBytes - textBytes);
    this.repeats = new RepeatDetector(Math.clamp(textBytes / 512, 64, 1 << 22));
    limitCapacity(capacityBytes);
  }

  /** Creates a cache of {@link #CAPACITY_PROPERTY} bytes, by default a sixth of the heap. */
  public static SearchCache createDefault() {
    return createDefault(NO_EXECUTOR);
  }

  /** Like {@link #createDefault()}, with {@link BackgroundBuild}s on {@code buildExecutor}. */
  public static SearchCache createDefault(Executor buildExecutor) {
    return new SearchCache(
        Long.getLong(CAPACITY_PROPERTY, Runtime.getRuntime().maxMemory() / 6), buildExecutor);
  }

  /**
   * Sets the heap that the cache may hold until the next call, and evicts down to it. Only the
   * results of shared builds use a part of {@code maxBytes} beyond the capacity.
   */
  public synchronized void limitCapacity(long maxBytes) {
    limitBytes = Math.max(0, maxBytes);
    long builtBytes = Math.min(limitBytes, (long) (MAX_BUILT_MULTIPLE * (double) capacityBytes));
    fieldPool.setBuiltCapacity(builtBytes);
    maxOptionalBuiltBytes = Math.min(builtBytes / 8 * 7, limitBytes - capacityBytes / 3);
    long ordinaryBytes = Math.clamp(limitBytes - fieldPool.getBuiltBytes(), 0, capacityBytes);
    textPool.setOrdinaryCapacity(ordinaryBytes / INVERSE_TEXT_SHARE);
    fieldPool.setOrdinaryCapacity(ordinaryBytes - ordinaryBytes / INVERSE_TEXT_SHARE);
  }

  /** Returns the heap that the cache holds. Takes no lock. */
  public long getUsedBytes() {
    return textPool.getUsedBytes() + fieldPool.getUsedBytes();
  }

  public Statistics getStatistics() {
    return new Statistics(
        postingsLookups.hits().sum(),
        postingsLookups.misses().sum(),
        rankingLookups.hits().sum(),
        rankingLookups.misses().sum(),
        textPool.getEvictionCount() + fieldPool.getEvictionCount(),
        getUsedBytes(),
        capacityBytes);
  }

  /** Returns whether built values that searches can do without may take {@code byteCount} more. */
  boolean hasRoomForBuiltValue(long byteCount) {
    return fieldPool.getBuiltBytes() + byteCount <= maxOptionalBuiltBytes;
  }

  /**
   * Like {@link #hasRoomForBuiltValue}, for additions to such a value. They have no end, so they
   * leave an eighth of the room to the first values of later segments.
   */
  boolean hasRoomToExtendBuiltValue(long byteCount) {
    return hasRoomForBuiltValue(byteCount + maxOptionalBuiltBytes / 8);
  }

  /** Returns whether a {@link BackgroundBuild} leaves enough room for what searches ask for. */
  boolean hasRoomToPrebuild() {
    return hasRoomForBuiltValue(maxOptionalBuiltBytes / 2);
  }

  /** Returns whether searches are slower than they will be once some background builds end. */
  public boolean hasBackgroundBuilds() {
    return backgroundBuildCount.get() > 0;
  }

  void addBackgroundBuilds(int count) {
    backgroundBuildCount.addAndGet(count);
  }

  Executor getBuildExecutor() {
    return buildExecutor;
  }

  /** Returns the pool that holds the values of {@code key}. */
  CachePool getPool(CacheKey<?> key) {
    return key.getKind() == CacheKey.Kind.FIELD_DATA ? fieldPool : textPool;
  }

  /** Evicts the ordinary values for which a new built value has left no room. */
  synchronized void enforceLimit() {
    limitCapacity(limitBytes);
  }

  ConcurrentMap<SharedBuilds.Key, CompletableFuture<LeafValue>> getRunningBuilds() {
    return runningBuilds;
  }

  void recordLookup(CacheKey<?> key, boolean isHit) {
    LookupCounter counter =
        key.getKind() == CacheKey.Kind.RANKING ? rankingLookups : postingsLookups;
    (isHit ? counter.hits() : counter.misses()).increment();
  }

  /** Counts a request for a missing ranking, and returns whether it is now worth computing. */
  boolean recordRequest(CacheScope scope, CacheKey<?> key) {
    return capacityBytes > 0
        && repeats.recordRequest(31 * key.hashCode() + scope.hashCode(), REQUESTS_BEFORE_ADMISSION);
  }
}
