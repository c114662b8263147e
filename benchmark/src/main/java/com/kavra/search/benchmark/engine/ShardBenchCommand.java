package com.kavra.search.benchmark.engine;

import picocli.CommandLine.Command;

/** {@code kavra bench shard}: {@code bench engine} with the defaults of a full-size shard. */
@Command(
    name = "shard",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Times the sub-requests of one of 48 shards of 2 billion listings, inside this process.")
public final class ShardBenchCommand extends EngineBenchCommand {
  public ShardBenchCommand() {
    corpus.listingCount = 42_000_000;
    corpus.shardCount = 48;
    corpus.descriptionPercent = 10;
    // A replica applies 6,250 updates a second, and serves a third of 150,000 searches.
    updatesPerSearch = 0.125;
  }
}
