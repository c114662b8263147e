package com.kavra.search.acceptance.storage;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.storage.StoredFormatFixture.Answer;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Updates that one release refuses and another accepts, or that they apply differently. A
 * conditional write follows each, so a replay with another outcome loses an acknowledged write.
 * Needs feature version 4.
 */
public final class BoundaryWrites {
  private static final String SCRIPT_DOCUMENT =
      """
      {"active":true,"sold":false,"stock":5,"price":2.5,"name":"lamp","tags":["a","b"],"none":[],
       "attributes":{},"size":{"empty":7},"box":{"width":1},"hash":123456789012345678901234567890,
       "hashes":[123456789012345678901234567890]}""";

  private static final List<String> SCRIPTS =
      """
      ctx._source.active ^= true
      ctx._source.active &= false
      ctx._source.sold |= true
      ctx._source.result = ctx._source.active ^ ctx._source.sold
      ctx._source.result = ctx._source.active & ctx._source.sold
      ctx._source.result = ctx._source.active | ctx._source.sold
      ctx._source.result = ctx._source.active & true
      ctx._source.result = ctx._source.active & 1
      ctx._source.result = true ^ false
      boolean flag = true; flag &= ctx._source.sold; ctx._source.result = flag
      ctx._source.stock ^= 1
      ctx._source.result = ctx._source.attributes.empty
      ctx._source.result = ctx._source.attributes?.empty
      ctx._source.result = ctx._source.attributes['empty']
      ctx._source.result = ctx._source.size.empty
      ctx._source.result = ctx._source.box.empty
      ctx._source.result = ctx._source.empty
      ctx._source.result = params.empty
      if (ctx._source.attributes.empty == null) { ctx._source.stock = 0 }
      if (ctx._source.attributes.empty) { ctx._source.stock = 0 }
      ctx._source.size.empty += 1
      ctx._source.attributes.empty = 1
      ctx._source.result = ctx._source.none.empty
      ctx._source.result = ctx._source.name.empty
      ctx._source.result = ctx._source.tags.0
      ctx._source.result = ctx._source.tags.length
      ctx._source.result = ctx._source.stock instanceof int
      ctx._source.result = ctx._source.stock instanceof def
      ctx._source.result = ctx._source.stock instanceof Integer
      ctx._source.remove('hash')
      ctx._source.put('hash', 1)
      ctx._source.putIfAbsent('hash', 1)
      ctx._source.hashes.remove(0)
      ctx._source.hashes.set(0, 1)
      ctx._source.result = ctx._source.hash != null
      ctx._source.result = ctx._source.hash instanceof Number
      ctx._source.result = ctx._source.hash
      ctx._source.result = ctx._source.hash ?: 1
      ctx._source.result = '' + ctx._source.hash
      ctx._source.result = ctx._source.hashes.contains(1)
      ctx._source.hash = 1
      ctx._source.stock /= 0
      ctx._source.stock = 'many'
      ctx._source.price = 0.0 / 0
      ctx._source.result = ctx._source
      ctx.op = 'other'
      """
          .lines()
          .toList();

  /** The first three exceed the size of a document, the limit of work, and the latter again. */
  private static final List<String> LARGE_SCRIPTS =
      """
      def body = ctx._source.body; ctx._source.copies = [body, body, body]
      def body = ctx._source.body; ctx._source.copies = [body, body, body, body, body]
      def body = ctx._source.body; ctx._source.result = (body + body + body).length()
      def body = ctx._source.body; ctx._source.result = (body + body + '').length(); ctx.op = 'none'
      def body = ctx._source.body; ctx._source.result = (body + body).length()
      ctx._source.result = ctx._source.body.replace('a', 'bcdef').length(); ctx._source.body = ''
      """
          .lines()
          .toList();

  private static final int MAX_TOKEN_COUNT = 300_000;

  private final RestClient client;
  private final List<Answer> answers = new ArrayList<>();

  private BoundaryWrites(RestClient client) {
    this.client = client;
  }

  /** Sends the writes, and returns what the cluster answers afterwards. */
  public static List<Answer> sendWrites(RestClient client) {
    BoundaryWrites writes = new BoundaryWrites(client);
    writes.sendScripts();
    writes.sendLargeScripts();
    writes.sendPointUpdates();
    writes.sendKuromojiText();
    writes.sendInexactNumbers();
    return writes.answers;
  }

  private void sendScripts() {
    createIndex(
        "scripts",
        """
        {"dynamic":false,"properties":{"active":{"type":"boolean"},"sold":{"type":"boolean"},
          "stock":{"type":"long"},"price":{"type":"double"},
          "size":{"properties":{"empty":{"type":"long"}}}}}""");
    for (int i = 0; i < SCRIPTS.size(); i++) {
      String script = "\"script\":" + Json.MAPPER.writeValueAsString(SCRIPTS.get(i));
      client.put("/scripts/_doc/" + i, SCRIPT_DOCUMENT).requireSuccess();
      sendUpdate("scripts", "" + i, "{" + script + "}");
      sendUpdate(
          "scripts",
          "upsert-" + i,
          "{%s,\"scripted_upsert\":true,\"upsert\":%s}".formatted(script, SCRIPT_DOCUMENT));
    }
    recordAnswers("scripts", "active:true", "sold:true", "stock:5", "size.empty:7");
  }

  /** The work of a refused script decides which later items of its entry are deferred. */
  private void sendLargeScripts() {
    createIndex("large-scripts", "{\"dynamic\":false}");
    client
        .put("/large-scripts/_doc/large", "{\"body\":\"%s\"}".formatted("a\\\" ".repeat(1_100_000)))
        .requireSuccess();
    for (String script : LARGE_SCRIPTS) {
      sendBulk(
          "large-scripts",
          "{\"update\":{\"_id\":\"large\"}}\n"
              + Json.MAPPER.writeValueAsString(Map.of("script", script))
              + "\n"
              + createItems("other-", 4, "x".repeat(20_000))
              + createItems("small-", 4, "x"));
      sendConditionalWrite("large-scripts", "large");
    }
    recordAnswers("large-scripts");
  }

