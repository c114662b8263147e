package com.kavra.search.acceptance.storage;

import com.kavra.search.acceptance.storage.StoredFormatFixture.Answer;
import com.kavra.search.client.RestClient;
import java.util.ArrayList;
import java.util.List;

/**
 * The index {@code listings}: several generations, a segment with each encoding of postings, a
 * buffer chunk, dense, sparse and updated columns, and tombstones.
 */
final class ListingsData {
  private static final int LISTING_COUNT = 4000;
  private static final List<String> WORDS =
      List.of("red", "wooden", "chairs", "café", "table", "lamp", "vintage");
  private static final String INDEX_DEFINITION =
      """
      {"settings": {"partitions_per_generation": 4}, "aliases": {"catalog": {}},
       "mappings": {"properties": {
         "title": {"type": "text", "analyzer": "english"}, "brand": {"type": "keyword"},
         "price": {"type": "double"}, "sizes": {"type": "integer"}, "created": {"type": "date"},
         "active": {"type": "boolean"}, "rating": {"type": "long"}}}}""";
  private static final List<String> SEARCHES =
      List.of(
          """
          {"query": {"match": {"title": "vintage lamp model7"}}, "size": 3}""",
          """
          {"query": {"match": {"title": "series0"}}, "size": 2, "sort": [{"rating": "desc"}]}""",
          """
          {"query": {"match": {"title": "red chair"}}, "size": 4, "sort": [{"price": "desc"}],
           "version": true, "seq_no_primary_term": true}""",
          """
          {"query": {"match_phrase": {"title": "café table"}}, "size": 3, "sort": ["created"]}""",
          """
          {"query": {"bool": {"filter": [{"range": {"sizes": {"gte": 5}}}, {"term": {"active": true}}]}},
           "size": 0, "aggs": {"brands": {"terms": {"field": "brand"}},
                               "prices": {"stats": {"field": "price"}}}}""");

  private ListingsData() {}

  /** Overwrites the last listing until a chunk is full, which keeps the segment small. */
  static void createIndex(RestClient client) {
    client.put("/listings", INDEX_DEFINITION).requireSuccess();
    new FixtureIndex(client, "listings")
        .writeChunk(offset -> Math.min(offset, LISTING_COUNT - 1), ListingsData::formatListing);
  }

  static void changeListings(RestClient client, int firstNumber) {
    client
        .post("/listings/_update/" + (firstNumber + 1), "{\"doc\":{\"price\":999.50}}")
        .requireSuccess();
    client
        .post("/listings/_update/" + (firstNumber + 2), "{\"doc\":{\"color\":\"blue\"}}")
        .requireSuccess();
    client.delete("/listings/_doc/" + (firstNumber + 3)).requireSuccess();
    client.post("/_kavra/listings/rollover", "").requireSuccess();
    int newNumber = LISTING_COUNT + firstNumber;
    client.put("/listings/_doc/" + newNumber, formatListing(newNumber)).requireSuccess();
  }

  static List<Answer> fetchAnswers(RestClient client) {
    List<Answer> answers = new ArrayList<>();
    answers.add(Answer.fetch(client, "/listings/_mapping", ""));
    answers.add(Answer.fetch(client, "/catalog/_count", ""));
    for (int number : List.of(0, 1, 2, 3, 11, 12, 13, 61, 3999, 4000, 4010)) {
      answers.add(Answer.fetch(client, "/listings/_doc/" + number, ""));
    }
    answers.addAll(fetchSearchAnswers(new FixtureIndex(client, "listings")));
    // The conflict shows that the tombstone kept its version.
    answers.add(Answer.fetch(client, "/listings/_doc/3?version=1&version_type=external", "{}"));
    return answers;
  }

  static List<Answer> fetchSearchAnswers(FixtureIndex index) {
    return SEARCHES.stream().map(index::fetchSearchAnswer).toList();
  }

  private static String formatListing(int number) {
    return """
    {"title":"%s %s %s series%d model%d","brand":"brand-%d","price":%d.25,"sizes":[%d,%d],"created":%d,"active":%b%s}"""
        .formatted(
            WORDS.get(number % 7),
            WORDS.get((number + 1) % 7),
            WORDS.get(number % 3),
            number % 72,
            number % 1000,
            number % 4,
            number,
            number % 5,
            number % 9,
            1_700_000_000_000L + number,
            number % 2 == 0,
            number % 60 == 0 ? ",\"rating\":" + number : "");
  }
}
