package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.engine.column.DocumentBits;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.postings.set.DocumentSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads snapshots on real threads while the writer overwrites columns in place, and flushes and
 * merges run. Each batch moves stock between two documents, so every snapshot has the same total.
 */
final class ConcurrentSnapshotTest {
  private static final int DOCUMENT_COUNT = 2_000;
  private static final int INITIAL_STOCK = 1_000;
  private static final int TRANSFER_COUNT = 150_000;

  private final Queue<Runnable> writerTasks = new ConcurrentLinkedQueue<>();
  private final long[] stocks = new long[DOCUMENT_COUNT];
  private final List<WriteOperation> pendingOperations = new ArrayList<>();
  private volatile EngineSnapshot published;
  private volatile boolean isFinished;

  @Test
  void everySnapshotIsConsistent(@TempDir Path directory) throws Exception {
    try (ExecutorService threads = Executors.newFixedThreadPool(6);
        ShardEngine engine =
            new LeafEngineFactory(threads, threads, threads, EngineHarness.createSettings(500))
                .open(directory, null, EngineHarness.SCHEMA, writerTasks::add, () -> {})) {
      for (int number = 0; number < DOCUMENT_COUNT; number++) {
        addStock(number, INITIAL_STOCK, /* isRewritten= */ true);
      }
      published = applyPendingOperations(engine);
      Callable<Integer> reader = this::readUntilFinished;
      List<Future<Integer>> readers = List.of(threads.submit(reader), threads.submit(reader));
      try {
        transferStock(engine);
      } finally {
        isFinished = true;
      }
      for (Future<Integer> verifiedCount : readers) {
        assertThat(verifiedCount.get()).isPositive();
      }
      assertThat(engine.getStatistics().segmentCount()).isPositive();
      verifySnapshot(published);
      published.release();
    }
  }

  private void transferStock(ShardEngine engine) {
    SplittableRandom random = new SplittableRandom(1);
    // Batches are in turn single transfers, and large enough for helper threads.
    for (int i = 0; i < TRANSFER_COUNT; i++) {
      // Late amounts exceed an int, which widens the columns under the readers.
      long amount = random.nextLong(1, i < TRANSFER_COUNT / 2 ? 100 : 1L << 33);
      addStock(random.nextInt(DOCUMENT_COUNT), amount, random.nextInt(10) == 0);
      addStock(random.nextInt(50), -amount, /* isRewritten= */ false);
      if (random.nextInt(i % 10_000 < 5_000 ? 1 : 500) != 0) {
        continue;
      }
      EngineHarness.runTask(writerTasks);
      EngineSnapshot previous = published;
      published = applyPendingOperations(engine);
      previous.release();
    }
  }

  private void addStock(int number, long amount, boolean isRewritten) {
    stocks[number] += amount;
    String id = Integer.toString(number);
    WriteOperation operation =
        isRewritten
            ? EngineHarness.createIndex(id, formatSource(id, stocks[number]))
            : EngineHarness.createUpdate(
                EngineHarness.SCHEMA, id, "{\"stock\":" + stocks[number] + "}");
    pendingOperations.add(operation);
  }

  private EngineSnapshot applyPendingOperations(ShardEngine engine) {
    try (WriteSequence sequence =
        engine.startWrites(List.copyOf(pendingOperations), 0, EngineHarness.BUDGET)) {
      for (int index = 0; index < pendingOperations.size(); index++) {
        sequence.apply(index, EngineHarness.PARTITION);
      }
    }
    pendingOperations.clear();
    return engine.createSnapshot();
  }

  private int readUntilFinished() throws IOException {
    int verifiedCount = 0;
    while (!isFinished) {
      EngineSnapshot snapshot = published;
      if (snapshot.tryRetain()) {
        verifySnapshot(snapshot);
        snapshot.release();
        verifiedCount++;
      }
    }
    return verifiedCount;
  }

  private static void verifySnapshot(EngineSnapshot snapshot) throws IOException {
    long totalStock = 0;
    int matchCount = 0;
    for (Leaf leaf : snapshot.getLeaves()) {
      DocumentSet set = leaf.getTerms("title").findPostings(new BytesRef("common")).getDocuments();
      int[] documents = new int[set.getSize()];
      set.copyMembers(0, documents, 0, documents.length);
      DocumentBits live = leaf.getLiveDocuments();
      NumericColumn column = leaf.getColumn("stock");
      for (int document : documents) {
        if (live.get(document)) {
          long stock = column.get(document);
          totalStock += stock;
          matchCount++;
          assertThat(new String(leaf.getSource(document), UTF_8))
              .isEqualTo(formatSource(leaf.getId(document), stock));
        }
      }
    }
    assertThat(matchCount).isEqualTo(DOCUMENT_COUNT);
    assertThat(snapshot.getFieldStatistics("title").tokenCount()).isEqualTo(2L * DOCUMENT_COUNT);
    assertThat(totalStock).isEqualTo((long) DOCUMENT_COUNT * INITIAL_STOCK);
    assertThat(snapshot.getDocument("7", _ -> true)).isNotNull();
  }

  private static String formatSource(String id, long stock) {
    return "{\"title\":\"common w" + id + "\",\"stock\":" + stock + "}";
  }
}
