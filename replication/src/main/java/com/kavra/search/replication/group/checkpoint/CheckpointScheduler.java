package com.kavra.search.replication.group.checkpoint;

import com.google.common.primitives.Longs;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.StateMachine;
import com.kavra.search.replication.group.state.GroupCheckpoint;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.GroupMessages.CheckpointOffer;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.ReplicatedLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica writes a checkpoint, leases checkpoints to peers, and truncates the log.
 * The log is kept from a leased checkpoint on, so that a peer can catch up after a long copy.
 *
 * <p>Operations on the state machine's checkpoints run one at a time, in order. Confined to the
 * group's executor.
 */
public final class CheckpointScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointScheduler.class);
  private static final long LEASE_NANOS = Duration.ofSeconds(20).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * A replica that is idle or short of disk space writes a checkpoint earlier, which shortens
   * restarts and frees the log.
   */
  private static final long IDLE_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  /** How long a due checkpoint waits for a moment at which it costs less. */
  private static final long MAX_DEFERRAL_NANOS = Duration.ofSeconds(30).toNanos();

  /** The multiple of its threshold that the log may reach during that wait. */
  private static final double MAX_DEFERRED_LOG_SCALE = 1.5;

  /** In a bulk load every checkpoint writes a full buffer, and a replay is as fast as the load. */
  private static final double MAX_LOADING_LOG_SCALE = 4;

  /**
   * A smaller log gets a checkpoint at this age. A cold process replays a minute of a shard's
   * updates in seconds, and serves nothing meanwhile.
   */
  private static final long MAX_LOG_AGE_NANOS = Duration.ofMinutes(1).toNanos();

  /** Limits such checkpoints to 1% of the time, since those of a large shard take seconds. */
  private static final int MIN_AGE_PER_WRITE_DURATION = 100;

  private static final int AGED_THRESHOLD_DIVISOR = 16;

  private static final int IDLE_THRESHOLD_DIVISOR = 64;

  /**
   * A copy starts from a recent checkpoint, because the log after it is sent to each peer
   * separately, and the other voters must still have it.
   */
  private static final int LEASE_THRESHOLD_DIVISOR = 8;

  private static final int MARKS_PER_RETENTION = 8;

  /** {@code neededIndex} is the first log entry that the peer has not applied or copied. */
  private record Lease(CheckpointOffer offer, long neededIndex, long expiryNanos) {
    boolean isCopied() {
      return neededIndex > offer.index() + 1;
    }
  }

  private final GroupContext context;
  private final ReplicationSettings settings;
  private final ReplicatedLog log;
  private final StateMachine<?> stateMachine;
  private final Supplier<GroupCheckpoint> appliedState;

  private final ObsoleteEntryTracker obsoleteEntries;
  private final Map<NodeId, Lease> leases = new TreeMap<>();
  private final LogLeases logLeases;

  /** Applied indexes, oldest first, that divide the retained bytes into equal parts. */
  private final Deque<Long> retentionMarks = new ArrayDeque<>();

  private GroupCheckpoint durableCheckpoint;
  private CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(null);
  private long bytesSinceCheckpoint;
  private long bytesSinceMark;
  private long lastApplyNanos;
  private long lastCheckpointNanos;
  private long nextAttemptNanos;
  private long lastWriteDurationNanos;
  private OptionalLong deferralStartNanos = OptionalLong.empty();
  private boolean isClosed;

  public CheckpointScheduler(
      GroupContext context,
      ReplicatedLog log,
      StateMachine<?> stateMachine,
      GroupCheckpoint recoveredCheckpoint,
      Supplier<GroupCheckpoint> appliedState) {
    this.context = context;
    this.settings = context.settings();
    this.log = log;
    this.stateMachine = stateMachine;
    this.appliedState = appliedState;
    this.obsoleteEntries = new ObsoleteEntryTracker(log, stateMachine);
    this.logLeases = new LogLeases(context, log, Duration.ofNanos(LEASE_NANOS));
    this.durableCheckpoint = recoveredCheckpoint;
    this.nextAttemptNanos = context.getMonotonicNanos();
    this.lastCheckpointNanos = nextAttemptNanos;
  }

  public void recordAppliedCommand(byte[] command) {
    obsoleteEntries.recordCommand(command);
  }

  public void recordAppliedEntry(LogEntry entry) {
    bytesSinceCheckpoint += entry.getSizeBytes();
    bytesSinceMark += entry.getSizeBytes();
    if (bytesSinceMark >= settings.retainedLogBytes() / MARKS_PER_RETENTION) {
      bytesSinceMark = 0;
      retentionMarks.add(entry.index());
      if (retentionMarks.size() > MARKS_PER_RETENTION) {
        retentionMarks.remove();
      }
    }
  }

  /** Starts a checkpoint if the log has grown enough. Called after each run of entries. */
  public void checkLogSize(long appliedIndex) {
    lastApplyNanos = context.getMonotonicNanos();
    if (bytesSinceCheckpoint >= settings.checkpointLogBytes()
        || appliedIndex - durableCheckpoint.getIndex() >= settings.checkpointLogEntries()) {
      startBackgroundCheckpoint();
    }
  }

  public void onTick() {
    long nowNanos = context.getMonotonicNanos();
    for (NodeId peer : leases.keySet().stream().toList()) {
      Lease lease = leases.get(peer);
      if (lease != null && nowNanos - lease.expiryNanos > 0) {
        endLease(peer);
      }
    }
    requestLogLeases();
    logLeases.requestLeasesUntilCaughtUp();
    if (logLeases.removeExpiredLeases()) {
      truncateLog();
    }
    obsoleteEntries.onTick();
    boolean hasObsoleteEntries =
        durableCheckpoint.getIndex()
            < Math.min(obsoleteEntries.getLastObsoleteIndex(), appliedState.get().getIndex());
    boolean isIdle = nowNanos - lastApplyNanos > IDLE_DELAY_NANOS;
    boolean isLogAged =
        nowNanos - lastCheckpointNanos
                > Math.max(MAX_LOG_AGE_NANOS, MIN_AGE_PER_WRITE_DURATION * lastWriteDurationNanos)
            && bytesSinceCheckpoint > settings.checkpointLogBytes() / AGED_THRESHOLD_DIVISOR;
    if (((isIdle || log.isCheckpointSpaceScarce())
            && bytesSinceCheckpoint > settings.checkpointLogBytes() / IDLE_THRESHOLD_DIVISOR)
        || isLogAged
        || hasObsoleteEntries
        || (lastOperation.isDone() && stateMachine.retainsObsoleteFiles())) {
      startBackgroundCheckpoint();
    } else if (log.getFirstIndex() <= obsoleteEntries.getLastObsoleteIndex()) {
      truncateLog();
    }
  }

  /** Returns a durable checkpoint at or past {@code minimumIndex}, which has been applied. */
  public CompletableFuture<GroupCheckpoint> ensureCheckpoint(long minimumIndex) {
    return enqueueOperation(() -> writeUnlessCovered(minimumIndex));
  }

  /** Replaces the state machine's state. {@code onInstalled} runs before any later operation. */
  CompletableFuture<GroupCheckpoint> installCheckpoint(
      Path directory, Consumer<GroupCheckpoint> onInstalled) {
    return enqueueOperation(
        () ->
            stateMachine
                .installCheckpoint(directory)
                .thenApplyAsync(
                    groupState -> {
                      durableCheckpoint = GroupCheckpoint.decode(groupState);
                      bytesSinceCheckpoint = 0;
                      retentionMarks.clear();
                      onInstalled.accept(durableCheckpoint);
                      new CheckpointPositionFile(context).writePosition(durableCheckpoint.log());
                      return durableCheckpoint;
                    },
                    context.executor()));
  }

  public CompletableFuture<CheckpointOffer> leaseCheckpoint(NodeId peer, long minimumIndex) {
    long appliedIndex = appliedState.get().getIndex();
    if (appliedIndex < minimumIndex) {
      throw ErrorType.VERSION_CONFLICT.createException(
          "the replica of %s is at index %d, before %d",
          context.groupId(), appliedIndex, minimumIndex);
    }
    return resumeLease(peer, minimumIndex)
        .orElseGet(
            () ->
                enqueueOperation(
                    // The peer may have repeated its request while a checkpoint was written.
                    () ->
                        resumeLease(peer, minimumIndex)
                            .orElseGet(() -> startLease(peer, minimumIndex))));
  }

  /** Ends the lease of a peer that could not use it, and checks the newest checkpoint's files. */
  public CompletableFuture<Void> verifyCheckpoint(NodeId peer) {
    if (!leases.containsKey(peer)) {
      return CompletableFuture.completedFuture(null);
    }
    releaseLease(peer);
    return enqueueOperation(() -> CompletableFuture.completedFuture(stateMachine.pinCheckpoint()))
        .thenCompose(
            files ->
                stateMachine
                    .verifyCheckpoint(files)
                    .whenComplete((_, _) -> files.releaseAction().run()));
  }

  /** Frees the files and log entries that only the lease of {@code peer} retains. */
  public void endLease(NodeId peer) {
    if (leases.containsKey(peer)) {
      releaseLease(peer);
      truncateLog();
    }
  }

  public void renewLease(NodeId peer) {
    long expiryNanos = context.getMonotonicNanos() + LEASE_NANOS;
    leases.computeIfPresent(
        peer, (_, lease) -> new Lease(lease.offer, lease.neededIndex, expiryNanos));
  }

  /** Retains the log from {@code neededIndex} on for {@code peer}, while the disk has space. */
  public void renewLogLease(NodeId peer, long neededIndex) {
    logLeases.grantLease(peer, neededIndex);
  }

  /**
   * Extends the lease of a peer that is working through the log between its checkpoint and ours.
   */
  public void recordPeerProgress(NodeId peer, long appliedIndex) {
    Lease lease = leases.get(peer);
    if (lease != null
        && appliedIndex >= lease.neededIndex
        && appliedIndex < durableCheckpoint.getIndex()) {
      context.fileTransfer().unshare(lease.offer.fileSetName());
      leases.put(
          peer,
          new Lease(lease.offer, appliedIndex + 1, context.getMonotonicNanos() + LEASE_NANOS));
    }
  }

  /** Releases the leases. The future completes when the state machine is no longer in use. */
  public CompletableFuture<Void> close() {
    isClosed = true;
    leases.keySet().stream().toList().forEach(this::releaseLease);
    return lastOperation.handle((_, _) -> null);
  }

  private void startBackgroundCheckpoint() {
    if (!lastOperation.isDone()
        || context.getMonotonicNanos() - nextAttemptNanos < 0
        || tryDeferCheckpoint()) {
      return;
    }
    enqueueOperation(this::writeCheckpoint)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null && !isClosed) {
                LOGGER.warn("Failed to write a checkpoint of {}", context.groupId(), failure);
                nextAttemptNanos = context.getMonotonicNanos() + RETRY_DELAY_NANOS;
              }
            },
            context.executor());
  }

  /** Returns whether a due checkpoint waits. */
  private boolean tryDeferCheckpoint() {
    long nowNanos = context.getMonotonicNanos();
    long startNanos = deferralStartNanos.orElse(nowNanos);
    double maxLogScale =
        stateMachine.isBulkLoading() ? MAX_LOADING_LOG_SCALE : MAX_DEFERRED_LOG_SCALE;
    boolean isDeferred =
        stateMachine.isCheckpointCostly()
            && !log.isCheckpointSpaceScarce()
            && nowNanos - startNanos < MAX_DEFERRAL_NANOS
            && (double) bytesSinceCheckpoint < maxLogScale * (double) settings.checkpointLogBytes();
    deferralStartNanos = isDeferred ? OptionalLong.of(startNanos) : OptionalLong.empty();
    return isDeferred;
  }

  private CompletableFuture<GroupCheckpoint> writeUnlessCovered(long minimumIndex) {
    // Index 0 may stand for no files at all.
    return durableCheckpoint.getIndex() >= Math.max(1, minimumIndex)
        ? CompletableFuture.completedFuture(durableCheckpoint)
        : writeCheckpoint();
  }

  private CompletableFuture<GroupCheckpoint> writeCheckpoint() {
    GroupCheckpoint checkpoint = appliedState.get();
    long coveredBytes = bytesSinceCheckpoint;
    long startNanos = context.getMonotonicNanos();
    CompletableFuture<Void> positionWrite =
        new CheckpointPositionFile(context).writePosition(checkpoint.log());
    return CompletableFuture.allOf(positionWrite, stateMachine.writeCheckpoint(checkpoint.encode()))
        .thenApplyAsync(
            _ -> {
              durableCheckpoint = checkpoint;
              bytesSinceCheckpoint -= coveredBytes;
              lastCheckpointNanos = startNanos;
              lastWriteDurationNanos = context.getMonotonicNanos() - startNanos;
              truncateLog();
              return checkpoint;
            },
            context.executor());
  }

  private Optional<CompletableFuture<CheckpointOffer>> resumeLease(NodeId peer, long minimumIndex) {
    Lease lease = leases.get(peer);
    if (lease == null || lease.isCopied() || lease.offer.index() < minimumIndex) {
      return Optional.empty();
    }
    renewLease(peer);
    return Optional.of(CompletableFuture.completedFuture(lease.offer));
  }

  /** Peers that start together get the same checkpoint, so that they can share its chunks. */
  private CompletableFuture<CheckpointOffer> startLease(NodeId peer, long minimumIndex) {
    // A peer whose request times out turns to other sources, which would each write one too.
    boolean isOutdated =
        leases.isEmpty()
            && lastWriteDurationNanos < CheckpointDownloader.LEASE_REQUEST_TIMEOUT.toNanos()
            && bytesSinceCheckpoint
                > Math.min(
                    settings.checkpointLogBytes() / LEASE_THRESHOLD_DIVISOR,
                    settings.retainedLogBytes() / 2);
    return writeUnlessCovered(isOutdated ? appliedState.get().getIndex() : minimumIndex)
        .thenApply(checkpoint -> createLease(peer, checkpoint));
  }

  private CheckpointOffer createLease(NodeId peer, GroupCheckpoint checkpoint) {
    checkOpen();
    releaseLease(peer);
    String name = "checkpoint/" + context.groupId() + "/" + peer + "/" + checkpoint.getIndex();
    CheckpointOffer offer = new CheckpointOffer(name, checkpoint.getIndex());
    context.fileTransfer().share(name, stateMachine.pinCheckpoint());
    leases.put(
        peer, new Lease(offer, offer.index() + 1, context.getMonotonicNanos() + LEASE_NANOS));
    requestLogLeases();
    return offer;
  }

  /** Renews the voters' leases only while a peer renews its own, so that all end together. */
  private void requestLogLeases() {
    long minExpiryNanos =
        context.getMonotonicNanos() + LEASE_NANOS - 2 * GroupContext.TICK_INTERVAL.toNanos();
    if (leases.values().stream().anyMatch(lease -> lease.expiryNanos - minExpiryNanos > 0)) {
      logLeases.requestLeases(
          leases.values().stream().mapToLong(Lease::neededIndex).min().orElseThrow());
    }
  }

  private void releaseLease(NodeId peer) {
    Lease lease = leases.remove(peer);
    if (lease != null) {
      context.fileTransfer().unshare(lease.offer.fileSetName());
    }
  }

  private void truncateLog() {
    if (isClosed) {
      return;
    }
    long firstRetainedIndex = durableCheckpoint.getIndex() + 1;
    boolean hasFullRetention = retentionMarks.size() == MARKS_PER_RETENTION;
    if (!log.isCheckpointSpaceScarce()) {
      long retentionIndex =
          Math.max(
              hasFullRetention ? retentionMarks.element() : 1,
              obsoleteEntries.getLastObsoleteIndex() + 1);
      firstRetainedIndex =
          Longs.min(firstRetainedIndex, retentionIndex, logLeases.getFirstNeededIndex());
    }
    for (Lease lease : leases.values()) {
      firstRetainedIndex = Math.min(firstRetainedIndex, lease.neededIndex);
    }
    log.truncate(durableCheckpoint.log(), firstRetainedIndex);
  }

  private <T> CompletableFuture<T> enqueueOperation(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result =
        lastOperation
            .handle((_, _) -> null)
            .thenComposeAsync(
                _ -> {
                  checkOpen();
                  return operation.get();
                },
                context.executor());
    lastOperation = result;
    return result;
  }

  private void checkOpen() {
    if (isClosed) {
      throw ErrorType.UNAVAILABLE.createException("group %s is closed", context.groupId());
    }
  }
}
