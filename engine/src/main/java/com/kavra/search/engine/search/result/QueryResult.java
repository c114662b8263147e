package com.kavra.search.engine.search.result;

import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.SearchRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The result of a search over some partitions. Results over disjoint partitions are combined by
 * {@link ResultMerger}.
 *
 * @param hitCount the number of hits, or a lower bound that exceeds the limit of the count
 * @param maxScore the highest score; NaN if there are no hits or the search does not track it
 * @param hits the first {@code from + size} hits, in order
 * @param aggregations one for each aggregation of the request
 */
public record QueryResult(
    long hitCount,
    boolean isHitCountExact,
    float maxScore,
    List<RankedHit> hits,
    List<PartialAggregation> aggregations) {

  public static final Codec<QueryResult> CODEC =
      Codec.of(
          (writer, result) ->
              writer
                  .writeVarLong(result.hitCount)
                  .writeBoolean(result.isHitCountExact)
                  .writeFloat(result.maxScore)
                  .writeList(result.hits, RankedHit.CODEC::write)
                  .writeList(result.aggregations, PartialAggregation.CODEC::write),
          reader ->
              new QueryResult(
                  reader.readVarLong(),
                  reader.readBoolean(),
                  reader.readFloat(),
                  reader.readList(RankedHit.CODEC::read),
                  reader.readList(PartialAggregation.CODEC::read)));

  /** Returns about how much memory the result holds. */
  public long estimateMemoryBytes() {
    long byteCount = PartialAggregation.estimateMemoryBytes(aggregations);
    for (RankedHit hit : hits) {
      byteCount += hit.estimateMemoryBytes();
    }
    return byteCount;
  }

  /** Returns this result with {@code mapping} applied to the source ordinal of every hit. */
  public QueryResult mapSourceOrdinals(IntUnaryOperator mapping) {
    List<RankedHit> mappedHits = new ArrayList<>(hits.size());
    for (RankedHit hit : hits) {
      mappedHits.add(hit.withSourceOrdinal(mapping.applyAsInt(hit.sourceOrdinal())));
    }
    return withHits(mappedHits);
  }

  /** Returns this result with other hits. */
  public QueryResult withHits(List<RankedHit> newHits) {
    return new QueryResult(hitCount, isHitCountExact, maxScore, newHits, aggregations);
  }

  /** Returns this result with the hit count of {@code other}. */
  public QueryResult withHitCountOf(QueryResult other) {
    return new QueryResult(other.hitCount, other.isHitCountExact, maxScore, hits, aggregations);
  }

  /** Returns this result with other aggregations. */
  public QueryResult withAggregations(List<PartialAggregation> newAggregations) {
    return new QueryResult(hitCount, isHitCountExact, maxScore, hits, newAggregations);
  }

  /** Like {@link #mapSourceOrdinals}, for the hits in the aggregations of {@code request}. */
  public QueryResult mapAggregatedOrdinals(SearchRequest request, IntUnaryOperator mapping) {
    return Aggregation.hasTopHits(request.aggregations())
        ? withAggregations(BucketHits.mapSourceOrdinals(aggregations, mapping))
        : this;
  }
}
