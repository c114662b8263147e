package com.kavra.search.acceptance.differential;

import static org.awaitility.Awaitility.await;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.codec.Json;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The index of a scenario in one system, after its writes. Closing deletes it. */
final class LoadedIndex implements AutoCloseable {
  private static final AtomicLong NEXT_NUMBER = new AtomicLong(System.currentTimeMillis() * 1000);
  private static final int SHARD_COUNT = 3;
  private static final int SLOT_COUNT = 8;

  private final RestClient client;
  private final String baseName = "differential-" + NEXT_NUMBER.incrementAndGet() + "-";
  private final ObjectNode outcome = Json.MAPPER.createObjectNode();
  private String name = baseName + "written";

  private LoadedIndex(RestClient client, JsonNode definition, List<JsonNode> writes) {
    this.client = client;
    RestResponse creation = client.put("/" + name, definition.toString());
    if (!creation.isSuccess()) {
      outcome.setAll((ObjectNode) creation.parseJson());
      return;
    }
    String bulk =
        writes.stream()
            .flatMap(JsonNode::valueStream)
            .map(line -> line + "\n")
            .collect(Collectors.joining());
    if (!bulk.isEmpty()) {
      ArrayNode items = outcome.putArray("items");
      for (JsonNode item :
          client.post("/" + name + "/_bulk?refresh=true", bulk).requireSuccess().get("items")) {
        items.add(((ObjectNode) item.iterator().next()).retain("status", "result", "_version"));
      }
    }
    outcome.set("fields", listFieldTypes(fetchMappings()));
  }

  static LoadedIndex loadIntoKavra(RestClient client, Scenario scenario) {
    return loadIntoKavra(client, scenario, SHARD_COUNT);
  }

  static LoadedIndex loadIntoKavra(RestClient client, Scenario scenario, int shardCount) {
    JsonNode definition = scenario.definition().deepCopy();
    definition
        .withObject("/settings")
        .put("number_of_shards", shardCount)
        // The planner spreads several partitions over more shards than an index asks for.
        .put("partitions_per_generation", shardCount == 1 ? 1 : SLOT_COUNT);
    return new LoadedIndex(client, definition, scenario.writes());
  }

  /** Searches a copy with one shard, whose term statistics count no replaced documents. */
  static LoadedIndex loadIntoOpenSearch(RestClient client, Scenario scenario) {
    LoadedIndex index = new LoadedIndex(client, scenario.definition(), scenario.writes());
    if (!index.outcome.has("error")) {
      String copyName = index.baseName + "copy";
      JsonNode definition =
          ((ObjectNode) scenario.definition()).deepCopy().set("mappings", index.fetchMappings());
      client.put("/" + copyName, definition.toString()).requireSuccess();
      client
          .post(
              "/_reindex?refresh=true",
              "{\"source\": {\"index\": \"%s\"}, \"dest\": {\"index\": \"%s\"}}"
                  .formatted(index.name, copyName))
          .requireSuccess();
      index.name = copyName;
    }
    return index;
  }

  /** Returns the error of the creation, or the result of each write and the types of the fields. */
  JsonNode getOutcome() {
    return outcome;
  }

  JsonNode sendRead(JsonNode read) {
    return ResponseComparator.normalizeResponse(read.path("body"), sendRawRead(read));
  }

  ObjectNode sendRawRead(JsonNode read) {
    RestResponse response =
        await(name + " " + read)
            .pollInSameThread()
            .pollDelay(Duration.ZERO)
            .until(
                () ->
                    client.post(
                        "/" + name + "/" + read.path("path").asString(),
                        read.path("body").toString()),
                answer -> !RestResponse.isRetryable(answer.status()));
    return (ObjectNode) response.parseJson();
  }

  String getName() {
    return name;
  }

  @Override
  public void close() {
    client
        .delete("/%swritten,%scopy?ignore_unavailable=true".formatted(baseName, baseName))
        .requireSuccess();
  }

  private JsonNode fetchMappings() {
    return client.get("/" + name + "/_mapping").requireSuccess().get(name).get("mappings");
  }

  private static JsonNode listFieldTypes(JsonNode definition) {
    ObjectNode types =
        Json.MAPPER.createObjectNode().put("type", definition.path("type").asString(""));
    // OpenSearch can list a field below a disabled object, although later documents do not fill it.
    if (!definition.path("enabled").asBoolean(true)) {
      return types.put("type", "disabled");
    }
    for (String key : List.of("properties", "fields")) {
      definition
          .path(key)
          .forEachEntry((member, child) -> types.set(member, listFieldTypes(child)));
    }
    return types;
  }
}
