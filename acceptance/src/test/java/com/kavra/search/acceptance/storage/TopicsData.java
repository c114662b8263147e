package com.kavra.search.acceptance.storage;

import com.kavra.search.acceptance.storage.StoredFormatFixture.Answer;
import com.kavra.search.client.RestClient;
import java.util.List;
import java.util.stream.Stream;

/**
 * The index {@code topics}: a merged segment that is ordered by topic and links two source files.
 */
final class TopicsData {
  private static final int TOPIC_COUNT = 8;
  private static final int RANK_INTERVAL = 997;

  /** Enough for a merge that orders by topic, and too few for it to train a new dictionary. */
  private static final int SECOND_SEGMENT_DOCUMENT_COUNT = 20_000;

  private static final List<String> SEARCHES =
      List.of(
          """
          {"query": {"match": {"title": "a3 b5"}}, "size": 3, "sort": ["rank"], "track_total_hits": true}""",
          """
          {"query": {"match_phrase": {"title": "b6 c2"}}, "size": 2, "sort": [{"rank": "desc"}]}""");

  private TopicsData() {}

  static void createIndex(RestClient client) {
    client
        .put(
            "/topics",
            """
            {"settings": {"partitions_per_generation": 1},
             "mappings": {"properties": {"title": {"type": "text"}, "rank": {"type": "integer"}}}}""")
        .requireSuccess();
    FixtureIndex index = new FixtureIndex(client, "topics");
    index.writeChunk(offset -> offset, TopicsData::formatDocument);
    index.writeChunk(
        offset -> FixtureIndex.CHUNK_DOCUMENT_COUNT + offset % SECOND_SEGMENT_DOCUMENT_COUNT,
        TopicsData::formatDocument);
  }

  static List<Answer> fetchAnswers(RestClient client) {
    return Stream.concat(
            Stream.of(0, 20_001, 50_002, 52_767)
                .map(id -> Answer.fetch(client, "/topics/_doc/" + id, "")),
            SEARCHES.stream().map(new FixtureIndex(client, "topics")::fetchSearchAnswer))
        .toList();
  }

  private static String formatDocument(int id) {
    int topic = id % TOPIC_COUNT;
    return "{\"title\":\"a%d b%d c%d\"%s}"
        .formatted(topic, topic, id % 3, id % RANK_INTERVAL == 0 ? ",\"rank\":" + id : "");
  }
}
