package com.kavra.search.cluster.shard.ownership;

import com.google.common.collect.ImmutableSortedMap;
import com.kavra.search.model.PartitionId;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The state of every partition that one shard's log has named. Immutable. Successive snapshots
 * share an instance until a state changes, so values derived from it can be cached by identity.
 */
public final class PartitionTable {
  public static final PartitionTable EMPTY = new PartitionTable(new TreeMap<>());

  private final SortedMap<PartitionId, PartitionState> states;
  private final Int2ObjectOpenHashMap<PartitionState> statesByOrdinal;
  private final List<PartitionId> ownedPartitions;
  private final List<PartitionId> sealedPartitions;

  public PartitionTable(SortedMap<PartitionId, PartitionState> states) {
    this.states = ImmutableSortedMap.copyOfSorted(states);
    statesByOrdinal = new Int2ObjectOpenHashMap<>(states.size());
    List<PartitionId> owned = new ArrayList<>();
    List<PartitionId> sealed = new ArrayList<>();
    for (Map.Entry<PartitionId, PartitionState> entry : states.entrySet()) {
      PartitionState state = entry.getValue();
      statesByOrdinal.put(entry.getKey().toOrdinal(), state);
      if (state.phase().isOwned()) {
        owned.add(entry.getKey());
        if (state.isSealed()) {
          sealed.add(entry.getKey());
        }
      }
    }
    ownedPartitions = List.copyOf(owned);
    sealedPartitions = List.copyOf(sealed);
  }

  /** Returns the state of {@code partition}, which is {@link PartitionState#UNKNOWN} by default. */
  public PartitionState getState(PartitionId partition) {
    return statesByOrdinal.getOrDefault(partition.toOrdinal(), PartitionState.UNKNOWN);
  }

  /**
   * Returns whether the log has accepted or aborted {@code move}, or a later move of its partition.
   */
  public boolean hasSeenEpoch(MoveId move) {
    return getState(move.partition()).epoch() >= move.epoch();
  }

  public SortedMap<PartitionId, PartitionState> getStates() {
    return states;
  }

  /** Returns the partitions that are active and unfenced, in order. */
  public List<PartitionId> getOwnedPartitions() {
    return ownedPartitions;
  }

  /** Returns those of {@link #getOwnedPartitions} that are sealed, in order. */
  public List<PartitionId> getSealedPartitions() {
    return sealedPartitions;
  }

  /** Returns a table in which {@code changedStates} replace or extend the states of this one. */
  public PartitionTable withStates(Map<PartitionId, PartitionState> changedStates) {
    if (changedStates.isEmpty()) {
      return this;
    }
    SortedMap<PartitionId, PartitionState> newStates = new TreeMap<>(states);
    newStates.putAll(changedStates);
    return new PartitionTable(newStates);
  }
}