  /** Each update replaces one token by several, in a document at the limit of tokens. */
  private void sendPointUpdates() {
    createIndex("points", "{\"dynamic\":false,\"properties\":{\"at\":{\"type\":\"geo_point\"}}}");
    List<String> updates =
        List.of(
            "{\"doc\":{\"at\":{\"lat\":3,\"lon\":4}}}", "{\"script\":\"ctx._source.at=[4,3]\"}");
    for (int i = 0; i < updates.size(); i++) {
      String samples = String.join(",", Collections.nCopies(MAX_TOKEN_COUNT - 8, "0"));
      client
          .put("/points/_doc/" + i, "{\"at\":\"1,2\",\"body\":[%s]}".formatted(samples))
          .requireSuccess();
      sendUpdate("points", "" + i, updates.get(i));
    }
    recordAnswers("points");
  }

  /** The charge for Kuromoji decides which items are deferred, and so their sequence numbers. */
  private void sendKuromojiText() {
    createIndex(
        "japanese", "{\"properties\":{\"body\":{\"type\":\"text\",\"analyzer\":\"kuromoji\"}}}");
    for (String text : List.of("木製の机と椅子。", "oak table ", "ア")) {
      sendBulk(
          "japanese",
          createItems("refused-", 1, text.repeat(140_000 / text.length()))
              + createItems("large-", 4, text.repeat(20_000 / text.length()))
              + createItems("medium-", 40, text.repeat(4000 / text.length()))
              + createItems("small-", 4, text));
      sendConditionalWrite("japanese", "medium-39");
    }
    recordAnswers("japanese", "body:ア");
  }

  private void sendInexactNumbers() {
    createIndex(
        "numbers",
        """
        {"dynamic_templates":[{"copies":{"match":"copied","mapping":
           {"type":"{dynamic_type}","fields":{"copy":{"type":"{dynamic_type}"}}}}},
           {"lenient":{"match":"lenient","mapping":{"ignore_malformed":true}}}],
         "properties":{"single":{"type":"float"},"whole":{"type":"long"}}}""");
    List<String> values = List.of("5", "9007199254740993", "16777217", "5.99");
    for (String field : List.of("single", "whole", "copied", "lenient", "inferred")) {
      for (String value : field.equals("copied") ? List.of("5", "5.99") : values) {
        String id = field + "-" + value;
        client.put("/numbers/_doc/" + id, "{\"%s\":1}".formatted(field)).requireSuccess();
        sendUpdate("numbers", id, "{\"doc\":{\"%s\":%s}}".formatted(field, value));
        sendUpdate("numbers", id, "{\"script\":\"ctx._source.%s += 0.5\"}".formatted(field));
      }
    }
    recordAnswers(
        "numbers", "single:16777216", "whole:5", "copied.copy:>5.5", "lenient:>5", "inferred:>5");
  }

  private void createIndex(String index, String mappings) {
    client
        .put(
            "/" + index,
            """
            {"settings":{"number_of_shards":1,"partitions_per_generation":1},"mappings":%s}"""
                .formatted(mappings))
        .requireSuccess();
  }

  private static String createItems(String idPrefix, int itemCount, String text) {
    return IntStream.range(0, itemCount)
        .mapToObj(
            i -> "{\"index\":{\"_id\":\"%s%d\"}}\n{\"body\":\"%s\"}\n".formatted(idPrefix, i, text))
        .collect(joining());
  }

  private void sendBulk(String index, String body) {
    JsonNode response = client.post("/" + index + "/_bulk", body).requireSuccess();
    assertThat(response.findValues("status")).allMatch(status -> status.asInt() < 500);
  }

  private void sendUpdate(String index, String id, String body) {
    assertThat(client.post("/" + index + "/_update/" + id, body).status())
        .as(body)
        .isIn(200, 201, 400, 413);
    sendConditionalWrite(index, id);
  }

  private void sendConditionalWrite(String index, String id) {
    JsonNode current = client.get("/%s/_doc/%s?_source=false".formatted(index, id)).parseJson();
    if (!current.get("found").asBoolean()) {
      client.put("/%s/_create/%s".formatted(index, id), "{\"confirmed\":0}").requireSuccess();
      return;
    }
    long seqNo = current.get("_seq_no").asLong();
    String condition =
        "?if_primary_term=%s&if_seq_no=%d".formatted(current.get("_primary_term"), seqNo);
    if (index.equals("points")) {
      // A document past the limit of tokens takes only updates in place.
      client
          .post("/points/_update/" + id + condition, "{\"doc\":{\"at\":\"5,6\"}}")
          .requireSuccess();
    } else {
      client
          .post(
              "/" + index + "/_update/" + id + condition,
              "{\"doc\":{\"confirmed\":%d}}".formatted(seqNo))
          .requireSuccess();
    }
  }

  private void recordAnswers(String index, String... queries) {
    String path = "/" + index + "/_search?size=200&sort=_id&filter_path=hits.hits";
    answers.add(
        Answer.fetch(
            client,
            path,
            """
            {"version":true,"seq_no_primary_term":true,"_source":{"excludes":["body"]}}"""));
    assertThat(answers.getLast().response().findValues("_seq_no")).isNotEmpty();
    for (String query : queries) {
      answers.add(
          Answer.fetch(
              client,
              path + "._id",
              "{\"query\":{\"query_string\":{\"query\":\"%s\"}}}".formatted(query)));
    }
  }
}
