package com.kavra.search.acceptance.api;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/**
 * The cluster that an API test runs against: a new one, or the one at {@code
 * -Ddisposable.cluster.url}, whose indices the test may delete. Pointing a test at OpenSearch shows
 * that its expectations are OpenSearch's.
 */
public record ApiTarget(RestClient client, Optional<TestCluster> cluster) implements AutoCloseable {
  static ApiTarget open(Path directory, int nodeCount) throws IOException {
    String url = System.getProperty("disposable.cluster.url");
    if (url != null) {
      var target = new ApiTarget(RestClient.create(url), Optional.empty());
      if (!Boolean.getBoolean("reuse")) {
        target.deleteAllIndices();
      }
      return target;
    }
    TestCluster cluster =
        TestCluster.start(
            directory,
            nodeCount,
            Map.of("path.repo", directory.resolve("repositories").toString()));
    return new ApiTarget(cluster.getClient(nodeCount - 1), Optional.of(cluster));
  }

  public static Path getProjectDirectory() {
    return Path.of(System.getProperty("kavra.project.directory"));
  }

  void deleteAllIndices() {
    for (String name : client.get("/_alias").requireSuccess().propertyNames()) {
      client.delete("/" + RestClient.escapePathSegment(name)).requireSuccess();
    }
  }

  @Override
  public void close() {
    cluster.ifPresent(TestCluster::close);
  }
}
