package com.kavra.search.replication;

import java.time.Duration;

/**
 * Limits and timeouts shared by the groups of one node.
 *
 * @param checkpointLogBytes a checkpoint is written when this many command bytes follow the last
 * @param checkpointLogEntries or when this many entries do
 * @param retainedLogBytes about this much log is kept before a checkpoint, so that a follower that
 *     is slightly behind needs no checkpoint copy
 * @param readBarrierInterval the time between two barrier rounds of a saturated node
 * @param fileCopyBytesPerSecond the limit on all file downloads of a node together
 */
public record ReplicationSettings(
    long checkpointLogBytes,
    long checkpointLogEntries,
    long retainedLogBytes,
    ReadBarrierMode readBarrierMode,
    Duration readBarrierInterval,
    long fileCopyBytesPerSecond) {

  public static final ReplicationSettings DEFAULT =
      new ReplicationSettings(
          256L << 20,
          200_000,
          32L << 20,
          ReadBarrierMode.LEADERLESS,
          Duration.ofMillis(3),
          200L << 20);

  /** How a replica learns that it is up to date. */
  public enum ReadBarrierMode {
    /** Asks a majority of the voters for their applied index. */
    LEADERLESS,
    /**
     * Asks the leader for its commit index, which the leader confirms with a majority. It sends no
     * question to a follower, and is off because every search stalls while any shard elects a
     * leader. Turn it on only to repeat the comparison in journal/read-barrier.md.
     */
    READ_INDEX
  }

  /** Returns how far a running voter may fall behind before it slows the leader. */
  public long getMaxVoterLagBytes() {
    return 4 * retainedLogBytes;
  }

  public ReplicationSettings withReadBarrierMode(ReadBarrierMode mode) {
    return new ReplicationSettings(
        checkpointLogBytes,
        checkpointLogEntries,
        retainedLogBytes,
        mode,
        readBarrierInterval,
        fileCopyBytesPerSecond);
  }

  public ReplicationSettings withFileCopyBytesPerSecond(long bytesPerSecond) {
    return new ReplicationSettings(
        checkpointLogBytes,
        checkpointLogEntries,
        retainedLogBytes,
        readBarrierMode,
        readBarrierInterval,
        bytesPerSecond);
  }
}
