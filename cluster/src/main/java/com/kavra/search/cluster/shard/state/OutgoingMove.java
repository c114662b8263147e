package com.kavra.search.cluster.shard.state;

import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The replicated state of a move on its source. Every replica tracks which ids have changed since
 * the move began, so any of them can resume it as the leader.
 *
 * <p>Repeated writes to one id collapse, so the size is bounded by the partition's id count.
 * Confined to the writer thread.
 */
public final class OutgoingMove {
  /** Two map entries, a boxed number and the headers of a string. */
  private static final int ID_OVERHEAD_BYTES = 136;

  private final MoveId id;
  private final Map<String, Long> sequenceNumbersById = new HashMap<>();
  private final SortedMap<Long, String> idsBySequenceNumber = new TreeMap<>();
  private boolean isAbortRequested;
  private long memoryBytes;

  OutgoingMove(MoveId id) {
    this.id = id;
  }

  public MoveId getId() {
    return id;
  }

  public boolean isAbortRequested() {
    return isAbortRequested;
  }

  /** Returns the changed ids by current {@code _seq_no}, from {@code firstSequenceNumber} on. */
  public SortedMap<Long, String> getChangedIds(long firstSequenceNumber) {
    return Collections.unmodifiableSortedMap(idsBySequenceNumber.tailMap(firstSequenceNumber));
  }

  /** Returns an upper bound on the size of {@link #getChangedIds}, in constant time. */
  public long countChangedIds(long firstSequenceNumber) {
    return idsBySequenceNumber.isEmpty()
        ? 0
        : Math.clamp(
            idsBySequenceNumber.lastKey() + 1 - firstSequenceNumber, 0, idsBySequenceNumber.size());
  }

  /** Returns the heap of the changed ids. */
  public long getMemoryBytes() {
    return memoryBytes;
  }

  /** No change is sent after this request, so the ids are dropped even if the target is down. */
  void requestAbort() {
    isAbortRequested = true;
    sequenceNumbersById.clear();
    idsBySequenceNumber.clear();
    memoryBytes = 0;
  }

  void recordChange(String documentId, long sequenceNumber) {
    if (isAbortRequested) {
      return;
    }
    Long previousNumber = sequenceNumbersById.put(documentId, sequenceNumber);
    if (previousNumber != null) {
      idsBySequenceNumber.remove(previousNumber);
    } else {
      memoryBytes += ID_OVERHEAD_BYTES + 2L * documentId.length();
    }
    idsBySequenceNumber.put(sequenceNumber, documentId);
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarInt(id.partition().toOrdinal())
        .writeVarLong(id.epoch())
        .writeBoolean(isAbortRequested);
    writer.writeVarInt(idsBySequenceNumber.size());
    idsBySequenceNumber.forEach(
        (sequenceNumber, documentId) ->
            writer.writeString(documentId).writeVarLong(sequenceNumber));
  }

  static OutgoingMove readFrom(BinaryReader reader) {
    OutgoingMove move =
        new OutgoingMove(
            new MoveId(PartitionId.fromOrdinal(reader.readVarInt()), reader.readVarLong()));
    move.isAbortRequested = reader.readBoolean();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      move.recordChange(reader.readString(), reader.readVarLong());
    }
    return move;
  }
}
