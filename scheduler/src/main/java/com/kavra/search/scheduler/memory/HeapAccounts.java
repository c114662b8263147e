package com.kavra.search.scheduler.memory;

import static com.kavra.search.scheduler.memory.HeapAccount.Kind.CACHE;
import static com.kavra.search.scheduler.memory.HeapAccount.Kind.STORED;
import static com.kavra.search.scheduler.memory.HeapAccount.Kind.TRANSIENT;

import com.google.common.collect.EvictingQueue;
import com.google.common.graph.Traverser;
import com.kavra.search.scheduler.memory.HeapAccount.Share;
import java.io.Closeable;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.Queue;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The tree of a node's {@link HeapAccount}s, with the share of each. No limit here changes what a
 * log entry does, except through the numbers that a leader writes into the entry. See
 * docs/internals/memory.md. Thread-safe.
 */
public final class HeapAccounts {
  /** What a node holds without data, with its caches of fixed size. */
  private static final long BASE_BYTES = 32 << 20;

  /** What it needs while it writes, with cached log entries and the scratch arrays of flushes. */
  public static final long WRITING_BASE_BYTES = 96 << 20;

  /** Updates in place are never refused, and one may take a column from 4 to 8 bytes a document. */
  public static final int MAX_WIDENED_COLUMN_PERCENT = 130;

  /** Data that this many samples have seen is not about to be flushed. */
  private static final int DATA_SAMPLE_COUNT = 60;

  private static final Share UNBOUNDED = new Share(0, Long.MAX_VALUE);

  private record Cache(LongSupplier usedBytes, LongConsumer limiter) {}

  private static volatile HeapAccounts current = createForProcess();

  public final HeapAccount engines;
  public final HeapAccount columns;
  public final HeapAccount sessions;
  public final HeapAccount backlog;
  public final HeapAccount growingChunks;
  public final HeapAccount merges;
  public final HeapAccount removedLeaves;
  public final HeapAccount definitions;
  public final HeapAccount termStatistics;
  public final HeapAccount liveCounts;
  public final HeapAccount pointsInTime;
  public final HeapAccount connections;
  public final HeapAccount writeQueues;
  public final HeapAccount log;
  public final HeapAccount appliedEntries;
  public final HeapAccount parsing;
  public final HeapAccount preparedDocuments;
  public final HeapAccount returnedSources;
  public final HeapAccount expectedSources;
  final HeapAccount requests;
  final HeapAccount ordinaryRequests;
  final HeapAccount fieldDataBuilds;
  final HeapAccount largeRequests;
  final HeapAccount largeAllocations;
  private final HeapAccount searchCache;
  private final HeapAccount root;

  private final long heapBytes;
  private final Queue<Long> recentRequestLimits = EvictingQueue.create(DATA_SAMPLE_COUNT);
  private volatile long recentMaxRequestBytes;
  private volatile Cache cache = new Cache(() -> 0, _ -> {});

  /** ZGC has no compressed references, and needs room for what is allocated during a collection. */
  private HeapAccounts(long heap, boolean usesZgc) {
    heapBytes = heap;
    root =
        HeapAccount.createRoot(
            usesZgc ? heap / 8 * 5 : Math.max(heap / 3 * 2, heap / 8 * 7 - BASE_BYTES));

    engines = root.addChild("engines", STORED, UNBOUNDED);
    long maxColumnBytes = Math.ceilDiv(getMaxColumnLimitBytes() * MAX_WIDENED_COLUMN_PERCENT, 100);
    columns =
        engines.addChild("columns", STORED, new Share(heap / 16, maxColumnBytes, maxColumnBytes));
    long maxSessionBytes = Math.clamp(getDefaultEngineBytes() - heap / 8, heap / 16, heap / 4);
    sessions = engines.addChild("sessions", STORED, new Share(heap / 16, maxSessionBytes));
    backlog = engines.addChild("backlog", TRANSIENT, UNBOUNDED);
    growingChunks =
        engines.addChild("growing_chunks", TRANSIENT, createWriteShare(heap / 24, heap / 8));
    merges = engines.addChild("merges", TRANSIENT, createWriteShare(heap / 16, heap / 3));
    removedLeaves = engines.addChild("removed_leaves", TRANSIENT, UNBOUNDED);
    setMaxBacklogBytes(heap / 3);

    long metadataBytes = Math.min(heap / 16, 24 << 20);
    definitions = root.addChild("definitions", STORED, new Share(metadataBytes, heap / 4));
    termStatistics =
        root.addChild("term_statistics", STORED, new Share(metadataBytes / 2, heap / 32));
    liveCounts = root.addChild("live_counts", STORED, new Share(metadataBytes / 2, heap / 32));
    pointsInTime = root.addChild("points_in_time", STORED, new Share(metadataBytes / 8, heap / 32));

    connections = root.addChild("connections", TRANSIENT, new Share(0, heap / 3));
    writeQueues = root.addChild("write_queues", TRANSIENT, new Share(heap / 32, heap / 8));
    log = root.addChild("log", TRANSIENT, new Share(heap / 64, heap / 8));
    appliedEntries =
        root.addChild("applied_entries", TRANSIENT, new Share(heap / 1024 * 10, heap / 128 * 10));
    parsing = root.addChild("parsing", TRANSIENT, new Share(heap / 64, heap / 8));
    preparedDocuments = root.addChild("prepared_documents", TRANSIENT, new Share(0, heap / 32));

    requests = root.addChild("requests", TRANSIENT, new Share(heap / 16, Long.MAX_VALUE));
    ordinaryRequests = requests.addChild("ordinary", TRANSIENT, new Share(0, heap / 4));
    fieldDataBuilds = requests.addChild("field_data_builds", TRANSIENT, new Share(0, heap / 8 * 3));
    returnedSources =
        requests.addChild(
            "returned_sources", TRANSIENT, new Share(0, Math.min(heap / 16, 64 << 20)));
    expectedSources = requests.addChild("expected_sources", TRANSIENT, new Share(0, heap / 16));
    largeRequests = root.addChild("large_write_requests", TRANSIENT, new Share(0, heap / 6));
    largeAllocations = root.addChild("large_allocations", TRANSIENT, UNBOUNDED);

    searchCache = root.addChild("search_cache", CACHE, UNBOUNDED);
  }

