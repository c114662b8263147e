package com.kavra.search.cluster.move;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.NodeId;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the source's leadership to a follower if a partial network cut separates only the leader
 * from the target of a move. Confined to the source's writer thread.
 */
final class TargetLinkMonitor {
  /** Returns those of the given shards of which the receiver reaches most replicas. */
  static final MessageType<Targets, Targets> PROBE_TARGETS =
      MessageType.ofRecords("move.probe_targets", Targets.class, Targets.class);

  private static final Logger LOG = LoggerFactory.getLogger(TargetLinkMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private final ShardReplica source;
  private final Transport transport;
  private final Collection<MoveDriver> drivers;
  private boolean isCheckPending;

  record Targets(List<ShardLocation> shards) {
    boolean isProperSupersetOf(Targets other) {
      return shards.size() > other.shards.size() && shards.containsAll(other.shards);
    }
  }

  /** {@code drivers} is a live view of the replica's drivers. */
  TargetLinkMonitor(ShardReplica source, Transport transport, Collection<MoveDriver> drivers) {
    this.source = source;
    this.transport = transport;
    this.drivers = drivers;
  }

  /** Answers {@link #PROBE_TARGETS}, on any thread. Never fails. */
  static CompletableFuture<Targets> probeTargets(Transport transport, Targets targets) {
    return Futures.collectAll(
            targets.shards().stream().map(shard -> probeShard(transport, shard)).toList())
        .thenApply(shards -> new Targets(shards.stream().flatMap(Optional::stream).toList()));
  }

  /** Checks the links periodically, for as long as there is a driver. */
  void scheduleCheck() {
    if (!isCheckPending && !drivers.isEmpty()) {
      isCheckPending = true;
      source.scheduleWhileOpen(CHECK_INTERVAL, this::checkLinks);
    }
  }

  private static CompletableFuture<Optional<ShardLocation>> probeShard(
      Transport transport, ShardLocation shard) {
    return Futures.collectAll(
            shard.replicas().stream()
                .map(
                    node ->
                        transport
                            .send(node, ShardMessages.GET_LEADER, shard.shardId(), PROBE_TIMEOUT)
                            .handle((_, failure) -> failure == null))
                .toList())
        .thenApply(
            answers ->
                Optional.of(shard)
                    .filter(_ -> 2 * Collections.frequency(answers, true) > answers.size()));
  }

  private void checkLinks() {
    Targets targets =
        new Targets(drivers.stream().map(MoveDriver::getTargetVoters).distinct().toList());
    var _ =
        probeTargets(transport, targets)
            .thenCompose(
                reached ->
                    reached.equals(targets)
                        ? completedFuture(null)
                        : transferToConnectedFollower(targets))
            .whenCompleteAsync(
                (_, _) -> {
                  isCheckPending = false;
                  scheduleCheck();
                },
                source.getWriterExecutor());
  }

  /** Probes again from this node too, since the target may have been paused only briefly. */
  private CompletableFuture<Void> transferToConnectedFollower(Targets targets) {
    List<NodeId> followers =
        source.getGroup().getStatus().voters().stream()
            .filter(voter -> !voter.equals(transport.getLocalNodeId()))
            .toList();
    CompletableFuture<List<Targets>> followerProbes =
        Futures.collectAll(
            followers.stream()
                .map(
                    follower ->
                        transport
                            .send(follower, PROBE_TARGETS, targets, PROBE_TIMEOUT.multipliedBy(2))
                            .exceptionally(_ -> new Targets(List.of())))
                .toList());
    return probeTargets(transport, targets)
        .thenCombine(
            followerProbes,
            (reached, answers) ->
                IntStream.range(0, followers.size())
                    .filter(index -> answers.get(index).isProperSupersetOf(reached))
                    .mapToObj(followers::get)
                    .toList())
        .thenCompose(this::transferLeadership);
  }

  /** Tries {@code candidates} in turn. */
  private CompletableFuture<Void> transferLeadership(List<NodeId> candidates) {
    if (candidates.isEmpty()) {
      return completedFuture(null);
    }
    LOG.info(
        "Shard {} passes its leadership to node {}, which reaches the target of a move",
        source.getShardId(),
        candidates.getFirst());
    return source
        .getGroup()
        .transferLeadership(candidates.getFirst())
        .exceptionallyCompose(_ -> transferLeadership(candidates.subList(1, candidates.size())));
  }
}
