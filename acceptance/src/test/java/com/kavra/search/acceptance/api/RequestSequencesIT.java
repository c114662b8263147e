package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.kavra.search.client.RestResponse;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs {@code request-sequences.yml}, each step on the next node. It also passes on OpenSearch. */
class RequestSequencesIT {
  private static final int NODE_COUNT = 2;

  private static ApiTarget target;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    target = ApiTarget.open(directory, NODE_COUNT);
  }

  @AfterAll
  static void stopCluster() {
    target.close();
  }

  @TestFactory
  Stream<DynamicTest> listSequences() {
    return YamlSuite.YAML
        .readTree(getClass().getResourceAsStream("/api/request-sequences.yml"))
        .propertyStream()
        .map(entry -> DynamicTest.dynamicTest(entry.getKey(), () -> runSteps(entry.getValue())));
  }

  @Test
  void newIndexPastTheAliasLimitIsRefused() {
    assumeThat(target.cluster()).as("OpenSearch has no such limit").isPresent();
    ObjectNode body = Json.MAPPER.createObjectNode();
    IntStream.range(0, 1001).forEach(i -> body.withObject("/aliases/alias" + i));
    RestResponse response =
        target.client().send("PUT", "/many-aliases", BodyPublishers.ofString(body.toString()));
    assertThatThrownBy(response::requireSuccess).hasMessageContaining("limit of 1000 aliases");
  }

  private static void runSteps(JsonNode steps) {
    String scrollId = "";
    for (int i = 0; i < steps.size(); i++) {
      JsonNode step = steps.get(i);
      int nodeIndex = i % NODE_COUNT;
      String[] methodAndPath =
          step.get("request").asString().replace("SCROLL_ID", scrollId).split(" ", 2);
      RestResponse response =
          target
              .cluster()
              .map(cluster -> cluster.getClient(nodeIndex))
              .orElse(target.client())
              .send(
                  methodAndPath[0],
                  methodAndPath[1],
                  BodyPublishers.ofString(step.path("body").toString()));
      if (step.has("status")) {
        assertThat(response.status())
            .as("status of %s", step)
            .isEqualTo(step.get("status").asInt());
        continue;
      }
      JsonNode body = response.requireSuccess();
      scrollId = body.path("_scroll_id").asString("");
      step.forEachEntry(
          (key, expected) -> {
            if (key.startsWith("/")) {
              assertThat(body.at(key)).as("%s of %s", key, step).isEqualTo(expected);
            }
          });
    }
  }
}
