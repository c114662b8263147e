package com.kavra.search.engine;

import com.kavra.search.model.PartitionId;

/** The last change of one id in a partition, without its source. */
public record DocumentRevision(
    PartitionId partition, String id, long version, long sequenceNumber, boolean isTombstone) {
  /** Receives the revisions of a scan. */
  public interface Collector {
    /** Is called for every revision, and returns whether {@link #collectRevision} should get it. */
    boolean selectRevision(int partitionOrdinal, long sequenceNumber);

    void collectRevision(DocumentRevision revision);
  }

  /** A scan over the documents and tombstones of one snapshot, in no particular order. */
  public interface Scan {
    /** Passes the next few thousand to {@code collector}, and returns whether any may remain. */
    boolean advanceScan(Collector collector);
  }
}
