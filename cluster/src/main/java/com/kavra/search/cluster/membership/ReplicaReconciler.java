package com.kavra.search.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.membership.StoredMembership.ClosedGroup;
import com.kavra.search.cluster.metadata.LocalClusterMap;
import com.kavra.search.cluster.shard.state.ShardDirectory;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.replication.CorruptCheckpointException;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LostEntriesException;
import com.kavra.search.replication.files.InsufficientSpaceException;
import com.kavra.search.replication.files.UnreadableLogException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, reopens and deletes this node's replicas until they match the cluster map.
 *
 * <p>It acts only on a map that it has made durable. Otherwise a restart could bring back an older
 * map, and with it a reason to delete a replica that votes or to re-create one that has voted. A
 * replica opens only when its group has confirmed the disk (I11).
 *
 * <p>A replica whose log is damaged, unreadable or missing may have voted, so it is neither opened
 * nor deleted. The controller removes it from its group, and adds it again once it has been
 * deleted. The same frees the space of an outdated replica beside which no new checkpoint fits.
 *
 * <p>Confined to the control executor.
 */
final class ReplicaReconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaReconciler.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** How long a replica that could reopen stays closed for the controller to remove it. */
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(10);

  /** A log that could not be read this many times in a row is replaced like a damaged one. */
  private static final int MAX_READ_FAILURE_COUNT = 5;

  /** After this many equal refusals in a row, the peers are not replaying their logs. */
  private static final int MAX_REFUSAL_COUNT = 5;

  private final NodeEnvironment environment;
  private final DataDirectory directory;
  private final LocalClusterMap localMap;
  private final ClusterMapSource mapSource;
  private final ReplicaHost host;
  private final DiskEpochMonitor epochMonitor;
  private final MembershipStore store;
  private final SortedMap<GroupId, Replica> replicas = new TreeMap<>();

  private @Nullable CompletableFuture<Void> groupRecording;
  private boolean stopped;

  /** A replica that has a directory or should have one. */
  private static final class Replica {
    boolean open;
    boolean needsReplacement;

    /** Whether only read errors or a full disk caused {@link #needsReplacement}. Both may end. */
    boolean mayHaveIntactLog;

    boolean hasDamagedCheckpoint;
    int readFailureCount;
    @Nullable String lastRefusal;
    int refusalCount;
    CompletableFuture<Void> transition = completedFuture(null);
    long notBeforeNanos;

    Replica(long nowNanos) {
      notBeforeNanos = nowNanos;
    }
  }

  ReplicaReconciler(
      NodeEnvironment environment,
      DataDirectory directory,
      LocalClusterMap localMap,
      ClusterMapSource mapSource,
      ReplicaHost host,
      DiskEpochMonitor epochMonitor) {
    this.environment = environment;
    this.directory = directory;
    this.localMap = localMap;
    this.mapSource = mapSource;
    this.host = host;
    this.epochMonitor = epochMonitor;
    store = new MembershipStore(environment, directory, localMap, host, this::onMapStored);
    directory.listGroups().forEach(groupId -> replicas.put(groupId, new Replica(getNanos())));
    for (ClosedGroup group : directory.getInitiallyClosedGroups()) {
      replicas.computeIfAbsent(group.groupId(), _ -> new Replica(getNanos())).needsReplacement =
          true;
    }
  }

  void start() {
    store.start();
    localMap.addListener(
        _ -> {
          recordExistingGroups();
          storeMapIfNeeded();
        });
  }

  /** Notices failed replicas and retries what has failed. Call about once a second. */
  void checkReplicas() {
    recordExistingGroups();
    storeMapIfNeeded();
    reconcileReplicas();
  }

  /**
   * Returns whether this node has or will create a usable log of the group. That includes a log for
   * which the peers refuse a checkpoint: it is the evidence that they lack committed entries. It
   * also includes a log that is unreadable or on a full disk, which may hold the only copy of such
   * entries.
   */
  boolean mayOpenReplica(GroupId groupId) {
    Replica replica = replicas.get(groupId);
    return replica != null && (!replica.needsReplacement || replica.mayHaveIntactLog);
  }

  List<GroupId> getUnusableReplicas() {
    return List.copyOf(Maps.filterValues(replicas, replica -> replica.needsReplacement).keySet());
  }

  List<GroupId> getIrreparableReplicas() {
    return List.copyOf(
        Maps.filterValues(
                replicas,
                replica -> replica.needsReplacement || replica.refusalCount >= MAX_REFUSAL_COUNT)
            .keySet());
  }

  List<GroupId> getDamagedCheckpoints() {
    return List.copyOf(
        Maps.filterValues(replicas, replica -> replica.hasDamagedCheckpoint).keySet());
  }

  Map<GroupId, NodeId> getSurvivorsOfClosedGroups() {
    return store.getSurvivorsOfClosedGroups();
  }

  CompletableFuture<Void> storeNewestMap() {
    return store.storeNewestMap();
  }

  /** Deletes a replica that the local map does not list, without asking the metadata group. */
  CompletableFuture<Void> deleteRemovedReplica(GroupId groupId) {
    Replica replica = replicas.get(groupId);
    if (replica == null) {
      return completedFuture(null);
    }
    replica.transition =
        replica
            .transition
            .thenCompose(_ -> closeReplica(groupId, replica))
            .thenCompose(_ -> deleteFiles(groupId));
    return replica.transition;
  }

  /**
   * Keeps a replica closed until it is deleted or {@code survivor} is expelled, also after a
   * restart.
   */
  CompletableFuture<Void> closeUntilRemoval(GroupId groupId, NodeId survivor) {
    Replica replica = replicas.get(groupId);
    if (replica == null) {
      return completedFuture(null);
    }
    CompletableFuture<Void> stored = store.addClosedGroup(new ClosedGroup(groupId, survivor));
    replica.transition =
        replica.transition.thenCompose(
            _ -> {
              replica.needsReplacement = true;
              replica.mayHaveIntactLog = false;
              return closeReplica(groupId, replica);
            });
    return CompletableFuture.allOf(stored, replica.transition);
  }

  /** Closes every replica and opens no more. */
  CompletableFuture<Void> stop() {
    stopped = true;
    List<CompletableFuture<?>> closings = new ArrayList<>();
    replicas.forEach(
        (groupId, replica) ->
            closings.add(replica.transition.thenCompose(_ -> closeReplica(groupId, replica))));
    closings.add(store.storeNewestMap());
    return CompletableFuture.allOf(closings.toArray(CompletableFuture[]::new));
  }

  void reconcileReplicas() {
    if (stopped) {
      return;
    }
    store
        .getExpectedGroups()
        .keySet()
        .forEach(groupId -> replicas.computeIfAbsent(groupId, _ -> new Replica(getNanos())));
    new TreeMap<>(replicas)
        .forEach(
            (groupId, replica) -> {
              if (replica.transition.isDone() && getNanos() - replica.notBeforeNanos >= 0) {
                reconcileReplica(groupId, replica);
              }
            });
  }

  private void reconcileReplica(GroupId groupId, Replica replica) {
    GroupMembership membership = store.getExpectedGroups().get(groupId);
    Throwable failure = replica.open ? host.findFailure(groupId) : null;
    ClosedGroup closed = store.findClosedGroup(groupId);
    if (membership == null) {
      startTransition(groupId, replica, () -> deleteReplica(groupId, replica));
    } else if (closed != null
        && localMap.getMap().getExpelledNodes().contains(closed.survivor())
        && host.isAbandoned(groupId, localMap.getMap())) {
      // The survivor can never lead again, so a later recovery may use this replica.
      startTransition(groupId, replica, () -> store.removeClosedGroup(groupId));
    } else if (closed != null || host.isAbandoned(groupId, localMap.getMap())) {
      if (replica.open) {
        startTransition(groupId, replica, () -> closeReplica(groupId, replica));
      }
    } else if (failure != null) {
      startTransition(
          groupId,
          replica,
          () -> closeReplica(groupId, replica).thenCompose(_ -> handleStop(groupId, failure)));
    } else if (!replica.open
        && epochMonitor.isConfirmedBy(membership)
        && !host.isOpeningDeferred(groupId, localMap.getMap())) {
      startTransition(groupId, replica, () -> openReplica(groupId, replica));
    }
  }

  /** Fails with {@code failure}, after marking a replica whose files must be kept. */
  private CompletableFuture<Void> handleStop(GroupId groupId, Throwable failure) {
    if (!(failure instanceof LostEntriesException)) {
      return failedFuture(failure);
    }
    return FileTask.submitTask(
            environment, new ShardDirectory(directory.getGroupDirectory(groupId))::markQuarantined)
        .thenCompose(
            _ -> failedFuture(new CorruptLogException("the replica is quarantined", failure)));
  }

  private void startTransition(
      GroupId groupId, Replica replica, Supplier<CompletableFuture<Void>> transition) {
    replica.transition =
        environment
            .executor()
            .submit(transition)
            .handleAsync(
                (_, failure) -> {
                  if (failure != null) {
                    handleFailure(groupId, replica, KavraException.unwrap(failure));
                  }
                  environment.executor().execute(this::reconcileReplicas);
                  return null;
                },
                environment.executor());
  }

  private CompletableFuture<Void> openReplica(GroupId groupId, Replica replica) {
    if (!store.getExpectedGroups().containsKey(groupId)) {
      return completedFuture(null);
    }
    ClusterMap map = store.getStoredMap();
    Path groupDirectory = directory.getGroupDirectory(groupId);
    boolean isNew = !store.hasCreatedGroup(groupId);
    return FileTask.submitTask(environment, () -> directory.prepareGroupDirectory(groupId, isNew))
        .thenCompose(_ -> host.openReplica(groupId, map, groupDirectory))
        .thenRunAsync(
            () -> {
              LOGGER.info("Opened the replica of {}", groupId);
              replica.open = true;
              replica.needsReplacement = false;
              replica.hasDamagedCheckpoint = false;
              replica.readFailureCount = 0;
              replica.refusalCount = 0;
              store.addCreatedGroup(groupId);
            },
            environment.executor());
  }

  private CompletableFuture<Void> closeReplica(GroupId groupId, Replica replica) {
    if (!replica.open) {
      return completedFuture(null);
    }
    replica.open = false;
    return host.closeReplica(groupId).whenCompleteAsync((_, _) -> {}, environment.executor());
  }

  /**
   * A later map may have added this node again, and the group would then count the replica that is
   * still open. So it is closed first, and deleted only if the latest map still does not list it.
   * It stays closed while no voter of its shard is reachable.
   */
  private CompletableFuture<Void> deleteReplica(GroupId groupId, Replica replica) {
    return closeReplica(groupId, replica)
        .thenCompose(_ -> mapSource.confirmLatestMap())
        .thenComposeAsync(
            map -> {
              if (host.findHostedGroups(map, environment.getLocalNodeId()).containsKey(groupId)) {
                return store.storeNewestMap();
              } else if (ReplicaSuccession.assessGroup(groupId, map) == ReplicaSuccession.UNKNOWN) {
                replica.notBeforeNanos = getNanos() + RETRY_DELAY.toNanos();
                return completedFuture(null);
              }
              return deleteFiles(groupId);
            },
            environment.executor());
  }

  private CompletableFuture<Void> deleteFiles(GroupId groupId) {
    ClusterMap map = localMap.getMap();
    FileTask removal =
        host.isDeleted(groupId, map)
            ? () -> directory.deleteGroup(groupId)
            : () -> directory.quarantineOrDeleteGroup(groupId, map);
    return epochMonitor
        .forgetLog(groupId)
        .thenCompose(_ -> store.removeCreatedGroup(groupId))
        .thenCompose(
            _ ->
                FileTask.submitTask(
                    environment,
                    () -> {
                      removal.run();
                      host.forgetLog(groupId);
                    }))
        .thenCompose(_ -> store.removeClosedGroup(groupId))
        .thenRun(
            () -> {
              LOGGER.info("Deleted the replica of {}", groupId);
              replicas.remove(groupId);
            });
  }

  private void handleFailure(GroupId groupId, Replica replica, Throwable failure) {
    boolean lacksSpace = failure instanceof InsufficientSpaceException;
    List<Throwable> causes = Throwables.getCausalChain(failure);
    replica.readFailureCount +=
        causes.stream().anyMatch(UnreadableLogException.class::isInstance) ? 1 : 0;
    if (causes.stream().anyMatch(CorruptLogException.class::isInstance)) {
      replica.needsReplacement = true;
      replica.mayHaveIntactLog = false;
    } else if (!replica.needsReplacement
        && (lacksSpace || replica.readFailureCount >= MAX_READ_FAILURE_COUNT)) {
      replica.needsReplacement = true;
      replica.mayHaveIntactLog = true;
    }
    replica.hasDamagedCheckpoint =
        causes.stream().anyMatch(CorruptCheckpointException.class::isInstance);
    String refusal =
        replica.hasDamagedCheckpoint
                && failure instanceof KavraException error
                && error.getType() == ErrorType.VERSION_CONFLICT
            ? error.getMessage()
            : null;
    replica.refusalCount =
        refusal != null && refusal.equals(replica.lastRefusal) ? replica.refusalCount + 1 : 1;
    replica.lastRefusal = refusal;
    Duration delay = lacksSpace ? REMOVAL_TIMEOUT : RETRY_DELAY;
    replica.notBeforeNanos = getNanos() + delay.toNanos();
    LOGGER.error("The replica of {} failed; retrying in {} s", groupId, delay.toSeconds(), failure);
  }

  /** Until this succeeds, an empty log waits for the positions of the other voters (I11). */
  private void recordExistingGroups() {
    if (localMap.getMap().getVersion() > 0
        && (groupRecording == null || groupRecording.isCompletedExceptionally())) {
      groupRecording =
          mapSource
              .confirmLatestMap()
              .thenAcceptAsync(host::recordExistingGroups, environment.fileExecutor());
    }
  }

  private void storeMapIfNeeded() {
    if (!stopped) {
      store.storeMapIfNeeded();
    }
  }

  private void onMapStored() {
    SortedSet<NodeId> peers = new TreeSet<>();
    store
        .getExpectedGroups()
        .values()
        .forEach(group -> peers.addAll(epochMonitor.listPeers(group)));
    peers.remove(environment.getLocalNodeId());
    epochMonitor.setPeers(peers);
    reconcileReplicas();
  }

  private long getNanos() {
    return environment.executor().getMonotonicNanos();
  }
}
