package com.kavra.search.acceptance.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Checks single searches against the responses in {@code reference-responses.yml}, and searches
 * that OpenSearch answers wrongly.
 */
class ReferenceResponsesIT {
  private static final AtomicInteger INDEX_COUNT = new AtomicInteger();
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    // A second node compiles searches from the messages of the coordinator.
    cluster = TestCluster.start(directory, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static Stream<Named<JsonNode>> listCases() throws IOException {
    return new YAMLMapper()
        .readTree(
            Resources.toByteArray(Resources.getResource("differential/reference-responses.yml")))
        .propertyStream()
        .map(entry -> Named.of(entry.getKey(), entry.getValue()));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void responsesEqualThoseOfOpenSearch(JsonNode testCase) {
    String indices = createIndices(testCase.get("indices"));
    for (JsonNode request : testCase.get("requests")) {
      JsonNode body = request.get("body");
      JsonNode response =
          sendRequest(
              indices + "/" + request.get("path").asString(),
              body.isString() ? body.asString() : body.toString());
      if (response.has("error")) {
        ((ObjectNode) response).retain("status");
      }
      assertThat(ResponseComparator.findDifference(response, request.get("expected")))
          .as("%s", request)
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "float, double, desc, 1 2 4 5 3 6",
    "float, double, asc, 5 1 2 4 3 6",
    "long, float, desc, 4 1 2 5 3 6",
    "integer, double, asc, 5 1 2 4 3 6",
    "date, float, asc, 5 1 2 4 3 6"
  })
  void searchAfterVisitsEachDocumentOfMixedTypesOnce(
      String firstType, String secondType, String order, String expectedIds) {
    String indices =
        createIndices(
            """
        - definition: {mappings: {properties: {price: {type: %s}}}}
          documents: [{price: 19.99}, {price: 19.99}, {}]
        - definition: {mappings: {properties: {price: {type: %s}}}}
          documents: [{price: 19.99}, {price: 5}, {}]
        """
                .formatted(firstType, secondType));
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.putArray("sort").addPOJO(Map.of("price", order)).add("_id");
    List<String> ids = new ArrayList<>();
    for (int pageIndex = 0; pageIndex < 8; pageIndex++) {
      for (JsonNode hit :
          sendRequest(indices + "/_search?size=1", Json.MAPPER.writeValueAsString(body))
              .requiredAt("/hits/hits")) {
        ids.add(hit.get("_id").asString());
        body.set("search_after", hit.get("sort"));
      }
    }
    assertThat(String.join(" ", ids)).isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @CsvSource({
    "long, 7, 7",
    "long, 1.5, 1.5",
    "double, 7, 7.0",
    "boolean, true, 1",
    "date, 1970-01-02, 86400000"
  })
  void missingValueOfUnmappedFieldJoinsTheMappedBucket(
      String type, String missing, String expectedKey) {
    String indices =
        createIndices(
            """
        - {definition: {mappings: {properties: {size: {type: %s}}}}, documents: [{}]}
        - {definition: {}, documents: [{}, {}]}
        """
                .formatted(type));
    String body =
        """
        {"aggs": {"sizes": {"terms": {"field": "size", "missing": "%s"}}}}"""
            .formatted(missing);
    assertThat(
            sendRequest(indices + "/_search?filter_path=-**.key_as_string", body)
                .at("/aggregations/sizes/buckets"))
        .hasToString("[{\"key\":%s,\"doc_count\":3}]".formatted(expectedKey));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          date, format: yyyyMMdd   | "20260316"
          date, format: dd/MM/yyyy | "16/03/2026"
          long                     | "01"
          float                    | 0.1
          boolean                  | "true"
          keyword                  | 1
          """)
  void indexWithoutTheFieldAggregatesLikeDocumentsWithoutAValue(String type, String value) {
    String mappedIndex =
        "{definition: {mappings: {properties: {item: {type: %s}}}}, documents: [{group: 1, item: %s}, %%s]}"
            .formatted(type, value);
    String documentsWithoutValue = "{group: 1}, {group: 2}";
    String oneIndex = createIndices("[%s]".formatted(mappedIndex.formatted(documentsWithoutValue)));
    String twoIndices =
        createIndices(
            "[{definition: {}, documents: [%s]}, %s]"
                .formatted(documentsWithoutValue, mappedIndex.formatted("")));
    String aggregations =
        """
        a: {terms: {$FIELD}}, b: {terms: {$FIELD, exclude: [$VALUE]}}, c: {cardinality: {$FIELD}}
        """;
    if (!type.equals("keyword")) {
      aggregations += ", d: {stats: {$FIELD}}, e: {range: {$FIELD, ranges: [{from: '20260101'}]}}";
    }
    if (type.startsWith("date")) {
      aggregations +=
          """
          , f: {date_histogram: {$FIELD, calendar_interval: year}},
          g: {date_histogram: {field: item, calendar_interval: year,
            extended_bounds: {min: $VALUE, max: $VALUE}}}
          """;
    }
    String body =
        new YAMLMapper()
            .readTree(
                "{aggs: {%1$s, groups: {terms: {field: group}, aggs: {%1$s}}}}"
                    .formatted(aggregations)
                    .replace("$FIELD", "field: item, missing: $VALUE")
                    .replace("$VALUE", value))
            .toString();
    JsonNode expected =
        sendRequest(oneIndex + "/_search?typed_keys", body).required("aggregations");
    assertThat(sendRequest(twoIndices + "/_search?typed_keys", body).path("aggregations"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"<b>, <b>sofa&lt; &lt;i&gt;", "*, *sofa< <i>"})
  void phraseSuggestionIsEscapedBetweenHtmlTags(String tag, String expected) {
    String index =
        createIndices(
            """
        - definition: {mappings: {properties: {title: {type: text, analyzer: whitespace}}}}
          documents: [{title: sofa<}]
        """);
    String body =
        """
        {"suggest": {"titles": {"text": "sofaa <i>", "phrase": {"field": "title",
          "highlight": {"pre_tag": "%s", "post_tag": ""}}}}}"""
            .formatted(tag);
    assertThat(
            sendRequest(index + "/_search", body)
                .at("/suggest/titles/0/options/0/highlighted")
                .asString())
        .isEqualTo(expected);
  }

  @Test
  void cardinalityCountsAMissingFractionOnce() {
    assertThat(countMissingValues("double", "1.5")).isOne();
  }

  @Test
  void cardinalityCountsAQuotedMissingNumberOnce() {
    assertThat(countMissingValues("long", "\"1\"")).isOne();
  }

  private static int countMissingValues(String type, String missing) {
    String indices =
        createIndices(
            "[{definition: {mappings: {properties: {size: {type: %s}}}}, documents: [{}]}, {definition: {}, documents: [{}]}]"
                .formatted(type));
    String body =
        "{\"aggs\": {\"sizes\": {\"cardinality\": {\"field\": \"size\", \"missing\": %s}}}}"
            .formatted(missing);
    return sendRequest(indices + "/_search", body).at("/aggregations/sizes/value").asInt();
  }

  @Test
  void sortIgnoresTrailingDotOfFieldName() {
    String index =
        createIndices(
            """
        - definition: {mappings: {properties: {brand: {type: keyword}}}}
          documents: [{brand: b}, {brand: a}]
        """);
    assertThat(
            sendRequest(index + "/_search?sort=brand.", "{}").at("/hits/hits/0/sort/0").asString())
        .isEqualTo("a");
  }

  @Test
  void partNumberIsNoDateAndUnindexedFieldExists() {
    String index =
        createIndices(
            """
        - definition: {mappings: {properties: {note: {type: text, index: false}}}}
          documents: [{part: 1001-12, note: new}, {part: 1001-AB}]
        """);
    assertThat(sendRequest(index + "/_count?q=_exists_:note", "{}").path("count").asInt())
        .isEqualTo(1);
  }

  private static String createIndices(String yaml) {
    return createIndices(new YAMLMapper().readTree(yaml));
  }

  /** Creates indices of three shards, and returns their names with commas between. */
  private static String createIndices(JsonNode indices) {
    RestClient client = cluster.getClient(0);
    List<String> names = new ArrayList<>();
    int documentCount = 0;
    for (JsonNode index : indices) {
      String name = "reference-" + INDEX_COUNT.incrementAndGet();
      index
          .withObject("/definition/settings")
          .put("number_of_shards", 3)
          .put("number_of_replicas", 0);
      client.put("/" + name, index.get("definition").toString()).requireSuccess();
      for (JsonNode document : index.get("documents")) {
        documentCount++;
        client.put("/" + name + "/_doc/" + documentCount, document.toString()).requireSuccess();
      }
      names.add(name);
    }
    return String.join(",", names);
  }

  private static JsonNode sendRequest(String path, String body) {
    return cluster.getClient(0).post("/" + path, body).parseJson();
  }
}
