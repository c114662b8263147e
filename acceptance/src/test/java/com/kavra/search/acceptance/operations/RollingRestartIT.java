package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts each node in turn while a client writes and searches through the other two. */
final class RollingRestartIT {
  private static final int NODE_COUNT = 3;

  private final AtomicInteger documentCount = new AtomicInteger();

  @Test
  void failsNoRequest(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, NODE_COUNT)) {
      cluster.getClient(0).put("/listings", "{}").requireSuccess();
      cluster.waitUntilGreen();
      for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
        RestClient writer = cluster.getClient((nodeIndex + 1) % NODE_COUNT);
        RestClient reader = cluster.getClient((nodeIndex + 2) % NODE_COUNT);
        AtomicBoolean isRestarting = new AtomicBoolean(true);
        int countBefore = documentCount.get();
        CompletableFuture<Void> load =
            CompletableFuture.runAsync(() -> writeAndSearch(writer, reader, isRestarting));

        cluster.getNode(nodeIndex).stop();
        cluster.getLocalCluster().startNodes(List.of(cluster.getNode(nodeIndex)));
        cluster.getClient(nodeIndex).get("/listings/_count").requireSuccess();
        cluster.waitUntilGreen();

        isRestarting.set(false);
        load.join();
        assertThat(documentCount.get()).isGreaterThan(countBefore);
      }
    }
  }

  private void writeAndSearch(RestClient writer, RestClient reader, AtomicBoolean isRestarting) {
    while (isRestarting.get()) {
      int number = documentCount.incrementAndGet();
      writer.put("/listings/_create/" + number, "{\"price\":" + number + "}").requireSuccess();
      assertThat(reader.get("/listings/_count").requireSuccess().path("count").asInt())
          .isEqualTo(number);
    }
  }
}
