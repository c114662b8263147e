package com.kavra.search.cluster.shard.protocol;

import com.kavra.search.model.ShardId;

/**
 * A shard whose last partition has moved away. The target of that move reports this count to
 * searches in its place, so a move does not change which statistics apply.
 */
public record EmptiedShard(ShardId shardId, long textChangeCount) {}
