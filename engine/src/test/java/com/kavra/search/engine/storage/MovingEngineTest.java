package com.kavra.search.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionFilter;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The merges and the cost of reads in the engine of a move's source or target. */
final class MovingEngineTest {
  private static final PartitionId MOVED_PARTITION = new PartitionId(0, 1);
  private static final int DOCUMENT_COUNT = 1_200;
  private static final List<StatisticsKey> KEYS =
      List.of(
          new StatisticsKey(StatisticsKey.Kind.TOKEN_COUNT, "title", ""),
          new StatisticsKey(StatisticsKey.Kind.DOCUMENT_FREQUENCY, "title", "oak"));

  private final LeafSearcher searcher = new LeafSearcher(new SearchCache(1 << 22));
  private final SplittableRandom random = new SplittableRandom(1);
  private final AtomicInteger testCount = new AtomicInteger();
  private EngineHarness harness;
  private Duration clock = Duration.ZERO;

  @BeforeEach
  void openEngine(@TempDir Path directory) throws IOException {
    harness =
        new EngineHarness(
            directory,
            new EngineSettings(
                DOCUMENT_COUNT / 3, 1 << 24, Duration.ZERO, 1 << 28, 16, 3, 0.3, 10, 1 << 30));
  }

  @AfterEach
  void closeEngine() {
    harness.close();
  }

  @Test
  void sourceIsNotMergedWhilePartitionsAreAboutToLeave() {
    loadDocuments(/* partitionCount= */ 2);
    harness.getEngine().dropPartition(EngineHarness.PARTITION);
    harness.getEngine().setOutgoingGroups(List.of(List.of(MOVED_PARTITION)));

    runPeriodicChecks(Duration.ofMinutes(1));
    assertThat(listSegmentSizes()).containsExactly(DOCUMENT_COUNT);

    runPeriodicChecks(Duration.ofMinutes(3));
    assertThat(listSegmentSizes())
        .as("after a move has stalled")
        .containsExactly(DOCUMENT_COUNT / 2);
  }

  @Test
  void exportOfTheLastPartitionOmitsTheDocumentsOfDroppedPartitions() {
    int partitionCount = 10;
    loadDocuments(partitionCount);
    harness.getEngine().setOutgoingGroups(List.of(List.of(MOVED_PARTITION)));
    for (int slot = 0; slot < partitionCount; slot++) {
      if (slot != MOVED_PARTITION.slot()) {
        harness.getEngine().dropPartition(new PartitionId(0, slot));
      }
    }
    assertThat(listSegmentSizes()).containsExactly(DOCUMENT_COUNT);

    Path export = harness.export(MOVED_PARTITION);
    harness.getEngine().dropPartition(MOVED_PARTITION);
    harness.attach(export);

    assertThat(listSegmentSizes()).containsExactly(DOCUMENT_COUNT / partitionCount);
  }

  @Test
  void smallImportIsMergedOnlyAfterItsCutover() {
    loadDocuments(/* partitionCount= */ 4);
    moveAwayAndBack();
    harness.getEngine().setHasHiddenPartitions(true);
    // Nearly a third of the documents, with which the segments are due for a merge.
    for (int number = 0; number < DOCUMENT_COUNT / 3; number++) {
      indexDocument(EngineHarness.PARTITION, DOCUMENT_COUNT + number);
    }

    runPeriodicChecks(Duration.ofMinutes(1));
    assertThat(listSegmentSizes()).hasSize(3);

    harness.getEngine().setHasHiddenPartitions(false);
    runPeriodicChecks(Duration.ofMinutes(1));
    assertThat(listSegmentSizes()).hasSize(1);
  }

  @Test
  void importOfHalfAShardIsMergedOnceSearchesHaveRepaidThat() {
    loadDocuments(/* partitionCount= */ 2);
    moveAwayAndBack();

    runPeriodicChecks(Duration.ofMinutes(1));
    assertThat(listSegmentSizes()).containsExactly(DOCUMENT_COUNT / 2, DOCUMENT_COUNT / 2);

    EngineSnapshot snapshot = harness.getEngine().createSnapshot();
    for (int count = 0; count < 100_000; count++) {
      snapshot.recordSearch();
    }
    snapshot.release();
    runPeriodicChecks(Duration.ofMinutes(1));
    assertThat(listSegmentSizes()).containsExactly(DOCUMENT_COUNT);
  }

