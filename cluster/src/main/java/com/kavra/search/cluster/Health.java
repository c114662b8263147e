package com.kavra.search.cluster;

/** How available a shard, an index or the cluster is, from best to worst. */
public enum Health {
  /** Every configured replica is up to date. */
  GREEN,

  /** Requests are served, with fewer up-to-date replicas than configured. */
  YELLOW,

  /** Some shard lacks a leader or a majority. */
  RED;

  public Health getWorse(Health other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
