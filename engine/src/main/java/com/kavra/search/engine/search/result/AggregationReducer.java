package com.kavra.search.engine.search.result;

import com.google.common.collect.Comparators;
import com.kavra.search.engine.search.result.AggregationResult.Bucket;
import com.kavra.search.engine.search.result.AggregationResult.FilterResult;
import com.kavra.search.engine.search.result.AggregationResult.HistogramResult;
import com.kavra.search.engine.search.result.AggregationResult.MetricResult;
import com.kavra.search.engine.search.result.AggregationResult.RangeBucket;
import com.kavra.search.engine.search.result.AggregationResult.RangeResult;
import com.kavra.search.engine.search.result.AggregationResult.TermsResult;
import com.kavra.search.engine.search.result.PartialAggregation.Buckets;
import com.kavra.search.engine.search.result.PartialAggregation.PartialBucket;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.BucketOrder;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Turns fully merged partial aggregations into results: orders and cuts buckets, and adds the empty
 * ones. An instance serves one response, whose buckets it counts.
 */
final class AggregationReducer {
  private long bucketCount;

  static List<PartialAggregation> createEmpty(List<Aggregation> aggregations) {
    List<PartialAggregation> partials = new ArrayList<>(aggregations.size());
    for (Aggregation aggregation : aggregations) {
      partials.add(
          aggregation instanceof Aggregation.Metric
              ? new PartialAggregation.Metric(ValueFormat.UNMAPPED, ValueSummary.EMPTY)
              : new Buckets(ValueFormat.UNMAPPED, 0, List.of()));
    }
    return partials;
  }

  List<AggregationResult> reduceAll(
      List<Aggregation> aggregations, List<PartialAggregation> partials) {
    List<AggregationResult> results = new ArrayList<>(aggregations.size());
    for (int i = 0; i < aggregations.size(); i++) {
      results.add(reduce(aggregations.get(i), partials.get(i)));
    }
    return results;
  }

  private AggregationResult reduce(Aggregation aggregation, PartialAggregation partial) {
    return switch (aggregation) {
      case Aggregation.Metric metric ->
          new MetricResult(metric.name(), metric.type(), partial.format(), getSummary(partial));
      case Aggregation.Terms terms -> reduceTerms(terms, (Buckets) partial);
      case Aggregation.Histogram histogram -> reduceHistogram(histogram, (Buckets) partial);
      case Aggregation.Range range -> reduceRange(range, (Buckets) partial);
      case Aggregation.Filter filter -> {
        PartialBucket bucket = listIndexedBuckets(filter, (Buckets) partial, 1).getFirst();
        yield new FilterResult(filter.name(), bucket.docCount(), reduceChildren(filter, bucket));
      }
    };
  }

  /** Returns the buckets of the response, in its order. */
  static List<PartialBucket> selectFirstBuckets(
      Aggregation.Terms terms, List<PartialBucket> buckets) {
    return buckets.stream()
        .filter(bucket -> bucket.docCount() >= terms.minDocCount())
        .collect(Comparators.least(terms.size(), createComparator(terms.order())));
  }

  private TermsResult reduceTerms(Aggregation.Terms terms, Buckets partial) {
    if (partial.missing().bucketCount() > 0) {
      throw BucketLimits.createCollectedLimitException();
    }
    long otherDocCount = partial.sumDocCounts();
    List<PartialBucket> selected = selectFirstBuckets(terms, partial.buckets());
    addBuckets(terms, selected.size());
    List<Bucket> buckets = new ArrayList<>(selected.size());
    for (PartialBucket bucket : selected) {
      otherDocCount -= bucket.docCount();
      buckets.add(createBucket(terms, partial.format(), bucket.key(), bucket));
    }
    return new TermsResult(terms.name(), partial.format(), otherDocCount, buckets);
  }

  private HistogramResult reduceHistogram(Aggregation.Histogram histogram, Buckets partial) {
    List<PartialBucket> selected = new ArrayList<>(partial.buckets());
    if (histogram.minDocCount() == 0) {
      selected = fillHistogramGaps(histogram, selected);
    }
    selected.removeIf(bucket -> bucket.docCount() < histogram.minDocCount());
    selected.sort(createComparator(histogram.order()));
    addBuckets(histogram, selected.size());
    List<Bucket> buckets = new ArrayList<>(selected.size());
    for (PartialBucket bucket : selected) {
      double key = bucket.key().toDouble() * histogram.interval() + histogram.offset();
      buckets.add(createBucket(histogram, partial.format(), new SortValue.OfDouble(key), bucket));
    }
    return new HistogramResult(histogram.name(), histogram.keyed(), buckets);
  }

