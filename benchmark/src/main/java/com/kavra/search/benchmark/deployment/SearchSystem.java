package com.kavra.search.benchmark.deployment;

import com.kavra.search.benchmark.http.ClusterClient;

/** The products that the benchmark drives. */
public enum SearchSystem {
  KAVRA("Kavra Search"),
  OPENSEARCH("OpenSearch");

  private final String displayName;

  SearchSystem(String displayName) {
    this.displayName = displayName;
  }

  public String getDisplayName() {
    return displayName;
  }

  /** Both answer {@code GET /} alike, so this asks for an endpoint that only Kavra Search has. */
  public static SearchSystem detectSystem(ClusterClient client) {
    int status = client.sendRequest("GET", "/_kavra/cluster", "").status();
    return status == 400 || status == 404 || status == 405 ? OPENSEARCH : KAVRA;
  }
}
