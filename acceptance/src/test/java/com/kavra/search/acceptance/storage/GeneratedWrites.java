package com.kavra.search.acceptance.storage;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.storage.StoredFormatFixture.Answer;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Seeded writes that every release can take, and whose outcomes depend on its rules: edge values,
 * late mappings, conditions, deferrals, a rollover and moves.
 */
public final class GeneratedWrites {
  private static final int INDEX_COUNT = 4;
  private static final int ROUND_COUNT = 12;
  private static final int ID_COUNT = 80;
  private static final List<String> LATE_NAMES = List.of("a", "b", "c", "d");
  private static final List<String> OTHER_NAMES =
      List.of("stock.", "a.", "a.x", "e", "e.x", "f..x");
  private static final List<String> LATE_TYPES =
      """
      "long"
      "float"
      "keyword"
      "text"
      "date"
      "date","format":"date_optional_time"
      "date","format":"date||uuuu-DDD||epoch_second"
      "keyword","fields":{"number":{"type":"integer"},"text":{"type":"text"}}
      """
          .lines()
          .toList();
  private static final List<String> VALUES =
      """
      3
      3.5
      " 3"
      "3 pcs"
      ""
      1e60
      1700000000.5
      null
      true
      [1,"one"]
      {"x":1}
      "2026-02-03"
      "2026-2-3"
      "2026-034"
      "2026-02-03T04:05:06,789Z"
      "2026-02-03T04:05:06Europe/Paris"
      """
          .lines()
          .toList();

  private final RestClient client;
  private final SplittableRandom random;
  private final Map<String, Long> sequenceNumbersById = new HashMap<>();
  private final Set<Integer> itemStatuses = new HashSet<>();
  private final List<Answer> answers = new ArrayList<>();

  private GeneratedWrites(RestClient client, long seed) {
    this.client = client;
    this.random = new SplittableRandom(seed);
  }

