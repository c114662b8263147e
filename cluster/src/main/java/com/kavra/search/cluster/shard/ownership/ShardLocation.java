package com.kavra.search.cluster.shard.ownership;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.codec.Codec;
import java.util.List;

/**
 * A shard and the nodes that were last known to host it. Log records and replies carry this, so
 * that a node whose cluster map is stale can still reach the shard (I1).
 *
 * @param replicas only a hint
 */
public record ShardLocation(ShardId shardId, List<NodeId> replicas) {
  public static final Codec<ShardLocation> CODEC =
      Codec.of(
          (writer, location) ->
              writer
                  .writeVarInt(location.shardId.value())
                  .writeList(location.replicas, (output, node) -> output.writeLong(node.value())),
          reader ->
              new ShardLocation(
                  new ShardId(reader.readVarInt()),
                  reader.readList(input -> new NodeId(input.readLong()))));

  public ShardLocation {
    replicas = List.copyOf(replicas);
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof ShardLocation location
            && shardId.equals(location.shardId)
            && replicas.equals(location.replicas));
  }

  /** Omits the replicas, because a reply during a cutover has a location for each partition. */
  @Override
  public int hashCode() {
    return shardId.value();
  }

  /** Returns the location that the cluster map records for {@code shard}. */
  public static ShardLocation of(ShardInfo shard) {
    return new ShardLocation(shard.id(), shard.membership().getVotersAndJoiners());
  }
}
