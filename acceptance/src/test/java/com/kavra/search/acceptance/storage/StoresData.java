package com.kavra.search.acceptance.storage;

import com.kavra.search.acceptance.storage.StoredFormatFixture.Answer;
import com.kavra.search.client.RestClient;
import java.util.List;
import java.util.stream.Stream;

/**
 * The alias {@code stores}, with what feature version 4 added: a template, alias options,
 * locations, ICU and Kuromoji tokens, scripted updates, and the records of jobs.
 */
final class StoresData {
  private static final String TEMPLATE =
      """
      {"index_patterns": ["stores-*"], "template": {
         "settings": {"partitions_per_generation": 2},
         "mappings": {"properties": {
           "name": {"type": "search_as_you_type", "analyzer": "icu_analyzer"},
           "address": {"type": "text", "analyzer": "kuromoji"},
           "location": {"type": "geo_point"},
           "stock": {"type": "integer"}}}}}""";

  private static final List<String> DOCUMENTS =
      List.of(
          """
          {"name": "Café Größe", "address": "関西国際空港", "location": "34.43,135.24", "stock": 5}""",
          """
          {"name": "Oak Chest", "address": "東京の寿司", "location": [139.69, 35.69], "stock": 1}""");

  private static final List<String> QUERIES =
      """
      {"term": {"name._2gram": "cafe grosse"}}
      {"match": {"address": "空港"}}
      {"geo_distance": {"distance": "5km", "location": "43.06,141.35"}}
      {"term": {"stock": 9}}"""
          .lines()
          .toList();

  private StoresData() {}

  /** Creates an index, and replaces it through a live reindex. */
  static void createIndex(RestClient client) {
    client.put("/_index_template/stores", TEMPLATE).requireSuccess();
    client
        .put(
            "/stores-1",
            """
            {"aliases": {"stores": {"is_write_index": true},
                         "stocked": {"filter": {"range": {"stock": {"gt": 2}}}}}}""")
        .requireSuccess();
    for (int id = 0; id < DOCUMENTS.size(); id++) {
      client.put("/stores/_doc/" + id, DOCUMENTS.get(id)).requireSuccess();
    }
    client.put("/stores-2", "{}").requireSuccess();
    String taskId =
        client.post("/_kavra/stores/reindex/stores-2", "").requireSuccess().get("task").asString();
    client.get("/_tasks/" + taskId + "?wait_for_completion=true").requireSuccess();
  }

  static void changeStores(RestClient client) {
    client
        .post("/stores/_update_by_query", "{\"script\": \"ctx._source.stock *= 2\"}")
        .requireSuccess();
    client.post("/stores/_update/0", "{\"script\": \"ctx._source.stock -= 1\"}").requireSuccess();
    client
        .post("/stores/_update/1", "{\"doc\": {\"location\": \"43.06,141.35\"}}")
        .requireSuccess();
  }

  static List<Answer> fetchAnswers(RestClient client) {
    FixtureIndex index = new FixtureIndex(client, "stores");
    return Stream.concat(
            Stream.of(
                    "/_index_template/stores",
                    "/stores-2/_alias",
                    "/stores/_doc/0",
                    "/stores/_doc/1",
                    "/stocked/_count")
                .map(path -> Answer.fetch(client, path, "")),
            QUERIES.stream().map(query -> index.fetchSearchAnswer("{\"query\": " + query + "}")))
        .toList();
  }
}
