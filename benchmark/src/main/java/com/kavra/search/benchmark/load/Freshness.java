package com.kavra.search.benchmark.load;

/** What the system under test promises about searches after a write, and what that waives. */
public enum Freshness {
  /** Kavra Search. Probes must pass and the write latency limit applies. */
  IMMEDIATE,
  /** OpenSearch with its default refresh. Probes and the write latency limit are waived. */
  PERIODIC_REFRESH,
  /** OpenSearch with {@code refresh=wait_for}. The write latency limit is waived. */
  WAIT_FOR_REFRESH
}
