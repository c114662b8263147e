package com.kavra.search.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.storage.StoredFormatFixture.Answer;
import com.kavra.search.client.RestClient;
import com.kavra.search.engine.storage.state.EngineSettings;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import tools.jackson.databind.JsonNode;

/** Writes to and reads from one index of a fixture that is being generated. */
record FixtureIndex(RestClient client, String name) {
  static final int CHUNK_DOCUMENT_COUNT = EngineSettings.createDefault().chunkDocumentCount();

  /** Fills one buffer chunk, and waits until it is part of the index's only segment. */
  void writeChunk(IntUnaryOperator idByOffset, IntFunction<String> sourceById) {
    StringBuilder body = new StringBuilder();
    for (int offset = 0; offset < CHUNK_DOCUMENT_COUNT; offset++) {
      int id = idByOffset.applyAsInt(offset);
      body.append("{\"index\":{\"_id\":\"%d\"}}\n%s\n".formatted(id, sourceById.apply(id)));
    }
    JsonNode response = client.post("/" + name + "/_bulk", body.toString()).requireSuccess();
    assertThat(response.path("errors").asBoolean()).isFalse();
    await().atMost(Duration.ofMinutes(2)).until(this::isMerged);
  }

  /** Returns the answer to a search that must have a match. */
  Answer fetchSearchAnswer(String body) {
    Answer answer = Answer.fetch(client, "/" + name + "/_search", body);
    assertThat(answer.response().at("/hits/total/value").asInt(0)).as("%s", answer).isPositive();
    return answer;
  }

  private boolean isMerged() {
    return client.get("/_kavra/stats").requireSuccess().findParents("pending_merges").stream()
        .filter(replica -> replica.get("index").asString().equals(name))
        .anyMatch(
            replica ->
                replica.get("buffered_documents").asInt() < CHUNK_DOCUMENT_COUNT / 2
                    && replica.get("segments").asInt() == 1
                    && replica.get("pending_merges").asInt() == 0);
  }
}
