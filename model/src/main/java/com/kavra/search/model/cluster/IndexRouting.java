package com.kavra.search.model.cluster;

import com.google.common.base.Suppliers;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partition map of one index. Immutable. An instance is shared by successive cluster maps until
 * a generation or an owner changes, so values derived from it can be cached by identity.
 */
public final class IndexRouting {
  static final IndexRouting EMPTY = new IndexRouting(List.of());

  private final List<Generation> allGenerations;
  private final List<Generation> generations;
  private final Supplier<SortedMap<ShardId, List<PartitionId>>> partitionsByShard =
      Suppliers.memoize(this::groupPartitionsByShard);

  private IndexRouting(List<Generation> allGenerations) {
    this.allGenerations = allGenerations;
    this.generations =
        allGenerations.stream()
            .filter(generation -> generation.state() != GenerationState.OPENING)
            .toList();
  }

  /** Returns the generations that receive requests, oldest first. Retirement leaves gaps. */
  public List<Generation> getGenerations() {
    return generations;
  }

  /** Returns {@link #getGenerations}, followed by the generation that is opening, if any. */
  public List<Generation> getAllGenerations() {
    return allGenerations;
  }

  /** Returns the newest generation that receives requests. Every open index has one. */
  public Generation getNewestGeneration() {
    return generations.getLast();
  }

  /** Returns the generation with {@code number}, or null if it is retired or not yet planned. */
  public @Nullable Generation findGeneration(int number) {
    int low = 0;
    int high = allGenerations.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      Generation generation = allGenerations.get(middle);
      if (generation.number() == number) {
        return generation;
      } else if (generation.number() < number) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return null;
  }

  /** Returns whether the generation with {@code number} has left the map. */
  public boolean isRetired(int number) {
    return findGeneration(number) == null
        && !allGenerations.isEmpty()
        && number < allGenerations.getLast().number();
  }

  /** Returns the owner of {@code partition}, or null if its generation is not in this map. */
  public @Nullable ShardId findShard(PartitionId partition) {
    Generation generation = findGeneration(partition.generation());
    return generation == null ? null : generation.getShard(partition.slot());
  }

  /** Returns the partitions of {@link #getGenerations} by owner, in order. Computed once. */
  public SortedMap<ShardId, List<PartitionId>> getPartitionsByShard() {
    return partitionsByShard.get();
  }

  IndexRouting withGeneration(Generation added) {
    return new IndexRouting(
        Stream.concat(withoutNumber(added.number()), Stream.of(added))
            .sorted(Comparator.comparingInt(Generation::number))
            .toList());
  }

  IndexRouting withoutGeneration(int number) {
    return new IndexRouting(withoutNumber(number).toList());
  }

  private Stream<Generation> withoutNumber(int number) {
    return allGenerations.stream().filter(generation -> generation.number() != number);
  }

  private SortedMap<ShardId, List<PartitionId>> groupPartitionsByShard() {
    SortedMap<ShardId, List<PartitionId>> result = new TreeMap<>();
    for (Generation generation : generations) {
      generation
          .groupPartitionsByShard()
          .forEach(
              (shardId, partitions) ->
                  result.computeIfAbsent(shardId, _ -> new ArrayList<>()).addAll(partitions));
    }
    result.replaceAll((_, partitions) -> List.copyOf(partitions));
    return Collections.unmodifiableSortedMap(result);
  }
}
