package com.kavra.search.model.search;

import com.kavra.search.model.geo.DistanceMeasure;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.query.SearchQuery;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One requested aggregation. Wherever {@code missing} is not null, documents without a value count
 * as if they had that one.
 */
public sealed interface Aggregation {
  /** Returns the key of the result in the response. */
  String name();

  /** Returns the name of the field whose values are read, or an empty string if there is none. */
  default String field() {
    return "";
  }

  /** Returns the aggregations that are computed for each bucket. */
  default List<Aggregation> subAggregations() {
    return List.of();
  }

  /** Returns the criteria for the order of the buckets, or none if the order is fixed. */
  default List<BucketOrder> order() {
    return List.of();
  }

  /** Returns whether one of {@code aggregations} or of their descendants is a {@link TopHits}. */
  static boolean hasTopHits(List<Aggregation> aggregations) {
    for (Aggregation aggregation : aggregations) {
      if (aggregation instanceof TopHits || hasTopHits(aggregation.subAggregations())) {
        return true;
      }
    }
    return false;
  }

  /**
   * One bucket for each distinct value.
   *
   * @param order never empty, and always ends with a {@link BucketOrder.Key}
   * @param include if not null, only these values get a bucket
   * @param exclude if not null, these values get no bucket
   * @param readsLowestValue whether a document is only in the bucket of its lowest value
   */
  record Terms(
      String name,
      String field,
      int size,
      long minDocCount,
      List<BucketOrder> order,
      @Nullable Scalar missing,
      @Nullable ValueSet include,
      @Nullable ValueSet exclude,
      boolean readsLowestValue,
      List<Aggregation> subAggregations)
      implements Aggregation {}

  /** The {@code include} or {@code exclude} of {@link Terms}. */
  sealed interface ValueSet {
    record Listed(List<Scalar> values) implements ValueSet {}

    /** The keywords that a regular expression in Lucene's syntax matches as a whole. */
    record Matching(String expression) implements ValueSet {}
  }

  /**
   * One bucket for each interval.
   *
   * @param ranges sorted by the numbers of {@code from}, then by those of {@code to}
   * @param keyed whether the response has an object of buckets instead of an array
   */
  record Range(
      String name,
      String field,
      List<Interval> ranges,
      boolean keyed,
      @Nullable Scalar missing,
      RangeScale scale,
      List<Aggregation> subAggregations)
      implements Aggregation {}

  /** What the bounds of a {@link Range} measure. */
  sealed interface RangeScale {
    record Numbers() implements RangeScale {}

    /** The distances of the field's points from the only origin. */
    record Distances(DistanceMeasure measure) implements RangeScale {}

    /** Dates, which may use date math. {@code format} replaces that of the mapping. */
    record Dates(@Nullable String format, ZoneId zone) implements RangeScale {}

    /** Returns the type as a request names it. */
    default String getTypeName() {
      return switch (this) {
        case Numbers _ -> "range";
        case Distances _ -> "geo_distance";
        case Dates _ -> "date_range";
      };
    }
  }

  /**
   * Values from {@code from}, inclusive, to {@code to}, exclusive; an open end is infinite.
   *
   * @param requestIndex the position in the request's {@code ranges}
   */
  record Interval(@Nullable String key, Bound from, Bound to, int requestIndex) {}

  /** An end of an {@link Interval}. If it was a string, a date field reads it by its format. */
  record Bound(double number, @Nullable String quotedText) {}

  /**
   * One bucket for each {@code floor((value - offset) / interval) * interval + offset}.
   *
   * @param minDocCount 0 by default, which fills the gaps with empty buckets
   * @param extendedMin with {@code minDocCount} 0, buckets start here at the latest; positive
   *     infinity if not set
   * @param extendedMax likewise; negative infinity if not set
   * @param order never empty, and always ends with a {@link BucketOrder.Key}
   */
  record Histogram(
      String name,
      String field,
      double interval,
      double offset,
      long minDocCount,
      double extendedMin,
      double extendedMax,
      List<BucketOrder> order,
      boolean keyed,
      @Nullable Scalar missing,
      List<Aggregation> subAggregations)
      implements Aggregation {}

