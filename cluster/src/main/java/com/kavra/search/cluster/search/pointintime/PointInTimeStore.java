package com.kavra.search.cluster.search.pointintime;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.cluster.search.serving.ViewSource;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.PointInTimeId;
import com.kavra.search.model.search.PointInTimeReference;
import com.kavra.search.replication.raft.RaftSettings;
import com.kavra.search.scheduler.memory.HeapAccount;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The parts of points in time that this node holds. A part ends when it expires, its replica
 * closes, or it is the oldest to keep more heap or disk than the node can spare: writes never wait
 * for it. Thread-safe.
 */
final class PointInTimeStore implements ViewSource {
  private static final int MAX_PART_COUNT = 1000;
  private static final int MAX_ERROR_COUNT = 4 * MAX_PART_COUNT;
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(500);

  /** A node that has lost its disk reserve gets no partitions until this much is free. */
  private static final long RESERVED_DISK_BYTES =
      2 * RaftSettings.DEFAULT.storage().minFreeDiskBytes();

  /** Replaced files may take one part in this many of the free disk beyond the reserve. */
  private static final int FREE_DISK_DIVISOR = 4;

  private final SearchEnvironment environment;
  private final HeapAccount definitionAccount;

  /** Oldest first. */
  @GuardedBy("this")
  private final LinkedHashMap<PointInTimeId, LocalPart> parts = new LinkedHashMap<>();

  /** The error messages of the parts that have ended most recently. */
  @GuardedBy("this")
  private final LinkedHashMap<PointInTimeId, String> errorMessages = new LinkedHashMap<>();

  @GuardedBy("this")
  private boolean isSweepScheduled;

  @GuardedBy("this")
  private RetentionMeter lastMeter = new RetentionMeter(0, 0, 0);

  private final AtomicBoolean isMeasuringDisk = new AtomicBoolean();
  private volatile long diskLimitBytes = Long.MAX_VALUE;

  private static final class LocalPart {
    final Map<ShardTarget, ShardView> views = new LinkedHashMap<>();
    final long creationNanos;
    final @Nullable String keyName;
    PointInTimeSummary summary;

    /** When the keep-alive starts. In the future while a search runs. */
    long accessNanos;

    byte[] definition = {};

    LocalPart(PointInTimeSummary summary, @Nullable String keyName, long nowNanos) {
      this.keyName = keyName;
      this.summary = summary;
      creationNanos = nowNanos;
      accessNanos = nowNanos;
    }

    /** Omits the shards that {@code map} lacks, whose replicas are new or about to close. */
    Map<IndexId, IndexSchema> listSchemas(ClusterMap map) {
      Map<IndexId, IndexSchema> schemas = new LinkedHashMap<>();
      for (ShardView view : views.values()) {
        ShardInfo shard = map.findShard(view.shardId());
        if (shard != null) {
          schemas.put(shard.indexId(), view.snapshot().schema());
        }
      }
      return schemas;
    }

    @Nullable String findEndReason(long nowNanos) {
      if (nowNanos - accessNanos > TimeUnit.MILLISECONDS.toNanos(summary.keepAliveMillis())) {
        return "it was not used within its [keep_alive] of %d ms"
            .formatted(summary.keepAliveMillis());
      } else if (nowNanos - creationNanos > PointInTimeReference.MAX_LIFETIME.toNanos()) {
        return "it was older than %d hours".formatted(PointInTimeReference.MAX_LIFETIME.toHours());
      }
      for (ShardView view : views.values()) {
        if (view.snapshot().engine().isEngineClosed()) {
          return "its replica of shard %s was moved, rebuilt or deleted".formatted(view.shardId());
        }
      }
      return null;
    }
  }

  PointInTimeStore(SearchEnvironment environment) {
    this.environment = environment;
    definitionAccount = environment.scheduler().getHeapAccounts().pointsInTime;
  }

  static ShardTarget toTarget(ShardView view) {
    return new ShardTarget(view.shardId(), view.partitions(), ShardTarget.NO_FENCE);
  }

