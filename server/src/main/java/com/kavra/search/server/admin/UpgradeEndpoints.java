package com.kavra.search.server.admin;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.NodeRelease;
import com.kavra.search.cluster.UpgradeStatus;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.codec.Json;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Handles the requests that show and finalize a rolling upgrade. */
public record UpgradeEndpoints(ClusterAdmin admin) {
  public void register(Router router) {
    router.register(Route.of(Role.SEARCH, "GET", "/_kavra/upgrade"), _ -> describeUpgrade());
    router.register(
        Route.of(Role.ADMIN, "POST", "/_kavra/upgrade/finalize"),
        _ -> admin.finalizeUpgrade().thenCompose(_ -> describeUpgrade()));
  }

  private CompletableFuture<RestResponse> describeUpgrade() {
    return admin.fetchUpgradeStatus().thenApply(UpgradeEndpoints::renderStatus);
  }

  private static RestResponse renderStatus(UpgradeStatus status) {
    ClusterMap map = status.map();
    map.checkJoined();
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("finalized", map.isUpgradeFinalized())
            .put("feature_version", map.getFeatureVersion().getNumber())
            .put("max_feature_version", FeatureVersion.LATEST.getNumber())
            .put("rollback_possible", status.getMinReleaseVersion() != FeatureVersion.LATEST)
            .put("min_release", status.getMinReleaseVersion().getRelease())
            .put("next_step", describeNextStep(status));
    ArrayNode nodes = body.putArray("nodes");
    for (NodeInfo node : map.getMembers()) {
      NodeRelease release = status.releases().get(node.id());
      nodes
          .addObject()
          .put("name", node.name())
          .put("release", release == null ? null : release.name());
    }
    ArrayNode pendingIndices = body.putArray("pending_indices");
    map.getIndices().stream()
        .filter(index -> index.schema().featureVersion() != FeatureVersion.LATEST)
        .forEach(index -> pendingIndices.add(index.name()));
    return RestResponse.ofValue(body);
  }

  private static @Nullable String describeNextStep(UpgradeStatus status) {
    if (status.map().isUpgradeFinalized()) {
      return null;
    }
    List<String> blockingNodes = status.listBlockingNodes();
    if (!blockingNodes.isEmpty()) {
      return "start release %s on every node: %s"
          .formatted(NodeRelease.LOCAL.name(), String.join(", ", blockingNodes));
    }
    return status.hasFinalizationStarted()
        ? "wait for the finalization to finish"
        : "send POST /_kavra/upgrade/finalize";
  }
}
