package com.kavra.search.cluster.search;

import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.TotalHits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The complete answer to a search.
 *
 * @param shardCount the shards of the searched indices
 * @param totalHits null if the request does not track it
 * @param maxScore NaN if there are no hits or the search does not track it
 */
public record SearchResponse(
    int shardCount,
    @Nullable TotalHits totalHits,
    float maxScore,
    List<Hit> hits,
    List<AggregationResult> aggregations,
    SearchTrace trace) {

  /** One hit: its index's name, its score and sort values, and the document of the same version. */
  public record Hit(String index, RankedHit rank, FetchedDocument document) {}
}
