package com.kavra.search.cluster.search.statistics;

import com.google.common.collect.Streams;
import com.kavra.search.cluster.search.statistics.ScheduleExchange.Schedule;
import com.kavra.search.cluster.search.statistics.ScheduleExchange.VersionId;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.scheduler.memory.HeapAccount;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's newest statistics version of each index. Versions can be recomputed, so they are kept
 * in memory only. Thread-safe.
 */
final class VersionStore {
  private final HeapAccount account;
  private final Map<IndexId, Entry> entries = new ConcurrentHashMap<>();
  private final LongAdder installedCount = new LongAdder();

  private record ScheduledVersion(StatisticsVersion version, ActivationPoint point) {}

  private static final class Entry {
    final AtomicBoolean buildRequested = new AtomicBoolean();
    volatile @Nullable StatisticsVersion version;
    volatile @Nullable StatisticsVersion stagedVersion;
    volatile @Nullable ScheduledVersion scheduledVersion;

    /** Null until the schedule is first fetched, and incomplete while it is invalid. */
    volatile @Nullable CompletableFuture<Void> scheduleValidity;

    volatile long documentCount;
  }

  VersionStore(HeapAccount account) {
    this.account = account;
  }

  /**
   * Returns the capacity that the other indices leave for a new version, and at least a small
   * share.
   */
  long computeAvailableBytes(IndexId indexId) {
    long capacityBytes = account.getLimitBytes();
    long freeBytes = capacityBytes;
    for (Entry entry : entries.values()) {
      StatisticsVersion version = entry.version;
      if (version != null && !version.getIndexId().equals(indexId)) {
        freeBytes -= version.getSummary().counts().getMemoryBytes();
      }
    }
    return Math.max(freeBytes, capacityBytes / 16 / Math.max(1, entries.size()));
  }

  @Nullable StatisticsVersion findVersion(IndexId indexId) {
    return getEntry(indexId).version;
  }

  /** Returns the version in use, unless the last search found it misleading. */
  @Nullable StatisticsVersion findUsableVersion(IndexId indexId) {
    StatisticsVersion version = findVersion(indexId);
    return version == null || version.wasMisleading() ? null : version;
  }

  /** Returns a version that this node holds, or throws a 503 if it has been replaced. */
  synchronized StatisticsVersion getVersion(VersionId id) {
    return streamVersions(getEntry(id.indexId()))
        .filter(version -> version.getNumber() == id.number())
        .findAny()
        .orElseThrow(() -> new KavraException(ErrorType.UNAVAILABLE, id + " has been replaced"));
  }

  /** Returns whether version {@code id} is newer than the one in use, and this node lacks it. */
  synchronized boolean needsVersion(VersionId id) {
    return id.number() > getVersionNumber(id.indexId())
        && streamVersions(getEntry(id.indexId()))
            .noneMatch(version -> version.getNumber() == id.number());
  }

  synchronized Schedule getSchedule(IndexId indexId) {
    return new Schedule(getVersionNumber(indexId), findActivationPoint(indexId));
  }

  boolean needsFirstSchedule(IndexId indexId) {
    return getEntry(indexId).scheduleValidity == null;
  }

  /** Completes when every invalidation up to now has ended. */
  CompletableFuture<Void> awaitSchedule(IndexId indexId) {
    CompletableFuture<Void> validity = getEntry(indexId).scheduleValidity;
    return validity == null ? CompletableFuture.completedFuture(null) : validity;
  }

  synchronized void invalidateScheduleUntil(IndexId indexId, CompletableFuture<Void> end) {
    getEntry(indexId).scheduleValidity = CompletableFuture.allOf(awaitSchedule(indexId), end);
  }

  /** Returns the number of the newest version, or 0. */
  long getVersionNumber(IndexId indexId) {
    StatisticsVersion version = findVersion(indexId);
    return version == null ? 0 : version.getNumber();
  }

  /** Keeps {@code version} unless the store has a newer one. */
  synchronized void installVersion(StatisticsVersion version) {
    if (version.getNumber() > getVersionNumber(version.getIndexId())) {
      Entry entry = getEntry(version.getIndexId());
      entry.version = version;
      ScheduledVersion scheduled = entry.scheduledVersion;
      if (scheduled != null && scheduled.version.getNumber() <= version.getNumber()) {
        entry.scheduledVersion = null;
      }
      entry.documentCount = version.getSummary().documentCount();
      installedCount.increment();
    }
  }

