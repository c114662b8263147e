package com.kavra.search.engine;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * A summary of a replica's documents, tombstones and {@code _seq_no} counters. The hash is the sum
 * of one 64-bit hash for each, so it does not depend on their order or on the leaves that hold
 * them. Replicas compare it across nodes, so a change to it needs a new feature version.
 */
public record ContentDigest(long documentCount, long tombstoneCount, long hash) {
  /** Accumulates a digest. Not thread-safe. */
  public static final class Builder {
    private final HashStream64 stream = Hashing.xxh3_64().hashStream();
    private long documentCount;
    private long tombstoneCount;
    private long hash;

    /** Adds a document or tombstone. The time of a deletion affects no answer, and is omitted. */
    public void addDocument(int partitionOrdinal, DocumentState state) {
      stream
          .reset()
          .putInt(partitionOrdinal)
          .putLong(state.sequenceNumber())
          .putLong(state.version())
          .putString(state.id());
      byte[] source = state.source();
      if (source == null) {
        tombstoneCount++;
      } else {
        documentCount++;
        stream.putByteArray(source);
      }
      hash += stream.getAsLong();
    }

    /** Adds the counter of a partition. A counter of 0 equals an absent one. */
    public void addCounter(int partitionOrdinal, long nextSequenceNumber) {
      if (nextSequenceNumber > 0) {
        hash += stream.reset().putInt(partitionOrdinal).putLong(nextSequenceNumber).getAsLong();
      }
    }

    public ContentDigest build() {
      return new ContentDigest(documentCount, tombstoneCount, hash);
    }
  }
}
