package com.kavra.search.cluster.shard.ownership;

/**
 * The role of one shard for one partition. The legal transitions, with the record that makes each:
 *
 * <pre>
 * ABSENT                    -- CreatePartitions --> ACTIVE
 * ACTIVE                    -- BeginMove ---------> EXPORTING
 * EXPORTING                 -- Fence -------------> FENCED
 * FENCED                    -- Drop --------------> MOVED
 * EXPORTING, FENCED         -- Reclaim -----------> ACTIVE
 * ABSENT, MOVED             -- Import ------------> IMPORTING
 * IMPORTING                 -- Activate ----------> ACTIVE
 * IMPORTING                 -- Abort -------------> ABSENT
 * ACTIVE                    -- Retire ------------> RETIRED
 * ACTIVE                    -- HidePartition -----> IMPORTING
 * </pre>
 */
public enum PartitionPhase {
  /** The shard holds no data of the partition and does not know its owner. */
  ABSENT,
  /** The shard owns the partition. */
  ACTIVE,
  /** The shard owns the partition, and is copying it to the successor. */
  EXPORTING,
  /** The shard holds the final data and takes no writes. The successor may be the owner by now. */
  FENCED,
  /** The successor took over, and the data is gone from this shard. */
  MOVED,
  /** The shard holds a hidden copy that is not complete. */
  IMPORTING,
  /** The partition was sealed and empty, and never changes again. */
  RETIRED;

  /** Returns whether the shard serves reads and writes of the partition. */
  public boolean isOwned() {
    return this == ACTIVE || this == EXPORTING;
  }

  /** Returns whether the shard's engine holds documents of the partition, visible or not. */
  public boolean hasDocuments() {
    return isOwned() || this == FENCED || this == IMPORTING;
  }
}
