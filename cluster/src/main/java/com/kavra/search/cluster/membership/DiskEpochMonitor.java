package com.kavra.search.cluster.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.membership.StoredEpochs.PeerEpoch;
import com.kavra.search.cluster.metadata.CoalescedOperation;
import com.kavra.search.cluster.metadata.MapExchange;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.group.DurableIndexes;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this node's disk was rolled back, by asking peers what they remember of it (I11).
 *
 * <p>Every second the node makes a new {@link DiskEpoch} durable and then announces it to the other
 * hosts of its groups. A peer answers with the epoch that it remembers. An answer outside the
 * disk's {@link DiskHistory} is a rollback. A peer replaces its memory of one start by a later
 * start only after the node has checked that memory, so restarting cannot erase the evidence.
 *
 * <p>The check needs no controller, which a full restart would not have. Announcements also carry
 * map versions. Confined to the control executor.
 */
final class DiskEpochMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskEpochMonitor.class);
  private static final MessageType<Announcement, Acknowledgement> ANNOUNCE_EPOCH =
      new MessageType<>(
          "membership.announce_epoch",
          Codec.ofRecord(Announcement.class),
          Codec.ofRecord(Acknowledgement.class));
  private static final Duration ADVANCE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

  private final NodeEnvironment environment;
  private final DataDirectory directory;
  private final MapExchange mapExchange;
  private final DurableIndexes durableIndexes;
  private final Listener listener;
  private final Consumer<Duration> syncTimeListener;
  private final CoalescedOperation<Void> advance;
  private final SortedMap<NodeId, PeerEpoch> peerEpochs = new TreeMap<>();

  /** The peers that have answered or failed since this start, and whether they confirmed it. */
  private final Map<NodeId, Boolean> confirmations = new ConcurrentHashMap<>();

  private final Set<NodeId> peersInFlight = new HashSet<>();
  private Set<NodeId> peers = Set.of();
  private DiskHistory history;
  private @Nullable DiskHistory durableHistory;
  private boolean isDiskFailing;
  private boolean stopped;

  /** The rest of the node, as the check sees it. */
  interface Listener {
    /** {@link #isConfirmedBy} may have become true for some group. */
    void onConfirmationChanged();

    void onRollbackDetected(String reason);
  }

  /**
   * {@code checkedEpoch} is the receiver's memory of an earlier start, which the sender has
   * verified.
   */
  record Announcement(DiskEpoch epoch, @Nullable DiskEpoch checkedEpoch, long mapVersion) {}

  record Acknowledgement(DiskEpoch rememberedEpoch, long mapVersion) {}

  DiskEpochMonitor(
      NodeEnvironment environment,
      DataDirectory directory,
      MapExchange mapExchange,
      DurableIndexes durableIndexes,
      Listener listener,
      Consumer<Duration> syncTimeListener) {
    this.environment = environment;
    this.directory = directory;
    this.mapExchange = mapExchange;
    this.durableIndexes = durableIndexes;
    this.listener = listener;
    this.syncTimeListener = syncTimeListener;
    advance = new CoalescedOperation<>(environment.executor(), this::writeNextEpoch);
    history = directory.getInitialEpochs().history().startBoot(environment.random().nextLong());
    directory.getInitialEpochs().peers().forEach(peer -> peerEpochs.put(peer.nodeId(), peer));
    directory
        .getInitialEpochs()
        .logs()
        .forEach(log -> durableIndexes.recordIndex(log.groupId(), log.index()));
  }

  void start() {
    environment
        .transport()
        .register(
            ANNOUNCE_EPOCH,
            (sender, announcement) ->
                CompletableFuture.supplyAsync(
                    () -> handleAnnouncement(sender, announcement), environment.executor()));
    advancePeriodically();
  }

  /** Announces one last epoch, which postdates every write to the replicas if they are closed. */
  CompletableFuture<Void> stop() {
    stopped = true;
    return advance.requestRun().thenCompose(_ -> announceToPeers()).exceptionally(_ -> null);
  }

  /** Returns whether the last write of an epoch failed, or has taken {@link #WRITE_TIMEOUT}. */
  boolean isDiskFailing() {
    return isDiskFailing;
  }

  /**
   * Completes when the disk no longer records how far the log of the closed {@code groupId}
   * reached.
   */
  CompletableFuture<Void> forgetLog(GroupId groupId) {
    durableIndexes.removeIndex(groupId);
    return advance.requestRun();
  }

  /** Sets the nodes that share a group with this one. */
  void setPeers(SortedSet<NodeId> newPeers) {
    // A timeout from before a node became a peer says nothing about whether it is down now.
    Sets.difference(newPeers, peers).forEach(peer -> confirmations.remove(peer, false));
    peers = newPeers;
    newPeers.stream()
        .filter(peer -> !confirmations.containsKey(peer))
        .toList()
        .forEach(this::announceUnlessInFlight);
  }

  /**
   * Returns whether a majority of a group has confirmed this disk, and the rest have answered or
   * timed out.
   */
  boolean isConfirmedBy(GroupMembership group) {
    NodeId localNodeId = environment.getLocalNodeId();
    return durableHistory != null
        && listPeers(group).stream()
            .allMatch(host -> host.equals(localNodeId) || confirmations.containsKey(host))
        && (hasConfirmedMajority(group.voters()) || hasConfirmedMajority(group.nextVoters()));
  }

  /** Returns whether {@code peer} has confirmed this disk since the start. Thread-safe. */
  boolean hasConfirmed(NodeId peer) {
    return confirmations.getOrDefault(peer, false);
  }

  /** A search replica may be the only running node that remembers a voter's disk. */
  List<NodeId> listPeers(GroupMembership group) {
    List<NodeId> voters = group.getVotersAndJoiners();
    return voters.contains(environment.getLocalNodeId()) ? group.getHosts() : voters;
  }

  private boolean hasConfirmedMajority(List<NodeId> voters) {
    return voters.stream()
            .filter(
                voter ->
                    voter.equals(environment.getLocalNodeId())
                        || environment.transport().isExpelled(voter)
                        || confirmations.getOrDefault(voter, false))
            .count()
        > voters.size() / 2;
  }

  private void advancePeriodically() {
    if (stopped) {
      return;
    }
    SerialExecutor.ScheduledTask timeout =
        environment.executor().schedule(WRITE_TIMEOUT, () -> isDiskFailing = true);
    advance
        .requestRun()
        .whenComplete(
            (_, failure) -> {
              timeout.cancel();
              isDiskFailing = failure != null;
              if (failure != null) {
                LOGGER.warn(
                    "Cannot store the disk epoch: {}", KavraException.unwrap(failure).toString());
              }
              peers.forEach(this::announceUnlessInFlight);
              listUnconfirmedFormerPeers().forEach(this::announceUnlessInFlight);
              environment.executor().schedule(ADVANCE_INTERVAL, this::advancePeriodically);
            });
  }

  /**
   * A node that no longer shares a group may still remember this disk. Its evidence must be heard
   * now, and not after this node has become a voter of new groups.
   */
  private List<NodeId> listUnconfirmedFormerPeers() {
    return peerEpochs.keySet().stream()
        .filter(peer -> !confirmations.getOrDefault(peer, false))
        .filter(peer -> mapExchange.getMap().findNode(peer) != null)
        .toList();
  }

  private CompletableFuture<Void> writeNextEpoch() {
    ClusterMap map = mapExchange.getMap();
    peerEpochs
        .values()
        .removeIf(
            peer -> peer.mapVersion() < map.getVersion() && map.findNode(peer.nodeId()) == null);
    history = history.advanceCounter();
    List<StoredEpochs.LogIndex> logs = new ArrayList<>();
    durableIndexes
        .collectIndexes()
        .forEach((groupId, index) -> logs.add(new StoredEpochs.LogIndex(groupId, index)));
    StoredEpochs epochs = new StoredEpochs(history, List.copyOf(peerEpochs.values()), logs);
    long startNanos = environment.executor().getMonotonicNanos();
    return FileTask.submitTask(environment, () -> directory.writeEpochs(epochs))
        .thenRun(
            () -> {
              syncTimeListener.accept(
                  Duration.ofNanos(environment.executor().getMonotonicNanos() - startNanos));
              boolean isFirstWrite = durableHistory == null;
              durableHistory = epochs.history();
              if (isFirstWrite) {
                listener.onConfirmationChanged();
              }
            });
  }

  private CompletableFuture<Void> announceToPeers() {
    return CompletableFuture.allOf(
        peers.stream().map(peer -> announceEpoch(peer, null)).toArray(CompletableFuture[]::new));
  }

  private void announceUnlessInFlight(NodeId peer) {
    if (durableHistory != null && peersInFlight.add(peer)) {
      announceEpoch(peer, null).whenComplete((_, _) -> peersInFlight.remove(peer));
    }
  }

  private CompletableFuture<Void> announceEpoch(NodeId peer, @Nullable DiskEpoch checkedEpoch) {
    Announcement announcement =
        new Announcement(
            requireNonNull(durableHistory).getCurrentEpoch(),
            checkedEpoch,
            mapExchange.getMap().getVersion());
    return environment
        .transport()
        .send(peer, ANNOUNCE_EPOCH, announcement, ANNOUNCEMENT_TIMEOUT)
        .handleAsync(
            (acknowledgement, failure) -> {
              if (failure == null) {
                return handleAcknowledgement(peer, acknowledgement);
              }
              recordConfirmation(peer, confirmations.getOrDefault(peer, false));
              return CompletableFuture.<Void>completedFuture(null);
            },
            environment.executor())
        .thenCompose(followUp -> followUp);
  }

  private CompletableFuture<Void> handleAcknowledgement(
      NodeId peer, Acknowledgement acknowledgement) {
    DiskEpoch remembered = acknowledgement.rememberedEpoch();
    if (!history.includesEpoch(remembered)) {
      listener.onRollbackDetected(
          "node %s remembers %s of this disk, whose history is %s"
              .formatted(peer, remembered, history.boots()));
      return completedFuture(null);
    }
    if (!remembered.isSameBoot(history.getCurrentEpoch())) {
      return announceEpoch(peer, remembered);
    }
    recordConfirmation(peer, true);
    return acknowledgement.mapVersion() > mapExchange.getMap().getVersion()
        ? mapExchange.fetchFromPeer(peer)
        : completedFuture(null);
  }

  private void recordConfirmation(NodeId peer, boolean confirmed) {
    if (!Objects.equals(confirmations.put(peer, confirmed), confirmed)) {
      listener.onConfirmationChanged();
    }
  }

  private Acknowledgement handleAnnouncement(NodeId sender, Announcement announcement) {
    PeerEpoch announced = new PeerEpoch(sender, announcement.epoch(), announcement.mapVersion());
    PeerEpoch remembered =
        peerEpochs.merge(
            sender,
            announced,
            (known, _) -> {
              boolean isSuccessor =
                  known.epoch().isSameBoot(announced.epoch())
                      ? announced.epoch().counter() > known.epoch().counter()
                      : known.epoch().equals(announcement.checkedEpoch());
              return isSuccessor ? announced : known;
            });
    if (peers.contains(sender) && !confirmations.getOrDefault(sender, false)) {
      announceUnlessInFlight(sender);
    }
    ClusterMap map = mapExchange.getMap();
    if (announcement.mapVersion() > map.getVersion() && map.findNode(sender) == null) {
      // This node announces nothing to a member that it does not know, so it would never get its
      // map.
      mapExchange.fetchFromPeer(sender);
    }
    return new Acknowledgement(remembered.epoch(), mapExchange.getMap().getVersion());
  }
}
