package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Updates that add fields, which need both the write coordinator and the real engine. */
final class DynamicUpdateIT {
  private static TestCluster cluster;
  private static RestClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 1);
    client = cluster.getClient(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void updateWithANewFieldTakesOneVersionAndAFailedOneMapsNothing() {
    client.put("/shirts/_doc/1", "{}").requireSuccess();

    assertThat(client.post("/shirts/_update/2", "{\"doc\": {\"size\": 42}}").status())
        .isEqualTo(404);
    JsonNode result =
        client
            .post(
                "/shirts/_update/1?if_seq_no=0&if_primary_term=1", "{\"doc\": {\"size\": \"XL\"}}")
            .requireSuccess();

    assertThat(result.get("_version").asInt()).isEqualTo(2);
  }

  @Test
  void updatesMapTheStoredFieldsThatBecameDynamicAndKeepTheirOrder() {
    client
        .put(
            "/sofas",
            "{\"mappings\": {\"dynamic\": false, \"properties\": {\"price\": {\"type\": \"long\"}}}}")
        .requireSuccess();
    StringBuilder updates = new StringBuilder();
    for (int id = 0; id < 20; id++) {
      client
          .put("/sofas/_doc/" + id, "{\"price\": 1, \"color%d\": \"red\"}".formatted(id % 4))
          .requireSuccess();
      for (int price = 2; price <= 3; price++) {
        updates.append(
            "{\"update\": {\"_id\": \"%d\"}}\n{\"doc\": {\"price\": %d}}\n".formatted(id, price));
      }
    }
    client.put("/sofas/_mapping", "{\"dynamic\": true}").requireSuccess();

    client.post("/sofas/_bulk", updates.toString()).requireSuccess();

    JsonNode result =
        client
            .post(
                "/sofas/_count",
                """
        {"query": {"bool": {"must": [
          {"term": {"price": 3}}, {"multi_match": {"query": "red", "fields": ["color*"]}}]}}}""")
            .requireSuccess();
    assertThat(result.get("count").asInt()).isEqualTo(20);
    // The creation, the change of the mode, and one change for all fields.
    assertThat(
            client
                .get("/_kavra/cluster")
                .requireSuccess()
                .get("indices")
                .valueStream()
                .filter(index -> index.get("name").asString().equals("sofas"))
                .map(index -> index.get("schema_epoch").asInt()))
        .containsExactly(3);
  }

  @Test
  void probeRoundDoesNotMapStoredFieldsBeforeThoseOfAnEarlierItem() {
    client
        .put(
            "/rugs",
            "{\"mappings\": {\"dynamic\": false, \"properties\": {\"price\": {\"type\": \"long\"}}}}")
        .requireSuccess();
    client.put("/rugs/_doc/1", "{\"price\": 1, \"size\": 42}").requireSuccess();
    client.put("/rugs/_mapping", "{\"dynamic\": true}").requireSuccess();

    JsonNode result =
        client
            .post(
                "/rugs/_bulk",
                """
        {"update": {"_id": "missing"}}
        {"doc": {"code": 1}}
        {"index": {"_id": "2"}}
        {"size": "M"}
        {"update": {"_id": "1"}}
        {"doc": {"price": 2}}
        {"update": {"_id": "1"}}
        {"doc": {"stock": 3}}
        """)
            .requireSuccess();

    assertThat(result.findValues("status"))
        .map(JsonNode::asInt)
        .containsExactly(404, 201, 200, 200);
    assertThat(result.findValues("_version")).map(JsonNode::asInt).containsExactly(1, 2, 3);
  }

  @Test
  void laterFieldDoesNotRefuseTheStoredValueOfAnUpdate() {
    assertThat(updateBeforeAConflictingField("coats", 0)).isEqualTo(200);
  }

  @Test
  void laterFieldDoesNotRefuseAnUpdateAfterManyMappingChanges() {
    assertThat(updateBeforeAConflictingField("hats", 20)).isEqualTo(200);
  }

  @Test
  void earlierFieldRefusesTheStoredValueOfAnUpdate() {
    storeUnmappedSize("caps");
    String bulk =
        """
        {"index": {"_id": "2"}}
        {"size": 42}
        {"update": {"_id": "1"}}
        {"doc": {"color": "red"}}
        """;

    assertThat(client.post("/caps/_bulk", bulk).requireSuccess().findValuesAsString("status"))
        .containsExactly("201", "400");
  }

  private static void storeUnmappedSize(String index) {
    client
        .put(
            "/" + index,
            """
        {"mappings": {"dynamic": "false_allow_templates", "dynamic_templates": [
          {"integers": {"match_mapping_type": "long", "mapping": {"type": "long"}}}]}}""")
        .requireSuccess();
    client.put("/" + index + "/_doc/1", "{\"size\": \"M\"}").requireSuccess();
  }

  /** Returns the status of an update whose stored size is invalid for the next item's field. */
  private static int updateBeforeAConflictingField(String index, int earlierUpdateCount) {
    storeUnmappedSize(index);
    StringBuilder bulk = new StringBuilder();
    for (int i = 0; i <= earlierUpdateCount; i++) {
      bulk.append("{\"update\": {\"_id\": \"1\"}}\n{\"doc\": {\"stock%d\": 1}}\n".formatted(i));
    }
    bulk.append("{\"index\": {\"_id\": \"2\"}}\n{\"size\": 42}\n");
    JsonNode result = client.post("/" + index + "/_bulk", bulk.toString()).requireSuccess();
    return result.get("items").get(earlierUpdateCount).get("update").get("status").asInt();
  }
}
