package com.kavra.search.cluster.shard;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.shard.protocol.ShardMessages.LeaderView;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds and remembers the leaders of shards, and a working route to each, by asking their replicas.
 * It needs neither the controller nor a current cluster map (I1). Thread-safe. An entry is only a
 * hint.
 */
public final class LeaderDirectory {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /**
   * How long a leader that a follower has named may be silent before it is asked through that
   * follower.
   */
  private static final Duration RELAY_DELAY = Duration.ofMillis(50);

  /** How often the direct route is tried again while a relay is in use. */
  private static final Duration DIRECT_PROBE_INTERVAL = Duration.ofSeconds(1);

  private final LeaderRelay relay;
  private final ClusterMapSource mapSource;
  private final SerialExecutor timerExecutor;
  private final Map<ShardId, Leader> leaders = new ConcurrentHashMap<>();

  /** A node that reported itself the leader of {@code term}, and the voters that it counted. */
  public record Leader(LeaderRoute route, long term, List<NodeId> voters) {}

  LeaderDirectory(LeaderRelay relay, ClusterMapSource mapSource, SerialExecutor timerExecutor) {
    this.relay = relay;
    this.mapSource = mapSource;
    this.timerExecutor = timerExecutor;
    mapSource.addListener(map -> leaders.keySet().removeIf(map::isShardDeleted));
  }

  /** Returns the last known leader, or null. */
  public @Nullable Leader findCachedLeader(ShardId shardId) {
    return leaders.get(shardId);
  }

  /**
   * Returns the voters that {@code leader} or else {@code location} names, then the search
   * replicas.
   */
  public List<NodeId> listReplicas(ShardLocation location, @Nullable Leader leader) {
    ShardInfo shard = mapSource.getMap().findShard(location.shardId());
    return Stream.concat(
            (leader == null ? location.replicas() : leader.voters()).stream(),
            shard == null ? Stream.empty() : shard.membership().searchReplicas().hosts().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the number of voters that the map plans for the shard, or the maximum if it lacks it.
   */
  public int getPlannedVoterCount(ShardId shardId) {
    ShardInfo shard = mapSource.getMap().findShard(shardId);
    return shard == null ? Integer.MAX_VALUE : shard.plannedVoters().size();
  }

  /** Forgets the leader of {@code shardId} if it is reached by {@code route}. */
  public void invalidateRoute(ShardId shardId, LeaderRoute route) {
    leaders.computeIfPresent(shardId, (_, leader) -> leader.route().equals(route) ? null : leader);
  }

  /**
   * Asks every replica that {@code location} or the cluster map names, since either may be stale,
   * and every further node that they name. Completes as soon as one of them reports itself the
   * leader, directly or through a follower, and with an empty result if none does. Never fails.
   */
  public CompletableFuture<Optional<Leader>> probeLeader(ShardLocation location) {
    Probe probe = new Probe(location.shardId());
    probe.askNodes(location.replicas());
    ShardInfo mappedShard = mapSource.getMap().findShard(location.shardId());
    if (mappedShard != null) {
      probe.askNodes(mappedShard.membership().getVotersAndJoiners());
    }
    probe.finishRequest();
    return probe.result;
  }

  private void scheduleDirectProbe(ShardId shardId, Leader relayed) {
    timerExecutor.schedule(
        DIRECT_PROBE_INTERVAL,
        () -> {
          if (relayed.equals(leaders.get(shardId))) {
            new Probe(shardId).askNodes(List.of(relayed.route().leader()));
            scheduleDirectProbe(shardId, relayed);
          }
        });
  }

  private final class Probe {
    final ShardId shardId;
    final CompletableFuture<Optional<Leader>> result = new CompletableFuture<>();
    final Set<LeaderRoute> askedRoutes = ConcurrentHashMap.newKeySet();

    /** Starts at 1, so that an immediate reply cannot end the probe before all nodes are asked. */
    final AtomicInteger pendingCount = new AtomicInteger(1);

    Probe(ShardId shardId) {
      this.shardId = shardId;
    }

    void askNodes(List<NodeId> nodes) {
      nodes.forEach(node -> askRoute(new LeaderRoute(node, null)));
    }

    void askRoute(LeaderRoute route) {
      if (!result.isDone() && askedRoutes.add(route)) {
        pendingCount.incrementAndGet();
        var _ =
            CompletableFuture.completedFuture(route)
                .thenCompose(
                    _ -> relay.sendRequest(route, ShardMessages.GET_LEADER, shardId, PROBE_TIMEOUT))
                .thenAccept(view -> handleView(route, view))
                .whenComplete((_, _) -> finishRequest());
      }
    }

    void handleView(LeaderRoute route, LeaderView view) {
      if (view.isLeader()) {
        if (route.relay() == null || !result.isDone()) {
          recordLeader(new Leader(route, view.term(), view.voters()));
        }
        return;
      }
      askNodes(view.voters());
      NodeId answeringNode = route.leader();
      NodeId namedLeader = view.leader();
      if (route.relay() == null
          && namedLeader != null
          && !namedLeader.equals(answeringNode)
          && !result.isDone()) {
        pendingCount.incrementAndGet();
        timerExecutor.schedule(
            RELAY_DELAY,
            () -> {
              askRoute(new LeaderRoute(namedLeader, answeringNode));
              finishRequest();
            });
      }
    }

    void recordLeader(Leader reported) {
      if (reported.route().relay() != null && !reported.equals(leaders.get(shardId))) {
        scheduleDirectProbe(shardId, reported);
      }
      result.complete(
          Optional.of(
              leaders.merge(
                  shardId,
                  reported,
                  (known, _) -> known.term() > reported.term() ? known : reported)));
    }

    void finishRequest() {
      if (pendingCount.decrementAndGet() == 0) {
        result.complete(Optional.empty());
      }
    }
  }
}
