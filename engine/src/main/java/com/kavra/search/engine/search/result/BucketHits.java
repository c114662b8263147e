package com.kavra.search.engine.search.result;

import com.kavra.search.engine.search.result.PartialAggregation.Buckets;
import com.kavra.search.engine.search.result.PartialAggregation.PartialBucket;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SortKey;
import com.kavra.search.scheduler.CurrentTask;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The state of a {@code top_hits} aggregation in one bucket. Only the hits of the buckets in the
 * response are fetched.
 *
 * @param order has the directions of the sort keys
 * @param maxScore NaN if there are no hits or it is not tracked
 * @param hits the first {@code limit}, in order
 */
public record BucketHits(
    List<SortKey> order, int limit, long hitCount, float maxScore, List<RankedHit> hits)
    implements PartialAggregation {
  static final Codec<BucketHits> CODEC =
      Codec.of(
          (writer, state) ->
              writer
                  .writeList(state.order, BucketHits::writeDirections)
                  .writeVarInt(state.limit)
                  .writeVarLong(state.hitCount)
                  .writeFloat(state.maxScore)
                  .writeList(state.hits, RankedHit.CODEC::write),
          reader ->
              new BucketHits(
                  reader.readList(BucketHits::readDirections),
                  reader.readVarInt(),
                  reader.readVarLong(),
                  reader.readFloat(),
                  reader.readList(RankedHit.CODEC::read)));

  static BucketHits createEmpty(SearchRequest options) {
    return new BucketHits(options.sort(), options.from() + options.size(), 0, Float.NaN, List.of());
  }

  /**
   * Returns {@code aggregations} with {@code mapping} applied to the source ordinal of every hit.
   */
  static List<PartialAggregation> mapSourceOrdinals(
      List<PartialAggregation> aggregations, IntUnaryOperator mapping) {
    return aggregations.stream()
        .map(aggregation -> mapSourceOrdinals(aggregation, mapping))
        .toList();
  }

  private static PartialAggregation mapSourceOrdinals(
      PartialAggregation aggregation, IntUnaryOperator mapping) {
    CurrentTask.pollPreemption();
    return switch (aggregation) {
      case BucketHits state ->
          new BucketHits(
              state.order,
              state.limit,
              state.hitCount,
              state.maxScore,
              state.hits.stream()
                  .map(hit -> hit.withSourceOrdinal(mapping.applyAsInt(hit.sourceOrdinal())))
                  .toList());
      case Buckets parent ->
          new Buckets(
              parent.format(),
              parent.omittedDocCount(),
              parent.buckets().stream()
                  .map(
                      bucket ->
                          new PartialBucket(
                              bucket.key(),
                              bucket.docCount(),
                              bucket.maxMissingDocCount(),
                              mapSourceOrdinals(bucket.subAggregations(), mapping)))
                  .toList(),
              parent.missing());
      default -> aggregation;
    };
  }

  BucketHits mergeHits(BucketHits other) {
    return new BucketHits(
        order,
        limit,
        hitCount + other.hitCount,
        Float.isNaN(maxScore) || other.maxScore > maxScore ? other.maxScore : maxScore,
        ResultMerger.mergeHits(order, limit, /* isCollapsed= */ false, hits, other.hits));
  }

  private static void writeDirections(BinaryWriter writer, SortKey key) {
    writer
        .writeBoolean(key.descending())
        .writeBoolean(key instanceof SortKey.Field field && field.missingFirst());
  }

  private static SortKey readDirections(BinaryReader reader) {
    return new SortKey.Field(
        "", reader.readBoolean(), SortKey.Mode.MIN, reader.readBoolean(), null, null, null);
  }
}