  private List<PartialBucket> fillHistogramGaps(
      Aggregation.Histogram histogram, List<PartialBucket> buckets) {
    double first =
        Math.floor((histogram.extendedMin() - histogram.offset()) / histogram.interval());
    double last = Math.floor((histogram.extendedMax() - histogram.offset()) / histogram.interval());
    if (!buckets.isEmpty()) {
      first = Math.min(first, buckets.getFirst().key().toDouble());
      last = Math.max(last, buckets.getLast().key().toDouble());
    }
    List<PartialBucket> filled = new ArrayList<>(buckets);
    if (first > last) {
      return filled;
    }
    BucketLimits.checkResponseCount((double) bucketCount + last - first + 1);
    List<PartialAggregation> emptyChildren = createEmpty(histogram.subAggregations());
    int nextIndex = 0;
    // Past 2^53 adjacent doubles are more than 1 apart.
    for (double key = first; key <= last; key = Math.max(key + 1, Math.nextUp(key))) {
      if (nextIndex < buckets.size() && buckets.get(nextIndex).key().toDouble() == key) {
        nextIndex++;
      } else {
        filled.add(new PartialBucket(new SortValue.OfDouble(key), 0, emptyChildren));
      }
    }
    return filled;
  }

  private RangeResult reduceRange(Aggregation.Range range, Buckets partial) {
    List<PartialBucket> partialBuckets = listIndexedBuckets(range, partial, range.ranges().size());
    ValueFormat format = partial.format();
    List<RangeBucket> buckets = new ArrayList<>(partialBuckets.size());
    for (int i = 0; i < partialBuckets.size(); i++) {
      Aggregation.Interval interval = range.ranges().get(i);
      String key = interval.key();
      if (key == null) {
        key = formatBound(format, interval.from()) + "-" + formatBound(format, interval.to());
      }
      buckets.add(
          new RangeBucket(
              key,
              interval.from(),
              format.formatValue(interval.from()),
              interval.to(),
              format.formatValue(interval.to()),
              partialBuckets.get(i).docCount(),
              reduceChildren(range, partialBuckets.get(i))));
    }
    return new RangeResult(range.name(), range.keyed(), buckets);
  }

  private static String formatBound(ValueFormat format, double bound) {
    return Double.isInfinite(bound)
        ? "*"
        : Objects.requireNonNullElse(format.formatValue(bound), Double.toString(bound));
  }

  /** Returns the buckets with keys 0 to {@code count - 1}, the empty ones included. */
  private List<PartialBucket> listIndexedBuckets(
      Aggregation aggregation, Buckets partial, int count) {
    addBuckets(aggregation, count);
    PartialBucket empty =
        new PartialBucket(new SortValue.Missing(), 0, createEmpty(aggregation.subAggregations()));
    List<PartialBucket> buckets = new ArrayList<>(Collections.nCopies(count, empty));
    for (PartialBucket bucket : partial.buckets()) {
      buckets.set((int) bucket.key().toDouble(), bucket);
    }
    return buckets;
  }

  private Bucket createBucket(
      Aggregation aggregation, ValueFormat format, SortValue key, PartialBucket bucket) {
    return new Bucket(
        key,
        format.formatValue(key.toDouble()),
        bucket.docCount(),
        reduceChildren(aggregation, bucket));
  }

  private List<AggregationResult> reduceChildren(Aggregation parent, PartialBucket bucket) {
    return reduceAll(parent.subAggregations(), bucket.subAggregations());
  }

  private void addBuckets(Aggregation aggregation, int count) {
    bucketCount += count;
    BucketLimits.checkResponseCount((double) bucketCount);
    BucketLimits.reserveResultBuckets(aggregation, count);
  }

  private static ValueSummary getSummary(PartialAggregation partial) {
    return ((PartialAggregation.Metric) partial).summary();
  }

  private static Comparator<PartialBucket> createComparator(List<BucketOrder> criteria) {
    return (left, right) -> {
      CurrentTask.pollPreemption();
      int order = 0;
      for (int i = 0; order == 0 && i < criteria.size(); i++) {
        order = compareBuckets(criteria.get(i), left, right);
      }
      return order;
    };
  }

  private static int compareBuckets(
      BucketOrder criterion, PartialBucket left, PartialBucket right) {
    int sign = criterion.descending() ? -1 : 1;
    return switch (criterion) {
      case BucketOrder.Count _ -> Long.compare(sign * left.docCount(), sign * right.docCount());
      case BucketOrder.Key _ -> sign * Integer.signum(left.key().compareTo(right.key()));
      case BucketOrder.Metric(int index, Aggregation.MetricType type, _) -> {
        double leftValue = getSummary(left.subAggregations().get(index)).getValue(type);
        double rightValue = getSummary(right.subAggregations().get(index)).getValue(type);
        // Double.compare puts NaN last, where a bucket without a value belongs in both directions.
        yield Double.compare(sign * leftValue, sign * rightValue);
      }
    };
  }
}
