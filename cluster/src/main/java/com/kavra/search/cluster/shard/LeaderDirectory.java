package com.kavra.search.cluster.shard;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.shard.protocol.ShardMessages.LeaderView;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Finds and remembers the leaders of shards by asking their replicas, so that it needs neither the
 * controller nor a current cluster map (I1). Thread-safe. An entry is only a hint.
 */
public final class LeaderDirectory {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final ClusterMapSource mapSource;
  private final Map<ShardId, Leader> leaders = new ConcurrentHashMap<>();

  /** A node that reported itself the leader of {@code term}, and the voters that it counted. */
  public record Leader(NodeId node, long term, List<NodeId> voters) {}

  LeaderDirectory(Transport transport, ClusterMapSource mapSource) {
    this.mapSource = mapSource;
    mapSource.addListener(map -> leaders.keySet().removeIf(map::isShardDeleted));
    this.transport = transport;
  }

  /** Returns the last known leader, or null. */
  public @Nullable Leader findCachedLeader(ShardId shardId) {
    return leaders.get(shardId);
  }

  /** Forgets the leader of {@code shardId} if it is {@code node}. */
  public void invalidateLeader(ShardId shardId, NodeId node) {
    leaders.computeIfPresent(shardId, (_, leader) -> leader.node().equals(node) ? null : leader);
  }

  /**
   * Asks every replica that {@code location} or the cluster map names, since either may be stale,
   * and every further node that they name. Completes as soon as one of them reports itself the
   * leader, and with an empty result if none does. Never fails.
   */
  public CompletableFuture<Optional<Leader>> probeLeader(ShardLocation location) {
    Probe probe = new Probe(location.shardId());
    probe.askNodes(location.replicas());
    ShardInfo mappedShard = mapSource.getMap().findShard(location.shardId());
    if (mappedShard != null) {
      probe.askNodes(mappedShard.membership().getHosts());
    }
    probe.finishRequest();
    return probe.result;
  }

  private final class Probe {
    final ShardId shardId;
    final CompletableFuture<Optional<Leader>> result = new CompletableFuture<>();
    final Set<NodeId> askedNodes = ConcurrentHashMap.newKeySet();

    /** Starts at 1, so that an immediate reply cannot end the probe before all nodes are asked. */
    final AtomicInteger pendingCount = new AtomicInteger(1);

    Probe(ShardId shardId) {
      this.shardId = shardId;
    }

    void askNodes(List<NodeId> nodes) {
      for (NodeId node : nodes) {
        if (!result.isDone() && askedNodes.add(node)) {
          pendingCount.incrementAndGet();
          var _ =
              transport
                  .send(node, ShardMessages.GET_LEADER, shardId, PROBE_TIMEOUT)
                  .thenAccept(view -> handleView(node, view))
                  .whenComplete((_, _) -> finishRequest());
        }
      }
    }

    void handleView(NodeId node, LeaderView view) {
      if (view.isLeader()) {
        Leader reported = new Leader(node, view.term(), view.voters());
        result.complete(
            Optional.of(
                leaders.merge(
                    shardId,
                    reported,
                    (known, _) -> known.term() > reported.term() ? known : reported)));
      } else {
        askNodes(view.voters());
      }
    }

    void finishRequest() {
      if (pendingCount.decrementAndGet() == 0) {
        result.complete(Optional.empty());
      }
    }
  }
}
