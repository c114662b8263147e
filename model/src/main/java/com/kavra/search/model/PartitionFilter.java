package com.kavra.search.model;

import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A predicate of partitions that remembers how it divides each set of partitions. The reads of a
 * shard share one while a move hides some of its partitions, so that no read visits them all.
 * Thread-safe.
 */
public final class PartitionFilter implements Predicate<PartitionId> {
  private final Predicate<PartitionId> predicate;
  private final Map<Set<PartitionId>, Selection> selections =
      new MapMaker().weakKeys().concurrencyLevel(1).makeMap();

  /** The members of a set that a filter accepts, and the others, each in the set's order. */
  public record Selection(List<PartitionId> included, List<PartitionId> excluded) {}

  private PartitionFilter(Predicate<PartitionId> predicate) {
    this.predicate = predicate;
  }

  /** Returns the filter that accepts {@code partitions}. */
  public static PartitionFilter including(Collection<PartitionId> partitions) {
    PartitionMap<Boolean> members =
        PartitionMap.<Boolean>getEmpty().withValues(Maps.toMap(partitions, _ -> true));
    return new PartitionFilter(partition -> members.findValue(partition) != null);
  }

  /** Returns {@code predicate} if it is a filter, and otherwise a new filter that evaluates it. */
  public static PartitionFilter from(Predicate<PartitionId> predicate) {
    return predicate instanceof PartitionFilter filter ? filter : new PartitionFilter(predicate);
  }

  @Override
  public boolean test(PartitionId partition) {
    return predicate.test(partition);
  }

  /**
   * Divides {@code partitions}, which must be immutable. The same set gives the same result object,
   * so values derived from that can be cached by identity.
   */
  public Selection selectPartitions(Set<PartitionId> partitions) {
    return selections.computeIfAbsent(partitions, this::computeSelection);
  }

  private Selection computeSelection(Set<PartitionId> partitions) {
    List<PartitionId> included = new ArrayList<>();
    List<PartitionId> excluded = new ArrayList<>();
    for (PartitionId partition : partitions) {
      (test(partition) ? included : excluded).add(partition);
    }
    return new Selection(
        Collections.unmodifiableList(included), Collections.unmodifiableList(excluded));
  }
}
