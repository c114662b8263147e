package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.storage.EngineHarness;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Searches on several threads while one writes, flushes and merges. The structures that they share
 * (the cache, value indexes and the growing chunk's postings) must not change an answer: each is
 * compared with an exhaustive search of the same snapshot, with no cache.
 */
class ConcurrentSearchTest {
  private static final int ID_COUNT = 12_000;
  private static final int READER_COUNT = 3;
  private static final int SEARCHES_PER_READER = 700;
  private static final PartitionId PARTITION = new PartitionId(0, 0);

  @TempDir private Path directory;

  private final SnapshotSearcher cachingSearcher = new LeafSearcher(new SearchCache(1 << 23));
  private final SnapshotSearcher plainSearcher = new LeafSearcher(new SearchCache(0));
  private final AtomicReference<EngineSnapshot> published = new AtomicReference<>();

  @Test
  void sharedStructuresDoNotChangeAnswers()
      throws IOException, ExecutionException, InterruptedException {
    SplittableRandom random = new SplittableRandom(1);
    try (EngineHarness harness =
            new EngineHarness(
                directory,
                new EngineSettings(
                    3_000, 1 << 26, Duration.ZERO, 1 << 30, 64, 3, 0.3, 50, 1 << 30));
        ExecutorService executor = Executors.newFixedThreadPool(READER_COUNT)) {
      harness.setSchema(RandomDocuments.SCHEMA);
      publishWrites(harness, random, ID_COUNT, 1);
      List<Future<?>> readers = new ArrayList<>();
      for (int i = 0; i < READER_COUNT; i++) {
        SplittableRandom readerRandom = random.split();
        readers.add(executor.submit(() -> compareSearches(readerRandom)));
      }
      while (!readers.stream().allMatch(Future::isDone)) {
        publishWrites(harness, random, 20, 0.03);
      }
      published.get().release();
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  private void publishWrites(
      EngineHarness harness, SplittableRandom random, int writeCount, double indexShare) {
    RandomDocuments values = new RandomDocuments(random);
    for (int i = 0; i < writeCount; i++) {
      String id = "id-" + random.nextInt(ID_COUNT);
      String price = "\"price\":" + values.generateValue("price");
      harness.apply(
          PARTITION,
          random.nextDouble() < indexShare
              ? EngineHarness.createIndex(
                  id,
                  "{\"title\":\"" + values.generateText(random.nextInt(3, 9)) + "\"," + price + "}")
              : EngineHarness.createUpdate(RandomDocuments.SCHEMA, id, "{" + price + "}"),
          1);
    }
    harness.runAllTasks();
    EngineSnapshot previous = published.getAndSet(harness.getEngine().createSnapshot());
    if (previous != null) {
      previous.release();
    }
  }

  private void compareSearches(SplittableRandom random) {
    RandomDocuments values = new RandomDocuments(random);
    for (int i = 0; i < SEARCHES_PER_READER; i++) {
      String query =
          """
          "query": {"bool": {"must": {"match": {"title": "%s"}}, "filter": {"range": {"price": {"gte": %d}}}}}"""
              .formatted(values.generateText(random.nextInt(1, 3)), random.nextInt(-2, 30));
      String key = values.pick(List.of("\"_score\"", "\"price\"", "{\"price\": \"desc\"}"));
      EngineSnapshot snapshot = published.get();
      while (!snapshot.tryRetain()) {
        snapshot = published.get();
      }
      try {
        assertThat(search(cachingSearcher, snapshot, query, key))
            .as("%s by %s", query, key)
            .isEqualTo(
                search(plainSearcher, snapshot, query, PruningTest.CONSTANT_KEY + "," + key));
      } finally {
        snapshot.release();
      }
    }
  }

  /** Returns the count and the addresses of the hits. Statistics are fixed, so rankings recur. */
  private static String search(
      SnapshotSearcher searcher, EngineSnapshot snapshot, String query, String sortKeys) {
    SearchRequest request =
        SearchRequestParser.parse(
            "{%s, \"sort\": [%s]}".formatted(query, sortKeys).getBytes(UTF_8));
    CompiledSearch search =
        CompiledSearch.compile(request, new IndexId(1), RandomDocuments.SCHEMA, 0);
    long[] statistics =
        search.getStatisticsKeys().stream()
            .mapToLong(key -> key.term().isEmpty() ? ID_COUNT : ID_COUNT >> key.term().length())
            .toArray();
    SearchScope scope =
        new SearchScope(SearchScope.ALL_PARTITIONS, SearchRequest.TRACK_ALL_HITS, true);
    QueryResult result =
        searcher.startSearch(search, statistics, snapshot, scope).runToCompletion();
    return result.hitCount() + " " + result.hits().stream().map(RankedHit::address).toList();
  }
}
