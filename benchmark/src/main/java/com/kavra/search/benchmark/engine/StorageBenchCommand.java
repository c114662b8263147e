package com.kavra.search.benchmark.engine;

import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.RowDirectory;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import com.kavra.search.engine.EngineStatistics;
import com.kavra.search.engine.storage.state.EngineSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

  @Mixin private CorpusOptions corpus = new CorpusOptions();

  @Option(names = "--rounds", description = "Rounds of mixed updates, one for each listing.")
  private int roundCount = 3;

  @Override
  public Integer call() throws IOException {
    ListingGenerator listings = corpus.createListings();
    RowDirectory rows = RowDirectory.createSequential(listings);
    UpdateGenerator numeric =
        new UpdateGenerator(listings, UpdateMix.PRICE_AND_STOCK, corpus.seed, rows);
    UpdateGenerator mixed = new UpdateGenerator(listings, UpdateMix.MARKETPLACE, corpus.seed, rows);
    try (EmbeddedShard shard =
        new EmbeddedShard(corpus.directory, null, EngineSettings.createDefault())) {
      printPhase("load", shard.loadListings(listings, 0, corpus.listingCount), shard);
      long mergeStartNanos = EmbeddedShard.getThreadCpuNanos();
      shard.finishLoad();
      double mergeMicros = (double) (EmbeddedShard.getThreadCpuNanos() - mergeStartNanos) / 1e3;
      printPhase(
          "after the load",
          new EmbeddedShard.WriteCost(0, mergeMicros / corpus.listingCount),
          shard);
      // The first round of price and stock updates includes their compilation.
      for (int round = 0; round < 2; round++) {
        printPhase(
            "price and stock",
            shard.applyUpdates(corpus.listingCount, numeric::generateUpdate),
            shard);
      }
      for (int round = 0; round < roundCount; round++) {
        printPhase("mixed", shard.applyUpdates(corpus.listingCount, mixed::generateUpdate), shard);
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
        statistics.columnBytes() / corpus.listingCount,
        statistics.bufferBytes() / corpus.listingCount,
        statistics.diskBytes() / corpus.listingCount);
    output.flush();
  }
}
