package com.kavra.search.replication.raft;

import com.kavra.search.replication.raft.storage.StorageSettings;
import java.time.Duration;

/**
 * Timeouts and sizes of the logs of one node.
 *
 * @param electionTimeout a follower starts an election after three quarters of this without its
 *     leader, or one to two of these without any, and a leader steps down after two without a
 *     majority
 */
public record RaftSettings(
    Duration heartbeatInterval, Duration electionTimeout, StorageSettings storage) {

  public static final RaftSettings DEFAULT =
      new RaftSettings(
          Duration.ofMillis(200),
          Duration.ofMillis(800),
          new StorageSettings(16 << 20, 4 << 20, 64L << 20, 1L << 30));
}
