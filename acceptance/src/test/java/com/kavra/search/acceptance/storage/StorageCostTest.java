package com.kavra.search.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.RowDirectory;
import com.kavra.search.benchmark.workload.Update;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.EngineStatistics;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.storage.EngineSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints the CPU, memory and disk that one replica's storage needs for the benchmark's writes. */
@Tag("long")
final class StorageCostTest {
  private static final int LISTING_COUNT = Integer.getInteger("kavra.listing.count", 2_000_000);
  private static final int MIXED_ROUND_COUNT = Integer.getInteger("kavra.round.count", 3);
  private static final int FETCH_COUNT = 1_000_000;
  private static final int HITS_PER_PAGE = 20;

  @Test
  void measureCosts(@TempDir Path directory) throws IOException {
    long seed = Long.getLong("kavra.seed", 1);
    ListingGenerator listings = new ListingGenerator(seed, LISTING_COUNT);
    RowDirectory rows = RowDirectory.createSequential(LISTING_COUNT);
    try (EngineDriver driver = new EngineDriver(directory, EngineSettings.createDefault())) {
      PrimitiveIterator.OfLong numbers = LongStream.range(0, LISTING_COUNT).iterator();
      report(
          "load",
          driver.applyUpdates(
              LISTING_COUNT, () -> new Update.Create(listings.generateListing(numbers.nextLong()))),
          driver);
      UpdateGenerator numeric =
          new UpdateGenerator(listings, UpdateMix.PRICE_AND_STOCK, seed, rows);
      report(
          "price and stock",
          driver.applyUpdates(LISTING_COUNT * 2, numeric::generateUpdate),
          driver);
      UpdateGenerator mixed = new UpdateGenerator(listings, UpdateMix.MARKETPLACE, seed, rows);
      for (int round = 0; round < MIXED_ROUND_COUNT; round++) {
        report("mixed", driver.applyUpdates(LISTING_COUNT, mixed::generateUpdate), driver);
        driver.getEngine().expireTombstones(_ -> true, Long.MAX_VALUE);
      }
      System.out.printf("fetch: %.2f us a hit%n", measureFetchMicros(driver));
      measureCheckpoint(driver, directory.resolve("checkpoint"));
    }
  }

  private static void report(String phase, EngineDriver.WriteCost cost, EngineDriver driver) {
    EngineStatistics statistics = driver.getEngine().getStatistics();
    System.out.printf(
        "%s: %s; %d segments; a listing: %d B columns, %d B buffer, %d B disk%n",
        phase,
        cost,
        statistics.segmentCount(),
        statistics.columnBytes() / LISTING_COUNT,
        statistics.bufferBytes() / LISTING_COUNT,
        statistics.diskBytes() / LISTING_COUNT);
  }

  /** Fetches uniformly from the largest segment, so that nearly every hit misses the CPU cache. */
  private static double measureFetchMicros(EngineDriver driver) {
    EngineSnapshot snapshot = driver.getEngine().createSnapshot();
    Leaf leaf = snapshot.getLeaves().getFirst();
    int[] documents =
        new SplittableRandom(1)
            .ints(0, leaf.getMaxDocument())
            .filter(leaf.getLiveDocuments()::get)
            .limit(FETCH_COUNT)
            .toArray();
    long fetchedBytes = 0;
    long startNanos = EngineDriver.getThreadCpuNanos();
    for (int start = 0; start < FETCH_COUNT; start += HITS_PER_PAGE) {
      List<DocumentAddress> hits = new ArrayList<>();
      for (int i = start; i < start + HITS_PER_PAGE; i++) {
        hits.add(new DocumentAddress(0, documents[i]));
      }
      snapshot.prefetchSources(hits);
      for (DocumentAddress hit : hits) {
        fetchedBytes += leaf.getSource(hit.document()).length + leaf.getId(hit.document()).length();
      }
    }
    long elapsedNanos = EngineDriver.getThreadCpuNanos() - startNanos;
    snapshot.release();
    assertThat(fetchedBytes / FETCH_COUNT).isBetween(700L, 1_300L);
    return elapsedNanos / 1e3 / FETCH_COUNT;
  }

  private static void measureCheckpoint(EngineDriver driver, Path checkpoint) throws IOException {
    long startNanos = EngineDriver.getThreadCpuNanos();
    driver.writeCheckpoint(checkpoint);
    long writtenNanos = EngineDriver.getThreadCpuNanos();
    driver.reopen(checkpoint);
    System.out.printf(
        "checkpoint: %.0f ms CPU to write, %.0f ms to verify and load%n",
        (writtenNanos - startNanos) / 1e6, (EngineDriver.getThreadCpuNanos() - writtenNanos) / 1e6);
    EngineSnapshot snapshot = driver.getEngine().createSnapshot();
    assertThat(snapshot.getLiveDocumentCount()).isBetween(LISTING_COUNT - 1L, (long) LISTING_COUNT);
    snapshot.release();
  }
}
