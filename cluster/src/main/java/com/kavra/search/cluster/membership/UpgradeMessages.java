package com.kavra.search.cluster.membership;

import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.NodeRelease;
import com.kavra.search.cluster.metadata.LocalClusterMap;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The messages of an upgrade. */
public final class UpgradeMessages {
  /** From the controller. Returns whether the receiver's stored map requires the version. */
  public static final MessageType<FeatureVersion, Boolean> STORE_VERSION =
      MessageType.ofRecords("upgrade.store_version", FeatureVersion.class, Boolean.class);

  private static final MessageType<Boolean, NodeRelease> GET_RELEASE =
      MessageType.ofRecords("upgrade.get_release", Boolean.class, NodeRelease.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private UpgradeMessages() {}

  /** Returns the release of each of {@code nodes} that answers. */
  public static CompletableFuture<Map<NodeId, NodeRelease>> fetchReleases(
      NodeEnvironment environment, List<NodeInfo> nodes) {
    return environment.askNodes(nodes, GET_RELEASE, true, TIMEOUT);
  }

  static void registerReleaseHandler(Transport transport) {
    transport.register(GET_RELEASE, (_, _) -> CompletableFuture.completedFuture(NodeRelease.LOCAL));
  }

  static void registerStoreHandler(
      Transport transport, LocalClusterMap localMap, MembershipService membership) {

    transport.register(
        STORE_VERSION,
        (sender, version) -> {
          // Read first, because a map that arrives during the write is not stored by it.
          boolean isRequired = localMap.getMap().getRequiredFeatureVersion().isAtLeast(version);
          return membership.storeMapOfPeer(sender).thenApply(_ -> isRequired);
        });
  }
}
