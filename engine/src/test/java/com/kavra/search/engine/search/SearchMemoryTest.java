package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.engine.EngineSnapshot;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What searches allocate or leave in caches is bounded and accounted for. */
final class SearchMemoryTest {
  private SearchFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture =
        new SearchFixture(
            directory,
            """
            {"title": {"type": "text"}, "price": {"type": "long"}, "sold": {"type": "date"},
             "tags": {"type": "keyword"}, "variants": {"type": "nested", "properties": {
               "color": {"type": "keyword"}, "stock": {"type": "integer"}}}}""",
            "{}");
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void cacheIsChargedForAValueThatGrowsWithItsChunk() {
    for (int documentCount : new int[] {1, 10_000}) {
      fixture.addDocuments(
          Collections.nCopies(documentCount, "{\"title\": \"lamp\"}").toArray(String[]::new));
      fixture.search("{\"query\": {\"fuzzy\": {\"title\": \"lamb\"}}}");
    }

    assertThat(fixture.getCache().getStatistics().usedBytes()).isGreaterThan(10_000 * Float.BYTES);
  }

  @Test
  void valuesOfTheSourceNeedOnlyTheMemoryOfTheRequestedFields() {
    fixture.addDocuments("{\"price\": 1, \"tags\": %s}".formatted(Collections.nCopies(100_000, 7)));
    String body = "{\"_source\": false, \"fields\": [\"%s\"]}";

    try (SearchRunner runner = new SearchRunner(8 << 20)) {
      assertThat(runner.startStep(() -> fixture.search(body.formatted("price"))).join().listIds())
          .containsExactly("0");
      assertThatThrownBy(runner.startStep(() -> fixture.search(body.formatted("tags")))::join)
          .hasMessageContaining("memory");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"query\": {\"range\": {\"sold\": {\"gte\": \"2020\", \"format\": \"%s\"}}}}",
        "{\"docvalue_fields\": [{\"field\": \"sold\", \"format\": \"%s\"}]}"
      })
  void longDateFormatIsRefused(String body) {
    assertThatThrownBy(() -> fixture.search(body.formatted("yyyy||".repeat(200) + "yyyy")))
        .hasMessageContaining("at most 1000 characters, got 1204");
  }

  @Test
  void requestPaysForTheSizeOfFieldDataAndNotForItsBuild() {
    String source =
        "{\"variants\": %s}"
            .formatted(Collections.nCopies(12, "{\"color\": \"red\", \"stock\": 1}"));
    fixture.addDocuments(Collections.nCopies(16_384, source).toArray(String[]::new));
    String body =
        """
        {"query": {"nested": {"path": "variants", "query": {"bool": {"filter": [
          {"term": {"variants.color": "red"}}, {"range": {"variants.stock": {"gt": 0}}}]}}}}}""";

    try (SearchRunner runner = new SearchRunner(4 << 20)) {
      assertThat(runner.startStep(() -> fixture.search(body)).join().hits()).hasSize(10);
    }
  }

  /** The ordinals have 2.7 MB, and a request may reserve 2 MB. */
  @Test
  void searchBuildsFieldDataThatExceedsTheLimitOfARequest() {
    fixture.addDocuments(
        IntStream.range(0, 16_384)
            .mapToObj("{\"tags\": \"%0150d\"}"::formatted)
            .toArray(String[]::new));
    String body = "{\"collapse\": {\"field\": \"tags\"}}";

    try (SearchRunner runner = new SearchRunner(2 << 20)) {
      assertThat(runner.startStep(() -> fixture.search(body)).join().hits()).hasSize(10);
    }
  }

  /** The fixture plans again after each loaded term, so a scorer allocates about 20 MB in all. */
  @Test
  void topHitsAggregationsShareTheScorerOfTheQuery() {
    String words =
        IntStream.range(0, 500).mapToObj(i -> "word" + i).collect(Collectors.joining(" "));
    fixture.addDocuments("{\"title\": \"%s\"}".formatted(words));
    measureTopHitsAllocation(words, /* aggregationCount= */ 1);

    long addedBytes =
        measureTopHitsAllocation(words, /* aggregationCount= */ 201)
            - measureTopHitsAllocation(words, /* aggregationCount= */ 1);

    assertThat(addedBytes / 200).isLessThan(500_000);
  }

  @Test
  void snapshotReportsTheOverwrittenValuesThatItHolds() {
    fixture.addDocuments("{\"price\": 0}");
    EngineSnapshot oldSnapshot = fixture.createSnapshot();
    IntStream.rangeClosed(1, 10_000)
        .forEach(price -> fixture.updateDocument(0, "{\"price\": %d}".formatted(price)));
    EngineSnapshot newSnapshot = fixture.createSnapshot();

    assertThat(oldSnapshot.getUndoBytes()).isBetween(10_000 * 16L, 10_000 * 64L);
    assertThat(newSnapshot.getUndoBytes()).isZero();
    oldSnapshot.release();
    newSnapshot.release();
  }

  private long measureTopHitsAllocation(String words, int aggregationCount) {
    String aggregations =
        IntStream.range(0, aggregationCount)
            .mapToObj("\"hits%d\": {\"top_hits\": {\"size\": 1, \"_source\": false}}"::formatted)
            .collect(Collectors.joining(","));
    String body =
        "{\"query\": {\"match\": {\"title\": \"%s\"}}, \"aggs\": {%s}}"
            .formatted(words, aggregations);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    fixture.search(body);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
