package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Repeats searches until their rankings, postings and field data are cached, while documents,
 * statistics, segments and the mapping change. Each answer must equal that of a search with no
 * cache and no pruning.
 */
final class RepeatedSearchTest {
  /** Enough for a leaf to have cached rankings. */
  private static final int CHUNK_DOCUMENT_COUNT = 2100;

  /** The fourth search fills the cache, and the fifth reads it. */
  private static final int REPEAT_COUNT = 5;

  private static final String SETTINGS =
      """
      {"similarity": {"steep": {"type": "BM25", "k1": 30, "b": 0.1}},
       "analysis": {"filter": {"rules": {"type": "synonym_graph", "synonyms": ["%s"]}},
                    "analyzer": {"synonyms": {"tokenizer": "standard", "filter": ["rules"]}}}}""";

  private static final Pattern ALTERNATIVES = Pattern.compile("<(.*?)\\|(.*?)>");

  private static final String PROPERTIES =
      """
      {"title": {"type": "text", "similarity": "%s"}, "body": {"type": "text"},
       "brand": {"type": "keyword"}, "tags": {"type": "keyword"}, "price": {"type": "double"},
       "stock": {"type": "integer"}, "sizes": {"type": "long"}, "rating": {"type": "float"},
       "active": {"type": "boolean"}, "created": {"type": "date"},
       "cost": {"type": "scaled_float", "scaling_factor": 100}, "sales": {"type": "rank_feature"},
       "at": {"type": "geo_point"}, "offers": {"type": "nested", "properties": {
         "note": {"type": "text"}, "count": {"type": "integer"}}}%s}""";

  /**
   * What {@link RandomRequests} lacks. Each $ is a word, and bbb is the most frequent one. {@code
   * <a|b>} gives two queries with the same words, which must not share a cached value.
   */
  private static final String QUERY_TEMPLATES =
      """
      {"multi_match": {"query": "$", "fields": ["title^3", "body"]}}
      {"multi_match": {"query": "$ $", "fields": ["title^9", "body", "label"]}}
      {"dis_max": {"queries": [{"match_phrase": {"title": "$ $"}}, {"match": {"body": "$"}}]}}
      {"query_string": {"query": "$", "fields": ["title^5", "body"]}}
      {"query_string": {"query": "$ AND ($* OR tags:$)", "fields": ["title", "body"]}}
      {"simple_query_string": {"query": "$ + $~1", "fields": ["title", "label"]}}
      {"match_bool_prefix": {"title": "$ $"}}
      {"fuzzy": {"body": "$"}}
      {"regexp": {"brand": "$.*"}}
      {"boosting": {"positive": {"match": {"title": "$"}}, "negative": {"match": {"body": "$"}}, "negative_boost": 0.5}}
      {"rank_feature": {"field": "sales"}}
      {"bool": {"must": {"match": {"title": "$"}}, "filter": {"geo_distance": {"at": [1, 2], "distance": "<5|100>km"}}}}
      {"match": {"title": "$"}}, "sort": {"_geo_distance": {"at": [1, 2]}}
      {"nested": {"path": "offers", "query": {"match": {"offers.note": "$ $"}}}}
      {"nested": {"path": "offers", "query": {"match_phrase": {"offers.note": "$ $"}}}}
      {"nested": {"path": "offers", "query": {"range": {"offers.count": {"lt": 2}}}}}
      {"match": {"title": "$ $"}}, "collapse": {"field": "brand"}
      {"match": {"label": "$"}}
      {"match": {"title": {"query": "$ $", "boost": <0|7>}}}
      {"multi_match": {"query": "$", "fields": ["title^<9|0.1>", "body"]}}
      {"multi_match": {"query": "$ b", "fields": ["title", "body"], "type": "<phrase_prefix|bool_prefix>"}}
      {"match_phrase": {"body": {"query": "$ bbb", "slop": <1|3>}}}
      {"<match_phrase|match_phrase_prefix>": {"body": {"query": "bbb $", "analyzer": "synonyms"}}}
      {"match": {"title": {"query": "$ bbb", "analyzer": "<synonyms|standard>"}}}
      {"fuzzy": {"title": {"value": "bgc", "fuzziness": 1, "prefix_length": <0|2>}}}
      {"regexp": {"brand": {"value": "B.*", "case_insensitive": <true|false>}}}
      {"<prefix|wildcard>": {"title": "b*"}}
      {"bool": {"should": [{"match_none": {}}, {"ids": {"values": ["1"]}}, {"exists": {"field": "label"}}]}}
      {"function_score": {"query": {"match": {"title": "$"}}, "gauss": {"stock": {"origin": 3, "scale": 5}}}}
      {"constant_score": {"filter": {"terms": {"tags": ["$", "$"]}}}}, "sort": {"offers.count": {"nested": {"path": "offers"}}}
      {"match_all": {}}, "aggs": {"a": {"nested": {"path": "offers"}, "aggs": {"b": {"terms": {"field": "offers.count"}}}}}
      """;

