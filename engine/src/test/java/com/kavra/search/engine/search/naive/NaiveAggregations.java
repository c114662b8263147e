package com.kavra.search.engine.search.naive;

import com.google.common.collect.Iterables;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.BucketOrder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Computes aggregations by grouping lists of documents. Its results and the engine's are both
 * written as text, which is what tests compare.
 */
public final class NaiveAggregations {
  private final Mapping mapping;
  private final NaiveQueries queries;
  private final List<NaiveDocument> searchedDocuments;

  NaiveAggregations(Mapping mapping, NaiveQueries queries, List<NaiveDocument> searchedDocuments) {
    this.mapping = mapping;
    this.queries = queries;
    this.searchedDocuments = searchedDocuments;
  }

  /** Returns the text of the engine's results. */
  public static String describeResults(List<AggregationResult> results) {
    return results.stream().map(NaiveAggregations::describeResult).toList().toString();
  }

  private static String describeResult(AggregationResult result) {
    Function<AggregationResult.Bucket, String> describe =
        bucket ->
            describeBucket(
                bucket.key(), bucket.docCount(), describeResults(bucket.subAggregations()));
    return switch (result) {
      case AggregationResult.MetricResult metric ->
          describeMetric(metric.type(), type -> metric.summary().getValue(type));
      case AggregationResult.TermsResult terms ->
          terms.buckets().stream().map(describe).toList() + " other " + terms.otherDocCount();
      case AggregationResult.HistogramResult histogram ->
          histogram.buckets().stream().map(describe).toList().toString();
      case AggregationResult.RangeResult range ->
          range.buckets().stream()
              .map(bucket -> bucket.docCount() + describeResults(bucket.subAggregations()))
              .toList()
              .toString();
      case AggregationResult.FilterResult filter ->
          filter.docCount() + describeResults(filter.subAggregations());
      default -> result.toString();
    };
  }

  String describeAll(List<Aggregation> aggregations, List<NaiveDocument> documents) {
    return aggregations.stream()
        .map(aggregation -> describe(aggregation, documents))
        .toList()
        .toString();
  }

  private String describe(Aggregation aggregation, List<NaiveDocument> documents) {
    Function<Predicate<NaiveDocument>, String> describeSubset =
        isMember -> {
          List<NaiveDocument> members = documents.stream().filter(isMember).toList();
          return members.size() + describeAll(aggregation.subAggregations(), members);
        };
    return switch (aggregation) {
      case Aggregation.Metric metric ->
          describeMetric(metric.type(), type -> computeMetric(metric, type, documents));
      case Aggregation.Terms terms -> describeTerms(terms, documents);
      case Aggregation.Histogram histogram -> describeHistogram(histogram, documents);
      case Aggregation.Range range ->
          range.ranges().stream()
              .map(
                  interval ->
                      describeSubset.apply(
                          document ->
                              listValues(document, range.field(), range.missing())
                                  .anyMatch(
                                      value ->
                                          value.toDouble()
                                                  >= roundBound(range, interval.from().number())
                                              && value.toDouble()
                                                  < roundBound(range, interval.to().number()))))
              .toList()
              .toString();
      case Aggregation.Filter filter ->
          describeSubset.apply(queries.compile(filter.filter(), 1)::matches);
      default -> throw new UnsupportedOperationException("not modelled: " + aggregation);
    };
  }

  private double roundBound(Aggregation.Range range, double bound) {
    FieldMapping field = mapping.findField(range.field());
    boolean isRounded = field.type() == FieldType.FLOAT || field.type() == FieldType.SCALED_FLOAT;
    return isRounded && Double.isFinite(bound)
        ? NaiveDocument.parseNumber(field, Double.toString(bound))
        : bound;
  }

  private String describeTerms(Aggregation.Terms terms, List<NaiveDocument> documents) {
    Function<NaiveDocument, Stream<SortValue>> listKeys =
        document -> listValues(document, terms.field(), terms.missing());
    Map<SortValue, List<NaiveDocument>> groups = group(documents, listKeys);
    group(searchedDocuments, listKeys).keySet().forEach(key -> groups.putIfAbsent(key, List.of()));
    FieldMapping field = mapping.findField(terms.field());
    if (terms.exclude() instanceof Aggregation.ValueSet.Listed(List<Scalar> excluded)) {
      excluded.forEach(value -> groups.remove(parseValue(field, value.asText())));
    }
    long totalCount = groups.values().stream().mapToLong(List::size).sum();
    List<SortValue> keys =
        selectKeys(terms, groups, terms.order(), terms.minDocCount()).limit(terms.size()).toList();
    return describeBuckets(terms, keys, groups)
        + " other "
        + (totalCount - keys.stream().mapToLong(key -> groups.get(key).size()).sum());
  }

  private String describeHistogram(Aggregation.Histogram histogram, List<NaiveDocument> documents) {
    Function<Double, SortValue> toKey =
        value ->
            new SortValue.OfDouble(
                Math.floor((value - histogram.offset()) / histogram.interval())
                        * histogram.interval()
                    + histogram.offset());
    SortedMap<SortValue, List<NaiveDocument>> groups =
        group(
            documents,
            document ->
                listValues(document, histogram.field(), histogram.missing())
                    .map(value -> toKey.apply(value.toDouble())));
    if (Double.isFinite(histogram.extendedMin())) {
      groups.putIfAbsent(toKey.apply(histogram.extendedMin()), List.of());
      groups.putIfAbsent(toKey.apply(histogram.extendedMax()), List.of());
    }
    if (!groups.isEmpty()) {
      for (double key = groups.firstKey().toDouble();
          key < groups.lastKey().toDouble();
          key += histogram.interval()) {
        groups.putIfAbsent(new SortValue.OfDouble(key), List.of());
      }
    }
    return describeBuckets(
        histogram,
        selectKeys(histogram, groups, histogram.order(), histogram.minDocCount()).toList(),
        groups);
  }

