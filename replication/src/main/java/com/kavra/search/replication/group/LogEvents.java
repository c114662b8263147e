package com.kavra.search.replication.group;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.LogEnd;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.PhaseTimes.Phase;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.LogListener;
import com.kavra.search.scheduler.SerialExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Moves a log's events to the group's executor, in order, and holds back those that arrive while
 * the replica is still being opened.
 */
final class LogEvents implements LogListener {
  private final SerialExecutor executor;
  private final PhaseTimes phaseTimes;
  private final BooleanSupplier isNodeHealthy;
  private final BooleanSupplier mayLeadAlone;
  private final @Nullable Function<NodeId, CompletableFuture<LogEnd>> positionSource;
  private final AtomicBoolean isApplyScheduled = new AtomicBoolean();

  /** Set on the executor. */
  private volatile @Nullable GroupReplica<?> replica;

  // Confined to the executor.
  private final List<Consumer<GroupReplica<?>>> earlyEvents = new ArrayList<>();

  LogEvents(
      SerialExecutor executor,
      PhaseTimes phaseTimes,
      BooleanSupplier isNodeHealthy,
      BooleanSupplier mayLeadAlone,
      @Nullable Function<NodeId, CompletableFuture<LogEnd>> positionSource) {
    this.positionSource = positionSource;
    this.executor = executor;
    this.phaseTimes = phaseTimes;
    this.isNodeHealthy = isNodeHealthy;
    this.mayLeadAlone = mayLeadAlone;
  }

  /** Starts {@code openedReplica} and delivers the events so far. Called on the executor. */
  void attachReplica(GroupReplica<?> openedReplica) {
    replica = openedReplica;
    openedReplica.start();
    earlyEvents.forEach(event -> event.accept(openedReplica));
    earlyEvents.clear();
  }

  @Override
  public void onAppend(List<LogEntry> entries) {
    GroupReplica<?> target = replica;
    if (target != null) {
      target.prefetchEntries(entries);
    }
  }

  @Override
  public void onCommit() {
    if (!isApplyScheduled.getAndSet(true)) {
      long commitNanos = executor.getMonotonicNanos();
      deliverEvent(
          target -> {
            phaseTimes.recordDuration(
                Phase.WRITER_QUEUE, executor.getMonotonicNanos() - commitNanos);
            isApplyScheduled.set(false);
            target.applyCommittedEntries();
          });
    }
  }

  @Override
  public void onLeaderChanged(long term, @Nullable NodeId leader) {
    deliverEvent(target -> target.recordLeader(term, leader));
  }

  @Override
  public CompletableFuture<LogCheckpoint> installCheckpoint(long minimumIndex) {
    CompletableFuture<GroupReplica<?>> delivery = new CompletableFuture<>();
    CompletableFuture<LogCheckpoint> result =
        delivery.thenCompose(target -> target.installCheckpointForLog(minimumIndex));
    deliverEvent(delivery::complete);
    return result;
  }

  @Override
  public CompletableFuture<Void> awaitEventsHandled() {
    return CompletableFuture.runAsync(() -> {}, executor);
  }

  @Override
  public boolean isNodeHealthy() {
    GroupReplica<?> target = replica;
    return isNodeHealthy.getAsBoolean() && (target == null || !target.isFarBehind());
  }

  @Override
  public boolean mayLeadAlone() {
    return mayLeadAlone.getAsBoolean();
  }

  @Override
  public boolean canFetchLastPositions() {
    return positionSource != null;
  }

  @Override
  public CompletableFuture<LogEnd> fetchLastPosition(NodeId voter) {
    return requireNonNull(positionSource).apply(voter);
  }

  @Override
  public void onFailure(Throwable cause) {
    deliverEvent(target -> target.stopAfterFailure(cause));
  }

  private void deliverEvent(Consumer<GroupReplica<?>> event) {
    executor.execute(
        () -> {
          if (replica == null) {
            earlyEvents.add(event);
          } else {
            event.accept(replica);
          }
        });
  }
}
