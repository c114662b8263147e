package com.kavra.search.benchmark.isolation;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.deployment.LaunchedCluster;
import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A scenario's untimed operations on a Kavra Search cluster. Confined to one thread. */
public final class ScenarioCluster {
  private static final Duration STATISTICS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(10);

  private final ClusterClient client;
  private final String index;
  private final @Nullable LaunchedCluster launchedCluster;
  private final OptionalInt coreCount;

  /**
   * Creates the operations on the nodes of {@code client}, which must be all nodes.
   *
   * @param launchedCluster null if an operator restarts the nodes
   * @param coreCount the cores that the nodes divide, if it is not the sum of what they report
   */
  public ScenarioCluster(
      ClusterClient client,
      String index,
      @Nullable LaunchedCluster launchedCluster,
      OptionalInt coreCount) {
    this.client = client;
    this.index = index;
    this.launchedCluster = launchedCluster;
    this.coreCount = coreCount;
  }

  long getCoreCount() {
    return coreCount.isPresent() ? coreCount.getAsInt() : takeSample().getCoreCount();
  }

  /** Returns a sample, or nothing if a node does not answer. */
  Optional<ClusterSample> findSample() {
    List<JsonNode> nodes = new ArrayList<>();
    try {
      for (URI url : client.getUrls()) {
        RestResponse response =
            ClusterClient.createNodeClient(url, STATISTICS_TIMEOUT).get("/_kavra/stats");
        if (!response.isSuccess()) {
          return Optional.empty();
        }
        nodes.add(response.parseJson());
      }
    } catch (UncheckedIOException _) {
      return Optional.empty();
    }
    return Optional.of(new ClusterSample(System.nanoTime(), nodes));
  }

  ClusterSample takeSample() {
    return waitUntil("every node answers", _ -> true);
  }

  /** Returns the first sample that satisfies {@code condition}. */
  ClusterSample waitUntil(String description, Predicate<ClusterSample> condition) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < WAIT_TIMEOUT.toNanos()) {
      Optional<ClusterSample> sample = findSample().filter(condition);
      if (sample.isPresent()) {
        return sample.get();
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    throw new IllegalStateException(
        "waited %d s until %s".formatted(WAIT_TIMEOUT.toSeconds(), description));
  }

  void setIndexingPaused(boolean paused) {
    JsonNode response =
        client.fetchJson("POST", "/_kavra/indexing/" + (paused ? "pause" : "resume"), "");
    if (!response.required("acknowledged").asBoolean()) {
      throw new IllegalStateException(
          "not every node confirmed paused=%s: %s".formatted(paused, response));
    }
  }

  void runSearch(Search search) {
    client.fetchBody("POST", "/" + index + "/_search", search.toJson());
  }

  long fetchDocumentCount() {
    return client.fetchJson("GET", "/" + index + "/_count", "").required("count").asLong();
  }

  /** Kills every node and starts them again, or asks the operator to. Returns when they answer. */
  void restartNodes(Consumer<String> progress) {
    ClusterSample before = takeSample();
    int nodeCount = before.nodes().size();
    if (launchedCluster == null) {
      progress.accept("Restarting: kill every node now, and then start them again");
    } else {
      for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
        ProcessHandle process = launchedCluster.getProcess(nodeIndex);
        process.destroyForcibly();
        process.onExit().join();
      }
      try {
        launchedCluster.startNodes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    waitUntil("every node has restarted", sample -> sample.countRestartsSince(before) == nodeCount);
  }
}
