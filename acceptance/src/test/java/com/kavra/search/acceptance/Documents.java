package com.kavra.search.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.client.RestClient;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Numbered documents for tests that check which writes an index holds. */
public final class Documents {
  private Documents() {}

  /** Writes the ids from {@code firstId} to before {@code endId}, each with its id as its price. */
  public static void writeRange(RestClient client, String index, int firstId, int endId) {
    JsonNode response = sendRange(client, index, firstId, endId);
    assertThat(response.get("errors").asBoolean())
        .as(() -> "write errors: " + response.findValues("error"))
        .isFalse();
  }

  /** Like {@link #writeRange}, but returns whether every write was acknowledged. */
  public static boolean tryWriteRange(RestClient client, String index, int firstId, int endId) {
    return !sendRange(client, index, firstId, endId).get("errors").asBoolean();
  }

  /** Like {@link #writeRange}, but returns the bulk response whatever its items say. */
  public static JsonNode sendRange(RestClient client, String index, int firstId, int endId) {
    String lines =
        IntStream.range(firstId, endId)
            .mapToObj(
                id ->
                    "{\"index\":{\"_id\":\"%d\"}}\n{\"title\":\"oak table %x\",\"price\":%d}\n"
                        .formatted(id, id * 2654435761L, id))
            .collect(joining());
    return client.post("/" + index + "/_bulk", lines).requireSuccess();
  }

  /** Returns the number of documents that a text search finds among the ids below {@code endId}. */
  public static int countBelow(RestClient client, String index, int endId) {
    String query =
        "{\"query\":{\"bool\":{\"must\":{\"match\":{\"title\":\"oak\"}},\"filter\":{\"range\":{\"price\":{\"lt\":%d}}}}}}"
            .formatted(endId);
    return client.post("/" + index + "/_count", query).requireSuccess().get("count").asInt();
  }

  /** Joins {@code template}, formatted with each number below {@code count}. */
  public static String joinNumbered(int count, String template, String delimiter) {
    return IntStream.range(0, count)
        .mapToObj(template::formatted)
        .collect(Collectors.joining(delimiter));
  }
}
