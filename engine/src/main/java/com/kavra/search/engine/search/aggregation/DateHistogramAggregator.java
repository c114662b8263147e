package com.kavra.search.engine.search.aggregation;

import com.google.common.math.LongMath;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.mapping.EncodedRange;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.DateRounding;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Keys a date by the start of its interval. */
final class DateHistogramAggregator extends KeyedAggregator {

  private static final int MAX_SPAN_COUNT = 16_384;
  private static final int SPAN_BYTES = 24;
  private static final int SEVERAL_KEYS = EXCLUDED - 1;
  private static final int UNKNOWN = EXCLUDED - 2;

  private final Aggregation.DateHistogram definition;
  private final long[] extendedKeys;
  private final EncodedRange keyRange;
  private final LongKeys keys = new LongKeys();

  /**
   * Rounding in a calendar is slow, so its result is kept for spans of about 1/16 of an interval.
   */
  private final Long2IntOpenHashMap keyIdsBySpan = new Long2IntOpenHashMap();

  private final int spanShift;

  private DateHistogramAggregator(
      AggregationPlan plan,
      Aggregation.DateHistogram definition,
      long[] extendedKeys,
      EncodedRange keyRange,
      BucketBudget budget) {
    super(plan, budget);
    this.definition = definition;
    this.extendedKeys = extendedKeys;
    this.keyRange = keyRange;
    this.spanShift =
        LongMath.log2(1 + definition.rounding().estimateIntervalMillis() / 16, RoundingMode.FLOOR);
  }

  static AggregationPlan.Factory compileFactory(
      Aggregation.DateHistogram definition, FieldValues values, long nowMillis) {
    // A bound names an interval as it is before the offset shifts it.
    DateRounding rounding = definition.rounding();
    ToLongFunction<Scalar> keyParser =
        bound ->
            rounding
                .withoutOffset()
                .roundDown(
                    values.format().parseDate(bound, definition, rounding.zone(), nowMillis));
    long[] extendedKeys =
        Stream.of(definition.extendedBounds().min(), definition.extendedBounds().max())
            .filter(Objects::nonNull)
            .mapToLong(keyParser)
            .map(key -> key + rounding.offsetMillis())
            .toArray();
    Aggregation.DateBounds hard = definition.hardBounds();
    EncodedRange keyRange =
        new EncodedRange(
            hard.min() == null ? Long.MIN_VALUE : keyParser.applyAsLong(hard.min()),
            hard.max() == null ? Long.MAX_VALUE : keyParser.applyAsLong(hard.max()) - 1);
    return (plan, budget, _) ->
        new DateHistogramAggregator(plan, definition, extendedKeys, keyRange, budget);
  }

  @Override
  int getKeyId(long value) {
    long millis = DateRounding.clampMillis((long) plan.values().field().decodeValue(value));
    long span = millis >> spanShift;
    int keyId = keyIdsBySpan.getOrDefault(span, UNKNOWN);
    if (keyId >= EXCLUDED) {
      return keyId;
    }
    DateRounding rounding = definition.rounding();
    long key = rounding.roundDown(millis);
    int roundedId = keyRange.contains(key) ? keys.getOrAssignId(key) : EXCLUDED;
    if (keyId == UNKNOWN && keyIdsBySpan.size() < MAX_SPAN_COUNT) {
      CurrentTask.reserveMemory(SPAN_BYTES);
      boolean hasOneKey =
          rounding.isWithinOneInterval(span << spanShift, ((span + 1) << spanShift) - 1, key);
      keyIdsBySpan.put(span, hasOneKey ? roundedId : SEVERAL_KEYS);
    }
    return roundedId;
  }

  @Override
  SortValue getKey(int keyId) {
    return new SortValue.OfLong(keys.getKey(keyId));
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    for (long key : extendedKeys) {
      getOrCreateBucket(parent, keys.getOrAssignId(key));
    }
    return buildHistogram(parent, definition.minDocCount(), isOnlyResult);
  }
}
