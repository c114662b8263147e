package com.kavra.search.cluster.planner;

/**
 * What the nodes' reports say about the resources that the layout of one index needs.
 *
 * @param dataDemand the demand of one copy of all indices for the scarcest resource
 * @param coreCount the cores of one node
 * @param isComplete whether every shard that holds partitions has reported its size, and none is
 *     moving
 */
public record IndexUsage(
    ResourceDemand dataDemand, int coreCount, LoadHistory loads, boolean isComplete) {}
