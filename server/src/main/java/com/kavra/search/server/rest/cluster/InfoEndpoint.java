package com.kavra.search.server.rest.cluster;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import java.util.HexFormat;
import java.util.Objects;
import org.apache.lucene.util.Version;
import tools.jackson.core.JsonGenerator;

/**
 * {@code GET /}. It answers on a node that has not joined a cluster, so it suits liveness checks.
 */
public final class InfoEndpoint {
  public static final String PRODUCT_VERSION =
      Objects.requireNonNullElse(
          InfoEndpoint.class.getPackage().getImplementationVersion(), "development");

  static final String CLUSTER_NAME = "kavra";

  /** The OpenSearch version whose API is served. Clients choose their requests by it. */
  static final String API_VERSION = "3.5.0";

  private final String nodeName;
  private final ClusterMapSource mapSource;

  public InfoEndpoint(String nodeName, ClusterMapSource mapSource) {
    this.nodeName = nodeName;
    this.mapSource = mapSource;
  }

  public void register(Router router) {
    router.registerScoped(
        Route.of(Role.SEARCH, "GET HEAD", "/"),
        _ -> RestResponse.ofJson(200, this::writeInfo).toFuture());
  }

  private void writeInfo(JsonGenerator json) {
    json.writeStartObject()
        .writeStringProperty("name", nodeName)
        .writeStringProperty("cluster_name", CLUSTER_NAME)
        .writeStringProperty(
            "cluster_uuid", HexFormat.of().toHexDigits(mapSource.getMap().getClusterId()))
        .writeNumberProperty("process_id", ProcessHandle.current().pid())
        .writeObjectPropertyStart("version")
        .writeStringProperty("distribution", "opensearch")
        .writeStringProperty("number", API_VERSION)
        .writeStringProperty("kavra", PRODUCT_VERSION)
        .writeStringProperty("build_type", "tar")
        .writeStringProperty("build_hash", "unknown")
        .writeStringProperty("build_date", "unknown")
        .writeBooleanProperty("build_snapshot", false)
        .writeStringProperty("lucene_version", Version.LATEST.toString())
        .writeStringProperty("minimum_wire_compatibility_version", API_VERSION)
        .writeStringProperty("minimum_index_compatibility_version", API_VERSION)
        .writeEndObject()
        .writeStringProperty("tagline", "Kavra Search")
        .writeEndObject();
  }
}