  /** Holds {@code version} without using it, in place of any other such version. */
  synchronized void stageVersion(StatisticsVersion version) {
    getEntry(version.getIndexId()).stagedVersion = version;
  }

  /** Lets the staged version take effect after {@code point}, if that is its point. */
  synchronized void scheduleStagedVersion(ActivationPoint point) {
    Entry entry = getEntry(point.indexId());
    StatisticsVersion staged = entry.stagedVersion;
    if (staged != null && staged.getNumber() == point.versionNumber()) {
      entry.stagedVersion = null;
      if (staged.getNumber() > getVersionNumber(point.indexId())) {
        entry.scheduledVersion = new ScheduledVersion(staged, point);
      }
    }
  }

  /** Records that {@code shardIds} have lost their last partition. */
  synchronized void addEmptiedShards(IndexId indexId, Set<ShardId> shardIds) {
    streamVersions(getEntry(indexId)).forEach(version -> version.addEmptiedShards(shardIds));
  }

  /**
   * Returns the point of the next version if {@code shards} have passed it, or one that they lack
   * may have.
   */
  @Nullable ActivationPoint findPassedActivationPoint(IndexId indexId, List<ShardProgress> shards) {
    ScheduledVersion scheduled = getEntry(indexId).scheduledVersion;
    return scheduled != null
            && (scheduled.point.isPassed(shards)
                || scheduled.version.hasHiddenChanges(CorpusState.of(shards)))
        ? scheduled.point
        : null;
  }

  /** Returns the point after which the next version takes effect, if there is such a version. */
  @Nullable ActivationPoint findActivationPoint(IndexId indexId) {
    ScheduledVersion scheduled = getEntry(indexId).scheduledVersion;
    return scheduled == null ? null : scheduled.point;
  }

  /**
   * Installs a staged or scheduled version that has {@code numberInUse}, and returns whether there
   * was one. Drops an older staged version.
   */
  synchronized boolean activateVersion(IndexId indexId, long numberInUse) {
    Entry entry = getEntry(indexId);
    long previousNumber = getVersionNumber(indexId);
    ScheduledVersion scheduled = entry.scheduledVersion;
    if (scheduled != null && scheduled.version.getNumber() == numberInUse) {
      installVersion(scheduled.version);
    }
    StatisticsVersion staged = entry.stagedVersion;
    if (staged != null && staged.getNumber() <= numberInUse) {
      entry.stagedVersion = null;
      if (staged.getNumber() == numberInUse) {
        installVersion(staged);
      }
    }
    return getVersionNumber(indexId) != previousNumber;
  }

  /** Returns whether no request for a new version of the index is pending, and makes one so. */
  boolean tryBeginBuildRequest(IndexId indexId) {
    AtomicBoolean buildRequested = getEntry(indexId).buildRequested;
    return !buildRequested.get() && buildRequested.compareAndSet(false, true);
  }

  void endBuildRequest(IndexId indexId) {
    getEntry(indexId).buildRequested.set(false);
  }

  long getDocumentCount(IndexId indexId) {
    return getEntry(indexId).documentCount;
  }

  void setDocumentCount(IndexId indexId, long documentCount) {
    Entry entry = getEntry(indexId);
    // Every search calls this, and a store would take the cache line from all other cores.
    if (Math.abs(entry.documentCount - documentCount) > documentCount / 64) {
      entry.documentCount = documentCount;
    }
  }

  long computeMemoryBytes() {
    return entries.values().stream()
        .flatMap(VersionStore::streamVersions)
        .mapToLong(version -> version.getSummary().counts().getMemoryBytes())
        .sum();
  }

  long getInstalledCount() {
    return installedCount.sum();
  }

  /** Forgets the indices that have been deleted, and the versions that no search uses any more. */
  void retainIndices(ClusterMap map) {
    entries
        .entrySet()
        .removeIf(
            entry -> {
              IndexMetadata index = map.findIndex(entry.getKey());
              return index == null
                  || (!StatisticsVersion.isUsedBy(index)
                      && streamVersions(entry.getValue()).findAny().isPresent());
            });
  }

  private static Stream<StatisticsVersion> streamVersions(Entry entry) {
    return Streams.concat(
        Stream.ofNullable(entry.version),
        Stream.ofNullable(entry.stagedVersion),
        Stream.ofNullable(entry.scheduledVersion).map(ScheduledVersion::version));
  }

  private Entry getEntry(IndexId indexId) {
    Entry entry = entries.get(indexId);
    return entry != null ? entry : entries.computeIfAbsent(indexId, _ -> new Entry());
  }
}
