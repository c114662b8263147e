package com.kavra.search.server.rest.cluster;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.codec.Json;
import com.kavra.search.server.http.HttpLimits;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import io.netty.util.NetUtil;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP addresses of the nodes, from which clients that sniff build their connection pools. */
public record NodesEndpoint(ClusterMapSource mapSource) {
  public void register(Router router) {
    router.register(
        Route.of(Role.SEARCH, "GET", "/_nodes/http", "/_nodes/_all/http")
            .withParameters("timeout", "flat_settings"),
        _ -> describeNodes().toFuture());
  }

  private RestResponse describeNodes() {
    ObjectNode body = Json.MAPPER.createObjectNode().put("cluster_name", InfoEndpoint.CLUSTER_NAME);
    // Clients require this field. The cluster map lacks it, so each entry has this node's limit.
    int maxBodyBytes = HttpLimits.forHeap(Runtime.getRuntime().maxMemory()).maxBodyBytes();
    ObjectNode descriptions = body.putObject("nodes");
    for (NodeInfo node : mapSource.getMap().getNodes()) {
      if (node.reachable() && node.state() == NodeState.ACTIVE) {
        String address = NetUtil.toSocketAddressString(node.host(), node.httpPort());
        ObjectNode description =
            descriptions
                .putObject(node.id().toString())
                .put("name", node.name())
                .put("host", node.host())
                .put("version", InfoEndpoint.API_VERSION)
                .put("build_type", "tar")
                .put("build_hash", "unknown");
        description.putArray("roles").add("data");
        description
            .putObject("http")
            .put("publish_address", address)
            .put("max_content_length_in_bytes", maxBodyBytes)
            .putArray("bound_address")
            .add(address);
      }
    }
    if (descriptions.isEmpty()) {
      // An empty list would remove every node from the client's pool.
      throw ErrorType.UNAVAILABLE.createException("this node knows no active member of a cluster");
    }
    return RestResponse.ofValue(body);
  }
}
