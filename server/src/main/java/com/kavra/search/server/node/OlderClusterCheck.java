package com.kavra.search.server.node;

import com.kavra.search.cluster.membership.DataDirectory;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.transport.OlderReleaseProbe;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Stops the start of a node beside a running cluster that cannot be rolled to this release. */
final class OlderClusterCheck {
  private OlderClusterCheck() {}

  /** Throws if a seed or a stored peer runs such a cluster. Changes no file. */
  static void checkPeers(NodeConfig config) throws IOException {
    ClusterMap storedMap = DataDirectory.readStoredMap(config.dataDirectory());
    if (storedMap.getRequiredFeatureVersion().isAtLeast(FeatureVersion.MIN_ROLLING)) {
      return;
    }
    Set<InetSocketAddress> addresses = new HashSet<>(config.settings().seeds());
    storedMap.getNodes().stream().map(NodeInfo::getTransportAddress).forEach(addresses::add);
    List<String> olderNodes =
        OlderReleaseProbe.findOlderNodes(addresses, config.security().findTlsFiles())
            .entrySet()
            .stream()
            .map(
                node ->
                    "%s:%d at feature version %d"
                        .formatted(
                            node.getKey().getHostString(),
                            node.getKey().getPort(),
                            node.getValue()))
            .sorted()
            .toList();
    if (!olderNodes.isEmpty()) {
      throw new IOException(
          "nodes %s run an earlier release, but release %s runs only beside a finalized %s. data.directory is unchanged. Stop every node before you start this release, or first upgrade to %s and finalize"
              .formatted(
                  olderNodes,
                  FeatureVersion.LATEST.getRelease(),
                  FeatureVersion.MIN_ROLLING.getRelease(),
                  FeatureVersion.MIN_ROLLING.getRelease()));
    }
  }
}
