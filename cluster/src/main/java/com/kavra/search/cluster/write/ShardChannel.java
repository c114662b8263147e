package com.kavra.search.cluster.write;

import com.kavra.search.cluster.shard.LeaderDirectory;
import com.kavra.search.cluster.shard.LeaderDirectory.Leader;
import com.kavra.search.cluster.shard.LeaderRoute;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's write session with one shard: batches writes, finds the leader, and retries.
 *
 * <p>A write is either queued, and then certainly not applied, or in an {@link OutstandingBatch},
 * and then possibly applied. Only a queued write is refused or sent to another shard (I4), so a
 * write applies at most once across all shards (I3). Confined to the coordinator's executor.
 */
final class ShardChannel {
  /** Only a batch of a single group is larger. */
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);
  static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final long MIN_PROBE_INTERVAL_NANOS = Duration.ofMillis(4).toNanos();
  private static final long MAX_PROBE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** A paused leader never answers, so after this long the replicas are asked for a new one. */
  private static final long STALL_THRESHOLD_NANOS = Duration.ofMillis(500).toNanos();

  private static final Duration SOURCE_MEMORY_POLL_INTERVAL = Duration.ofMillis(2);

  private static final long NO_SESSION = -1;

  /**
   * @param isRetriedDelete whether the group shares a batch only with other such groups
   */
  private record QueuedGroup(WriteGroup group, long startNanos, boolean isRetriedDelete) {}

  private final ShardId shardId;
  private final ChannelContext context;
  private final SerialExecutor executor;
  private final LeaderDirectory leaderDirectory;
  private final Listener listener;
  private final Deque<QueuedGroup> queue = new ArrayDeque<>();
  private final SortedMap<Long, OutstandingBatch> outstanding = new TreeMap<>();
  private final ShardLocation location;
  private long sessionId = NO_SESSION;
  private long nextSequenceNumber;
  private long lastSessionUseNanos;
  private long lastProbeNanos;
  private long probeIntervalNanos = MIN_PROBE_INTERVAL_NANOS;

  /** The last batch that returns sources. */
  private long sourceBatchSequenceNumber = -1;

  /** The route that the last successful probe found, and when. */
  private @Nullable LeaderRoute confirmedRoute;

  private long confirmationNanos;

  /** The route on which a session is being opened, if one is. */
  private @Nullable LeaderRoute openingRoute;

  private long openingStartNanos;
  private boolean isFlushScheduled;
  private boolean isTickScheduled;
  private boolean isSourceMemoryPollScheduled;
  private boolean isProbeScheduled;

  /** Receives the groups that need routing or validation next. */
  interface Listener {
    /** Must read one {@link ItemResult} for each of {@link WriteGroup#selectBatchWrites}. */
    void onGroupApplied(ShardId shardId, WriteGroup group, BinaryReader results);

    /** The group was not applied, and must be validated again. */
    void onSchemaOutdated(WriteGroup group);

    /** The group was not applied, and the shard no longer exists. */
    void onShardDeleted(WriteGroup group);
  }

  ShardChannel(ShardLocation location, ChannelContext context, Listener listener) {
    this.shardId = location.shardId();
    this.location = location;
    this.context = context;
    this.executor = context.executor();
    this.leaderDirectory = context.shardClient().getLeaderDirectory();
    this.listener = listener;
    lastProbeNanos = executor.getMonotonicNanos() - MIN_PROBE_INTERVAL_NANOS;
  }

  void addGroup(WriteGroup group) {
    enqueueGroup(group, /* isRetriedDelete= */ false);
  }

  private void enqueueGroup(WriteGroup group, boolean isRetriedDelete) {
    queue.add(new QueuedGroup(group, executor.getMonotonicNanos(), isRetriedDelete));
    scheduleTick();
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled && !queue.isEmpty()) {
      // Deferred, so that the groups which the current task adds leave in one batch.
      isFlushScheduled = true;
      executor.execute(
          () -> {
            isFlushScheduled = false;
            flushQueue();
          });
    }
  }

  private void flushQueue() {
    if (queue.isEmpty()) {
      return;
    }
    Leader leader = leaderDirectory.findCachedLeader(shardId);
    if (leader == null) {
      probeLeader();
    } else if (sessionId == NO_SESSION || isSessionNearExpiry()) {
      openSession(leader.route());
    } else {
      sendQueuedGroups(leader.route());
    }
  }

  /**
   * The sources in a reply take megabytes. So one batch at a time may return any, while the node
   * has memory for its reply, and the other groups that do stay queued.
   */
  private void sendQueuedGroups(LeaderRoute route) {
    refuseGroupsOverSourceLimit();
    List<QueuedGroup> postponedGroups = new ArrayList<>();
    while (!queue.isEmpty()) {
      if (awaitsSourceBatch(queue.element().group(), route)) {
        postponedGroups.add(queue.remove());
      } else {
        sendAttempt(createBatch(route), route);
      }
    }
    queue.addAll(postponedGroups);
    if (!postponedGroups.isEmpty() && !hasSourceBatch() && !isSourceMemoryPollScheduled) {
      isSourceMemoryPollScheduled = true;
      executor.schedule(
          SOURCE_MEMORY_POLL_INTERVAL,
          () -> {
            isSourceMemoryPollScheduled = false;
            flushQueue();
          });
    }
  }

  private boolean awaitsSourceBatch(WriteGroup group, LeaderRoute route) {
    return group.bulk().returnsSource()
        && (hasSourceBatch() || !context.expectedSources().hasRoomForReply(route));
  }

  private boolean hasSourceBatch() {
    return outstanding.containsKey(sourceBatchSequenceNumber);
  }

  private void refuseGroupsOverSourceLimit() {
    for (int remainingCount = queue.size(); remainingCount > 0; remainingCount--) {
      QueuedGroup queued = queue.remove();
      KavraException refusal = queued.group().bulk().findSourceLimitRefusal();
      if (refusal == null) {
        queue.add(queued);
      } else {
        queued.group().fail(refusal);
      }
    }
  }

  private OutstandingBatch createBatch(LeaderRoute route) {
    long schemaEpoch = queue.element().group().getSchemaEpoch();
    List<WriteGroup> groups = new ArrayList<>();
    boolean isRetriedDelete = queue.element().isRetriedDelete();
    int batchBytes = 0;
    while (!queue.isEmpty()
        && queue.element().group().getSchemaEpoch() == schemaEpoch
        && queue.element().isRetriedDelete() == isRetriedDelete
        && !awaitsSourceBatch(queue.element().group(), route)) {
      int groupBytes = queue.element().group().computeEncodedBytes();
      if (!groups.isEmpty() && batchBytes + groupBytes > MAX_BATCH_BYTES) {
        break;
      }
      groups.add(queue.remove().group());
      batchBytes += groupBytes;
    }
    long sequenceNumber = nextSequenceNumber++;
    if (groups.stream().anyMatch(group -> group.bulk().returnsSource())) {
      sourceBatchSequenceNumber = sequenceNumber;
    }
    long lowWatermark = outstanding.isEmpty() ? sequenceNumber : outstanding.firstKey();
    OutstandingBatch batch =
        new OutstandingBatch(sessionId, sequenceNumber, lowWatermark, groups, batchBytes);
    outstanding.put(sequenceNumber, batch);
    lastSessionUseNanos = executor.getMonotonicNanos();
    return batch;
  }

  private void sendAttempt(OutstandingBatch batch, LeaderRoute route) {
    int attemptNumber = ++batch.lastAttemptNumber;
    batch.possiblyAppliedCount++;
    batch.awaitedRoute = route;
    batch.lastAttemptNanos = executor.getMonotonicNanos();
    // The callback must not keep the requests of an expired batch on the heap.
    long sequenceNumber = batch.batch.sequenceNumber();
    boolean returnsSources = sequenceNumber == sourceBatchSequenceNumber;
    if (returnsSources) {
      context.expectedSources().reserveReply(route);
    }
    boolean mayBeAggregated = attemptNumber == 1 && !returnsSources;
    var _ =
        context
            .shardClient()
            .sendBatch(
                route, shardId, batch.batch, ATTEMPT_TIMEOUT, mayBeAggregated ? executor : null)
            .thenAccept(
                reply ->
                    executor.execute(
                        () -> {
                          if (returnsSources) {
                            context.expectedSources().releaseReply(route);
                          }
                          handleReply(sequenceNumber, route, attemptNumber, reply);
                        }));
  }

  private void handleReply(
      long sequenceNumber, LeaderRoute route, int attemptNumber, LeaderReply<BatchResult> reply) {
    OutstandingBatch batch = outstanding.get(sequenceNumber);
    if (batch == null) {
      return;
    }
    if (attemptNumber == batch.lastAttemptNumber) {
      batch.awaitedRoute = null;
    }
    switch (reply) {
      case LeaderReply.Accepted<BatchResult>(BatchResult result) -> handleResult(batch, result);
      case LeaderReply.Failed<BatchResult> failure -> handleFailure(batch, route, failure);
    }
    if (sequenceNumber == sourceBatchSequenceNumber) {
      scheduleFlush();
    }
  }

  private void handleResult(OutstandingBatch batch, BatchResult result) {
    probeIntervalNanos = MIN_PROBE_INTERVAL_NANOS;
    outstanding.remove(batch.batch.sequenceNumber());
    switch (result.status()) {
      case APPLIED ->
          batch.distributeResults(
              result, (group, reader) -> listener.onGroupApplied(shardId, group, reader));
      case SCHEMA_MISMATCH -> batch.getWaitingGroups().forEach(listener::onSchemaOutdated);
      case EXPIRED -> {
        if (sessionId == batch.batch.sessionId()) {
          sessionId = NO_SESSION;
        }
        batch
            .getWaitingGroups()
            .forEach(batch.possiblyAppliedCount == 1 ? this::addGroup : this::reportUnknownOutcome);
      }
    }
  }

  private void handleFailure(
      OutstandingBatch batch, LeaderRoute route, LeaderReply.Failed<BatchResult> failure) {
    LeaderReply.Reason reason =
        failure.reason() == LeaderReply.Reason.QUEUE_FULL && !wasConfirmedRecently(route)
            ? LeaderReply.Reason.NOT_LEADER
            : failure.reason();
    if (reason == LeaderReply.Reason.NOT_LEADER || reason == LeaderReply.Reason.OUTCOME_UNKNOWN) {
      leaderDirectory.invalidateRoute(shardId, route);
      probeLeader();
    }
    if (reason == LeaderReply.Reason.OUTCOME_UNKNOWN || --batch.possiblyAppliedCount > 0) {
      return;
    }
    outstanding.remove(batch.batch.sequenceNumber());
    if (reason == LeaderReply.Reason.NOT_LEADER) {
      batch.getWaitingGroups().forEach(this::addGroup);
    } else {
      ErrorType type =
          switch (reason) {
            case BUSY, QUEUE_FULL -> ErrorType.BUSY;
            case TOO_LARGE -> ErrorType.TOO_LARGE;
            default -> ErrorType.UNAVAILABLE;
          };
      KavraException error =
          type.createException("shard %s refused the write: %s", shardId, failure.message());
      if (reason == LeaderReply.Reason.UNAVAILABLE && !batch.batch.hasOnlyDeletes()) {
        batch.getWaitingGroups().forEach(group -> retryDeletes(group, error));
      } else {
        batch.getWaitingGroups().forEach(group -> group.fail(error));
      }
    }
  }

  /** A full disk refuses only the other writes, which get {@code error}. */
  private void retryDeletes(WriteGroup group, KavraException error) {
    group.writes().stream()
        .filter(write -> !(write.request.action() instanceof WriteAction.Delete))
        .forEach(write -> write.setFailure(error));
    group.continueUnfinished(deletes -> enqueueGroup(deletes, /* isRetriedDelete= */ true));
  }

  private boolean wasConfirmedRecently(LeaderRoute route) {
    return route.equals(confirmedRoute)
        && executor.getMonotonicNanos() - confirmationNanos < STALL_THRESHOLD_NANOS;
  }

  /** Starts again when the route changes, because a paused leader fails only at the timeout. */
  private void openSession(LeaderRoute route) {
    if (route.equals(openingRoute)) {
      return;
    }
    CompletableFuture<CommandResult.SessionOpened> opening =
        context
            .shardClient()
            .execute(location, new ShardCommand.OpenSession(), CommandResult.SessionOpened.class);
    openingRoute = route;
    openingStartNanos = executor.getMonotonicNanos();
    var _ =
        opening.whenCompleteAsync(
            (opened, failure) -> {
              if (!route.equals(openingRoute)) {
                return;
              }
              openingRoute = null;
              if (failure == null) {
                sessionId = opened.sessionId();
                lastSessionUseNanos = executor.getMonotonicNanos();
                flushQueue();
              }
            },
            executor);
  }

  private void probeLeader() {
    long nowNanos = executor.getMonotonicNanos();
    if (nowNanos - lastProbeNanos < probeIntervalNanos) {
      scheduleEarlyProbe();
      return;
    }
    lastProbeNanos = nowNanos;
    probeIntervalNanos = Math.min(probeIntervalNanos * 3 / 2, MAX_PROBE_INTERVAL_NANOS);

    var _ =
        leaderDirectory
            .probeLeader(location)
            .thenAcceptAsync(
                leader -> {
                  if (leader.isPresent()) {
                    confirmedRoute = leader.get().route();
                    confirmationNanos = executor.getMonotonicNanos();
                    BacklogPacer pacer = new BacklogPacer(executor.getMonotonicNanos());
                    resendBatches(pacer);
                    delayQueuedGroups(pacer);
                    flushQueue();
                  } else {
                    var _ = context.mapSource().refreshMap();
                    scheduleEarlyProbe();
                  }
                },
                executor);
  }

  /** A leadership transfer is much shorter than a tick, so the first probes do not wait for one. */
  private void scheduleEarlyProbe() {
    if (!isProbeScheduled && probeIntervalNanos < MAX_PROBE_INTERVAL_NANOS) {
      isProbeScheduled = true;
      executor.schedule(
          Duration.ofNanos(probeIntervalNanos),
          () -> {
            isProbeScheduled = false;
            if (!queue.isEmpty() || !outstanding.isEmpty()) {
              probeLeader();
            }
          });
    }
  }

  /** Repeats the batches whose last attempt failed, or went to a node that no longer leads. */
  private void resendBatches(BacklogPacer pacer) {
    Leader leader = leaderDirectory.findCachedLeader(shardId);
    for (OutstandingBatch batch : outstanding.values()) {
      if (leader != null && !leader.route().equals(batch.awaitedRoute)) {
        scheduleAttempt(
            batch,
            leader.route(),
            pacer.computeNextDelay(batch.getWaitingGroups(), batch.lastAttemptNanos));
      }
    }
  }

  /** A later call for the same batch, or its outcome, cancels the attempt. */
  private void scheduleAttempt(OutstandingBatch batch, LeaderRoute route, Duration delay) {
    int attemptNumber = ++batch.lastAttemptNumber;
    batch.awaitedRoute = route;
    batch.lastAttemptNanos = executor.getMonotonicNanos() + delay.toNanos();
    // The task must not keep a finished batch and its documents on the heap.
    long sequenceNumber = batch.batch.sequenceNumber();
    executor.schedule(
        delay,
        () -> {
          OutstandingBatch current = outstanding.get(sequenceNumber);
          if (current != null && attemptNumber == current.lastAttemptNumber) {
            sendAttempt(current, route);
          }
        });
  }

  private void delayQueuedGroups(BacklogPacer pacer) {
    for (Iterator<QueuedGroup> iterator = queue.iterator(); iterator.hasNext(); ) {
      QueuedGroup queued = iterator.next();
      Duration delay = pacer.computeNextDelay(List.of(queued.group()), queued.startNanos());
      if (delay.isPositive()) {
        iterator.remove();
        executor.schedule(delay, () -> addGroup(queued.group()));
      }
    }
  }

  private void scheduleTick() {
    if (!isTickScheduled && !(queue.isEmpty() && outstanding.isEmpty())) {
      isTickScheduled = true;
      executor.schedule(TICK_INTERVAL, this::runTick);
    }
  }

  /** Enforces the timeouts, and restarts whatever has stalled. */
  private void runTick() {
    isTickScheduled = false;
    long nowNanos = executor.getMonotonicNanos();
    boolean isShardDeleted = context.mapSource().getMap().isShardDeleted(shardId);
    expireOutstandingGroups(nowNanos, isShardDeleted);
    if (isShardDeleted) {
      removeQueuedGroups(_ -> true).forEach(listener::onShardDeleted);
    }
    for (WriteGroup expired : removeQueuedGroups(group -> group.bulk().isExpired(nowNanos))) {
      expired.fail(
          ErrorType.UNAVAILABLE.createException(
              "shard %s had no reachable leader with a majority of its voters within the timeout",
              shardId));
    }
    boolean isOpeningStalled =
        openingRoute != null && nowNanos - openingStartNanos >= STALL_THRESHOLD_NANOS;
    // The attempts of other shards to a paused leader may hold all the memory of its route.
    boolean isSourceMemoryStalled =
        isSourceMemoryPollScheduled
            && !queue.isEmpty()
            && nowNanos - queue.element().startNanos() >= STALL_THRESHOLD_NANOS;
    if (isOpeningStalled
        || isSourceMemoryStalled
        || outstanding.values().stream()
            .anyMatch(
                batch ->
                    batch.awaitedRoute == null
                        || nowNanos - batch.lastAttemptNanos >= STALL_THRESHOLD_NANOS)) {
      probeLeader();
    }
    flushQueue();
    scheduleTick();
  }

  private void expireOutstandingGroups(long nowNanos, boolean isShardDeleted) {
    for (OutstandingBatch batch : List.copyOf(outstanding.values())) {
      boolean isUnanswerable = isShardDeleted && batch.awaitedRoute == null;
      List<WriteGroup> expired =
          batch.expireGroups(group -> isUnanswerable || group.bulk().isExpired(nowNanos));
      if (!batch.hasWaitingGroup()) {
        outstanding.remove(batch.batch.sequenceNumber());
      }
      expired.forEach(this::reportUnknownOutcome);
    }
  }

  private List<WriteGroup> removeQueuedGroups(Predicate<WriteGroup> filter) {
    List<WriteGroup> removed = queue.stream().map(QueuedGroup::group).filter(filter).toList();
    queue.removeIf(queued -> filter.test(queued.group()));
    return removed;
  }

  private void reportUnknownOutcome(WriteGroup group) {
    group.fail(
        ErrorType.WRITE_OUTCOME_UNKNOWN.createException(
            "shard %s did not confirm the write; it may or may not apply, at most once", shardId));
  }

  /** A batch that meets both an expired session and a leader change has an unknown outcome. */
  private boolean isSessionNearExpiry() {
    return executor.getMonotonicNanos() - lastSessionUseNanos
        > context.sessionIdleTimeout().toNanos() / 2;
  }
}
