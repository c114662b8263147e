package com.kavra.search.engine.search.result;

import com.google.common.collect.Lists;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.Aggregation.MetricType;
import com.kavra.search.model.search.SearchRequest;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A finished aggregation, with its buckets in the order and number that the response shows. */
public sealed interface AggregationResult {
  /** Returns the key of the result in the response. */
  String name();

  /** Returns the prefix that {@code typed_keys} adds to the name, such as {@code sterms}. */
  String getTypeName();

  /** Returns the sub-aggregations of each bucket. */
  default List<List<AggregationResult>> listBucketContents() {
    return switch (this) {
      case TermsResult terms -> Lists.transform(terms.buckets(), Bucket::subAggregations);
      case HistogramResult histogram ->
          Lists.transform(histogram.buckets(), Bucket::subAggregations);
      case RangeResult range -> Lists.transform(range.buckets(), RangeBucket::subAggregations);
      case FiltersResult filters ->
          Lists.transform(filters.buckets(), FilterResult::subAggregations);
      case FilterResult filter -> List.of(filter.subAggregations());
      case CompositeResult composite ->
          Lists.transform(composite.buckets(), Bucket::subAggregations);
      case MetricResult _, PercentilesResult _, CardinalityResult _, TopHitsResult _ -> List.of();
    };
  }

  /** Returns the hits of all {@code top_hits} aggregations in and below {@code results}. */
  static Stream<RankedHit> listHits(List<AggregationResult> results) {
    return results.stream()
        .flatMap(
            result ->
                result instanceof TopHitsResult top
                    ? top.hits().stream()
                    : result.listBucketContents().stream().flatMap(AggregationResult::listHits));
  }

  /**
   * A {@code terms} aggregation. Counts are exact, so {@code doc_count_error_upper_bound} is 0.
   *
   * @param otherDocCount {@code sum_other_doc_count}
   */
  record TermsResult(String name, ValueFormat format, long otherDocCount, List<Bucket> buckets)
      implements AggregationResult {
    @Override
    public String getTypeName() {
      return switch (format.kind()) {
        case UNMAPPED, KEYWORD -> "sterms";
        case INTEGRAL, BOOLEAN, DATE -> "lterms";
        case DECIMAL -> "dterms";
      };
    }
  }

  /** A {@code histogram} or {@code date_histogram} aggregation, as {@code typeName} says. */
  record HistogramResult(String name, String typeName, boolean keyed, List<Bucket> buckets)
      implements AggregationResult {
    @Override
    public String getTypeName() {
      return typeName;
    }
  }

  /** A {@code range}, {@code date_range} or {@code geo_distance} aggregation. */
  record RangeResult(String name, String typeName, boolean keyed, List<RangeBucket> buckets)
      implements AggregationResult {
    @Override
    public String getTypeName() {
      return typeName;
    }
  }

  /** A {@code filter} or {@code global} aggregation, or one bucket of {@link FiltersResult}. */
  record FilterResult(
      String name, String typeName, long docCount, List<AggregationResult> subAggregations)
      implements AggregationResult {
    @Override
    public String getTypeName() {
      return typeName;
    }
  }

  /** A {@code filters} aggregation. If it is {@code keyed}, the name of a bucket is its key. */
  record FiltersResult(String name, boolean keyed, List<FilterResult> buckets)
      implements AggregationResult {
    @Override
    public String getTypeName() {
      return "filters";
    }
  }

  /** A {@code top_hits} aggregation, before the documents of its hits are fetched. */
  record TopHitsResult(
      String name, SearchRequest options, long hitCount, float maxScore, List<RankedHit> hits)
      implements AggregationResult {
    @Override
    public String getTypeName() {
      return "top_hits";
    }
  }

  /**
   * A {@code composite} aggregation. Each key is a tuple with a value for each of {@code
   * sourceNames}.
   */
  record CompositeResult(String name, List<String> sourceNames, List<Bucket> buckets)
      implements AggregationResult {
    @Override
    public String getTypeName() {
      return "composite";
    }
  }

  /**
   * A {@code percentiles} aggregation, with a value for each percent. They are NaN if the field has
   * none.
   */
  record PercentilesResult(
      Aggregation.Percentiles definition, ValueFormat format, List<Double> values)
      implements AggregationResult {
    @Override
    public String name() {
      return definition.name();
    }

    @Override
    public String getTypeName() {
      return definition.typeName();
    }
  }

  /** A {@code cardinality} aggregation. */
  record CardinalityResult(String name, long value) implements AggregationResult {
    @Override
    public String getTypeName() {
      return "cardinality";
    }
  }

  /**
   * A metric aggregation.
   *
   * @param format gives {@code value_as_string}, for every metric but the count
   */
  record MetricResult(String name, MetricType type, ValueFormat format, ValueSummary summary)
      implements AggregationResult {
    @Override
    public String getTypeName() {
      return type.name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * A bucket of a {@code terms} or {@code histogram} aggregation.
   *
   * @param keyAsString null unless the field is a date or a boolean
   */
  record Bucket(
      SortValue key,
      @Nullable String keyAsString,
      long docCount,
      List<AggregationResult> subAggregations) {}

  /**
   * A bucket of a {@code range} aggregation. An open end is infinite, and the response omits it.
   *
   * @param fromAsString null unless the field is a date or a boolean and {@code from} is finite
   */
  record RangeBucket(
      String key,
      double from,
      @Nullable String fromAsString,
      double to,
      @Nullable String toAsString,
      long docCount,
      List<AggregationResult> subAggregations) {}
}
