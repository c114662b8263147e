package com.kavra.search.cluster.shard.state;

import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.Map;

/**
 * The replicated state of a move on its source. Every replica tracks which ids have changed since
 * the move began, so any of them can resume it as the leader.
 *
 * <p>Repeated writes to one id collapse, so the size is bounded by the partition's id count.
 * Confined to the writer thread.
 */
public final class OutgoingMove {
  /** The entries of an id and of a superseded change, with the spare capacity of their arrays. */
  private static final int ID_OVERHEAD_BYTES = 136;

  private final MoveId id;
  private ChangedIds changedIds = new ChangedIds();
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
  public Iterable<Map.Entry<Long, String>> getChangedIds(long firstSequenceNumber) {
    return changedIds.getChanges(firstSequenceNumber);
  }

  /** Returns an upper bound on the size of {@link #getChangedIds}, in constant time. */
  public long countChangedIds(long firstSequenceNumber) {
    return Math.clamp(
        changedIds.getLastSequenceNumber() + 1 - firstSequenceNumber, 0, changedIds.getIdCount());
  }

  /** Returns the heap of the changed ids. */
  public long getMemoryBytes() {
    return memoryBytes;
  }

  /** No change is sent after this request. */
  void requestAbort() {
    isAbortRequested = true;
  }

  /** Frees the ids of an aborted move, even if its target is down. */
  void dropIdsIfAborted() {
    if (!isAbortRequested) {
      return;
    }
    changedIds = new ChangedIds();
    memoryBytes = 0;
  }

  void recordChange(String documentId, long sequenceNumber) {
    if (isAbortRequested) {
      return;
    }
    if (changedIds.addChange(documentId, sequenceNumber)) {
      memoryBytes += ID_OVERHEAD_BYTES + 2L * documentId.length();
    }
    changedIds = changedIds.compactIfWasteful();
  }

  void writeTo(BinaryWriter writer) {
    MoveId.CODEC.write(writer, id);
    writer.writeBoolean(isAbortRequested);
    writer.writeVarInt(changedIds.getIdCount());
    getChangedIds(0)
        .forEach(change -> writer.writeString(change.getValue()).writeVarLong(change.getKey()));
  }

  static OutgoingMove readFrom(BinaryReader reader) {
    OutgoingMove move = new OutgoingMove(MoveId.CODEC.read(reader));
    boolean isAbortRequested = reader.readBoolean();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      move.recordChange(reader.readString(), reader.readVarLong());
    }
    move.isAbortRequested = isAbortRequested;
    return move;
  }
}
