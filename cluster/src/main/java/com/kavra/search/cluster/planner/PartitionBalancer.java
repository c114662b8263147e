package com.kavra.search.cluster.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.Generation;
import com.kavra.search.model.cluster.GenerationState;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;

/**
 * Decides which partitions of one index should move so that its nodes hold equal shares.
 *
 * <p>It reassigns units from the fullest nodes to the emptiest in memory until nothing is gained,
 * and returns only the net difference, so no partition moves twice. Moves in progress count as
 * finished. A unit is a whole slot, which keeps id lookups on one shard, unless slots are too few
 * to balance.
 */
public final class PartitionBalancer {
  /** Differences below this share of the mean shard's load are not worth a move. */
  private static final double TOLERANCE = 0.02;

  /** A move must narrow a gap by this margin, so that drifting sizes cannot reverse it. */
  private static final double MIN_GAP_IN_UNITS = 1.1;

  /** Smaller partitions weigh the same, because a few writes can multiply their sizes. */
  private static final double MIN_WEIGHT_BYTES = 1 << 20;

  static final int MIN_SLOTS_PER_SHARD = 2;
  private static final int UNASSIGNED = -1;

  private final IndexRouting routing;
  private final List<ShardInfo> shards;
  private final Map<ShardId, Integer> shardPositions = new HashMap<>();
  private final Map<PartitionId, ShardId> moveTargets = new HashMap<>();
  private final ShardLoads loads;

  /** The units of each shard, lightest first. */
  private final List<PriorityQueue<Unit>> unitsByShard = new ArrayList<>();

  private record Unit(List<PartitionId> partitions, double weight) {
    static final Comparator<Unit> LIGHTEST_FIRST =
        Comparator.comparingDouble(Unit::weight)
            .thenComparingInt(unit -> -unit.partitions.getFirst().toOrdinal());
  }

  private PartitionBalancer(ClusterMap map, IndexId indexId) {
    routing = map.getRouting(indexId);
    shards =
        map.getShards(indexId).stream()
            .filter(shard -> shard.state() != ShardState.DRAINING)
            .toList();
    for (ShardInfo shard : shards) {
      shardPositions.put(shard.id(), shardPositions.size());
      unitsByShard.add(new PriorityQueue<>(Unit.LIGHTEST_FIRST));
    }
    map.getMoves().stream()
        .filter(move -> move.indexId().equals(indexId))
        .forEach(move -> moveTargets.put(move.partition(), move.target()));
    loads = new ShardLoads(shards);
  }

  /** Returns every move that remains to be started for an open index, without regard to limits. */
  public static List<PlannedMove> planMoves(
      ClusterMap map, IndexMetadata index, GenerationSizes sizes) {
    PartitionBalancer balancer = new PartitionBalancer(map, index.id());
    boolean isManual = map.getPlacement(index.id()).manual();
    boolean keepsSlotsWhole =
        !isManual && index.slotCount() >= MIN_SLOTS_PER_SHARD * balancer.shards.size();
    balancer.assignUnits(balancer.createUnits(index.slotCount(), keepsSlotsWhole, sizes));
    if (!isManual) {
      balancer.balanceUnits();
    }
    List<PlannedMove> moves = balancer.collectMoves();
    return keepsSlotsWhole && map.getFeatureVersion().isAtLeast(FeatureVersion.V6)
        ? MovePairing.pairShards(moves, balancer.listMovableGenerations().size())
        : moves;
  }

  /** Returns an even assignment of the slots of a first generation to {@code shards}. */
  static List<ShardId> distributeSlots(List<ShardInfo> shards, int slotCount) {
    ShardLoads loads = new ShardLoads(shards);
    List<ShardId> owners = new ArrayList<>();
    for (int slot = 0; slot < slotCount; slot++) {
      int shard = loads.findCheapestShard();
      loads.addLoad(shard, 1);
      owners.add(shards.get(shard).id());
    }
    // Contiguous ranges of slots are easier to read in the status.
    return owners.stream().sorted().toList();
  }

  private List<Generation> listMovableGenerations() {
    return routing.getGenerations().stream()
        .filter(generation -> generation.state() != GenerationState.RETIRING)
        .toList();
  }

