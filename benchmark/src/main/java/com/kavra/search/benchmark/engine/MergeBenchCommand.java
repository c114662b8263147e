package com.kavra.search.benchmark.engine;

import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.EngineStatistics;
import com.kavra.search.engine.ShardEngine;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kavra bench merge}: the time of each operation on a large shard as a whole. */
@Command(
    name = "merge",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Times how one shard inside this process opens, merges to one segment, checkpoints and is hashed.")
public final class MergeBenchCommand implements Callable<Integer> {
  private static final int DISK_BYTES_PER_SEARCH = 32;

  /** A shard of 150M listings gets about 3M updates between two checkpoints. */
  private static final int LISTINGS_PER_UPDATE = 50;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin private CorpusOptions corpus = new CorpusOptions();

  @Option(
      names = "--rounds",
      description = "The merges. The first learns the topics, and the others keep them.")
  private int roundCount = 2;

  private long phaseStartNanos = System.nanoTime();
  private long phaseStartCpuNanos;

  @Override
  public Integer call() throws IOException {
    ListingGenerator listings = corpus.createListings();
    UpdateGenerator updates = new UpdateGenerator(listings, UpdateMix.MARKETPLACE, corpus.seed);
    EmbeddedShard.openLoaded(corpus.directory, listings, EmbeddedShard.SETTINGS).close();
    printPhase("load, unless --dir has the listings", "");

    try (EmbeddedShard shard =
        EmbeddedShard.openLoaded(corpus.directory, listings, EmbeddedShard.SETTINGS)) {
      printPhase("open", describeShard(shard));
      for (int round = 1; round <= roundCount; round++) {
        shard.setIndexingPaused(true);
        while (shard.getEngine().getStatistics().bufferDocumentCount()
            <= EmbeddedShard.SETTINGS.chunkDocumentCount()) {
          shard.applyUpdates(1_000, updates::generateUpdate);
        }
        shard.runTasksConcurrently();
        makeMergeDue(shard.getEngine());
        printPhase("updates", "");
        shard.runTasksConcurrently();
        printPhase("merge " + round, describeShard(shard));
      }
      shard.writeCheckpoint();
      printPhase("checkpoint", "");
      shard.applyUpdates(corpus.listingCount / LISTINGS_PER_UPDATE, updates::generateUpdate);
      printPhase("updates", "");
      shard.writeCheckpoint();
      printPhase("next checkpoint", "");
      printPhase(
          "digest for a replica comparison",
          "; %d documents".formatted(shard.computeDigest().documentCount()));
    }
    return 0;
  }

  /** Reports so many searches that a merge of all segments is repaid. */
  private static void makeMergeDue(ShardEngine engine) {
    EngineSnapshot snapshot = engine.createSnapshot();
    for (long count = engine.getStatistics().diskBytes() / DISK_BYTES_PER_SEARCH;
        count > 0;
        count--) {
      snapshot.recordSearch();
    }
    snapshot.release();
    engine.runPeriodicChecks(/* nowNanos= */ 0);
  }

  private String describeShard(EmbeddedShard shard) {
    EngineStatistics statistics = shard.getEngine().getStatistics();
    return String.format(
        Locale.ROOT,
        "; %d segments; bytes a listing: %d heap, %d disk",
        statistics.segmentCount(),
        statistics.columnBytes() / corpus.listingCount,
        statistics.diskBytes() / corpus.listingCount);
  }

  private void printPhase(String phase, String details) {
    long nowNanos = System.nanoTime();
    long cpuNanos =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    spec.commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "%s: %.1f s, %.1f s of CPU%s%n",
            phase,
            (double) (nowNanos - phaseStartNanos) / 1e9,
            (double) (cpuNanos - phaseStartCpuNanos) / 1e9,
            details)
        .flush();
    phaseStartNanos = nowNanos;
    phaseStartCpuNanos = cpuNanos;
  }
}
