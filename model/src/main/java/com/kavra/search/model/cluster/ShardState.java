package com.kavra.search.model.cluster;

/** The life cycle of a shard. It is removed from the map some time after it has drained. */
public enum ShardState {
  /** Its replicas are starting. It holds no partition until its log has the index's schema. */
  CREATING,

  /** It may hold and receive partitions. */
  ACTIVE,

  /** Its partitions are being moved to other shards. */
  DRAINING
}