  /** An aggregation that has exactly one bucket. */
  sealed interface SingleBucket extends Aggregation {
    /** Returns the type as a request names it. */
    default String getTypeName() {
      return switch (this) {
        case Filter _ -> "filter";
        case Global _ -> "global";
        case Nested _ -> "nested";
        case ReverseNested _ -> "reverse_nested";
      };
    }
  }

  /** One bucket with the documents that match {@code filter}. */
  record Filter(String name, SearchQuery filter, List<Aggregation> subAggregations)
      implements SingleBucket {}

  /** One bucket with the elements at {@code path} of the parent bucket's documents. */
  record Nested(String name, String path, List<Aggregation> subAggregations)
      implements SingleBucket {}

  /**
   * One bucket with the distinct documents, or elements at {@code path}, that hold the parent
   * bucket's elements.
   */
  record ReverseNested(String name, String path, List<Aggregation> subAggregations)
      implements SingleBucket {}

  /**
   * One bucket for each calendar unit or fixed duration.
   *
   * @param format the date format of the keys and bounds, in place of the mapping's
   * @param extendedBounds with {@code minDocCount} 0, the buckets cover at least these dates
   * @param hardBounds only these dates get a bucket; the upper one is exclusive
   * @param order never empty, and always ends with a {@link BucketOrder.Key}
   */
  record DateHistogram(
      String name,
      String field,
      DateRounding rounding,
      @Nullable String format,
      long minDocCount,
      DateBounds extendedBounds,
      DateBounds hardBounds,
      List<BucketOrder> order,
      boolean keyed,
      @Nullable Scalar missing,
      List<Aggregation> subAggregations)
      implements Aggregation {}

  /** Two dates, which may use date math. A null one is not set. */
  record DateBounds(@Nullable Scalar min, @Nullable Scalar max) {}

  /**
   * One bucket for each filter.
   *
   * @param keys one for each bucket, or none if the response has an array of buckets
   * @param hasOtherBucket whether a last bucket has the documents that match no filter
   */
  record Filters(
      String name,
      List<SearchQuery> filters,
      List<String> keys,
      boolean hasOtherBucket,
      List<Aggregation> subAggregations)
      implements Aggregation {
    public int getBucketCount() {
      return filters.size() + (hasOtherBucket ? 1 : 0);
    }
  }

  /** One bucket with every document, whatever the query. It has no parent. */
  record Global(String name, List<Aggregation> subAggregations) implements SingleBucket {}

  /**
   * The first hits of the parent bucket.
   *
   * @param options their number, order and content
   * @param number identifies this among the request's {@code top_hits} aggregations, from 1
   */
  record TopHits(String name, SearchRequest options, int number) implements Aggregation {}

  /**
   * The values below which {@code percents} of all values lie. {@code typeName} is its prefix with
   * {@code typed_keys}.
   */
  record Percentiles(
      String name,
      String field,
      List<Double> percents,
      boolean keyed,
      @Nullable Scalar missing,
      String typeName)
      implements Aggregation {
    /** Returns whether ranks are those of HdrHistogram, and not those of t-digest. */
    public boolean usesNearestRank() {
      return typeName.equals("hdr_percentiles");
    }
  }

  /**
   * One page of the combinations of keys that occur.
   *
   * @param after empty, or for each source the last key of the previous page, which is null for a
   *     missing value
   */
  record Composite(
      String name,
      List<CompositeSource> sources,
      int size,
      List<@Nullable Scalar> after,
      List<Aggregation> subAggregations)
      implements Aggregation {}

  /** The number of distinct values, which is exact up to {@code exactLimit}. */
  record Cardinality(String name, String field, int exactLimit, @Nullable Scalar missing)
      implements Aggregation {}

  /**
   * One or several numbers over all values of {@code field}.
   *
   * @param sigma for {@link MetricType#EXTENDED_STATS}, the standard deviations from the mean to
   *     each bound
   */
  record Metric(String name, MetricType type, String field, @Nullable Scalar missing, double sigma)
      implements Aggregation {}

  /** What a {@link Metric} computes. */
  enum MetricType {
    MIN,
    MAX,
    SUM,
    AVG,
    STATS,
    EXTENDED_STATS,
    VALUE_COUNT
  }
}
