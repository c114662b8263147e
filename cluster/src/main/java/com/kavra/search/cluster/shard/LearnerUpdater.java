package com.kavra.search.cluster.shard;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.concurrent.Executor;

/** Passes the map's search replicas to each local replica, which feeds them whenever it leads. */
public final class LearnerUpdater {
  private LearnerUpdater() {}

  /** Call once, before {@code shardService} opens a replica. */
  public static void start(
      ShardService shardService, ClusterMapSource mapSource, Executor controlExecutor) {
    mapSource.addListener(
        map -> shardService.getReplicas().forEach(replica -> updateLearners(replica, map)));
    shardService.addOpenListener(
        replica ->
            // The replica is listed only when the writer's current task has ended.
            replica
                .getWriterExecutor()
                .execute(
                    () ->
                        controlExecutor.execute(
                            () -> updateLearners(replica, mapSource.getMap()))));
  }

  private static void updateLearners(ShardReplica replica, ClusterMap map) {
    ShardInfo shard = map.findShard(replica.getShardId());
    if (shard != null) {
      replica.getGroup().setLearners(shard.membership().searchReplicas().hosts());
    }
  }
}
