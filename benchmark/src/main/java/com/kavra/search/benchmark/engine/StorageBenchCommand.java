package com.kavra.search.benchmark.engine;

import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.RowDirectory;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import com.kavra.search.engine.EngineStatistics;
import com.kavra.search.engine.storage.EngineSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kavra bench storage}: what writes cost one replica in CPU, memory and disk. */
@Command(
    name = "storage",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Times loading, updates and a checkpoint in one shard engine inside this process.")
public final class StorageBenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--dir", required = true, description = "Holds the engine's temporary files.")
  private Path directory = Path.of("");

  @Option(names = "--listings", description = "The number of listings.")
  private int listingCount = 2_000_000;

  @Option(names = "--seed", description = "The seed of the listings and of the updates.")
  private long seed = 1;

  @Option(names = "--rounds", description = "Rounds of mixed updates, one for each listing.")
  private int roundCount = 3;

  @Override
  public Integer call() throws IOException {
    ListingGenerator listings = new ListingGenerator(seed, listingCount);
    RowDirectory rows = RowDirectory.createSequential(listingCount);
    UpdateGenerator numeric = new UpdateGenerator(listings, UpdateMix.PRICE_AND_STOCK, seed, rows);
    UpdateGenerator mixed = new UpdateGenerator(listings, UpdateMix.MARKETPLACE, seed, rows);
    try (EmbeddedShard shard = new EmbeddedShard(directory, null, EngineSettings.createDefault())) {
      printPhase("load", shard.loadListings(listings, 0, listingCount), shard);
      // The first round of price and stock updates includes their compilation.
      for (int round = 0; round < 2; round++) {
        printPhase(
            "price and stock", shard.applyUpdates(listingCount, numeric::generateUpdate), shard);
      }
      for (int round = 0; round < roundCount; round++) {
        printPhase("mixed", shard.applyUpdates(listingCount, mixed::generateUpdate), shard);
        shard.getEngine().expireTombstones(_ -> true, Long.MAX_VALUE);
      }
      long startNanos = EmbeddedShard.getThreadCpuNanos();
      shard.writeCheckpoint();
      long elapsedNanos = EmbeddedShard.getThreadCpuNanos() - startNanos;
      PrintWriter output = spec.commandLine().getOut();
      output.printf(Locale.ROOT, "checkpoint: %.0f ms%n", (double) elapsedNanos / 1e6).flush();
    }
    return 0;
  }

  private void printPhase(String phase, EmbeddedShard.WriteCost cost, EmbeddedShard shard) {
    EngineStatistics statistics = shard.getEngine().getStatistics();
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        Locale.ROOT,
        "%s: %.2f us to apply, %.2f us to flush and merge; %d segments;"
            + " bytes a listing: %d columns, %d buffer, %d disk%n",
        phase,
        cost.applyMicros(),
        cost.indexingMicros(),
        statistics.segmentCount(),
        statistics.columnBytes() / listingCount,
        statistics.bufferBytes() / listingCount,
        statistics.diskBytes() / listingCount);
    output.flush();
  }
}