  private List<Unit> createUnits(int slotCount, boolean keepsSlotsWhole, GenerationSizes sizes) {
    List<Generation> movableGenerations = listMovableGenerations();
    List<List<Generation>> generationGroups =
        keepsSlotsWhole ? List.of(movableGenerations) : Lists.partition(movableGenerations, 1);
    List<Unit> units = new ArrayList<>();
    for (List<Generation> generations : generationGroups) {
      double weight =
          generations.stream()
              .mapToDouble(
                  generation ->
                      Math.max(
                          MIN_WEIGHT_BYTES,
                          (double) sizes.getMeanPartitionBytes(generation.number())))
              .sum();
      for (int slot = 0; slot < slotCount; slot++) {
        List<PartitionId> partitions = new ArrayList<>(generations.size());
        for (Generation generation : generations) {
          partitions.add(new PartitionId(generation.number(), slot));
        }
        units.add(new Unit(partitions, weight));
      }
    }
    return units;
  }

  /** Leaves each unit where it is, and spreads those of draining shards, heaviest first. */
  private void assignUnits(List<Unit> units) {
    List<Unit> displacedUnits = new ArrayList<>();
    for (Unit unit : units) {
      int shard = findCurrentShard(unit);
      if (shard == UNASSIGNED) {
        displacedUnits.add(unit);
      } else {
        addUnit(shard, unit);
      }
    }
    displacedUnits.sort(Unit.LIGHTEST_FIRST.reversed());
    displacedUnits.forEach(unit -> addUnit(loads.findCheapestShard(), unit));
  }

  /** Returns where the unit is heading, or else the owner of its oldest partition that may stay. */
  private int findCurrentShard(Unit unit) {
    int oldestOwner = UNASSIGNED;
    for (PartitionId partition : unit.partitions()) {
      ShardId moveTarget = moveTargets.get(partition);
      int shard =
          shardPositions.getOrDefault(
              moveTarget != null ? moveTarget : routing.findShard(partition), UNASSIGNED);
      if (moveTarget != null && shard != UNASSIGNED) {
        return shard;
      }
      oldestOwner = oldestOwner == UNASSIGNED ? shard : oldestOwner;
    }
    return oldestOwner;
  }

  private void addUnit(int shard, Unit unit) {
    unitsByShard.get(shard).add(unit);
    loads.addLoad(shard, unit.weight());
  }

  private void balanceUnits() {
    double toleratedGap = TOLERANCE * loads.getMeanShardLoad();
    while (true) {
      int target = loads.findCheapestShard();
      int source = findSource(target, toleratedGap);
      if (source == UNASSIGNED) {
        return;
      }
      Unit unit = unitsByShard.get(source).remove();
      loads.addLoad(source, -unit.weight());
      addUnit(target, unit);
    }
  }

  /** Returns the fullest shard whose lightest unit is worth moving to {@code target}. */
  private int findSource(int target, double toleratedGap) {
    int source = UNASSIGNED;
    double highestCost = 0;
    for (int shard = 0; shard < shards.size(); shard++) {
      Unit unit = unitsByShard.get(shard).peek();
      double cost = loads.getMarginalCost(shard);
      if (unit != null
          && cost > highestCost
          && loads.computeGap(shard, target)
              > Math.max(toleratedGap, MIN_GAP_IN_UNITS * unit.weight())) {
        source = shard;
        highestCost = cost;
      }
    }
    return source;
  }

  private List<PlannedMove> collectMoves() {
    List<PlannedMove> moves = new ArrayList<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      ShardId target = shards.get(shard).id();
      for (Unit unit : unitsByShard.get(shard)) {
        Map<ShardId, List<PartitionId>> partitionsBySource = new TreeMap<>();
        for (PartitionId partition : unit.partitions()) {
          ShardId owner = requireNonNull(routing.findShard(partition));
          if (!owner.equals(target) && !moveTargets.containsKey(partition)) {
            partitionsBySource.computeIfAbsent(owner, _ -> new ArrayList<>()).add(partition);
          }
        }
        partitionsBySource.forEach(
            (source, partitions) -> moves.add(new PlannedMove(partitions, source, target)));
      }
    }
    return moves;
  }
}
