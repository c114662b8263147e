package com.kavra.search.simulation.check;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** One epoch of an index names one schema, in the map and in every replica (I1). */
public final class SchemaEpochChecker extends Checker {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private record Epoch(IndexId indexId, long number) {}

  SchemaEpochChecker(SimulatedCluster cluster) {
    super("schema epochs", cluster);
  }

  /** Checks a cluster of any number of indices periodically. */
  public static void attach(SimulatedCluster cluster) {
    new SchemaEpochChecker(cluster).checkPeriodically();
  }

  /** Omits the replicas of expelled nodes, whose logs a recovery has given up. */
  @Override
  void checkState() {
    ClusterMap map = cluster.getNewestMap();
    Map<Epoch, IndexSchema> schemas = new HashMap<>();
    for (IndexMetadata index : map.getIndices()) {
      schemas.put(
          new Epoch(index.id(), index.schema().epoch()), index.schema().withPreviousSize(null));
    }
    for (SimulatedNode node : cluster.getNodes()) {
      for (ShardReplica replica : node.getReplicas()) {
        ShardInfo shard = map.findShard(replica.getShardId());
        if (shard == null || map.getExpelledNodes().contains(node.getId())) {
          continue;
        }
        IndexSchema schema =
            replica.getStateMachine().getMetadata().getSchema().withPreviousSize(null);
        IndexSchema other = schemas.putIfAbsent(new Epoch(shard.indexId(), schema.epoch()), schema);
        check(
            other == null || other.equals(schema),
            "epoch %d is %s in shard %s on %s, and %s elsewhere",
            schema.epoch(),
            schema,
            shard.id(),
            node,
            other);
      }
    }
  }

  private void checkPeriodically() {
    checkState();
    cluster.getSimulator().schedule(CHECK_INTERVAL, this::checkPeriodically);
  }
}
