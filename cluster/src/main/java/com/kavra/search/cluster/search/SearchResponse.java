package com.kavra.search.cluster.search;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.TotalHits;
import com.kavra.search.engine.search.suggest.SuggestionEntry;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.Suggestion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The complete answer to a search.
 *
 * @param indices those that were searched
 * @param statistics those of each of {@code indices}
 * @param aliasFilters the queries that restricted some of {@code indices}
 * @param shardCount the shards of the searched indices
 * @param totalHits null if the request does not track it
 * @param maxScore NaN if there are no hits or the search does not track it
 * @param aggregatedHits the fetched hits of the {@code top_hits} aggregations
 * @param trace empty unless the request asks for a profile
 */
public record SearchResponse(
    List<IndexMetadata> indices,
    List<UsedStatistics> statistics,
    Map<IndexId, String> aliasFilters,
    int shardCount,
    @Nullable TotalHits totalHits,
    float maxScore,
    List<Hit> hits,
    List<AggregationResult> aggregations,
    Map<RankedHit, Hit> aggregatedHits,
    SearchTrace trace,
    Map<Suggestion, List<SuggestionEntry>> suggestions) {
  /** Creates a response without statistics and suggestions. */
  public SearchResponse(
      List<IndexMetadata> indices,
      int shardCount,
      @Nullable TotalHits totalHits,
      float maxScore,
      List<Hit> hits,
      List<AggregationResult> aggregations,
      Map<RankedHit, Hit> aggregatedHits,
      SearchTrace trace) {
    this(
        indices,
        List.of(),
        Map.of(),
        shardCount,
        totalHits,
        maxScore,
        hits,
        aggregations,
        aggregatedHits,
        trace,
        Map.of());
  }

  /** One hit: its index's name, its score and sort values, and the document of the same version. */
  public record Hit(
      String index,
      long primaryTerm,
      RankedHit rank,
      FetchedDocument document,
      Map<String, InnerHits> innerHits) {
    public Hit(String index, long primaryTerm, RankedHit rank, FetchedDocument document) {
      this(index, primaryTerm, rank, document, Map.of());
    }
  }

  /** The hits of one bucket or collapsed group, as {@code options} select them. */
  public record InnerHits(SearchRequest options, long hitCount, float maxScore, List<Hit> hits) {
    /** Returns the hits of {@code result}, whose documents are in {@code fetchedHits}. */
    public static InnerHits fromTopHits(
        AggregationResult.TopHitsResult result, Map<RankedHit, Hit> fetchedHits) {
      return new InnerHits(
          result.options(),
          result.hitCount(),
          result.maxScore(),
          Lists.transform(result.hits(), hit -> requireNonNull(fetchedHits.get(hit))));
    }
  }

  /** Returns the fetched hits of one of this response's aggregations. */
  public InnerHits getTopHits(AggregationResult.TopHitsResult result) {
    return InnerHits.fromTopHits(result, aggregatedHits);
  }

  /** Returns this response with another page. */
  public SearchResponse withHits(@Nullable TotalHits newTotal, List<Hit> newHits) {
    return new SearchResponse(
        indices,
        statistics,
        aliasFilters,
        shardCount,
        newTotal,
        maxScore,
        newHits,
        aggregations,
        aggregatedHits,
        trace,
        suggestions);
  }

  public SearchResponse withSuggestions(Map<Suggestion, List<SuggestionEntry>> results) {
    return new SearchResponse(
        indices,
        statistics,
        aliasFilters,
        shardCount,
        totalHits,
        maxScore,
        hits,
        aggregations,
        aggregatedHits,
        trace,
        results);
  }

  /** Returns every hit that the response shows, as often as it shows it. */
  public List<Hit> listAllHits() {
    List<Hit> allHits = new ArrayList<>(hits);
    hits.forEach(hit -> hit.innerHits().values().forEach(inner -> allHits.addAll(inner.hits())));
    AggregationResult.listHits(aggregations).map(aggregatedHits::get).forEach(allHits::add);
    return allHits;
  }
}
