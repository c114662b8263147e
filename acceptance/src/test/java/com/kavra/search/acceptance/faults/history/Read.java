package com.kavra.search.acceptance.faults.history;

import java.util.List;

/**
 * A successful read of the keys from {@code fromKey} to {@code toKey}, exclusive.
 *
 * @param hits every match, if {@code kind} returns hits
 * @param brandCounts the facet count of each brand, or empty if the read had no facet
 */
public record Read(
    Kind kind,
    Exchange exchange,
    int fromKey,
    int toKey,
    Filter filter,
    long total,
    List<Hit> hits,
    List<Long> brandCounts) {
  /** The API call. */
  public enum Kind {
    GET,
    SEARCH,
    SORTED_SEARCH,
    COUNT,
    FACET;

    public boolean returnsHits() {
      return this != COUNT && this != FACET;
    }
  }

  /** One returned document. */
  public record Hit(int key, long version, Listing listing) {}

  /** Omits the hits. */
  @Override
  public String toString() {
    return "%s of keys [%d, %d) with %s, %s".formatted(kind, fromKey, toKey, filter, exchange);
  }
}
