package com.kavra.search.benchmark;

import com.kavra.search.benchmark.load.Variant;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** The named set-ups. Each supplies defaults that options can override. */
enum Configuration {
  /** The main job on three nodes, with a search for the highest rate. */
  SMALL(3, 2_000_000, List.of()),
  /** One full partition on one node, for the shard-side CPU of a search. */
  PARTITION(1, 7_800_000, List.of(1_000.0)),
  /** A thousandth of the marketplace, growing and shrinking. */
  STAND_IN_LOCAL(40, 2_000_000, List.of(150.0)),
  /** A hundredth of the marketplace, growing and shrinking. */
  STAND_IN(40, 20_000_000, List.of(1_500.0)),
  /** The whole marketplace. It needs {@code --url} and {@code --processes}. */
  FULL_SIZE(160, 2_000_000_000, List.of(5_000.0));

  final int nodeCount;
  final int listingCount;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  final List<Double> rates;

  Configuration(int nodeCount, int listingCount, List<Double> rates) {
    this.nodeCount = nodeCount;
    this.listingCount = listingCount;
    this.rates = rates;
  }

  boolean isScaling() {
    return this == STAND_IN_LOCAL || this == STAND_IN;
  }

  Variant getVariant() {
    return isScaling() ? Variant.EXPENSIVE : Variant.MAIN;
  }

  OptionalInt getUpdateRate() {
    return switch (this) {
      case PARTITION -> OptionalInt.of(2_000);
      case FULL_SIZE -> OptionalInt.of(300_000);
      default -> OptionalInt.empty();
    };
  }

  int getDescriptionPercent() {
    return this == FULL_SIZE ? 10 : 100;
  }

  int getModelPercent() {
    return this == FULL_SIZE ? 10 : 100;
  }

  /** Low rates get small batches, so that writes still arrive many times a second. */
  int getBulkSize() {
    return this == SMALL || this == FULL_SIZE ? 100 : 10;
  }

  Map<String, String> getKavraIndexSettings() {
    return this == PARTITION
        ? Map.of("index.partitions_per_generation", "1", "index.partition_max_bytes", "20gb")
        : Map.of();
  }
}