  /** Sends the writes of {@code seed}, and records what the cluster answers afterwards. */
  public static GeneratedWrites sendWrites(RestClient client, long seed) {
    GeneratedWrites writes = new GeneratedWrites(client, seed);
    List<String> indices =
        IntStream.range(0, INDEX_COUNT).mapToObj(number -> "generated-" + number).toList();
    indices.forEach(writes::fillIndex);
    assertThat(writes.itemStatuses)
        .contains(200, 201, 400, 404, 409)
        .allMatch(status -> status < 500);
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                client.get("/_cluster/health").requireSuccess().get("relocating_shards").asInt()
                    == 0);
    indices.forEach(writes::recordAnswers);
    return writes;
  }

  /**
   * Checks the sources, versions, sequence numbers and query matches of the replicas on {@code
   * node}.
   */
  public void assertSameAnswers(LocalNode node) {
    for (Answer expected : answers) {
      // A node may ask another's replica, and the profile names those that answered.
      JsonNode response =
          await()
              .pollDelay(Duration.ZERO)
              .atMost(Duration.ofMinutes(1))
              .until(
                  () ->
                      node.getClient()
                          .post(
                              expected.path() + ",profile.shards.id",
                              "{\"profile\":true," + expected.body().substring(1))
                          .requireSuccess(),
                  json ->
                      json.required("profile").findValuesAsString("id").stream()
                          .allMatch(id -> id.startsWith("[" + node.getName() + "]")));
      assertThat(response.path("hits"))
          .as("%s on %s", expected.body(), node.getName())
          .isEqualTo(expected.response().path("hits"));
    }
  }

  List<Answer> getAnswers() {
    return answers;
  }

  private void fillIndex(String index) {
    client
        .put(
            "/" + index,
            """
            {"settings":{"number_of_shards":2,"partitions_per_generation":2},
             "mappings":{"dynamic":false,"properties":{
               "title":{"type":"text","analyzer":"english"},"stock":{"type":"long"}}}}""")
        .requireSuccess();
    List<JsonNode> shardIds = fetchShardIds(index);
    for (int round = 0; round < ROUND_COUNT; round++) {
      if (round == ROUND_COUNT / 2) {
        client.post("/_kavra/" + index + "/rollover", "").requireSuccess();
      }
      // A move to the current owner and a conflicting type are refused, which changes nothing.
      client.post(
          "/_kavra/" + index + "/move",
          "{\"generation\":0,\"slot\":%d,\"target_shard\":%s}"
              .formatted(random.nextInt(2), drawElement(shardIds)));
      sendBulk(index, round < ROUND_COUNT / 2 ? ID_COUNT / 2 : ID_COUNT);
      client.put("/" + index + "/_mapping", drawMappingChange());
    }
  }

  private List<JsonNode> fetchShardIds(String index) {
    return client
        .get("/_kavra/cluster")
        .requireSuccess()
        .get("indices")
        .valueStream()
        .filter(routing -> routing.get("name").asString().equals(index))
        .flatMap(routing -> routing.at("/generations/0/shards_by_slot").valueStream())
        .toList();
  }

  private String drawMappingChange() {
    return random.nextInt(3) == 0
        ? "{\"properties\":{\"%s\":{\"type\":%s}}}"
            .formatted(drawElement(LATE_NAMES), drawElement(LATE_TYPES))
        : "{\"dynamic\":\"%s\"}"
            .formatted(drawElement(List.of("false", "false", "false", "strict", "true")));
  }

  private void sendBulk(String index, int idCount) {
    String body =
        random.ints(60, 0, idCount).boxed().toList().stream()
            .map(this::drawBulkItem)
            .collect(joining());
    for (JsonNode item : client.post("/" + index + "/_bulk", body).requireSuccess().get("items")) {
      JsonNode result = item.iterator().next();
      itemStatuses.add(result.get("status").asInt());
      if (result.has("_seq_no")) {
        sequenceNumbersById.put(result.get("_id").asString(), result.get("_seq_no").asLong());
      }
    }
  }

  private String drawBulkItem(int id) {
    String target = "\"_id\":\"" + id + "\"";
    if (random.nextInt(3) == 0) {
      target +=
          ",\"if_primary_term\":1,\"if_seq_no\":" + sequenceNumbersById.getOrDefault("" + id, 0L);
    }
    String stock = "\"stock\":" + random.nextInt(3);
    String title =
        "\"title\":\"%s\""
            .formatted(
                drawElement(List.of("running shoes ", "desk lamps "))
                    .repeat(random.nextInt(100) == 0 ? 20_000 : 1));
    String member =
        "\"%s\":%s"
            .formatted(
                drawElement(random.nextInt(4) == 0 ? OTHER_NAMES : LATE_NAMES),
                drawElement(VALUES));
    return switch (random.nextInt(8)) {
      case 0 -> "{\"delete\":{%s}}\n".formatted(target);
      case 1, 2, 3 -> "{\"index\":{%s}}\n{%s,%s,%s}\n".formatted(target, title, stock, member);
      default ->
          "{\"update\":{%s}}\n{\"doc\":{%s}}\n"
              .formatted(target, drawElement(List.of(stock, title, stock + "," + member)));
    };
  }

  private void recordAnswers(String index) {
    String path = "/%s/_search?size=%d&sort=_id&filter_path=hits.hits".formatted(index, ID_COUNT);
    answers.add(Answer.fetch(client, path, "{\"version\":true,\"seq_no_primary_term\":true}"));
    assertThat(answers.getLast().response().findValues("_seq_no")).isNotEmpty();
    List<String> queries =
        new ArrayList<>(
            List.of(
                "{\"match\":{\"title\":\"run\"}}",
                "{\"term\":{\"stock\":1}}",
                "{\"term\":{\"stock\":3}}"));
    for (String name : LATE_NAMES) {
      queries.add("{\"exists\":{\"field\":\"%s\"}}".formatted(name));
      for (String value : List.of("3", "3.5", "one", "2026-02-03", "2026-02-03T04:05:06.789Z")) {
        queries.add("{\"match\":{\"%s\":\"%s\"}}".formatted(name, value));
        queries.add("{\"range\":{\"%s\":{\"gte\":\"%s\"}}}".formatted(name, value));
      }
    }
    for (String query : queries) {
      Answer answer = Answer.fetch(client, path + "._id", "{\"query\":" + query + "}");
      // A value may not fit the type that its field has got.
      if (client.post(answer.path(), answer.body()).isSuccess()) {
        answers.add(answer);
      }
    }
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
