package com.kavra.search.cluster.shard.ownership;

import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.Generation;
import com.kavra.search.model.cluster.GenerationState;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition as the cluster map gives it to a shard. The map decides only where the shard's log
 * cannot: in a restore, and after the loss of a majority.
 *
 * @param nextGeneration the partition's seal, as in {@link PartitionState}
 */
public record AssignedPartition(
    PartitionId id, boolean isRetired, @Nullable ShardLocation nextGeneration) {

  /** Returns the partitions of {@code shard}, each followed by its retired successors. */
  public static List<AssignedPartition> listForShard(ClusterMap map, ShardInfo shard) {
    List<Generation> generations = map.getRouting(shard.indexId()).getAllGenerations();
    List<AssignedPartition> partitions = new ArrayList<>();
    for (int i = 0; i < generations.size(); i++) {
      Generation generation = generations.get(i);
      for (PartitionId id :
          generation.groupPartitionsByShard().getOrDefault(shard.id(), List.of())) {
        if (generation.state().compareTo(GenerationState.SEALING) < 0) {
          partitions.add(new AssignedPartition(id, false, null));
          continue;
        }
        Generation next = generations.get(i + 1);
        ShardLocation seal = ShardLocation.of(map.getShard(next.getShard(id.slot())));
        for (int number = generation.number(); number < next.number(); number++) {
          partitions.add(
              new AssignedPartition(
                  new PartitionId(number, id.slot()), number > generation.number(), seal));
        }
      }
    }
    return partitions;
  }

  /** Returns {@code state} with this phase and seal. A retirement or seal is never undone. */
  public PartitionState applyTo(PartitionState state) {
    PartitionPhase phase =
        isRetired || state.phase() == PartitionPhase.RETIRED
            ? PartitionPhase.RETIRED
            : PartitionPhase.ACTIVE;
    return applySealTo(state).withPhase(phase, null);
  }

  public PartitionState applySealTo(PartitionState state) {
    return state.isSealed() ? state : state.withNextGeneration(nextGeneration);
  }
}