  /** Returns empty accounts for a nominal heap. */
  public static HeapAccounts createForHeap(long heapBytes) {
    return new HeapAccounts(heapBytes, /* usesZgc= */ false);
  }

  /** Returns empty accounts for the heap of this process. */
  public static HeapAccounts createForProcess() {
    return new HeapAccounts(
        Runtime.getRuntime().maxMemory(),
        ManagementFactory.getGarbageCollectorMXBeans().getFirst().getName().startsWith("ZGC"));
  }

  /** Returns the accounts of the node that runs in this process, for process-wide holders. */
  public static HeapAccounts getCurrent() {
    return current;
  }

  /** Makes these the {@linkplain #getCurrent current accounts} until the result is closed. */
  public Closeable installAsCurrent() {
    setCurrent(this);
    return () -> setCurrent(createForProcess());
  }

  private static void setCurrent(HeapAccounts accounts) {
    current = accounts;
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns all accounts, each after its parent. */
  public Iterable<HeapAccount> listAccounts() {
    return Traverser.forTree(HeapAccount::getChildren).depthFirstPreOrder(root);
  }

  /**
   * Sets the maximum of {@link #backlog}. {@link #engines} grows by its excess over the default.
   */
  public void setMaxBacklogBytes(long maxBytes) {
    backlog.setShare(createWriteShare(maxBytes / 4, maxBytes));
    engines.setShare(new Share(0, getDefaultEngineBytes() + Math.max(0, maxBytes - heapBytes / 3)));
  }

  /**
   * Returns the size at which columns take no more documents. The rest of their account is for
   * updates that widen them, and for tombstones.
   */
  public long getColumnLimitBytes() {
    return columns.getLimitBytes() * 100 / MAX_WIDENED_COLUMN_PERCENT;
  }

  /** Returns {@link #getColumnLimitBytes} while the other stored data is small. */
  public long getMaxColumnLimitBytes() {
    return getDefaultEngineBytes() / 4 * 3;
  }

  /**
   * Connects the search cache.
   *
   * @param usedBytes is read under other locks, and must not block
   * @param limiter sets the heap that the cache may hold, and evicts down to it
   */
  public void registerCache(LongSupplier usedBytes, LongConsumer limiter) {
    cache = new Cache(usedBytes, limiter);
  }

  /** Records the limit of requests, and lets the cache grow again. Call about once a second. */
  public synchronized void sampleUsage() {
    recentRequestLimits.add(requests.getLimitBytes());
    recentMaxRequestBytes = Collections.max(recentRequestLimits);
    resizeCache();
  }

  /** Evicts from the cache if the other accounts have grown into its part. */
  public void trimCache() {
    long cacheBytes = cache.usedBytes.getAsLong();
    if (cacheBytes > 0 && cacheBytes > getFreeBytes()) {
      resizeCache();
    }
  }

  /** Leaves a margin, so that requests seldom have to evict. */
  private void resizeCache() {
    cache.limiter.accept(Math.max(0, getFreeBytes() - heapBytes / 32));
    searchCache.setUsedBytes(cache.usedBytes.getAsLong());
  }

  /** Returns what the accounts leave for applying one log entry. May be negative. */
  public long getBytesForLogEntry() {
    return getFreeBytes() + largeAllocations.getUsedBytes();
  }

  /** Returns the sum of all {@link HeapReservation}s. */
  public long getReservedBytes() {
    return largeRequests.getUsedBytes() + largeAllocations.getUsedBytes();
  }

  /** Returns what is unused or cached. May be negative. */
  long getFreeBytes() {
    return root.computeFreeBytes(CACHE);
  }

  /** Returns the sum of all accounts. */
  long getUsedBytes() {
    return root.getUsedBytes() - searchCache.getUsedBytes() + cache.usedBytes.getAsLong();
  }

  long getCapacityBytes() {
    return root.getMaxBytes();
  }

  /** Returns the most that the data has left for requests in the last minute. */
  long getRecentMaxRequestBytes() {
    return Math.max(recentMaxRequestBytes, requests.getLimitBytes());
  }

  /** A third of the heap stays for requests, the search cache and one large document. */
  private long getDefaultEngineBytes() {
    return Math.max(heapBytes / 4, heapBytes / 3 * 2 - WRITING_BASE_BYTES);
  }

  private static Share createWriteShare(long preferredBytes, long maxBytes) {
    return new Share(preferredBytes / 8, preferredBytes, maxBytes);
  }
}
