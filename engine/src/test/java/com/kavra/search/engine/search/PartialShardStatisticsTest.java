package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans the terms of some partitions of a shard, as the source of a move does during a cutover. */
final class PartialShardStatisticsTest {
  private static final int SEGMENT_DOCUMENT_COUNT = 40_000;
  private static final int BUFFERED_DOCUMENT_COUNT = 100;
  private static final List<StatisticsKey> KEYS =
      List.of(
          new StatisticsKey(StatisticsKey.Kind.DOCUMENT_FREQUENCY, "title", "desk"),
          new StatisticsKey(StatisticsKey.Kind.DOCUMENT_FREQUENCY, "title", "oak"),
          new StatisticsKey(StatisticsKey.Kind.DOCUMENT_FREQUENCY, "offers.note", "used"),
          StatisticsKey.INDEX_SIZE);

  /** The values of {@link #KEYS}, by the generation of the partition. */
  private static final long[][] EXPECTED_COUNTS = new long[2][KEYS.size()];

  private static SearchFixture fixture;

  private int segmentLookupCount;

  @BeforeAll
  static void createFixture(@TempDir Path directory) throws IOException {
    fixture =
        new SearchFixture(
            directory,
            """
            {"title": {"type": "text"},
             "offers": {"type": "nested", "properties": {"note": {"type": "text"}}}}""",
            "{}",
            SEGMENT_DOCUMENT_COUNT,
            /* mergeFactor= */ 2);
    SplittableRandom random = new SplittableRandom(1);
    int visibleCount = 0;
    for (int number = 0; number < SEGMENT_DOCUMENT_COUNT + BUFFERED_DOCUMENT_COUNT; number++) {
      boolean isOak = random.nextInt(500) == 0;
      int offerCount = random.nextInt(3);
      String source =
          "{\"title\": \"%s desk\", \"offers\": [%s]}"
              .formatted(
                  isOak ? "oak" : "pine",
                  String.join(",", Collections.nCopies(offerCount, "{\"note\": \"used\"}")));
      int generation = random.nextInt(8) == 0 ? 1 : 0;
      if (generation == 1) {
        fixture.addHiddenCopy(number, source);
      } else {
        fixture.addDocuments(source);
        if (++visibleCount % 50 == 0) {
          fixture.deleteDocument(visibleCount - 1);
          continue;
        }
      }
      long[] counts = {1, isOak ? 1 : 0, offerCount, 1};
      Arrays.setAll(EXPECTED_COUNTS[generation], i -> EXPECTED_COUNTS[generation][i] + counts[i]);
    }
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest(name = "cache of {0} bytes")
  @ValueSource(longs = {0, 1 << 24})
  void countsCoverTheLiveDocumentsOfTheSelectedPartitions(long cacheBytes) {
    LeafSearcher searcher = new LeafSearcher(new SearchCache(cacheBytes));

    for (int generation : new int[] {0, 1, 0, 1}) {
      assertThat(countKeys(searcher, generation)).containsExactly(EXPECTED_COUNTS[generation]);
    }
  }

  @Test
  void laterCountsLookUpNoPartitionInASegment() {
    LeafSearcher searcher = new LeafSearcher(new SearchCache(1 << 24));
    countKeys(searcher, /* generation= */ 0);
    assertThat(segmentLookupCount).isPositive();
    segmentLookupCount = 0;

    countKeys(searcher, /* generation= */ 0);

    assertThat(segmentLookupCount).isZero();
  }

  /** Yields at every opportunity, and adds to {@link #segmentLookupCount}. */
  private long[] countKeys(LeafSearcher searcher, int generation) {
    EngineSnapshot snapshot = fixture.createSnapshot();
    try {
      List<Leaf> leaves = snapshot.getLeaves().stream().map(this::observeLookups).toList();
      ResumableTask<CountTable> task =
          searcher.startStatistics(
              KEYS,
              Reflection.newProxy(
                  EngineSnapshot.class,
                  (_, method, arguments) ->
                      switch (method.getName()) {
                        case "getLeaves" -> leaves;
                        case "findLiveCounts" -> null;
                        default -> method.invoke(snapshot, arguments);
                      }),
              partition -> partition.generation() == generation);
      boolean isFinished;
      do {
        isFinished = task.run(() -> true);
      } while (!isFinished);
      return task.getResult().getValues(KEYS);
    } finally {
      snapshot.release();
    }
  }

  private Leaf observeLookups(Leaf leaf) {
    return Reflection.newProxy(
        Leaf.class,
        (_, method, arguments) -> {
          if (method.getName().equals("getPartitionOrdinal") && !leaf.isGrowing()) {
            segmentLookupCount++;
          }
          return method.invoke(leaf, arguments);
        });
  }
}
