package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.SortValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pages through one snapshot while the engine changes. */
final class ShardDocSortTest {
  private static final int DOCUMENT_COUNT = 23_000;

  private SearchFixture fixture;
  private EngineSnapshot snapshot;

  @BeforeEach
  void createSnapshot(@TempDir Path directory) throws IOException {
    fixture = new SearchFixture(directory, "{\"price\": {\"type\": \"long\"}}", "{}", 10_000, 2);
    addDocuments();
    snapshot = fixture.createSnapshot();
  }

  @AfterEach
  void closeEngine() {
    assertThat(snapshot.isEngineClosed()).isFalse();
    fixture.close();
    assertThat(snapshot.isEngineClosed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "asc, 1000, 3072",
    "desc, 1000, 3072",
    "asc, 500, 997",
    "desc, 500, 997",
    "asc, 1, 1",
    "desc, 1, 7"
  })
  void pagesHaveEachMatchOnce(String order, int priceLimit, int pageSize) {
    IntStream.range(0, 2000)
        .forEach(number -> fixture.updateDocument(11 * number, "{\"price\": 0}"));
    fixture.deleteDocument(1000);
    List<RankedHit> hits = new ArrayList<>();
    List<RankedHit> page;
    do {
      String json =
          """
          {"pit": {"id": "00000000000000000000000000000000"}, "size": %d, "track_total_hits": %b,
           "query": {"range": {"price": {"lt": %d}}}, "sort": {"_shard_doc": "%s"} %s}"""
              .formatted(
                  pageSize,
                  hits.size() % 3 == 1,
                  priceLimit,
                  order,
                  hits.isEmpty()
                      ? ""
                      : ", \"search_after\": [%d]".formatted(getPosition(hits.getLast())));
      page = fixture.startUnscoredSearch(json, snapshot).runToCompletion().hits();
      hits.addAll(page);
    } while (page.size() == pageSize);
    snapshot.release();

    assertThat(hits.stream().map(RankedHit::address).distinct())
        .hasSize(DOCUMENT_COUNT / 1000 * priceLimit)
        .hasSameSizeAs(hits);
    assertThat(hits.stream().map(hit -> order.equals("asc") ? getPosition(hit) : -getPosition(hit)))
        .isSorted();
  }

  @Test
  void snapshotReportsTheLeavesThatOnlyItKeeps() {
    assertThat(snapshot.listRemovedLeaves()).isEmpty();

    fixture.movePartition();

    assertThat(snapshot.listRemovedLeaves())
        .hasSameSizeAs(snapshot.getLeaves())
        .allMatch(leaf -> leaf.memoryBytes() > 0)
        .anyMatch(leaf -> leaf.diskBytes() > 0);
    snapshot.release();
  }

  private void addDocuments() {
    fixture.addDocuments(
        IntStream.range(0, DOCUMENT_COUNT)
            .mapToObj(number -> "{\"price\": %d}".formatted(number % 1000))
            .toArray(String[]::new));
  }

  private static long getPosition(RankedHit hit) {
    return ((SortValue.OfLong) hit.sortValues().getFirst()).value();
  }
}
