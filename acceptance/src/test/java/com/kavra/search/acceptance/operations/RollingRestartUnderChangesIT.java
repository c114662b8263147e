package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts each node in turn, while clients without retries write, search and change indices. */
final class RollingRestartUnderChangesIT {
  private static final int NODE_COUNT = 3;
  private static final int BULK_SIZE = 10;
  private static final int EXPIRED_COUNT = 200;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(10);

  private final AtomicInteger nextId = new AtomicInteger();
  private final AtomicInteger listingCount = new AtomicInteger();
  private final AtomicInteger orderCount = new AtomicInteger();
  private volatile boolean isRestarting;

  @Test
  void failsNoRequestToAnotherNodeAndAnswersEveryAcceptedOne(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, NODE_COUNT)) {
      String definition =
          "{\"settings\":{\"number_of_shards\":3,\"mapping.total_fields.limit\":50000}}";
      cluster.getClient(0).put("/listings", definition).requireSuccess();
      cluster.getClient(0).put("/orders", "{}").requireSuccess();

      for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
        Documents.writeRange(cluster.getClient(0), "expired", 0, EXPIRED_COUNT);
        cluster.waitUntilGreen();

        restartUnderLoad(cluster, nodeIndex);

        RestClient restarted = cluster.getClient(nodeIndex);
        assertThat(countDocuments(restarted, "listings"))
            .isPositive()
            .isEqualTo(listingCount.get());
        assertThat(countDocuments(restarted, "orders"))
            .as("the restarted node applied exactly the writes that it acknowledged")
            .isPositive()
            .isEqualTo(orderCount.get());
      }
    }
  }

  private void restartUnderLoad(TestCluster cluster, int nodeIndex) throws IOException {
    RestClient restarting = cluster.getClient(nodeIndex);
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    isRestarting = true;
    try {
      for (int offset = 1; offset < NODE_COUNT; offset++) {
        RestClient other = cluster.getClient((nodeIndex + offset) % NODE_COUNT);
        tasks.add(startLoop(() -> writeListings(other)));
        tasks.add(startLoop(() -> searchListings(other)));
        tasks.add(startLoop(() -> changeIndices(other)));
      }
      tasks.add(startLoop(() -> tryWriteOrder(restarting)));
      tasks.add(
          CompletableFuture.runAsync(() -> deleteExpired(restarting), Thread::startVirtualThread));
      await()
          .atMost(RestClient.DEFAULT_TIMEOUT)
          .until(() -> countDocuments(restarting, "expired") < EXPIRED_COUNT);

      cluster.getNode(nodeIndex).stop();
      cluster.getLocalCluster().startNodes(List.of(cluster.getNode(nodeIndex)));
      // The cluster's own health is yellow whenever an index is being created.
      restarting
          .get("/_cluster/health/listings?wait_for_status=green&timeout=100s")
          .requireSuccess();
    } finally {
      isRestarting = false;
    }
    tasks.forEach(CompletableFuture::join);
  }

  private CompletableFuture<Void> startLoop(Runnable request) {
    return CompletableFuture.runAsync(
        () -> {
          while (isRestarting) {
            request.run();
            LockSupport.parkNanos(REQUEST_INTERVAL.toNanos());
          }
        },
        Thread::startVirtualThread);
  }

  private void writeListings(RestClient client) {
    int firstId = nextId.getAndAdd(BULK_SIZE);
    Documents.writeRange(client, "listings", firstId, firstId + BULK_SIZE);
    listingCount.addAndGet(BULK_SIZE);
  }

  private void searchListings(RestClient client) {
    int acknowledgedCount = listingCount.get();
    String search = "{\"query\":{\"match\":{\"title\":\"oak\"}},\"track_total_hits\":true}";
    assertThat(
            client
                .post("/listings/_search", search)
                .requireSuccess()
                .at("/hits/total/value")
                .asInt())
        .isGreaterThanOrEqualTo(acknowledgedCount);
  }

  private void changeIndices(RestClient client) {
    String name = "name" + nextId.getAndIncrement();
    client.put("/" + name, "{}").requireSuccess();
    client.delete("/" + name).requireSuccess();
    client.put("/listings/_alias/" + name, "").requireSuccess();
    client
        .post("/" + name + "/_doc", "{\"title\":\"oak\",\"dynamic_%s\":1}".formatted(name))
        .requireSuccess();
    listingCount.incrementAndGet();
    client
        .put(
            "/listings/_mapping",
            "{\"properties\":{\"%s\":{\"type\":\"keyword\"}}}".formatted(name))
        .requireSuccess();
    client
        .put("/listings/_settings", "{\"max_result_window\":%d}".formatted(10_000 + nextId.get()))
        .requireSuccess();
    client.delete("/listings/_alias/" + name).requireSuccess();
  }

  private void tryWriteOrder(RestClient restarting) {
    try {
      int status = restarting.post("/orders/_doc", "{}").status();
      assertThat(status).isIn(201, 503);
      orderCount.addAndGet(status == 201 ? 1 : 0);
    } catch (UncheckedIOException e) {
      // A refused or closed connection means that the node did not accept the write.
      assertThat(e.getCause()).isNotInstanceOf(HttpTimeoutException.class);
    }
  }

  /** One page for each document makes the request outlast the signal. */
  private static void deleteExpired(RestClient restarting) {
    var response =
        restarting.post(
            "/expired/_delete_by_query?scroll_size=1", "{\"query\":{\"match_all\":{}}}");
    assertThat(response.requireSuccess().get("deleted").asInt()).isEqualTo(EXPIRED_COUNT);
  }

  private static int countDocuments(RestClient client, String index) {
    return client.get("/" + index + "/_count").requireSuccess().get("count").asInt();
  }
}
