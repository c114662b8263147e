package com.kavra.search.acceptance.limits;

import static com.kavra.search.acceptance.limits.Bodies.formatJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** With a heap of 256 MB, one request may hold 32 MB, and all large ones 48 MB. */
final class LargePageIT {
  private static final int DOCUMENTS_PER_INDEX = 30;

  /** Each index is a sub-request with an account of its own, beside that of the coordinator. */
  @Test
  void pageOfLocalIndicesIsAnsweredOrGets413(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.start(
            directory,
            1,
            new LocalClusterSettings(TestCluster.findBasePort(1), "256m", List.of(), Map.of()))) {
      RestClient client = cluster.getClient(0);
      for (String index : List.of("first", "second")) {
        client
            .put(
                "/" + index,
                formatJson(
                    "{'settings': {'number_of_replicas': 0}, 'mappings': {'dynamic': false}}"))
            .requireSuccess();
        String source = formatJson("{'content': '%s'}", "x".repeat(1_000_000));
        for (int id = 0; id < DOCUMENTS_PER_INDEX; id++) {
          String path = "/" + index + "/_doc/" + id;
          repeatWhileBusy(() -> client.put(path, source)).requireSuccess();
        }
      }

      RestResponse fitting = repeatWhileBusy(() -> client.get("/first,second/_search?size=28"));
      RestResponse oversized = repeatWhileBusy(() -> client.get("/first,second/_search?size=60"));

      assertThat(fitting.requireSuccess().at("/hits/hits")).hasSize(28);
      assertThat(oversized.status()).isEqualTo(413);
    }
  }

  private static RestResponse repeatWhileBusy(Callable<RestResponse> request) {
    return await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(2))
        .until(request, response -> response.status() != 429);
  }
}