  /** Adds a reference to each of {@code views}, which the caller holds, or throws a 429. */
  synchronized void retainViews(PointInTimeMessages.Retain request, List<ShardView> views) {
    PointInTimeId id = request.summary().id();
    // A part that has ended must not start again with only some of its views.
    if (errorMessages.containsKey(id)) {
      throw createMissingException(id);
    }
    checkCapacity(request);
    checkShareOfKey(request);
    checkFrozenChunks(views);
    LocalPart part =
        parts.computeIfAbsent(
            id, _ -> new LocalPart(request.summary(), request.keyName(), getNowNanos()));
    int snapshotOrdinal = request.firstSnapshotOrdinal();
    for (ShardView view : views) {
      int ordinal = snapshotOrdinal++;
      part.views.computeIfAbsent(
          toTarget(view),
          _ ->
              retainView(
                  new ShardView(
                      view.shardId(),
                      view.snapshot(),
                      view.partitions(),
                      view.wholeShard(),
                      ordinal)));
    }
    if (part.definition.length == 0) {
      part.definition = request.definition();
      definitionAccount.addBytes(part.definition.length);
    }
    scheduleSweep();
  }

  @Override
  public synchronized List<ShardView> acquireViews(
      PointInTimeReference reference, List<ShardTarget> targets) {
    LocalPart part = renewPart(reference);
    if (!part.views.keySet().containsAll(targets)) {
      throw createMissingException(reference.id());
    }
    return targets.stream()
        .map(target -> retainView(requireNonNull(part.views.get(target))))
        .toList();
  }

  /**
   * Returns the encoded definition, or throws a 404 unless this is the home node of an open part.
   */
  synchronized byte[] getDefinition(PointInTimeReference reference) {
    byte[] definition = renewPart(reference).definition;
    if (definition.length == 0) {
      throw createMissingException(reference.id());
    }
    return definition;
  }

  /** Restarts the keep-alive of a part, or throws a 404 if this node has none. */
  synchronized void restartKeepAlive(PointInTimeMessages.Renew request) {
    renewPart(request.reference()).accessNanos =
        getNowNanos() + TimeUnit.MILLISECONDS.toNanos(request.delayMillis());
  }

  synchronized PointInTimeUsage getUsage() {
    return lastMeter.createUsage(parts.size());
  }

  synchronized List<PointInTimeSummary> listSummaries() {
    closeEndedParts();
    return parts.values().stream().map(part -> part.summary).toList();
  }

  /**
   * Releases the part of {@code id}, if there is one. Searches in progress keep their references.
   */
  synchronized void closePart(PointInTimeId id, String errorMessage) {
    LocalPart part = parts.remove(id);
    if (part == null) {
      return;
    }
    part.views.values().forEach(view -> view.snapshot().release());
    definitionAccount.addBytes(-part.definition.length);
    errorMessages.put(id, errorMessage);
    if (errorMessages.size() > MAX_ERROR_COUNT) {
      errorMessages.pollFirstEntry();
    }
  }

  @GuardedBy("this")
  private void checkCapacity(PointInTimeMessages.Retain request) {
    if (parts.size() >= MAX_PART_COUNT && !parts.containsKey(request.summary().id())) {
      throw ErrorType.BUSY.createException(
          "a node already holds the limit of %d points in time; delete some, or use a shorter [keep_alive]",
          MAX_PART_COUNT);
    }
    long limitBytes = definitionAccount.getLimitBytes();
    long definitionBytes = definitionAccount.getUsedBytes();
    int byteCount = request.definition().length;
    if (definitionBytes + byteCount > limitBytes) {
      throw (byteCount > definitionAccount.getMaxBytes() ? ErrorType.TOO_LARGE : ErrorType.BUSY)
          .createException(
              "the mappings and settings of a node's points in time would take %d bytes, and the limit is %d bytes; delete some, or select fewer indices",
              definitionBytes + byteCount, limitBytes);
    }
  }

  /** The other half of the limit is for the chunks that still grow. */
  private static void checkFrozenChunks(List<ShardView> views) {
    long frozenBytes = 0;
    for (ShardView view : views) {
      EngineSnapshot snapshot = view.snapshot().engine();
      frozenBytes += snapshot.getFrozenChunkBytes();
      long limitBytes = snapshot.getFlushedChunkLimitBytes() / 2;
      if (frozenBytes > limitBytes) {
        throw ErrorType.BUSY.createException(
            "the point in time would keep at least %d bytes of a node's write buffers, and the limit is %d bytes; retry when their flush has ended",
            frozenBytes, limitBytes);
      }
    }
  }

