package com.kavra.search.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.KavraCommand;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Jobs on real processes, whose nodes are killed while clients write. */
@Tag("long")
final class JobFaultIT {
  private static final int NODE_COUNT = 3;
  private static final int DOCUMENT_COUNT = 60_000;
  private static final int CLIENT_COUNT = 12;
  private static final int DELETED = -1;

  /**
   * For each id that was written: its last acknowledged price, and those with an unknown outcome.
   */
  private final Map<Integer, Integer> acknowledgedPrices = new ConcurrentHashMap<>();

  private final Multimap<Integer, Integer> unknownPrices =
      Multimaps.synchronizedMultimap(ArrayListMultimap.create());
  private final Multiset<String> checkedIndices = ConcurrentHashMultiset.create();
  private volatile boolean isStopped;
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, NODE_COUNT);
    cluster
        .getClient(0)
        .put(
            "/old",
            """
        {"settings": {"number_of_shards": 2, "partitions_per_generation": 8}, "aliases": {"shop": {}}}""")
        .requireSuccess();
    for (List<Integer> ids :
        Lists.partition(IntStream.range(0, DOCUMENT_COUNT).boxed().toList(), 2000)) {
      String body =
          ids.stream()
              .map("{\"index\":{\"_id\":\"%d\"}}\n{\"title\":\"lamps\",\"price\":0}\n"::formatted)
              .collect(Collectors.joining());
      assertThat(
              cluster
                  .getClient(0)
                  .post("/shop/_bulk", body)
                  .requireSuccess()
                  .get("errors")
                  .asBoolean())
          .isFalse();
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void incrementAppliesOnceToEachDocument() throws Exception {
    String taskId =
        cluster
            .getClient(0)
            .post(
                "/shop/_update_by_query?wait_for_completion=false&requests_per_second=2000&scroll_size=200",
                "{\"script\": \"ctx._source.price++\"}")
            .requireSuccess()
            .get("task")
            .asString();
    injectFaults();
    JsonNode task =
        cluster
            .getClient(0)
            .get("/_tasks/" + taskId + "?wait_for_completion=true&timeout=100s")
            .requireSuccess();

    assertThat(task.at("/response/updated").asInt(0)).as(task.toString()).isEqualTo(DOCUMENT_COUNT);
    assertThat(countMatches("price:1")).isEqualTo(DOCUMENT_COUNT);
  }

  @Test
  void liveReindexKeepsEveryAcknowledgedWrite(@TempDir Path directory) throws Exception {
    Path definition =
        Files.writeString(
            directory.resolve("new.json"),
            """
        {"settings": {"number_of_shards": 2}, "mappings": {"properties": {"title": {"type": "text", "analyzer": "english"}}}}""");
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Void>> clients =
          IntStream.range(0, CLIENT_COUNT)
              .mapToObj(index -> executor.submit(() -> writeAndSearch(index)))
              .toList();
      try {
        Future<Integer> exitCode =
            executor.submit(
                () ->
                    KavraCommand.createCommandLine()
                        .execute(
                            "reindex",
                            "shop",
                            "new",
                            "--definition=" + definition,
                            "--requests-per-second=2000",
                            "--url=" + cluster.getClient(0).baseUrl()));
        injectFaults();
        assertThat(exitCode.get()).isZero();
        Thread.sleep(3000);
      } finally {
        isStopped = true;
      }
      for (Future<Void> client : clients) {
        client.get();
      }
    }

    System.out.printf(
        "checked searches %s, %d unknown outcomes%n", checkedIndices, unknownPrices.size());
    assertThat(checkedIndices).contains("old", "new");
    Map<Integer, Integer> prices = readAllPrices();
    IntStream.range(0, 2 * DOCUMENT_COUNT)
        .forEach(id -> checkPrice(id, prices.getOrDefault(id, DELETED)));
    assertThat(countMatches("title:lamp")).isEqualTo(prices.size());
  }

  /** Kills the node of the job twice and the controller once, each during a move or a rollover. */
  private void injectFaults() throws Exception {
    Random random = new Random(1);
    for (int round = 0; round < 3; round++) {
      RestClient client = cluster.getClient(0);

      setRate(client, 4000);
      Thread.sleep(1500);
      String name =
          round == 1
              ? client.get("/_kavra/cluster").requireSuccess().get("controller").asString()
              : Iterables.getOnlyElement(client.get("/_tasks").requireSuccess().get("nodes"))
                  .get("name")
                  .asString();
      if (round == 1) {
        client.post("/_kavra/old/rollover", "").requireSuccess();
      }
      var _ = cluster.tryStartRandomMove("old", random);
      LocalNode node =
          cluster.getLocalCluster().getNodes().stream()
              .filter(candidate -> candidate.getName().equals(name))
              .findFirst()
              .orElseThrow();
      node.kill();
      // Keeps the job from ending during a slow restart.
      setRate(cluster.getClient((node.index() + 1) % NODE_COUNT), 100);
      cluster.getLocalCluster().startNodes(List.of(node));
      cluster.waitUntilGreen();
    }
    setRate(cluster.getClient(0), -1);
  }

  private static void setRate(RestClient client, int documentsPerSecond) {
    Collection<String> taskIds =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    client
                        .get("/_tasks?group_by=parents")
                        .parseJson()
                        .path("tasks")
                        .propertyNames(),
                ids -> !ids.isEmpty());
    client
        .post(
            "/_reindex/%s/_rethrottle?requests_per_second=%d"
                .formatted(Iterables.getOnlyElement(taskIds), documentsPerSecond),
            "")
        .requireSuccess();
  }

  /**
   * Each client has its own ids, and searches for each through any node after it has written it.
   */
  private Void writeAndSearch(int clientIndex) throws InterruptedException {
    Random random = new Random(clientIndex);
    for (int sequenceNumber = 1; !isStopped; sequenceNumber++) {
      int id = random.nextInt(2 * DOCUMENT_COUNT / CLIENT_COUNT) * CLIENT_COUNT + clientIndex;
      int price = random.nextInt(4) == 0 ? DELETED : sequenceNumber;
      RestClient client = cluster.getClient(random.nextInt(NODE_COUNT));
      try {
        unknownPrices.put(id, price);
        RestResponse write =
            price == DELETED
                ? client.delete("/shop/_doc/" + id)
                : client.put(
                    "/shop/_doc/" + id, "{\"title\":\"lamps\",\"price\":%d}".formatted(price));
        if (write.parseJson().has("result")) {
          acknowledgedPrices.put(id, price);
        } else {
          assertThat(write.status()).as(write.body()).isIn(429, 500, 503);
        }
        if (write.status() != 500) {
          unknownPrices.remove(id, price);
        }
        RestResponse search =
            cluster.getClient(random.nextInt(NODE_COUNT)).get("/shop/_search?q=_id:" + id);
        if (search.isSuccess()) {
          JsonNode hit = search.parseJson().at("/hits/hits/0");
          checkPrice(id, hit.at("/_source/price").asInt(DELETED));
          checkedIndices.add(hit.path("_index").asString("no hit"));
        }
      } catch (UncheckedIOException _) {
        Thread.sleep(100);
      }
    }
    return null;
  }

  private void checkPrice(int id, int price) {
    if (!unknownPrices.containsEntry(id, price)) {
      assertThat(price)
          .as("price of %d", id)
          .isEqualTo(acknowledgedPrices.getOrDefault(id, id < DOCUMENT_COUNT ? 0 : DELETED));
    }
  }

  private Map<Integer, Integer> readAllPrices() {
    Map<Integer, Integer> prices = new HashMap<>();
    JsonNode page = cluster.getClient(0).get("/shop/_search?scroll=1m&size=2000").requireSuccess();
    while (!page.at("/hits/hits").isEmpty()) {
      page.at("/hits/hits")
          .forEach(hit -> prices.put(hit.get("_id").asInt(), hit.at("/_source/price").asInt()));
      page =
          cluster
              .getClient(0)
              .post(
                  "/_search/scroll",
                  "{\"scroll\":\"1m\",\"scroll_id\":%s}".formatted(page.get("_scroll_id")))
              .requireSuccess();
    }
    return prices;
  }

  private int countMatches(String query) {
    return cluster
        .getClient(0)
        .get("/shop/_count?q=" + query)
        .requireSuccess()
        .get("count")
        .asInt();
  }
}
