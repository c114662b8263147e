package com.kavra.search.cluster.shard;

import com.kavra.search.model.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * How a request reaches a shard's leader.
 *
 * @param relay the follower that forwards it, or null if the leader can be reached directly
 */
public record LeaderRoute(NodeId leader, @Nullable NodeId relay) {}
