package com.kavra.search.replication;

import com.kavra.search.model.NodeId;

/** What a follower last reported to the leader. */
public record FollowerProgress(
    NodeId node, long appliedIndex, long backlogBytes, long maxHeapBytes) {}
