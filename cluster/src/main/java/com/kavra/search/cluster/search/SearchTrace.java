package com.kavra.search.cluster.search;

import com.kavra.search.cluster.search.protocol.ReadTiming;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import java.util.List;
import java.util.Map;

/**
 * Where the coordinator of one search spent its time.
 *
 * @param phaseNanos the duration of each phase
 * @param subRequestCount all messages to replicas, including hedges and follow-ups
 * @param repeatedRequestCount the times that a node's shards were searched again
 * @param queries the answered query sub-requests, slowest first; only that one without {@code
 *     profile}
 */
public record SearchTrace(
    Map<Phase, Long> phaseNanos,
    int subRequestCount,
    int repeatedRequestCount,
    List<NodeQuery> queries) {
  public static final SearchTrace EMPTY = new SearchTrace(Map.of(), 0, 0, List.of());

  /** The phases of a search, in order. */
  public enum Phase {
    /** Resolves the index names and compiles the request. */
    RESOLVE,
    /** Looks the term statistics up, or counts them. */
    STATISTICS,
    /** Waits for the permit of an expensive search. */
    ADMISSION,
    /** Waits for the frame that carries the search to its shards. */
    BATCHING,
    /** Searches every partition. */
    QUERY,
    /** Merges the results, and asks again the shards that were asked for too little. */
    MERGE,
    /** Reads the documents of the page. */
    FETCH
  }

  /** One answered query sub-request. */
  public record NodeQuery(
      NodeId nodeId, List<ShardId> shardIds, long roundTripNanos, ReadTiming timing) {}
}
