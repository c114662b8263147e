package com.kavra.search.server.rest.search;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.AggregationResult.Bucket;
import com.kavra.search.engine.search.result.AggregationResult.FilterResult;
import com.kavra.search.engine.search.result.AggregationResult.HistogramResult;
import com.kavra.search.engine.search.result.AggregationResult.MetricResult;
import com.kavra.search.engine.search.result.AggregationResult.RangeBucket;
import com.kavra.search.engine.search.result.AggregationResult.RangeResult;
import com.kavra.search.engine.search.result.AggregationResult.TermsResult;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.ValueFormat;
import com.kavra.search.engine.search.result.ValueSummary;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.Aggregation.MetricType;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.server.http.RawJson;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Writes the aggregation results of one level in OpenSearch's shape.
 *
 * @param requests the aggregations of this level, in the order of their results
 */
record AggregationWriter(
    JsonGenerator json,
    ResponseFormat format,
    ParsedSearch search,
    SearchResponse response,
    List<Aggregation> requests) {
  /** Returns the buckets at all levels. */
  static int countBuckets(List<AggregationResult> results) {
    int count = 0;
    for (AggregationResult result : results) {
      for (List<AggregationResult> content : result.listBucketContents()) {
        count += 1 + countBuckets(content);
      }
    }
    return count;
  }

  /** Writes one field for each result into an open object. */
  void writeAll(List<AggregationResult> results) {
    for (int index = 0; index < results.size(); index++) {
      AggregationResult result = results.get(index);
      Aggregation request = requests.get(index);
      json.writeObjectPropertyStart(
          format.typedKeys() ? result.getTypeName() + "#" + result.name() : result.name());
      byte[] meta = search.aggregationMetadata().get(request);
      if (meta != null) {
        RawJson.writeValue(json.writeName("meta"), meta);
      }
      new AggregationWriter(json, format, search, response, request.subAggregations())
          .writeFields(result);
      if (result instanceof MetricResult metric && metric.type() == MetricType.EXTENDED_STATS) {
        writeDeviations(metric.summary(), ((Aggregation.Metric) request).sigma());
      }
      json.writeEndObject();
    }
  }

  /** Writes the fields of the result whose sub-aggregations are this level. */
  private void writeFields(AggregationResult result) {
    switch (result) {
      case TermsResult terms -> {
        json.writeNumberProperty("doc_count_error_upper_bound", 0)
            .writeNumberProperty("sum_other_doc_count", terms.otherDocCount());
        writeBuckets(terms.buckets(), null, this::writeBucket);
      }
      case HistogramResult histogram ->
          writeBuckets(
              histogram.buckets(),
              histogram.keyed() ? AggregationWriter::formatKey : null,
              this::writeBucket);
      case RangeResult range ->
          writeBuckets(
              range.buckets(),
              range.keyed() ? RangeBucket::key : null,
              bucket -> writeRangeBucket(bucket, range.keyed()));
      case FilterResult filter -> writeContent(filter.docCount(), filter.subAggregations());
      case AggregationResult.FiltersResult filters ->
          writeBuckets(
              filters.buckets(), filters.keyed() ? FilterResult::name : null, this::writeFields);
      case AggregationResult.CardinalityResult cardinality ->
          json.writeNumberProperty("value", cardinality.value());
      case AggregationResult.TopHitsResult top ->
          HitsWriter.writeBucketHits(
              json, format, response.getTopHits(top), search.request().innerHits());
      case MetricResult metric -> writeMetric(metric);
      case AggregationResult.PercentilesResult percentiles -> writePercentiles(percentiles);
      case AggregationResult.CompositeResult composite -> writeComposite(composite);
    }
  }

  private void writeComposite(AggregationResult.CompositeResult composite) {
    if (!composite.buckets().isEmpty()) {
      writeCompositeKey("after_key", composite.sourceNames(), composite.buckets().getLast());
    }
    writeBuckets(
        composite.buckets(),
        null,
        bucket -> {
          writeCompositeKey("key", composite.sourceNames(), bucket);
          writeContent(bucket.docCount(), bucket.subAggregations());
        });
  }

  private void writeCompositeKey(String name, List<String> sourceNames, Bucket bucket) {
    json.writeObjectPropertyStart(name);
    for (int i = 0; i < sourceNames.size(); i++) {
      SearchResponseWriter.writeSortValue(
          json.writeName(sourceNames.get(i)), ((SortValue.OfTuple) bucket.key()).values().get(i));
    }
    json.writeEndObject();
  }

  private void writePercentiles(AggregationResult.PercentilesResult result) {
    List<Double> percents = result.definition().percents();
    if (result.definition().keyed()) {
      json.writeObjectPropertyStart("values");
      for (int i = 0; i < percents.size(); i++) {
        writePercentile(percents.get(i).toString(), result.values().get(i), result.format());
      }
      json.writeEndObject();
      return;
    }
    json.writeArrayPropertyStart("values");
    for (int i = 0; i < percents.size(); i++) {
      json.writeStartObject().writeNumberProperty("key", percents.get(i));
      writePercentile("value", result.values().get(i), result.format());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writePercentile(String name, double value, ValueFormat valueFormat) {
    json.writePOJOProperty(name, Double.isNaN(value) ? null : value);
    writeOptionalString(name + "_as_string", valueFormat.formatValue(value));
  }

  /** Writes an array of buckets or, given {@code keyFunction}, an object. */
  private <B> void writeBuckets(
      List<B> buckets, @Nullable Function<B, String> keyFunction, Consumer<B> fieldWriter) {
    if (keyFunction == null) {
      json.writeArrayPropertyStart("buckets");
    } else {
      json.writeObjectPropertyStart("buckets");
    }
    for (B bucket : buckets) {
      if (keyFunction != null) {
        json.writeName(keyFunction.apply(bucket));
      }
      json.writeStartObject();
      fieldWriter.accept(bucket);
      json.writeEndObject();
    }
    if (keyFunction == null) {
      json.writeEndArray();
    } else {
      json.writeEndObject();
    }
  }

  private static String formatKey(Bucket bucket) {
    return Objects.requireNonNullElse(
        bucket.keyAsString(), Double.toString(bucket.key().toDouble()));
  }

  private void writeBucket(Bucket bucket) {
    SearchResponseWriter.writeSortValue(json.writeName("key"), bucket.key());
    writeOptionalString("key_as_string", bucket.keyAsString());
    writeContent(bucket.docCount(), bucket.subAggregations());
  }

  private void writeRangeBucket(RangeBucket bucket, boolean keyed) {
    writeOptionalString("key", keyed ? null : bucket.key());
    if (Double.isFinite(bucket.from())) {
      json.writeNumberProperty("from", bucket.from());
      writeOptionalString("from_as_string", bucket.fromAsString());
    }
    if (Double.isFinite(bucket.to())) {
      json.writeNumberProperty("to", bucket.to());
      writeOptionalString("to_as_string", bucket.toAsString());
    }
    writeContent(bucket.docCount(), bucket.subAggregations());
  }

  private void writeContent(long docCount, List<AggregationResult> subAggregations) {
    json.writeNumberProperty("doc_count", docCount);
    writeAll(subAggregations);
  }

  private void writeMetric(MetricResult metric) {
    switch (metric.type()) {
      case VALUE_COUNT -> json.writeNumberProperty("value", metric.summary().count());
      case STATS, EXTENDED_STATS -> {
        json.writeNumberProperty("count", metric.summary().count());
        writeMetricValue("min", metric, MetricType.MIN);
        writeMetricValue("max", metric, MetricType.MAX);
        writeMetricValue("avg", metric, MetricType.AVG);
        writeMetricValue("sum", metric, MetricType.SUM);
      }
      case MIN, MAX, SUM, AVG -> writeMetricValue("value", metric, metric.type());
    }
  }

  private void writeDeviations(ValueSummary summary, double sigma) {
    List<String> suffixes = List.of("", "_population", "_sampling");
    BiConsumer<String, Double> writer =
        (name, value) -> json.writePOJOProperty(name, summary.count() == 0 ? null : value);
    writer.accept("sum_of_squares", summary.sumOfSquares().toDouble());
    for (String suffix : suffixes) {
      double variance = summary.computeVariance(suffix.equals("_sampling"));
      writer.accept("variance" + suffix, variance);
      writer.accept("std_deviation" + suffix, Math.sqrt(variance));
    }
    json.writeObjectPropertyStart("std_deviation_bounds");
    for (String suffix : suffixes) {
      double distance = sigma * Math.sqrt(summary.computeVariance(suffix.equals("_sampling")));
      writer.accept("upper" + suffix, summary.getValue(MetricType.AVG) + distance);
      writer.accept("lower" + suffix, summary.getValue(MetricType.AVG) - distance);
    }
    json.writeEndObject();
  }

  private void writeMetricValue(String name, MetricResult metric, MetricType type) {
    double value = metric.summary().getValue(type);
    if (Double.isNaN(value)) {
      json.writeNullProperty(name);
      return;
    }
    json.writeNumberProperty(name, value);
    if (metric.summary().count() > 0 || metric.type() == MetricType.SUM) {
      writeOptionalString(name + "_as_string", metric.format().formatValue(value));
    }
  }

  private void writeOptionalString(String name, @Nullable String value) {
    if (value != null) {
      json.writeStringProperty(name, value);
    }
  }
}
