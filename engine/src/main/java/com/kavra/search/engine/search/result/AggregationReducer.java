package com.kavra.search.engine.search.result;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.kavra.search.engine.search.result.AggregationResult.Bucket;
import com.kavra.search.engine.search.result.AggregationResult.FilterResult;
import com.kavra.search.engine.search.result.AggregationResult.HistogramResult;
import com.kavra.search.engine.search.result.AggregationResult.MetricResult;
import com.kavra.search.engine.search.result.AggregationResult.RangeBucket;
import com.kavra.search.engine.search.result.AggregationResult.RangeResult;
import com.kavra.search.engine.search.result.AggregationResult.TermsResult;
import com.kavra.search.engine.search.result.PartialAggregation.Buckets;
import com.kavra.search.engine.search.result.PartialAggregation.PartialBucket;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.DateFormat;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.BucketOrder;
import com.kavra.search.model.search.CompositeSource;
import com.kavra.search.model.search.DateRounding;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.CurrentTask;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns fully merged partial aggregations into results: orders and cuts buckets, and adds the empty
 * ones. An instance serves one response, whose buckets it counts.
 */
final class AggregationReducer {
  /** A boxed double and its reference. */
  private static final long PERCENTILE_BYTES = 24;

  /** A string and its array, without the characters. */
  private static final long TEXT_BYTES = 40;

  private final long nowMillis;
  private final FeatureVersion version;
  private long bucketCount;

  AggregationReducer(long nowMillis, FeatureVersion version) {
    this.version = version;
    this.nowMillis = nowMillis;
  }

  static List<PartialAggregation> createEmpty(List<Aggregation> aggregations) {
    List<PartialAggregation> partials = new ArrayList<>(aggregations.size());
    for (Aggregation aggregation : aggregations) {
      partials.add(
          switch (aggregation) {
            case Aggregation.Metric _ ->
                new PartialAggregation.Metric(ValueFormat.UNMAPPED, ValueSummary.EMPTY);
            case Aggregation.Cardinality cardinality ->
                new PartialAggregation.Distinct(new DistinctCounter(cardinality.exactLimit()));
            case Aggregation.Percentiles _ -> new ValueDistribution(ValueFormat.UNMAPPED);
            case Aggregation.TopHits topHits -> BucketHits.createEmpty(topHits.options());
            default -> new Buckets(ValueFormat.UNMAPPED, 0, List.of());
          });
    }
    return partials;
  }

  List<AggregationResult> reduceAll(
      List<Aggregation> aggregations, List<PartialAggregation> partials) {
    List<AggregationResult> results = new ArrayList<>(aggregations.size());
    for (int i = 0; i < aggregations.size(); i++) {
      CurrentTask.pollPreemption();
      results.add(reduce(aggregations.get(i), partials.get(i)));
    }
    return results;
  }

  private AggregationResult reduce(Aggregation aggregation, PartialAggregation partial) {
    return switch (aggregation) {
      case Aggregation.Metric metric ->
          new MetricResult(metric.name(), metric.type(), partial.format(), getSummary(partial));
      case Aggregation.Percentiles percentiles -> {
        CurrentTask.reserveMemory(PERCENTILE_BYTES * percentiles.percents().size());
        yield new AggregationResult.PercentilesResult(
            percentiles,
            partial.format(),
            ((ValueDistribution) partial)
                .computePercentiles(percentiles.percents(), percentiles.usesNearestRank()));
      }
      case Aggregation.Composite composite -> reduceComposite(composite, (Buckets) partial);
      case Aggregation.Terms terms -> reduceTerms(terms, (Buckets) partial);
      case Aggregation.Histogram histogram -> reduceHistogram(histogram, (Buckets) partial);
      case Aggregation.Range range -> reduceRange(range, (Buckets) partial);
      case Aggregation.DateHistogram histogram -> reduceDateHistogram(histogram, (Buckets) partial);
      case Aggregation.Cardinality _ ->
          new AggregationResult.CardinalityResult(
              aggregation.name(), ((PartialAggregation.Distinct) partial).counter().getCount());
      case Aggregation.SingleBucket _ ->
          reduceFilters(aggregation, (Buckets) partial, List.of(aggregation.name())).getFirst();
      case Aggregation.TopHits(String name, SearchRequest options, _) -> {
        BucketHits state = (BucketHits) partial;
        yield new AggregationResult.TopHitsResult(
            name,
            options,
            state.hitCount(),
            state.maxScore(),
            state.hits().stream().skip(options.from()).toList());
      }
      case Aggregation.Filters filters -> {
        boolean isKeyed = !filters.keys().isEmpty();
        List<String> names =
            isKeyed ? filters.keys() : Collections.nCopies(filters.getBucketCount(), "");
        yield new AggregationResult.FiltersResult(
            filters.name(), isKeyed, reduceFilters(filters, (Buckets) partial, names));
      }
    };
  }

