package com.kavra.search.replication.group.state;

import com.google.common.hash.Hashing;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.replication.GroupId;

/**
 * Tells apart two elections with one term. A disk that was rolled back unnoticed can vote twice in
 * a term, after which logs with different entries match by Raft's rules.
 */
public record ElectionId(long term, long nonce) {
  /** The state before the first {@link GroupRecord.Election}. */
  static final ElectionId NONE = new ElectionId(0, 0);

  public static long generateNonce(GroupContext context) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(context.getLocalNode().value())
        .putLong(context.getMonotonicNanos())
        .putLong(context.executor().getEpochMillis())
        .hash()
        .asLong();
  }

  /**
   * Reports no corruption, because a replacement might delete the only copy of acknowledged writes.
   */
  public static IllegalStateException createDivergenceException(GroupId groupId, long term) {
    return new IllegalStateException(
        "the replicas of %s hold different entries for term %d, because a rolled-back disk has voted; stop the nodes whose data is to be dropped, and run [kavra recover]"
            .formatted(groupId, term));
  }

  public BinaryWriter write(BinaryWriter writer) {
    return writer.writeVarLong(term).writeLong(nonce);
  }

  static ElectionId read(BinaryReader reader) {
    return new ElectionId(reader.readVarLong(), reader.readLong());
  }
}
