package com.kavra.search.engine.storage;

import static com.kavra.search.engine.search.SearchScope.ALL_PARTITIONS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.PartitionId;
import com.kavra.search.scheduler.memory.HeapAccounts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Admits and reads live counts on real threads, while the writer and its helpers change texts, and
 * terms are evicted and columns folded.
 */
final class ConcurrentLiveCountsTest {
  private static final int DOCUMENT_COUNT = 1_500;
  private static final int ENTRY_COUNT = 4_000;
  private static final int WORD_COUNT = 300;

  private final Queue<Runnable> writerTasks = new ConcurrentLinkedQueue<>();
  private final HeapAccounts heap = HeapAccounts.createForProcess();
  private volatile EngineSnapshot published;
  private volatile boolean isFinished;

  @Test
  void everySnapshotHasTheCountsOfItsScan(@TempDir Path directory) throws Exception {
    try (ExecutorService threads = Executors.newFixedThreadPool(6);
        ShardEngine engine =
            new LeafEngineFactory(
                    threads,
                    threads,
                    threads,
                    threads,
                    () -> () -> {},
                    EngineHarness.createSettings(2_000),
                    heap)
                .open(directory, null, EngineHarness.SCHEMA, writerTasks::add, () -> {})) {
      published = engine.createSnapshot();
      List<Future<Integer>> readers =
          IntStream.range(0, 2).mapToObj(seed -> threads.submit(() -> readCounts(seed))).toList();
      try {
        writeEntries(engine);
      } finally {
        isFinished = true;
      }
      for (Future<Integer> scanlessReadCount : readers) {
        assertThat(scanlessReadCount.get()).isPositive();
      }
      published.release();
    }
  }

  private void writeEntries(ShardEngine engine) {
    SplittableRandom random = new SplittableRandom(1);
    for (int entry = 0; entry < ENTRY_COUNT; entry++) {
      // One entry in 20 is large enough for helper threads.
      int[] numbers = random.ints(entry % 20 == 0 ? 200 : 2, 0, DOCUMENT_COUNT).toArray();
      List<WriteOperation> operations =
          IntStream.of(numbers).mapToObj(number -> drawOperation(random, number)).toList();
      try (WriteSequence sequence = engine.startWrites(operations, 1, EngineHarness.BUDGET)) {
        for (int i = 0; i < numbers.length; i++) {
          sequence.apply(i, new PartitionId(0, numbers[i] % 3));
        }
      }
      EngineHarness.runTask(writerTasks);
      if (entry % 100 == 0) {
        long addedBytes = entry % 500 == 0 ? heap.liveCounts.getMaxBytes() : 0;
        heap.liveCounts.addBytes(addedBytes);
        engine.runPeriodicChecks(Duration.ofSeconds(entry).toNanos());
        heap.liveCounts.addBytes(-addedBytes);
      }
      EngineSnapshot previous = published;
      published = engine.createSnapshot();
      previous.release();
    }
  }

  private static WriteOperation drawOperation(SplittableRandom random, int number) {
    String id = Integer.toString(number);
    return random.nextInt(10) == 0
        ? EngineHarness.createDelete(id)
        : EngineHarness.createIndex(
            id,
            IntStream.range(0, 6)
                .mapToObj(_ -> drawWord(random))
                .collect(joining(" ", "{\"title\":\"", "\"}")));
  }

  private static String drawWord(SplittableRandom random) {
    return "w" + random.nextInt(random.nextBoolean() ? 5 : WORD_COUNT);
  }

  /** Returns the number of reads that needed no scan. */
  private int readCounts(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ObservedCounts counts = new ObservedCounts();
    int scanlessReadCount = 0;
    while (!isFinished) {
      EngineSnapshot snapshot = published;
      if (!snapshot.tryRetain()) {
        continue;
      }
      List<StatisticsKey> keys =
          List.of(new StatisticsKey(StatisticsKey.Kind.EXACT_FREQUENCY, "title", drawWord(random)));
      Predicate<PartitionId> partitions =
          random.nextInt(500) > 0 ? ALL_PARTITIONS : partition -> partition.slot() != seed;
      try {
        assertThat(counts.countKeys(keys, snapshot, partitions))
            .isEqualTo(counts.scanKeys(keys, snapshot, partitions));
      } finally {
        snapshot.release();
      }
      scanlessReadCount += counts.takeLeafReadCount() == 0 ? 1 : 0;
    }
    return scanlessReadCount;
  }
}
