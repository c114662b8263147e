package com.kavra.search.acceptance.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A Prometheus process on loopback that scrapes a test cluster and evaluates config/alerts.yml. */
final class PrometheusServer implements AutoCloseable {
  private static final String CONFIG =
      """
      global: {scrape_interval: 1s, evaluation_interval: 1s}
      rule_files: [%s]
      scrape_configs: [{job_name: kavra, static_configs: [{targets: [%s]}]}]
      """;

  private final Process process;
  private final RestClient client;

  PrometheusServer(Path directory, List<LocalNode> nodes) throws IOException {
    Path rules = Path.of(System.getProperty("kavra.home"), "config", "alerts.yml");
    String targets =
        nodes.stream().map(node -> "'127.0.0.1:" + node.httpPort() + "'").collect(joining(","));
    Files.writeString(directory.resolve("prometheus.yml"), CONFIG.formatted(rules, targets));
    String address = "127.0.0.1:" + TestCluster.findBasePort(1);
    client = RestClient.create("http://" + address);
    process =
        new ProcessBuilder(
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=prometheus-data",
                "--web.listen-address=" + address)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("prometheus.log").toFile())
            .start();
  }

  List<String> fetchAlertNames() {
    return client
        .get("/api/v1/rules")
        .requireSuccess()
        .at("/data/groups/0/rules")
        .findValuesAsString("name");
  }

  /** Returns the alerts whose condition is true, whether or not their {@code for} has elapsed. */
  List<String> fetchActiveAlertNames() {
    return client.get("/api/v1/alerts").requireSuccess().findValuesAsString("alertname");
  }

  /** Returns the alerts that have fired at any evaluation of the last hour. */
  List<String> fetchFiredAlertNames() {
    String query = URLEncoder.encode("max_over_time(ALERTS{alertstate='firing'}[1h])", UTF_8);
    return client
        .get("/api/v1/query?query=" + query)
        .requireSuccess()
        .findValuesAsString("alertname");
  }

  int fetchScrapedNodeCount() {
    return client
        .get("/api/v1/query?query=kavra_cluster_nodes")
        .requireSuccess()
        .at("/data/result")
        .size();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
