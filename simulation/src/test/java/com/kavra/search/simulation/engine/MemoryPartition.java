package com.kavra.search.simulation.engine;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.Codec;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The documents and tombstones of one partition. Never modified once it is shared. */
public record MemoryPartition(
    PartitionId id, SortedMap<String, DocumentState> states, long nextSequenceNumber) {
  static final Codec<MemoryPartition> CODEC =
      Codec.of(
          (writer, partition) ->
              writer
                  .writeVarInt(partition.id.toOrdinal())
                  .writeList(partition.states.values(), DocumentState.CODEC::write)
                  .writeVarLong(partition.nextSequenceNumber),
          reader -> {
            PartitionId id = PartitionId.fromOrdinal(reader.readVarInt());
            SortedMap<String, DocumentState> states = new TreeMap<>();
            reader.readList(DocumentState.CODEC::read).forEach(it -> states.put(it.id(), it));
            return new MemoryPartition(id, states, reader.readVarLong());
          });

  static MemoryPartition createEmpty(PartitionId id) {
    return new MemoryPartition(id, new TreeMap<>(), 0);
  }

  MemoryPartition withState(DocumentState state) {
    SortedMap<String, DocumentState> newStates = new TreeMap<>(states);
    newStates.put(state.id(), state);
    return new MemoryPartition(
        id, newStates, Math.max(nextSequenceNumber, state.sequenceNumber() + 1));
  }

  MemoryPartition withoutStates(Predicate<DocumentState> isRemoved) {
    SortedMap<String, DocumentState> newStates = new TreeMap<>(states);
    newStates.values().removeIf(isRemoved);
    return new MemoryPartition(id, newStates, nextSequenceNumber);
  }
}