  /** Returns the buckets of the response, in its order. */
  static List<PartialBucket> selectFirstBuckets(
      Aggregation.Terms terms, List<PartialBucket> buckets) {
    return buckets.stream()
        .filter(bucket -> bucket.docCount() >= terms.minDocCount())
        .collect(
            Comparators.least(
                Math.min(terms.size(), buckets.size()), createComparator(terms.order())));
  }

  private List<FilterResult> reduceFilters(
      Aggregation aggregation, Buckets partial, List<String> names) {
    String typeName =
        aggregation instanceof Aggregation.SingleBucket single ? single.getTypeName() : "filter";
    List<FilterResult> results = new ArrayList<>(names.size());
    for (PartialBucket bucket : listIndexedBuckets(aggregation, partial, names.size())) {
      results.add(
          new FilterResult(
              names.get(results.size()),
              typeName,
              bucket.docCount(),
              reduceChildren(aggregation, bucket)));
    }
    return results;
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

  private AggregationResult reduceComposite(Aggregation.Composite composite, Buckets partial) {
    List<CompositeSource> sources = composite.sources();
    for (int i = 0; i < sources.size(); i++) {
      checkKeyTypes(composite, i, partial);
    }
    List<PartialBucket> page =
        partial.buckets().stream()
            .collect(
                Comparators.least(
                    composite.size(),
                    Comparator.comparing(PartialBucket::key, new CompositeOrder(sources))));
    addBuckets(composite, page.size());
    List<Bucket> buckets = new ArrayList<>(page.size());
    for (PartialBucket bucket : page) {
      CurrentTask.reserveMemory(BucketLimits.RESULT_BYTES + (long) Long.BYTES * sources.size());
      List<SortValue> key =
          Streams.zip(
                  sources.stream(),
                  ((SortValue.OfTuple) bucket.key()).values().stream(),
                  this::formatKey)
              .toList();
      buckets.add(
          new Bucket(
              new SortValue.OfTuple(key),
              null,
              bucket.docCount(),
              reduceChildren(composite, bucket)));
    }
    return new AggregationResult.CompositeResult(
        composite.name(), sources.stream().map(CompositeSource::name).toList(), buckets);
  }

  /**
   * Throws a 400 if the indices would parse the {@code after} key of a source as different types.
   */
  private static void checkKeyTypes(
      Aggregation.Composite composite, int sourceIndex, Buckets partial) {
    Set<String> typeNames = new TreeSet<>();
    for (PartialBucket bucket : partial.buckets()) {
      switch (((SortValue.OfTuple) bucket.key()).values().get(sourceIndex)) {
        case SortValue.Missing _ -> {}
        case SortValue.OfString _ -> typeNames.add("string");
        case SortValue.OfBoolean _ -> typeNames.add("boolean");
        default -> typeNames.add("number");
      }
    }
    if (typeNames.size() > 1) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "field [%s] of aggregation [%s] has the incompatible types %s in the searched indices",
          composite.sources().get(sourceIndex).field(), composite.name(), typeNames);
    }
  }

  private SortValue formatKey(CompositeSource source, SortValue key) {
    return source.grouping() instanceof CompositeSource.Grouping.DateHistogram dates
            && dates.format() != null
            && key instanceof SortValue.OfLong(long millis)
        ? new SortValue.OfString(
            reserveText(
                DateFormat.forPattern(DateFormat.selectRules(dates.format(), version))
                    .formatMillis(millis, dates.rounding().zone())))
        : key;
  }

  private HistogramResult reduceHistogram(Aggregation.Histogram histogram, Buckets partial) {
    List<PartialBucket> selected =
        selectHistogramBuckets(
            histogram,
            partial,
            histogram.minDocCount(),
            histogram.order(),
            filled -> listKeys(histogram, filled));
    List<Bucket> buckets = new ArrayList<>(selected.size());
    for (PartialBucket bucket : selected) {
      double key = bucket.key().toDouble() * histogram.interval() + histogram.offset();
      buckets.add(createBucket(histogram, partial.format(), new SortValue.OfDouble(key), bucket));
    }
    return new HistogramResult(histogram.name(), "histogram", histogram.keyed(), buckets);
  }

  private static Stream<SortValue> listKeys(
      Aggregation.Histogram histogram, List<PartialBucket> buckets) {
    double first =
        Math.floor((histogram.extendedMin() - histogram.offset()) / histogram.interval());
    double last = Math.floor((histogram.extendedMax() - histogram.offset()) / histogram.interval());
    if (!buckets.isEmpty()) {
      first = Math.min(first, buckets.getFirst().key().toDouble());
      last = Math.max(last, buckets.getLast().key().toDouble());
    }
    double lastKey = last;
    // Past 2^53 adjacent doubles are more than 1 apart.
    return DoubleStream.iterate(
            first + 0.0, key -> key <= lastKey, key -> Math.max(key + 1, Math.nextUp(key)))
        .mapToObj(SortValue.OfDouble::new);
  }

  private HistogramResult reduceDateHistogram(
      Aggregation.DateHistogram histogram, Buckets partial) {
    List<Bucket> buckets = new ArrayList<>();
    for (PartialBucket bucket :
        selectHistogramBuckets(
            histogram,
            removeUnusedBound(histogram.extendedBounds(), partial),
            histogram.minDocCount(),
            histogram.order(),
            filled -> listKeys(histogram.rounding(), filled))) {
      String key =
          DateFormat.forPattern(partial.format().datePattern())
              .formatMillis(getMillis(bucket), histogram.rounding().zone());
      buckets.add(
          new Bucket(
              bucket.key(),
              reserveText(key),
              bucket.docCount(),
              reduceChildren(histogram, bucket)));
    }
    return new HistogramResult(histogram.name(), "date_histogram", histogram.keyed(), buckets);
  }

  /** Removes the empty bucket of a lone {@code min} after the data, or {@code max} before it. */
  private static Buckets removeUnusedBound(Aggregation.DateBounds bounds, Buckets partial) {
    if ((bounds.min() == null) == (bounds.max() == null)) {
      return partial;
    }
    List<PartialBucket> buckets = new ArrayList<>(partial.buckets());
    int keyCount =
        (int) buckets.stream().filter(bucket -> bucket.key() instanceof SortValue.OfLong).count();
    int outerIndex = bounds.min() == null ? 0 : keyCount - 1;
    if (keyCount > 0 && buckets.get(outerIndex).docCount() == 0) {
      buckets.remove(outerIndex);
    }
    return new Buckets(partial.format(), partial.omittedDocCount(), buckets);
  }

  /** The shards have added a bucket for each of the extended bounds. */
  private static Stream<SortValue> listKeys(DateRounding rounding, List<PartialBucket> buckets) {
    return buckets.isEmpty()
        ? Stream.empty()
        : LongStream.iterate(
                getMillis(buckets.getFirst()),
                key -> key <= getMillis(buckets.getLast()),
                rounding::getNextStart)
            .mapToObj(SortValue.OfLong::new);
  }

  private static long getMillis(PartialBucket bucket) {
    return ((SortValue.OfLong) bucket.key()).value();
  }

  /**
   * Returns the buckets that the response shows, in order.
   *
   * @param keyLister lists every key from the first to the last, given the buckets that exist
   */
  private List<PartialBucket> selectHistogramBuckets(
      Aggregation histogram,
      Buckets partial,
      long minDocCount,
      List<BucketOrder> order,
      Function<List<PartialBucket>, Stream<SortValue>> keyLister) {
    List<PartialBucket> selected = new ArrayList<>(partial.buckets());
    boolean hasTemplate =
        !selected.isEmpty() && selected.getLast().key() instanceof SortValue.Missing;
    List<PartialAggregation> emptyChildren =
        hasTemplate
            ? selected.removeLast().subAggregations()
            : createEmpty(histogram.subAggregations());
    if (minDocCount == 0) {
      List<PartialBucket> existing = List.copyOf(selected);
      int nextIndex = 0;
      for (SortValue key :
          keyLister.apply(existing).limit(BucketLimits.MAX_RESPONSE_BUCKETS + 1L).toList()) {
        if (nextIndex < existing.size() && existing.get(nextIndex).key().equals(key)) {
          nextIndex++;
        } else {
          selected.add(new PartialBucket(key, 0, emptyChildren));
        }
      }
    }
    selected.removeIf(bucket -> bucket.docCount() < minDocCount);
    addBuckets(histogram, selected.size());
    selected.sort(createComparator(order));
    return selected;
  }

  private RangeResult reduceRange(Aggregation.Range range, Buckets partial) {
    List<PartialBucket> partialBuckets = listIndexedBuckets(range, partial, range.ranges().size());
    ValueFormat format = partial.format();
    ZoneId zone = ZoneOffset.UTC;
    if (range.scale() instanceof Aggregation.RangeScale.Dates dates) {
      zone = dates.zone();
      // No shard has answered if the format is another.
      format =
          format.kind() == ValueFormat.Kind.DATE
              ? format
              : new ValueFormat(
                  ValueFormat.Kind.DATE,
                  DateFormat.selectRules(
                      Objects.requireNonNullElse(dates.format(), DateFormat.DEFAULT_PATTERN),
                      version));
    }
    List<RangeBucket> buckets = new ArrayList<>(partialBuckets.size());
    boolean keepsRequestOrder = range.scale() instanceof Aggregation.RangeScale.Distances;
    List<Integer> positions =
        IntStream.range(0, partialBuckets.size())
            .boxed()
            .sorted(
                Comparator.comparingInt(
                    i -> keepsRequestOrder ? range.ranges().get(i).requestIndex() : i))
            .toList();
    for (int i : positions) {
      Aggregation.Interval interval = range.ranges().get(i);
      double from = format.parseBound(range, interval.from(), nowMillis);
      double to = format.parseBound(range, interval.to(), nowMillis);
      String key = interval.key();
      if (key == null) {
        key = reserveText(formatBound(format, from, zone) + "-" + formatBound(format, to, zone));
      }
      buckets.add(
          new RangeBucket(
              key,
              from,
              reserveOptionalText(format.formatValue(from, zone)),
              to,
              reserveOptionalText(format.formatValue(to, zone)),
              partialBuckets.get(i).docCount(),
              reduceChildren(range, partialBuckets.get(i))));
    }
    if (!keepsRequestOrder) {
      buckets.sort(
          Comparator.comparingDouble(RangeBucket::from).thenComparingDouble(RangeBucket::to));
    }
    return new RangeResult(range.name(), range.scale().getTypeName(), range.keyed(), buckets);
  }

  private static String formatBound(ValueFormat format, double bound, ZoneId zone) {
    return Double.isInfinite(bound)
        ? "*"
        : Objects.requireNonNullElse(format.formatValue(bound, zone), Double.toString(bound));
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
        reserveOptionalText(format.formatValue(key.toDouble())),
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

  /** Reserves and returns formatted {@code text}, whose length depends on the request. */
  private static String reserveText(String text) {
    CurrentTask.pollPreemption();
    CurrentTask.reserveMemory(TEXT_BYTES + (long) Character.BYTES * text.length());
    return text;
  }

  private static @Nullable String reserveOptionalText(@Nullable String text) {
    return text == null ? null : reserveText(text);
  }

  private static ValueSummary getSummary(PartialAggregation partial) {
    return ((PartialAggregation.Metric) partial).summary();
  }

  private static Comparator<PartialBucket> createComparator(List<BucketOrder> criteria) {
    List<Comparator<PartialBucket>> comparators =
        criteria.stream().map(AggregationReducer::createCriterionComparator).toList();
    return (left, right) -> {
      CurrentTask.pollPreemption();
      int order = 0;
      for (int i = 0; order == 0 && i < comparators.size(); i++) {
        order = comparators.get(i).compare(left, right);
      }
      return order;
    };
  }

  private static Comparator<PartialBucket> createCriterionComparator(BucketOrder criterion) {
    int sign = criterion.descending() ? -1 : 1;
    return switch (criterion) {
      case BucketOrder.Count _ -> Comparator.comparingLong(bucket -> sign * bucket.docCount());
      case BucketOrder.Key _ ->
          (left, right) -> sign * Integer.signum(left.key().compareTo(right.key()));
      case BucketOrder.Metric metric when metric.statistic() instanceof BucketOrder.Percentile -> {
        // Each computation sorts the bucket's values.
        IdentityHashMap<PartialBucket, Double> valuesByBucket = new IdentityHashMap<>();
        yield Comparator.comparingDouble(
            bucket ->
                sign
                    * valuesByBucket.computeIfAbsent(
                        bucket,
                        _ -> {
                          CurrentTask.reserveMemory(2 * PERCENTILE_BYTES);
                          return getOrderValue(bucket, metric.path(), metric);
                        }));
      }
      // As in OpenSearch, an empty average (NaN) is last, and an empty extreme is infinite.
      case BucketOrder.Metric metric ->
          Comparator.comparingDouble(bucket -> sign * getOrderValue(bucket, metric.path(), metric));
    };
  }

  private static double getOrderValue(
      PartialBucket bucket, List<Integer> path, BucketOrder.Metric metric) {
    PartialAggregation partial = bucket.subAggregations().get(path.getFirst());
    return switch (partial) {
      case PartialAggregation.Distinct(DistinctCounter counter) -> (double) counter.getCount();
      case Buckets parent when path.size() > 1 ->
          parent.buckets().isEmpty()
              ? getEmptyOrderValue(metric)
              : getOrderValue(parent.buckets().getFirst(), path.subList(1, path.size()), metric);
      case Buckets filter ->
          filter.buckets().isEmpty() ? 0 : (double) filter.buckets().getFirst().docCount();
      default -> getMetricOrderValue(partial, metric);
    };
  }

  private static double getEmptyOrderValue(BucketOrder.Metric metric) {
    return metric.statistic() instanceof BucketOrder.SumOfSquares
        ? 0
        : getOrderValue(ValueSummary.EMPTY, metric.value());
  }

  private static double getMetricOrderValue(PartialAggregation partial, BucketOrder.Metric metric) {
    return switch (metric.statistic()) {
      case null -> getOrderValue(getSummary(partial), metric.value());
      case BucketOrder.Percentile(double percent, boolean usesNearestRank) ->
          ((ValueDistribution) partial)
              .computePercentiles(List.of(percent), usesNearestRank)
              .getFirst();
      case BucketOrder.SumOfSquares _ -> getSummary(partial).sumOfSquares().toDouble();
      case BucketOrder.Variance(boolean isSample) -> getSummary(partial).computeVariance(isSample);
      case BucketOrder.DeviationBound(double sigma, boolean isSample) ->
          getSummary(partial).getValue(Aggregation.MetricType.AVG)
              + sigma * Math.sqrt(getSummary(partial).computeVariance(isSample));
    };
  }

  private static double getOrderValue(ValueSummary summary, Aggregation.MetricType type) {
    return switch (type) {
      case MIN -> summary.minimum();
      case MAX -> summary.maximum();
      default -> summary.getValue(type);
    };
  }
}
