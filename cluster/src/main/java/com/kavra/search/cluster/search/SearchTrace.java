package com.kavra.search.cluster.search;

import com.google.common.collect.Maps;
import com.kavra.search.cluster.search.protocol.ReadTiming;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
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
  private static final List<Phase> PHASES = List.of(Phase.values());

  public static final SearchTrace EMPTY = new SearchTrace(Map.of(), 0, 0, List.of());

  /** Needs feature version 6. */
  public static final Codec<SearchTrace> CODEC =
      Codec.of(
          (writer, trace) -> {
            for (Phase phase : PHASES) {
              writer.writeSignedVarLong(trace.phaseNanos.getOrDefault(phase, 0L));
            }
            writer
                .writeVarInt(trace.subRequestCount)
                .writeVarInt(trace.repeatedRequestCount)
                .writeList(trace.queries, NodeQuery::writeQuery);
          },
          reader ->
              new SearchTrace(
                  Maps.toMap(PHASES, _ -> reader.readSignedVarLong()),
                  reader.readVarInt(),
                  reader.readVarInt(),
                  reader.readList(NodeQuery::readQuery)));

  /** The phases of a search, in order. */
  public enum Phase {
    /** Resolves the index names and compiles the request. */
    RESOLVE,
    /** Travels to the node that coordinates the search, and back. */
    FORWARDING,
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
    /** Scores the windows of {@code rescore}. */
    RESCORE,

    /** Reads the documents of the page. */
    FETCH
  }

  /** One answered query sub-request. */
  public record NodeQuery(
      NodeId nodeId, List<ShardId> shardIds, long roundTripNanos, ReadTiming timing) {
    private static void writeQuery(BinaryWriter writer, NodeQuery query) {
      writer
          .writeLong(query.nodeId.value())
          .writeList(query.shardIds, (_, shardId) -> writer.writeVarInt(shardId.value()))
          .writeSignedVarLong(query.roundTripNanos);
      ReadTiming.CODEC.write(writer, query.timing);
    }

    private static NodeQuery readQuery(BinaryReader reader) {
      return new NodeQuery(
          new NodeId(reader.readLong()),
          reader.readList(_ -> new ShardId(reader.readVarInt())),
          reader.readSignedVarLong(),
          ReadTiming.CODEC.read(reader));
    }
  }
}
