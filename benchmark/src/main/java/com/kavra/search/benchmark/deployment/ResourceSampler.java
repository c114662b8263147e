package com.kavra.search.benchmark.deployment;

/** Measures the CPU, memory and disk of all nodes together. Confined to one thread. */
interface ResourceSampler {
  /** {@code cpuNanos} counts from the first sample. A figure that is not measured is 0. */
  record Totals(long cpuNanos, long residentBytes, long anonymousBytes, long diskBytes) {}

  default void takeSample() {}

  Totals getTotals();
}
