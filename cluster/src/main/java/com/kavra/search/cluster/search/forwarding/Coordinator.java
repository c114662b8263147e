package com.kavra.search.cluster.search.forwarding;

import com.kavra.search.model.NodeId;

/**
 * A node that coordinates forwarded searches.
 *
 * @param rank consecutive for the coordinators of an index, which select their replicas by it
 * @param count the number of those coordinators
 */
public record Coordinator(NodeId nodeId, int rank, int count) {}
