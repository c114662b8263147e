package com.kavra.search.cluster.search.query;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Estimates the size of a fetched document of each index, from the pages that this node has
 * returned. An estimate rises at once and falls slowly, so it errs on the large side. Thread-safe.
 */
final class DocumentSizes {
  /** Reading a document has a fixed cost, which is about that of this many bytes. */
  private static final long MIN_BYTES = 1024;

  private static final long UNKNOWN_BYTES = 1 << 20;
  private static final int DECAY_DIVISOR = 16;

  private final Map<IndexId, Long> bytesByIndex = new ConcurrentHashMap<>();

  long estimateBytes(IndexId indexId) {
    return Math.max(MIN_BYTES, bytesByIndex.getOrDefault(indexId, UNKNOWN_BYTES));
  }

  /**
   * Like {@link #estimateBytes}, but without the fixed cost, and assumes small documents until a
   * page has been recorded.
   */
  long estimateTypicalBytes(IndexId indexId) {
    return bytesByIndex.getOrDefault(indexId, MIN_BYTES);
  }

  void recordPage(IndexId indexId, List<SearchResponse.Hit> hits) {
    long meanBytes =
        QueryReply.sumMemoryBytes(Lists.transform(hits, SearchResponse.Hit::document))
            / hits.size();
    long previousBytes = bytesByIndex.getOrDefault(indexId, 0L);
    bytesByIndex.put(indexId, Math.max(meanBytes, previousBytes - previousBytes / DECAY_DIVISOR));
  }

  /** Forgets the indices that have been deleted. */
  void retainIndices(ClusterMap map) {
    bytesByIndex.keySet().removeIf(indexId -> map.findIndex(indexId) == null);
  }
}
