package com.kavra.search.acceptance.faults.history;

import java.util.List;

/**
 * A successful read of the keys from {@code fromKey} to {@code toKey}, exclusive.
 *
 * @param hits every match, or the first page of a top search, or none for a count or facet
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
  public static final int TOP_SEARCH_SIZE = 10;

  /** The API call. */
  public enum Kind {
    GET,
    SEARCH,
    SORTED_SEARCH,
    /** The matches with the highest prices, which lets the engine skip the others. */
    TOP_SEARCH,
    /** The matches with the highest scores, which also uses the cache of rankings. */
    TOP_RELEVANCE_SEARCH,
    COUNT,
    FACET;

    public boolean returnsHits() {
      return this != COUNT && this != FACET;
    }

    public boolean returnsAllMatches() {
      return returnsHits() && this != TOP_SEARCH && this != TOP_RELEVANCE_SEARCH;
    }

    /**
     * Returns the value by which a sorted read orders {@code listing}, descending. Titles have
     * equal lengths, so scores follow the term frequency under any statistics.
     */
    public long getSortValue(Listing listing) {
      return this == TOP_RELEVANCE_SEARCH ? listing.getTermFrequency() : listing.numberId();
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
