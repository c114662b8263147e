package com.kavra.search.benchmark.features;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.deployment.SearchSystem;
import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.http.Json;
import com.kavra.search.benchmark.load.BulkLoader;
import com.kavra.search.benchmark.workload.ExtraFields;
import com.kavra.search.benchmark.workload.FeatureRequests.Request;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Update;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** A cluster of one node on this machine, of either system. */
final class ComparedNode {
  private static final String INDEX = "features";
  private static final String INDEX_PATH = "/" + INDEX;

  /** A node that uses less CPU in a second has finished its merges. */
  private static final Duration MAX_IDLE_CPU = Duration.ofMillis(150);

  private final ClusterClient client;
  private final ProcessHandle process;
  private final SearchSystem system;

  ComparedNode(URI url, ProcessHandle process) {
    this.client = new ClusterClient(List.of(url));
    this.process = process;
    this.system = SearchSystem.detectSystem(client);
  }

  String getName() {
    return system.getDisplayName();
  }

  /** Creates the index, which must not exist, and waits for the merges that follow its load. */
  void loadIndex(ListingGenerator listings) {
    ObjectNode definition = Json.MAPPER.createObjectNode();
    definition.putObject("settings").put("index.number_of_replicas", 0);
    definition.set("mappings", Json.MAPPER.readTree(Listing.MAPPINGS_JSON));
    definition
        .withObject("/mappings/properties")
        .setAll((ObjectNode) Json.MAPPER.readTree(ExtraFields.PROPERTIES_JSON));
    client.fetchBody("PUT", INDEX_PATH, definition.toString());
    new BulkLoader(client, INDEX)
        .loadRows(listings, 0, listings.getRowCount(), ExtraFields::formatMembers);
    refreshIndex();
    // A shard waits some seconds before it takes a load as finished.
    for (int idleSeconds = 0; idleSeconds < 20; ) {
      long startNanos = readCpuNanos();
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      idleSeconds = readCpuNanos() - startNanos < MAX_IDLE_CPU.toNanos() ? idleSeconds + 1 : 0;
    }
  }

  /** Applies {@code updates} in order, and makes them searchable. */
  void applyUpdates(List<Update> updates) {
    new BulkLoader(client, INDEX).sendBatch(updates);
    refreshIndex();
  }

  byte[] sendRequest(Request request) {
    return client.fetchBody(request.method(), INDEX_PATH + request.path(), request.body());
  }

  long readCpuNanos() {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }

  private void refreshIndex() {
    client.fetchBody("POST", INDEX_PATH + "/_refresh", "");
  }
}