  @Test
  void countWithASharedFilterTestsNoPartitionOrDocument() {
    loadDocuments(/* partitionCount= */ 200);
    harness.getEngine().setOutgoingGroups(List.of(List.of(MOVED_PARTITION)));
    PartitionFilter filter =
        PartitionFilter.from(
            partition -> {
              testCount.incrementAndGet();
              return !partition.equals(MOVED_PARTITION);
            });
    EngineSnapshot snapshot = harness.getEngine().createSnapshot();
    assertThat(countDocuments(snapshot, filter)).isEqualTo(DOCUMENT_COUNT - DOCUMENT_COUNT / 200);
    assertThat(testCount.getAndSet(0)).isGreaterThan(200);

    assertThat(countDocuments(snapshot, filter)).isEqualTo(DOCUMENT_COUNT - DOCUMENT_COUNT / 200);
    assertThat(countDocuments(snapshot, MOVED_PARTITION::equals)).isEqualTo(DOCUMENT_COUNT / 200);
    assertThat(testCount).hasValue(0);
    snapshot.release();
  }

  @Test
  void totalsOfASharedFilterEqualAFullSumInEverySnapshot() {
    Predicate<PartitionId> isEven = partition -> partition.slot() % 2 == 0;
    PartitionFilter filter = PartitionFilter.from(isEven);
    List<EngineSnapshot> snapshots = new ArrayList<>();
    for (int step = 0; step < 500; step++) {
      int number = random.nextInt(100);
      PartitionId partition = new PartitionId(number % 3, number % 8);
      switch (random.nextInt(20)) {
        case 0 -> harness.getEngine().dropPartition(partition);
        case 1, 2, 3 -> harness.apply(partition, EngineHarness.createDelete("id-" + number), 1);
        default -> indexDocument(partition, number);
      }
      snapshots.add(harness.getEngine().createSnapshot());
      EngineSnapshot snapshot = snapshots.get(Math.max(0, step - random.nextInt(5)));
      assertThat(snapshot.findFieldStatistics("title", filter))
          .isEqualTo(snapshot.findFieldStatistics("title", isEven));
    }
    snapshots.forEach(EngineSnapshot::release);
  }

  /** Reads the statistics too, as a scored search does. */
  private long countDocuments(EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    searcher.startCounts(KEYS, snapshot, partitions).runToCompletion();
    SearchRequest request =
        SearchRequestParser.parse("{\"size\": 0}".getBytes(StandardCharsets.UTF_8));
    CompiledSearch search = CompiledSearch.compile(request, new IndexId(1), harness.getSchema(), 0);
    return searcher
        .startSearch(
            search,
            new long[0],
            snapshot,
            new SearchScope(partitions, SearchRequest.TRACK_ALL_HITS, /* isOnlyResult= */ true))
        .runToCompletion()
        .hitCount();
  }

  private void loadDocuments(int partitionCount) {
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      indexDocument(new PartitionId(0, number % partitionCount), number);
    }
    runPeriodicChecks(Duration.ofMinutes(1));
  }

  private void indexDocument(PartitionId partition, int number) {
    String title = "oak" + " desk".repeat(random.nextInt(4));
    harness.apply(
        partition, EngineHarness.createIndex("id-" + number, "{\"title\": \"" + title + "\"}"), 1);
    harness.runAllTasks();
  }

  private void moveAwayAndBack() {
    Path export = harness.export(MOVED_PARTITION);
    harness.getEngine().dropPartition(MOVED_PARTITION);
    runPeriodicChecks(Duration.ofMinutes(1));
    harness.attach(export);
  }

  private void runPeriodicChecks(Duration duration) {
    for (long second = 0; second < duration.toSeconds(); second += 5) {
      clock = clock.plusSeconds(5);
      harness.getEngine().runPeriodicChecks(clock.toNanos());
      harness.runAllTasks();
    }
  }

  private List<Integer> listSegmentSizes() {
    EngineSnapshot snapshot = harness.getEngine().createSnapshot();
    List<Integer> sizes =
        snapshot.getLeaves().stream()
            .filter(leaf -> !leaf.isGrowing())
            .map(leaf -> leaf.getMaxDocument())
            .toList();
    snapshot.release();
    return sizes;
  }
}
