package com.kavra.search.cluster.planner;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.kavra.search.model.ShardId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Exchanges the targets of planned moves, so that few pairs of shards remain. Each pair costs an
 * export, a warm-up and a cutover, and gives its target a segment to merge.
 */
final class MovePairing {
  private MovePairing() {}

  /**
   * Returns moves with which each shard gives and receives as many whole slots as with {@code
   * moves}. A whole slot has {@code generationCount} partitions, and all weigh the same.
   */
  static List<PlannedMove> pairShards(List<PlannedMove> moves, int generationCount) {
    Set<ShardId> allTargets = moves.stream().map(PlannedMove::target).collect(toSet());
    List<PlannedMove> paired = new ArrayList<>();
    Map<ShardId, Deque<PlannedMove>> slotsBySource = new TreeMap<>();
    Multiset<ShardId> demands = TreeMultiset.create();
    for (PlannedMove move :
        moves.stream().sorted(comparing(it -> it.partitions().getFirst())).toList()) {
      if (move.partitions().size() < generationCount || allTargets.contains(move.source())) {
        paired.add(move);
      } else {
        slotsBySource.computeIfAbsent(move.source(), _ -> new ArrayDeque<>()).add(move);
        demands.add(move.target());
      }
    }
    while (!demands.isEmpty()) {
      ShardId target = Collections.max(demands.elementSet(), comparingInt(demands::count));
      Deque<PlannedMove> slots = Collections.max(slotsBySource.values(), comparingInt(Deque::size));
      while (!slots.isEmpty() && demands.remove(target)) {
        PlannedMove slot = slots.remove();
        paired.add(new PlannedMove(slot.partitions(), slot.source(), target));
      }
    }
    return paired;
  }
}