  private enum Change {
    ADD_SEGMENT,
    ADD_SEGMENT_WITHOUT_TITLES,
    ADD_DOCUMENTS,
    UPDATE,
    DELETE,
    CHANGE_MAPPING,
    MERGE
  }

  private SplittableRandom random;
  private RandomDocuments values;
  private int documentCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void repeatedSearchEqualsExhaustiveSearchWithoutCache(long seed, @TempDir Path directory)
      throws IOException {
    random = new SplittableRandom(Long.getLong("kavra.seed", 0) + seed);
    values = new RandomDocuments(random);
    try (SearchFixture fixture =
        new SearchFixture(directory, "{}", "{}", CHUNK_DOCUMENT_COUNT, /* mergeFactor= */ 8)) {
      fixture.setSchema(PROPERTIES.formatted("BM25", ""), SETTINGS.formatted("bbb, bcc bdd"));
      applyChange(fixture, Change.ADD_SEGMENT);
      applyChange(fixture, Change.ADD_SEGMENT_WITHOUT_TITLES);
      // In either order of the leaves, titles raise the threshold before the segment without them.
      applyChange(fixture, Change.ADD_SEGMENT);
      applyChange(fixture, Change.ADD_DOCUMENTS);
      List<ObjectNode> requests = generateRequests();
      assertEveryQueryTypeOccurs(requests);
      List<Change> changes = new ArrayList<>(List.of(Change.values()));
      Collections.shuffle(changes, random);
      changes.addAll(0, List.of(Change.ADD_DOCUMENTS, Change.ADD_DOCUMENTS));
      for (Change change : changes) {
        applyChange(fixture, change);
        requests.forEach(request -> checkRequest(fixture, request, change));
      }
      assertThat(fixture.getCache().getStatistics().rankingHitCount()).isGreaterThan(1000);
    }
  }

  private static void assertEveryQueryTypeOccurs(List<ObjectNode> requests) {
    String queries =
        requests.stream()
            .map(
                request ->
                    SearchRequestParser.parse(Json.MAPPER.writeValueAsBytes(request)).query())
            .toList()
            .toString();
    assertThat(SearchQuery.class.getPermittedSubclasses())
        // The coordinator replaces it by terms, so no shard runs it.
        .filteredOn(type -> type != SearchQuery.Similar.class)
        // NeighborSearchTest covers these.
        .filteredOn(type -> type != SearchQuery.Knn.class && type != SearchQuery.Neighbors.class)
        // In a query they match every document. LearningToRankIT covers their features.
        .filteredOn(type -> type != SearchQuery.Ltr.class && type != SearchQuery.Features.class)
        .allMatch(
            type -> Pattern.compile("\\b" + type.getSimpleName() + "\\[").matcher(queries).find());
  }

