package com.kavra.search.cluster.shard.state;

/** Whether a shard accepts reads and writes. Changed only by applying the log. */
public enum ServingState {
  SERVING,

  /**
   * The shard refuses reads and writes, because its index is deleted or a recovery is running. Both
   * log {@code ShardCommand.DeleteIndex}, so a replica cannot distinguish them. Only the end of a
   * recovery returns the shard to {@link #SERVING}.
   */
  SUSPENDED;

  public boolean isSuspended() {
    return this == SUSPENDED;
  }
}
