package com.kavra.search.benchmark.engine;

import com.kavra.search.benchmark.workload.Corpus;
import com.kavra.search.benchmark.workload.ListingGenerator;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that choose the listings of an in-process benchmark, and where they are stored. */
final class CorpusOptions {
  @Option(
      names = "--dir",
      required = true,
      description = "Holds the engine's files. Search benchmarks reuse the listings in it.")
  Path directory = Path.of("");

  @Option(names = "--listings", description = "The number of listings to load.")
  int listingCount = 2_000_000;

  @Option(names = "--seed", description = "The seed of the listings and of the traffic.")
  long seed = 1;

  @Option(names = "--description-percent", description = "The length of descriptions.")
  int descriptionPercent = 100;

  ListingGenerator createListings() {
    return new ListingGenerator(new Corpus(seed, listingCount, descriptionPercent, 1), 0);
  }
}
