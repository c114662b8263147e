package com.kavra.search.cluster.search.query;

import java.util.List;

/**
 * The simple searches that a node has served in the last seconds, or some of them.
 *
 * @param searchesPerSecond the rate at which it served them
 */
public record SearchSample(List<Search> searches, double searchesPerSecond) {
  public static final SearchSample EMPTY = new SearchSample(List.of(), 0);

  /** Returns the searches that can be sent to a coordinator. */
  public List<Search> listSearchesWithJson() {
    return searches.stream().filter(search -> search.json().length > 0).toList();
  }

  /**
   * The body of one search, and the name of its index.
   *
   * @param json empty for most searches that arrived in a frame
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  public record Search(String indexName, byte[] json, long schemaEpoch, byte[] encodedRequest) {
    /** Returns a search that can be sent to a coordinator, but not replayed on a replica. */
    public static Search ofBody(String indexName, byte[] json) {
      return new Search(indexName, json, /* schemaEpoch= */ 0, new byte[0]);
    }
  }
}
