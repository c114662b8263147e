package com.kavra.search.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Many clients sell one stock with a script, while its leaders are killed and its partition moves.
 */
@Tag("long")
final class StockDecrementIT {
  private static final int NODE_COUNT = 3;
  private static final int CLIENT_COUNT = 64;
  private static final int INITIAL_STOCK = 100_000;
  private static final int DECREMENTS_PER_FAULT = 10_000;

  private static final String DECREMENT =
      """
      {"script": "if (ctx._source.stock > 0) { ctx._source.stock-- } else { ctx.op = 'none' }", "_source": true}""";

  private final Queue<Integer> acknowledgedStocks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unknownOutcomeCount = new AtomicInteger();

  /** Keeps the clients from selling out during the first restart. */
  private final Semaphore requestPermits = new Semaphore(0);

  @Test
  void everyAcknowledgedDecrementAppliesExactlyOnce(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, NODE_COUNT)) {
      RestClient client = cluster.getClient(0);
      client
          .put(
              "/listings",
              """
          {"settings": {"number_of_shards": 2, "partitions_per_generation": 1}}""")
          .requireSuccess();
      client.put("/listings/_doc/1", "{\"stock\":" + INITIAL_STOCK + "}").requireSuccess();
      Set<Integer> owners = new HashSet<>();
      ExecutorService executor = Executors.newFixedThreadPool(CLIENT_COUNT);
      try {
        List<Future<?>> buyers = new ArrayList<>();
        for (int i = 0; i < CLIENT_COUNT; i++) {
          RestClient buyer = cluster.getClient(i % NODE_COUNT);
          buyers.add(executor.submit(() -> decrementUntilSoldOut(buyer)));
        }
        Random random = new Random(1);
        for (int round = 0; round < INITIAL_STOCK / DECREMENTS_PER_FAULT; round++) {
          owners.add(moveAndKillLeader(cluster, random));
        }
        requestPermits.release(INITIAL_STOCK);
        for (Future<?> buyer : buyers) {
          buyer.get();
        }
      } finally {
        executor.shutdownNow();
      }

      System.out.printf(
          "%d acknowledged, %d unknown%n", acknowledgedStocks.size(), unknownOutcomeCount.get());
      assertThat(owners).hasSize(2);
      assertThat(Set.copyOf(acknowledgedStocks).size()).isEqualTo(acknowledgedStocks.size());
      assertThat(Collections.min(acknowledgedStocks)).isNotNegative();
      assertThat(INITIAL_STOCK - acknowledgedStocks.size()).isBetween(0, unknownOutcomeCount.get());
      for (int node = 0; node < NODE_COUNT; node++) {
        JsonNode document = cluster.getClient(node).get("/listings/_doc/1").requireSuccess();
        assertThat(document.at("/_source/stock").asInt()).isZero();
        assertThat(document.get("_version").asInt()).isEqualTo(INITIAL_STOCK + 1);
      }
    }
  }

  /** Returns the shard that owned the partition before the move. */
  private int moveAndKillLeader(TestCluster cluster, Random random)
      throws IOException, InterruptedException {
    cluster.waitUntilGreen();
    JsonNode status = cluster.getClient(0).get("/_kavra/cluster").requireSuccess();
    int owner = status.at("/indices/0/generations/0/shards_by_slot/0").asInt();
    String leaderName =
        status.at("/indices/0/shards").get(random.nextInt(2)).get("leader").asString();
    LocalNode leader =
        cluster.getLocalCluster().getNodes().stream()
            .filter(node -> node.getName().equals(leaderName))
            .findFirst()
            .orElseThrow();
    requestPermits.release(DECREMENTS_PER_FAULT);
    cluster
        .getClient(0)
        .post(
            "/_kavra/listings/move",
            "{\"generation\":0,\"slot\":0,\"target_shard\":%d}".formatted(1 - owner))
        .requireSuccess();
    Thread.sleep(random.nextInt(500));
    leader.kill();
    cluster.getLocalCluster().startNodes(List.of(leader));
    return owner;
  }

  private Void decrementUntilSoldOut(RestClient client) throws InterruptedException {
    while (true) {
      requestPermits.acquire();
      RestResponse response = sendDecrement(client);
      if (response.isSuccess()) {
        JsonNode body = response.parseJson();
        int stock = body.at("/get/_source/stock").asInt();
        assertThat(stock + body.get("_version").asInt()).isEqualTo(INITIAL_STOCK + 1);
        if (body.get("result").asString().equals("noop")) {
          assertThat(stock).isZero();
          return null;
        }
        acknowledgedStocks.add(stock);
      } else {
        assertThat(response.status()).as(response.body()).isIn(429, 500, 503);
        unknownOutcomeCount.addAndGet(response.status() == 500 ? 1 : 0);
        Thread.sleep(200);
      }
    }
  }

  /** Reports a refused connection as 503, and a broken one as 500, whose outcome is unknown. */
  private static RestResponse sendDecrement(RestClient client) {
    try {
      return client.post("/listings/_update/1", DECREMENT);
    } catch (UncheckedIOException e) {
      return new RestResponse(e.getCause() instanceof ConnectException ? 503 : 500, e.toString());
    }
  }
}
