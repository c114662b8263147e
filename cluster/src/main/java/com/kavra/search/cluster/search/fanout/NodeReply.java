package com.kavra.search.cluster.search.fanout;

/**
 * One node's accepted result.
 *
 * @param request the sub-request that produced it, through which its snapshots are reached
 */
public record NodeReply<R>(SubRequest request, R body) {}
