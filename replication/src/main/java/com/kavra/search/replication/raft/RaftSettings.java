package com.kavra.search.replication.raft;

import java.time.Duration;

/**
 * Timeouts and sizes of the logs of one node.
 *
 * @param electionTimeout a follower starts an election after one to two of these without a leader,
 *     and a leader steps down after two without a majority
 * @param segmentBytes a log file is closed at this size; truncation deletes whole files
 * @param cacheBytes how much of the durable end of each log stays in memory
 * @param minFreeDiskBytes with less free space, a leader refuses commands
 */
public record RaftSettings(
    Duration heartbeatInterval,
    Duration electionTimeout,
    int segmentBytes,
    int cacheBytes,
    long minFreeDiskBytes) {

  public static final RaftSettings DEFAULT =
      new RaftSettings(
          Duration.ofMillis(200), Duration.ofMillis(800), 16 << 20, 4 << 20, 64L << 20);
}
