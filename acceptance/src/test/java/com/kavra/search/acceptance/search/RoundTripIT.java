package com.kavra.search.acceptance.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.faults.inject.ProxiedCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Prints the latency of two-wave searches of 13 shards with 10 ms on every link, each way. */
@Tag("long")
@EnabledOnOs(value = OS.LINUX, disabledReason = "the proxies listen on several loopback addresses")
final class RoundTripIT {
  private static final int DOCUMENT_COUNT = 10_000;
  private static final int PAGE_SIZE = 20;
  private static final int SEARCHES_PER_PERIOD = 100;

  @Test
  void measuresTwoWaveSearches(@TempDir Path directory) throws IOException {
    try (var cluster = new ProxiedCluster(directory, 13, 0, List.of("search.force_waves=true"))) {
      cluster.start();
      RestClient client = cluster.getClients().getLast();
      client
          .put("/listings", "{\"settings\":{\"number_of_shards\":13,\"number_of_replicas\":2}}")
          .requireSuccess();
      Documents.writeRange(client, "listings", 0, DOCUMENT_COUNT);
      new ClusterProbe(cluster.getClients()).waitUntilRecovered();
      Random random = new Random(1);
      // The first period of each delay is a warm-up.
      for (int delayMillis : new int[] {0, 0, 0, 10, 10, 10, 10}) {
        cluster.setLinkDelay(Duration.ofMillis(delayMillis));
        double[] millis =
            random
                .ints(SEARCHES_PER_PERIOD, 0, DOCUMENT_COUNT / 2)
                .mapToDouble(minPrice -> measureSearchMillis(client, minPrice))
                .sorted()
                .toArray();
        System.out.printf(
            "%d ms on every link: p50 %.1f ms, p90 %.1f ms%n",
            delayMillis, millis[millis.length / 2], millis[millis.length * 9 / 10]);
      }
    }
  }

  private static double measureSearchMillis(RestClient client, int minPrice) {
    String search =
        "{\"size\":%d,\"sort\":[\"price\"],\"query\":{\"range\":{\"price\":{\"gte\":%d}}}}"
            .formatted(PAGE_SIZE, minPrice);
    long startNanos = System.nanoTime();
    var hits = client.post("/listings/_search", search).requireSuccess().at("/hits/hits");
    double millis = (System.nanoTime() - startNanos) / 1e6;
    assertThat(hits.valueStream().mapToInt(hit -> hit.at("/_source/price").asInt()).toArray())
        .isEqualTo(IntStream.range(minPrice, minPrice + PAGE_SIZE).toArray());
    return millis;
  }
}
