package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.protocol.PartitionSet;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MoveInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Prepares a coordinator for the first split of an index. A process that has searched only one
 * shard has not loaded the code of frames, guesses and merged results, and would do so at the
 * cutover with every search waiting. So it repeats a few searches as two reads of the source, and
 * discards their results. Thread-safe. See journal/cutover-under-traffic.md.
 */
final class FanOutRehearsal {
  /** One search in this many is repeated, unless the previous repeat is running. */
  private static final int SAMPLING_PERIOD = 6;

  /** Enough for the first tier of the compiler. */
  private static final int MAX_REHEARSAL_COUNT = 2_000;

  private final NodeId localNode;
  private final AtomicBoolean isRunning = new AtomicBoolean();

  /** Updated without synchronization: a lost increment only changes the sample. */
  private int searchCount;

  // Guarded by isRunning.
  private int rehearsalCount;
  private @Nullable ReadPlan wholePlan;
  private @Nullable ReadPlan splitPlan;

  FanOutRehearsal(NodeId localNode) {
    this.localNode = localNode;
  }

  /** May call {@code search} with a split of {@code plan}, which is that of {@code map}. */
  @SuppressWarnings("ReferenceEquality") // There is one plan for each cluster map.
  void offerSearch(ClusterMap map, ReadPlan plan, Function<ReadPlan, CompletableFuture<?>> search) {
    if (plan.routes().size() != 1
        || ++searchCount % SAMPLING_PERIOD != 0
        || !isRunning.compareAndSet(false, true)) {
      return;
    }
    if (plan != wholePlan) {
      wholePlan = plan;
      splitPlan = splitPlan(map, plan);
    }
    if (splitPlan == null) {
      isRunning.set(false);
    } else {
      // The last rehearsal leaves the flag set.
      boolean isLast = ++rehearsalCount == MAX_REHEARSAL_COUNT;
      var _ = search.apply(splitPlan).whenComplete((_, _) -> isRunning.set(isLast));
    }
  }

  /** Reads the partitions that leave for one target from another copy, if there is one. */
  private @Nullable ReadPlan splitPlan(ClusterMap map, ReadPlan plan) {
    ReadPlan.Route route = plan.routes().getFirst();
    List<MoveInfo> moves =
        map.getMoves().stream()
            .filter(move -> move.source().equals(route.target().shardId()))
            .toList();
    List<PartitionId> leaving =
        moves.stream()
            .filter(move -> move.target().equals(moves.getFirst().target()))
            .map(MoveInfo::partition)
            .filter(route.target().partitions()::contains)
            .toList();
    List<PartitionId> remaining = new ArrayList<>(route.target().partitions().toList());
    remaining.removeAll(new HashSet<>(leaving));
    if (leaving.isEmpty() || remaining.isEmpty()) {
      return null;
    }
    List<NodeId> peers = route.replicas().stream().filter(node -> !node.equals(localNode)).toList();
    return plan.selectRoutes(
        List.of(
            createRoute(route, remaining, route.replicas()),
            createRoute(route, leaving, peers.isEmpty() ? route.replicas() : peers)));
  }

  private static ReadPlan.Route createRoute(
      ReadPlan.Route whole, List<PartitionId> partitions, List<NodeId> replicas) {
    return new ReadPlan.Route(
        new ShardTarget(
            whole.target().shardId(), PartitionSet.copyOf(partitions), ShardTarget.NO_FENCE),
        replicas);
  }
}