  private Stream<SortValue> selectKeys(
      Aggregation aggregation,
      Map<SortValue, List<NaiveDocument>> groups,
      List<BucketOrder> criteria,
      long minDocCount) {
    Comparator<SortValue> order = (_, _) -> 0;
    for (BucketOrder criterion : criteria) {
      int sign = criterion.descending() ? -1 : 1;
      order =
          switch (criterion) {
            case BucketOrder.Count _ ->
                order.thenComparingInt(key -> sign * groups.get(key).size());
            case BucketOrder.Key _ ->
                order.thenComparing(
                    sign > 0
                        ? Comparator.<SortValue>naturalOrder()
                        : Comparator.<SortValue>reverseOrder());
            case BucketOrder.Metric(List<Integer> path, Aggregation.MetricType type, _, _) ->
                order.thenComparingDouble(
                    key ->
                        sign
                            * computeOrderValue(
                                (Aggregation.Metric)
                                    aggregation
                                        .subAggregations()
                                        .get(Iterables.getOnlyElement(path)),
                                type,
                                groups.get(key)));
          };
    }
    return groups.keySet().stream()
        .filter(key -> groups.get(key).size() >= minDocCount)
        .sorted(order);
  }

  private String describeBuckets(
      Aggregation aggregation, List<SortValue> keys, Map<SortValue, List<NaiveDocument>> groups) {
    return keys.stream()
        .map(
            key ->
                describeBucket(
                    key,
                    groups.get(key).size(),
                    describeAll(aggregation.subAggregations(), groups.get(key))))
        .toList()
        .toString();
  }

  /** As in OpenSearch, the minimum of no values is the highest, and their maximum the lowest. */
  private double computeOrderValue(
      Aggregation.Metric metric, Aggregation.MetricType type, List<NaiveDocument> documents) {
    double value = computeMetric(metric, type, documents);
    return switch (type) {
      case MIN -> Double.isNaN(value) ? Double.POSITIVE_INFINITY : value;
      case MAX -> Double.isNaN(value) ? Double.NEGATIVE_INFINITY : value;
      default -> value;
    };
  }

  private double computeMetric(
      Aggregation.Metric metric, Aggregation.MetricType type, List<NaiveDocument> documents) {
    double[] values =
        documents.stream()
            .flatMap(document -> listValues(document, metric.field(), metric.missing()))
            .mapToDouble(SortValue::toDouble)
            .toArray();
    return switch (type) {
      case MIN -> Arrays.stream(values).min().orElse(Double.NaN);
      case MAX -> Arrays.stream(values).max().orElse(Double.NaN);
      case SUM ->
          Arrays.stream(values)
              .mapToObj(BigDecimal::new)
              .reduce(BigDecimal.ZERO, BigDecimal::add)
              .doubleValue();
      case AVG -> computeMetric(metric, Aggregation.MetricType.SUM, documents) / values.length;
      case VALUE_COUNT, STATS, EXTENDED_STATS -> values.length;
    };
  }

  private Stream<SortValue> listValues(NaiveDocument document, String fieldName, Scalar missing) {
    FieldMapping field = mapping.findField(fieldName);
    List<JsonNode> values = document.listValues(fieldName);
    if (values.isEmpty()) {
      return missing == null ? Stream.empty() : Stream.of(parseValue(field, missing.asText()));
    }
    Stream<SortValue> parsed = values.stream().map(value -> parseValue(field, value.asString()));
    return field.type().isNumeric() ? parsed : parsed.distinct();
  }

  private static SortValue parseValue(FieldMapping field, String text) {
    return field.type().isNumeric()
        ? new SortValue.OfDouble(NaiveDocument.parseNumber(field, text))
        : new SortValue.OfString(text);
  }

  private static SortedMap<SortValue, List<NaiveDocument>> group(
      List<NaiveDocument> documents, Function<NaiveDocument, Stream<SortValue>> listKeys) {
    SortedMap<SortValue, List<NaiveDocument>> groups = new TreeMap<>();
    for (NaiveDocument document : documents) {
      listKeys
          .apply(document)
          .distinct()
          .forEach(key -> groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(document));
    }
    return groups;
  }

  private static String describeBucket(SortValue key, long docCount, String children) {
    return (key instanceof SortValue.OfString(String text) ? text : String.valueOf(key.toDouble()))
        + "="
        + docCount
        + children;
  }

  private static String describeMetric(
      Aggregation.MetricType type, ToDoubleFunction<Aggregation.MetricType> values) {
    return Arrays.stream(Aggregation.MetricType.values())
        .filter(shown -> shown != Aggregation.MetricType.EXTENDED_STATS)
        .filter(shown -> type == Aggregation.MetricType.STATS ? shown != type : shown == type)
        .map(shown -> shown + " " + values.applyAsDouble(shown))
        .collect(Collectors.joining(" "));
  }
}
