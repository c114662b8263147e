package com.kavra.search.cluster.shard.ownership;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.PartitionMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * The state of every partition that one shard's log has named. Immutable. Successive snapshots
 * share an instance until a state changes, so values derived from it can be cached by identity.
 */
public final class PartitionTable {
  public static final PartitionTable EMPTY = new PartitionTable(PartitionMap.getEmpty(), 0, 0, 0);

  private final PartitionMap<PartitionState> states;
  private final Supplier<SortedMap<PartitionId, PartitionState>> sortedStates;
  private final int ownedCount;
  private final int storedCount;
  private final int fencedCount;

  private PartitionTable(
      PartitionMap<PartitionState> states, int ownedCount, int storedCount, int fencedCount) {
    this.fencedCount = fencedCount;
    this.states = states;
    this.ownedCount = ownedCount;
    this.storedCount = storedCount;
    sortedStates = Suppliers.memoize(states::toSortedMap);
  }

  /** Returns the state of {@code partition}, which is {@link PartitionState#UNKNOWN} by default. */
  public PartitionState getState(PartitionId partition) {
    return requireNonNullElse(states.findValue(partition), PartitionState.UNKNOWN);
  }

  /**
   * Returns whether the log has accepted or aborted {@code move}, or a later move of its partition.
   */
  public boolean hasSeenEpoch(MoveId move) {
    return getState(move.partition()).epoch() >= move.epoch();
  }

  /** The first call visits every partition. */
  public SortedMap<PartitionId, PartitionState> getStates() {
    return sortedStates.get();
  }

  /** Visits the states that have changed since {@code previous}, in partition order. */
  public void forEachChange(
      PartitionTable previous, BiConsumer<PartitionId, PartitionState> visitor) {
    states.forEachChange(previous.states, visitor);
  }

  /** Returns the number of partitions that are active and unfenced. */
  public int getOwnedCount() {
    return ownedCount;
  }

  /** Returns the number of partitions whose documents the engine holds, visible or not. */
  public int getStoredCount() {
    return storedCount;
  }

  public int getFencedCount() {
    return fencedCount;
  }

  /** Returns the partitions that are active and unfenced, in order. */
  public List<PartitionId> getOwnedPartitions() {
    return List.copyOf(Maps.filterValues(getStates(), state -> state.phase().isOwned()).keySet());
  }

  /** Returns those of {@link #getOwnedPartitions} that are sealed, in order. */
  public List<PartitionId> getSealedPartitions() {
    return getOwnedPartitions().stream().filter(it -> getState(it).isSealed()).toList();
  }

  /** Returns a table in which {@code changedStates} replace or extend the states of this one. */
  public PartitionTable withStates(Map<PartitionId, PartitionState> changedStates) {
    if (changedStates.isEmpty()) {
      return this;
    }
    int newOwnedCount = ownedCount;
    int newStoredCount = storedCount;
    int newFencedCount = fencedCount;
    for (Map.Entry<PartitionId, PartitionState> change : changedStates.entrySet()) {
      PartitionPhase before = getState(change.getKey()).phase();
      PartitionPhase after = change.getValue().phase();
      newOwnedCount += Boolean.compare(after.isOwned(), before.isOwned());
      newStoredCount += Boolean.compare(after.hasDocuments(), before.hasDocuments());
      newFencedCount +=
          Boolean.compare(after == PartitionPhase.FENCED, before == PartitionPhase.FENCED);
    }
    return new PartitionTable(
        states.withValues(changedStates), newOwnedCount, newStoredCount, newFencedCount);
  }
}
