package com.kavra.search.acceptance.limits;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Fills the stored heap accounts of real nodes, and then loads all others at once. Prints the
 * highest use of each. {@code -Dlimits.heap} and {@code -Dlimits.nodes} select another cluster.
 */
@Tag("long")
final class AllAccountsIT {
  private static final int NODE_COUNT = Integer.getInteger("limits.nodes", 3);
  private static final Duration LOAD_DURATION = Duration.ofSeconds(40);
  private static final int WIDE_FIELD_COUNT = 900;
  private static final int WIDE_BULK_SIZE = 100;
  private static final int SOURCE_COUNT = 48;
  private static final int TEXT_INDEX_COUNT = 6;
  private static final Pattern USAGE_METRIC =
      Pattern.compile("kavra_memory_used_bytes\\{account=\"(.+)\"} (\\S+)");

  private final Map<String, Double> maxBytesByAccount = new ConcurrentSkipListMap<>();
  private final List<RecordedIndex> indices = new ArrayList<>();
  private TestCluster cluster;
  private RestClient client;
  private int wideDocumentCount;

  @BeforeEach
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    var settings =
        new LocalClusterSettings(
            TestCluster.findBasePort(NODE_COUNT),
            System.getProperty("limits.heap", "512m"),
            List.of(),
            Map.of());
    cluster = TestCluster.start(directory, NODE_COUNT, settings);
    client = cluster.getClient(0);
  }

  @AfterEach
  void stopCluster() {
    maxBytesByAccount.forEach(
        (account, bytes) ->
            System.out.printf("%s: at most %.1f MiB%n", account, bytes / (1 << 20)));
    try (var _ = cluster) {
      assertThat(cluster.getLocalCluster().getNodes())
          .filteredOn(node -> !node.isRunning())
          .extracting(LocalNode::getLogFile)
          .as("the logs of nodes that have exited")
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noNodeExitsOrLosesAnAcknowledgedDocument(boolean areDefinitionsFirst) {
    createIndices();
    if (areDefinitionsFirst) {
      fillDefinitions();
    }
    fillColumns();
    fillDefinitions();
    widenColumns();
    // Ends the refusal of new documents, which fill the other accounts.
    client.delete("/spare").requireSuccess();

    runConcurrentLoads();

    client.post("/_kavra/indexing/resume", "").requireSuccess();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> indices.forEach(RecordedIndex::assertDocumentsReadable));
    assertThat(maxBytesByAccount)
        .extractingByKeys(
            "heap/engines/backlog",
            "heap/engines/sessions",
            "heap/points_in_time",
            "heap/requests/expected_sources")
        .allMatch(bytes -> bytes > 0);
  }

  private void createIndices() {
    String wideFields = joinItems(WIDE_FIELD_COUNT, ",", "\"n%d\":{\"type\":\"long\"}"::formatted);
    createIndex("wide", 8, wideFields);
    createIndex("spare", 1, wideFields);
    createIndex("sources", 24, "\"count\":{\"type\":\"long\"}");
    Random random = new Random(1);
    for (int id = 0; id < SOURCE_COUNT; id++) {
      client
          .put(
              "/sources/_doc/" + id,
              "{\"count\":0,\"content\":\"%s\"}".formatted(generateWords(random, 100_000, " ")))
          .requireSuccess();
    }
    for (int number = 0; number < TEXT_INDEX_COUNT; number++) {
      createIndex(
          "text-" + number, 2, "\"title\":{\"type\":\"text\"},\"tags\":{\"type\":\"keyword\"}");
      for (int bulk = 0; bulk < 12; bulk++) {
        long firstSeed = random.nextLong();
        client
            .post(
                "/text-%d/_bulk".formatted(number),
                joinItems(
                    1_000,
                    "",
                    item ->
                        "{\"index\":{}}\n{\"title\":\"%s\",\"tags\":[\"%s\"]}\n"
                            .formatted(
                                generateWords(new Random(firstSeed + item / 2), 40, " "),
                                generateWords(random, 10, "\",\""))))
            .requireSuccess();
      }
      client.post("/text-%d/_refresh".formatted(number), "").requireSuccess();
      client
          .post("/text-%d/_search".formatted(number), "{\"query\":{\"match\":{\"title\":\"a b\"}}}")
          .requireSuccess();
    }
    for (int number = 0; number < 4; number++) {
      client
          .put("/data-" + number, DocumentShape.createIndexDefinition(2, NODE_COUNT - 1))
          .requireSuccess();
      indices.add(new RecordedIndex("data-" + number, cluster.getClient(number % NODE_COUNT)));
    }
    cluster.waitUntilGreen();
  }

  private void createIndex(String name, int shardCount, String fields) {
    client
        .put(
            "/" + name,
            """
            {"settings":{"number_of_shards":%d,"number_of_replicas":%d},
             "mappings":{"dynamic":false,"properties":{%s}}}"""
                .formatted(shardCount, NODE_COUNT - 1, fields))
        .requireSuccess();
  }

  private void fillDefinitions() {
    RestResponse response;
    do {
      int number = client.get("/_cat/indices?format=json").requireSuccess().size();
      response =
          client.put(
              "/words-" + number,
              """
          {"settings":{"number_of_shards":1,"number_of_replicas":0,"analysis":{
            "analyzer":{"default":{"type":"standard","stopwords":["%s"]}}}}}"""
                  .formatted(generateWords(new Random(number), 40_000, "\",\"")));
    } while (response.isSuccess());
    assertThat(response.body()).contains("the definitions of all indices");
  }

  private void fillColumns() {
    String source = createWideSource(1);
    await()
        .pollInterval(Duration.ofMillis(1))
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofMinutes(5))
        .until(
            () -> {
              String path =
                  wideDocumentCount % (8 * WIDE_BULK_SIZE) == 0 ? "/spare/_bulk" : "/wide/_bulk";
              String bulk =
                  joinItems(
                      WIDE_BULK_SIZE,
                      "",
                      item ->
                          "{\"index\":{\"_id\":\"%d\"}}\n%s\n"
                              .formatted(wideDocumentCount + item, source));
              boolean isFull = client.post(path, bulk).body().contains("columns on a node");
              wideDocumentCount += isFull ? 0 : WIDE_BULK_SIZE;
              return isFull;
            });
  }

  private void widenColumns() {
    String update = "{\"doc\":%s}".formatted(createWideSource(1L << 40));
    for (int id = 0; id < wideDocumentCount; id += Math.max(1, wideDocumentCount / 300)) {
      assertThat(client.post("/wide/_update/" + id, update).status()).isIn(200, 404);
    }
  }

  private void runConcurrentLoads() {
    List<Consumer<Random>> loads =
        new ArrayList<>(List.of(this::toggleIndexing, this::createPointInTime, _ -> recordUsage()));
    for (RecordedIndex index : indices) {
      DocumentShape[] shapes = DocumentShape.values();
      loads.add(random -> index.addDocuments(shapes[random.nextInt(shapes.length)], random));
      loads.addAll(List.of(this::updateWithSources, this::aggregateTerms, this::fetchSources));
    }
    long endNanos = System.nanoTime() + LOAD_DURATION.toNanos();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      IntStream.range(0, loads.size())
          .mapToObj(
              index ->
                  CompletableFuture.runAsync(
                      () -> {
                        Random random = new Random(index);
                        while (System.nanoTime() - endNanos < 0) {
                          loads.get(index).accept(random);
                          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
                        }
                      },
                      executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void toggleIndexing(Random random) {
    postRequest(random, "/_kavra/indexing/" + (random.nextInt(4) == 0 ? "resume" : "pause"), "");
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
  }

  private void createPointInTime(Random random) {
    postRequest(random, "/data-*,sources/_search/point_in_time?keep_alive=5m", "");
  }

  private void updateWithSources(Random random) {
    postRequest(
        random,
        "/sources/_bulk?_source=count&timeout=100s",
        joinItems(
            SOURCE_COUNT,
            "",
            "{\"update\":{\"_id\":\"%d\"}}\n{\"script\":\"ctx._source.count++\"}\n"::formatted));
  }

  private void aggregateTerms(Random random) {
    postRequest(
        random,
        "/text-%d/_search?size=0".formatted(random.nextInt(TEXT_INDEX_COUNT)),
        "{\"aggs\":{\"tags\":{\"terms\":{\"field\":\"tags\",\"size\":10000}}}}");
  }

  private void fetchSources(Random random) {
    postRequest(random, "/sources/_search?size=" + random.nextInt(SOURCE_COUNT), "{}");
  }

  private void postRequest(Random random, String path, String body) {
    RestResponse response = cluster.getClient(random.nextInt(NODE_COUNT)).post(path, body);
    assertThat(response.status()).as(response::body).isIn(200, 413, 429, 503, 504);
  }

  private void recordUsage() {
    for (LocalNode node : cluster.getLocalCluster().getNodes()) {
      USAGE_METRIC
          .matcher(node.getClient().get("/metrics").body())
          .results()
          .forEach(
              match ->
                  maxBytesByAccount.merge(
                      match.group(1), Double.valueOf(match.group(2)), Math::max));
    }
  }

  private static String createWideSource(long value) {
    return "{%s}"
        .formatted(joinItems(WIDE_FIELD_COUNT, ",", field -> "\"n" + field + "\":" + value));
  }

  private static String generateWords(Random random, int wordCount, String separator) {
    return joinItems(
        wordCount,
        separator,
        _ -> Integer.toString(random.nextInt(Integer.MAX_VALUE), Character.MAX_RADIX));
  }

  private static String joinItems(
      int itemCount, String separator, IntFunction<String> itemFactory) {
    return IntStream.range(0, itemCount).mapToObj(itemFactory).collect(joining(separator));
  }
}