  /** A key may hold only as much as stays free, so that it leaves room for the other keys. */
  @GuardedBy("this")
  private void checkShareOfKey(PointInTimeMessages.Retain request) {
    String keyName = request.keyName();
    if (keyName == null) {
      return;
    }
    List<LocalPart> keyParts =
        parts.values().stream()
            .filter(
                part ->
                    keyName.equals(part.keyName)
                        && !part.summary.id().equals(request.summary().id()))
            .toList();
    long keyBytes = keyParts.stream().mapToLong(part -> part.definition.length).sum();
    if (keyParts.size() >= MAX_PART_COUNT - parts.size()
        || keyBytes
            > Math.max(0, definitionAccount.getLimitBytes() - definitionAccount.getUsedBytes())) {
      throw ErrorType.BUSY.createException(
          "the %d points in time of API key [%s] hold as much of a node's limit as is left for other keys; delete some, or use a shorter [keep_alive]",
          keyParts.size(), keyName);
    }
  }

  @GuardedBy("this")
  private LocalPart renewPart(PointInTimeReference reference) {
    LocalPart part = parts.get(reference.id());
    if (part == null || closeForReason(reference.id(), part.findEndReason(getNowNanos()))) {
      throw createMissingException(reference.id());
    }
    long nowNanos = getNowNanos();
    part.accessNanos = nowNanos + Math.max(0, part.accessNanos - nowNanos);
    part.summary = part.summary.extendKeepAlive(reference.keepAliveMillis());
    return part;
  }

  @GuardedBy("this")
  private KavraException createMissingException(PointInTimeId id) {
    String message = errorMessages.get(id);
    return message == null
        ? id.createMissingException(
            "it has expired or was deleted, or one of its nodes has restarted")
        : new KavraException(ErrorType.SEARCH_CONTEXT_MISSING, message);
  }

  /** Closes a part and returns true, unless {@code reason} is null. */
  private boolean closeForReason(PointInTimeId id, @Nullable String reason) {
    if (reason != null) {
      closePart(id, id.createMissingException(reason).getMessage());
    }
    return reason != null;
  }

  @GuardedBy("this")
  private void closeEndedParts() {
    long nowNanos = getNowNanos();
    for (LocalPart part : List.copyOf(parts.values())) {
      closeForReason(part.summary.id(), part.findEndReason(nowNanos));
    }
  }

  @GuardedBy("this")
  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      environment.executor().schedule(SWEEP_INTERVAL, this::sweepParts);
    }
  }

  private synchronized void sweepParts() {
    isSweepScheduled = false;
    closeEndedParts();
    if (parts.isEmpty()) {
      lastMeter = new RetentionMeter(0, 0, 0);
      diskLimitBytes = Long.MAX_VALUE;
      return;
    }
    scheduleSweep();
    // All engines of a node share its heap and its disk.
    EngineSnapshot anySnapshot =
        parts.firstEntry().getValue().views.values().iterator().next().snapshot().engine();
    measureDisk(anySnapshot);
    lastMeter =
        new RetentionMeter(
            Math.min(anySnapshot.getRetentionLimitBytes(), getMaxRequestBytes()),
            anySnapshot.getFlushedChunkLimitBytes(),
            diskLimitBytes);
    ClusterMap map = environment.mapSource().getMap();
    ReplacedDefinitions definitions = new ReplacedDefinitions(map);
    for (LocalPart part : List.copyOf(parts.values()).reversed()) {
      if (!definitions.tryAddSchemas(part.listSchemas(map), getMaxRequestBytes())) {
        closeForReason(
            part.summary.id(),
            "the mappings and analyzers that changes have replaced since its creation exceeded the limit of %d bytes of a node's heap"
                .formatted(getMaxRequestBytes()));
        continue;
      }
      closeForReason(part.summary.id(), lastMeter.tryAddViews(List.copyOf(part.views.values())));
    }
  }

  /** Updates the limit of the next sweep, so that a stalled disk delays no other limit. */
  private void measureDisk(EngineSnapshot snapshot) {
    if (isMeasuringDisk.compareAndSet(false, true)) {
      environment
          .blockingExecutor()
          .execute(
              () -> {
                diskLimitBytes =
                    Math.max(0, snapshot.readFreeDiskBytes() - RESERVED_DISK_BYTES)
                        / FREE_DISK_DIVISOR;
                isMeasuringDisk.set(false);
              });
    }
  }

  private static ShardView retainView(ShardView view) {
    checkState(
        view.snapshot().engine().tryRetain(),
        "the snapshot of shard %s was released",
        view.shardId());
    return view;
  }

  private long getMaxRequestBytes() {
    return environment.scheduler().getMemoryBudget().getMaxRequestBytes();
  }

  private long getNowNanos() {
    return environment.executor().getMonotonicNanos();
  }
}
