package com.kavra.search.engine.storage.state;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingSet;
import com.google.common.collect.ImmutableSet;
import com.kavra.search.model.PartitionId;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The partitions of a leaf or a shard, in order. They change with most snapshots of a growing leaf,
 * and few reads need them, so the set is built at its first use. Immutable.
 */
final class LazyPartitionSet extends ForwardingSet<PartitionId> {
  private final Supplier<Set<PartitionId>> partitions;

  /** The first {@code count} of {@code ordinals} must never change. */
  LazyPartitionSet(int[] ordinals, int count) {
    this(
        () ->
            Arrays.stream(ordinals, 0, count)
                .sorted()
                .mapToObj(PartitionId::fromOrdinal)
                .collect(ImmutableSet.toImmutableSet()));
  }

  LazyPartitionSet(Supplier<Set<PartitionId>> builder) {
    partitions = Suppliers.memoize(builder::get);
  }

  @Override
  protected Set<PartitionId> delegate() {
    return partitions.get();
  }
}