  private static void checkRequest(SearchFixture fixture, ObjectNode request, Change lastChange) {
    ObjectNode exhaustive = request.deepCopy();
    exhaustive.putArray("sort").add(Json.MAPPER.readTree(PruningTest.CONSTANT_KEY));
    JsonNode sort = request.has("sort") ? request.get("sort") : request.stringNode("_score");
    exhaustive.withArrayProperty("sort").addAll(sort.isArray() ? sort.values() : List.of(sort));
    SearchFixture.Response expected = fixture.searchWithoutCache(exhaustive.toString());
    for (int repeat = 1; repeat <= REPEAT_COUNT; repeat++) {
      assertThat(describeAnswer(request, fixture.search(request.toString())))
          .as("search %d of %s after %s", repeat, request, lastChange)
          .isEqualTo(describeAnswer(request, expected));
    }
  }

  private static List<Object> describeAnswer(ObjectNode request, SearchFixture.Response response) {
    return Arrays.asList(
        response.listIds(),
        request.has("sort") ? null : response.hits().stream().map(RankedHit::score).toList(),
        response.totalHits(),
        response.aggregations());
  }

  private List<ObjectNode> generateRequests() {
    RandomRequests generator = new RandomRequests(random, documentCount);
    List<String> bodies = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      bodies.add(
          Json.MAPPER.writeValueAsString(generator.generateRequest()).replace("\"id-", "\""));
      bodies.add(Json.MAPPER.writeValueAsString(generator.generateShopRequest()));
    }
    for (String template : QUERY_TEMPLATES.repeat(2).lines().toList()) {
      String query =
          Pattern.compile("\\$").matcher(template).replaceAll(_ -> values.generateWord());
      for (String variant :
          Stream.of("$1", "$2").map(ALTERNATIVES.matcher(query)::replaceAll).distinct().toList()) {
        // The second request reads what the first has cached.
        bodies.add("{\"size\": 3, \"track_total_hits\": false, \"query\": %s}".formatted(variant));
        bodies.add("{\"size\": 40, \"query\": %s}".formatted(variant));
      }
    }
    return bodies.stream().map(body -> (ObjectNode) Json.MAPPER.readTree(body)).toList();
  }

  private void applyChange(SearchFixture fixture, Change change) {
    switch (change) {
      case ADD_SEGMENT -> addDocuments(fixture, CHUNK_DOCUMENT_COUNT, List.of());
      case ADD_SEGMENT_WITHOUT_TITLES ->
          addDocuments(fixture, CHUNK_DOCUMENT_COUNT, List.of("title"));
      case ADD_DOCUMENTS -> addDocuments(fixture, 100, List.of());
      case UPDATE ->
          random
              .ints(200, 0, documentCount)
              .forEach(id -> fixture.updateDocument(id, values.generatePatch().toString()));
      case DELETE -> random.ints(400, 0, documentCount).forEach(fixture::deleteDocument);
      case CHANGE_MAPPING -> {
        fixture.setSchema(
            PROPERTIES.formatted("steep", ", \"label\": {\"type\": \"text\"}"),
            SETTINGS.formatted("bbb, bcc, bdd bcc"));
        random
            .ints(100, 0, documentCount)
            .forEach(
                id ->
                    fixture.updateDocument(
                        id, "{\"label\": \"%s\"}".formatted(values.generateText(5))));
      }
      case MERGE -> fixture.finishLoad();
    }
  }

  private void addDocuments(SearchFixture fixture, int count, List<String> omittedFields) {
    documentCount += count;
    fixture.addDocuments(
        Stream.generate(() -> generateDocument().without(omittedFields).toString())
            .limit(count)
            .toArray(String[]::new));
  }

  private ObjectNode generateDocument() {
    ObjectNode document = values.generateDocument().put("sales", random.nextInt(1, 1000));
    document.putArray("at").add(random.nextDouble(3)).add(random.nextDouble(3));
    for (int i = random.nextInt(3); i > 0; i--) {
      document
          .withArrayProperty("offers")
          .addObject()
          .put("note", values.generateText(4))
          .put("count", random.nextInt(50));
    }
    return document;
  }
}
