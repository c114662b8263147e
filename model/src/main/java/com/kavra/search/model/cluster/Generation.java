package com.kavra.search.model.cluster;

import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One partition for every slot of an index.
 *
 * @param shardsBySlot the shard that owns each slot's partition
 */
public record Generation(int number, GenerationState state, List<ShardId> shardsBySlot) {
  public Generation {
    shardsBySlot = List.copyOf(shardsBySlot);
  }

  public ShardId getShard(int slot) {
    return shardsBySlot.get(slot);
  }

  /** Returns the partitions of this generation by owner, in shard and slot order. */
  public SortedMap<ShardId, List<PartitionId>> groupPartitionsByShard() {
    SortedMap<ShardId, List<PartitionId>> partitionsByShard = new TreeMap<>();
    for (int slot = 0; slot < shardsBySlot.size(); slot++) {
      partitionsByShard
          .computeIfAbsent(getShard(slot), _ -> new ArrayList<>())
          .add(new PartitionId(number, slot));
    }
    return partitionsByShard;
  }

  public Generation withState(GenerationState newState) {
    return new Generation(number, newState, shardsBySlot);
  }
}
