package com.kavra.search.cluster.node;

import com.kavra.search.cluster.controller.ControllerSettings;
import com.kavra.search.cluster.membership.NodeDescription;
import com.kavra.search.cluster.search.WaveSettings;
import com.kavra.search.cluster.shard.ShardSettings;
import com.kavra.search.cluster.write.WriteSettings;
import com.kavra.search.replication.ReplicationSettings;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * The configuration of a {@link ClusterNode}.
 *
 * @param seeds transport addresses of nodes to ask when joining
 * @param repositoryRoots the directories that may hold snapshot repositories
 */
public record NodeSettings(
    NodeDescription node,
    List<InetSocketAddress> seeds,
    List<Path> repositoryRoots,
    ControllerSettings controller,
    ReplicationSettings replication,
    ShardSettings shard,
    WriteSettings write,
    WaveSettings waves) {
  public NodeSettings {
    seeds = List.copyOf(seeds);
  }
}
