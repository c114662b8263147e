package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.search.Aggregation.MetricType;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses the aggregations of one search. */
final class AggregationParser {
  static final int MAX_AGGREGATION_COUNT = 256;
  static final int MAX_DEPTH = 8;
  static final int MAX_TERMS_SIZE = 65_535;
  private static final int MAX_PERCENT_COUNT = 1024;
  private static final int MIN_EXACT_CARDINALITY = 3000;
  private static final int MAX_EXACT_CARDINALITY = 40_000;

  /** An aggregation whose sub-aggregations may still follow in the JSON object. */
  private interface Builder extends Function<List<Aggregation>, Aggregation> {}

  private record Bounds(double min, double max) {}

  private final JsonCursor cursor;
  private final QueryParser queryParser;
  private final IdentityHashMap<Aggregation, byte[]> metadata = new IdentityHashMap<>(0);
  private int aggregationCount;
  private int topHitsCount;
  private int depth;

  AggregationParser(JsonCursor cursor, QueryParser queryParser) {
    this.cursor = cursor;
    this.queryParser = queryParser;
  }

  /** Returns the {@code meta} object of each aggregation that has one. */
  Map<Aggregation, byte[]> getMetadata() {
    return metadata;
  }

  List<Aggregation> readAggregations() {
    if (++depth > MAX_DEPTH) {
      throw createError("aggregations may be nested at most %d levels deep", MAX_DEPTH);
    }
    List<Aggregation> aggregations = new ArrayList<>();
    for (String name = cursor.firstField(); name != null; name = cursor.nextField()) {
      if (++aggregationCount > MAX_AGGREGATION_COUNT) {
        throw createError("a request may have at most %d aggregations", MAX_AGGREGATION_COUNT);
      }
      if (name.isEmpty() || name.chars().anyMatch(c -> c == '[' || c == ']' || c == '>')) {
        throw createError("invalid aggregation name [%s]: it may not contain [, ] or >", name);
      }
      aggregations.add(readAggregation(name));
    }
    depth--;
    return aggregations;
  }

  private Aggregation readAggregation(String name) {
    Builder builder = null;
    byte[] meta = null;
    List<Aggregation> children = List.of();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("aggs") || key.equals("aggregations")) {
        children = readAggregations();
      } else if (key.equals("meta")) {
        meta = cursor.readRawObject();
      } else if (builder != null) {
        throw createError("aggregation [%s] has a second type definition, [%s]", name, key);
      } else {
        builder = readDefinition(name, key);
      }
    }
    Aggregation aggregation = require(builder, name, "an aggregation type").apply(children);
    if (aggregation.subAggregations().size() != children.size()) {
      throw createError(
          "aggregation [%s] has no buckets, so it cannot have sub-aggregations", name);
    }
    CompositeParser.checkParent(aggregation);
    if (meta != null) {
      metadata.put(aggregation, meta);
    }
    return aggregation;
  }

  private Builder readDefinition(String name, String type) {
    return switch (type) {
      case "terms" -> readTerms(name);
      case "range", "date_range", "geo_distance" -> {
        RangeParser parser = new RangeParser(cursor, type);
        yield children -> parser.buildAggregation(name, children);
      }
      case "composite" -> {
        CompositeParser parser = new CompositeParser(cursor);
        yield children -> parser.buildAggregation(name, children);
      }
      case "percentiles" -> readPercentiles(name);

      case "histogram" -> readHistogram(name);
      case "filter" -> {
        SearchQuery filter = queryParser.readQuery();
        yield children -> new Aggregation.Filter(name, filter, children);
      }
      case "filters" -> readFilters(name);
      case "global" -> readGlobal(name);
      case "nested", "reverse_nested" -> readNested(name, type);
      case "date_histogram" -> {
        DateHistogramParser parser = new DateHistogramParser(cursor);
        parser.readOptions();
        yield children -> parser.buildAggregation(name, children);
      }
      case "top_hits" -> {
        Aggregation topHits =
            new Aggregation.TopHits(
                name,
                SearchRequestParser.readHitOptions(cursor, queryParser, type, List.of()),
                ++topHitsCount);
        yield _ -> topHits;
      }
      case "cardinality" -> readCardinality(name);
      case "min", "max", "sum", "avg", "stats", "extended_stats", "value_count" ->
          readMetric(name, type);
      default -> throw createError("unknown or unsupported aggregation type [%s]", type);
    };
  }

  /** The options of all types that read a field. */
  private static final class Options {
    @Nullable String field;
    @Nullable Scalar missing;
    Aggregation.@Nullable ValueSet include;
    Aggregation.@Nullable ValueSet exclude;
    boolean readsLowestValue;

    @Nullable Double interval;

    List<BucketOrderParser.Criterion> order = List.of();
    Bounds extendedBounds = new Bounds(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
    int size = 10;
    long minDocCount;
    double offset;
    boolean keyed;

    String requireField(String type) {
      return require(field, type, "field");
    }
  }

  private void readValueOption(Options options, String type, String key) {
    switch (key) {
      case "field" -> options.field = cursor.readString();
      case "missing" -> options.missing = Scalar.read(cursor);
      default -> throw rejectField(type, key);
    }
  }

  private Builder readMetric(String name, String type) {
    Options options = new Options();
    double sigma = 2;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("sigma") && type.equals("extended_stats")) {
        sigma = cursor.readDouble();
      } else {
        readValueOption(options, type, key);
      }
    }
    if (sigma < 0) {
      throw createError(
          "[sigma] must be greater than or equal to 0. Found [%s] in [%s]", sigma, name);
    }
    MetricType metricType = MetricType.valueOf(type.toUpperCase(Locale.ROOT));
    Aggregation metric =
        new Aggregation.Metric(
            name, metricType, options.requireField(type), options.missing, sigma);
    return _ -> metric;
  }

  private Builder readCardinality(String name) {
    Options options = new Options();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "precision_threshold" -> options.size = cursor.readInt(0, Integer.MAX_VALUE);
        case "execution_hint" -> cursor.skipValue();
        default -> readValueOption(options, "cardinality", key);
      }
    }
    int exactLimit = Math.clamp(options.size, MIN_EXACT_CARDINALITY, MAX_EXACT_CARDINALITY);
    return _ ->
        new Aggregation.Cardinality(
            name, options.requireField("cardinality"), exactLimit, options.missing);
  }

  private Builder readGlobal(String name) {
    if (cursor.firstField() != null || depth > 1) {
      throw createError(
          "[global] aggregation [%s] must be at the top level and has no options", name);
    }
    return children -> new Aggregation.Global(name, children);
  }

  private Builder readNested(String name, String type) {
    boolean isReverse = !type.equals("nested");
    String path = isReverse ? NestedLevels.ROOT : null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (!key.equals("path")) {
        throw rejectField(type, key);
      }
      path = cursor.readString();
    }
    String level = require(path, type, "path");
    return children ->
        isReverse
            ? new Aggregation.ReverseNested(name, level, children)
            : new Aggregation.Nested(name, level, children);
  }

  private Builder readFilters(String name) {
    SortedMap<String, SearchQuery> filtersByKey = new TreeMap<>();
    List<SearchQuery> filters = new ArrayList<>();
    Boolean otherBucket = null;
    String otherKey = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "other_bucket" -> otherBucket = cursor.readBoolean();
        case "other_bucket_key" -> otherKey = cursor.readString();
        case "filters" -> {
          if (cursor.isArray()) {
            filters.addAll(cursor.readArray(queryParser::readQuery));
          } else {
            for (String bucketKey = cursor.firstField();
                bucketKey != null;
                bucketKey = cursor.nextField()) {
              filtersByKey.put(bucketKey, queryParser.readQuery());
            }
            filters.addAll(filtersByKey.values());
          }
        }
        default -> throw rejectField("filters", key);
      }
    }
    if (filters.isEmpty()) {
      throw createError("[filters] cannot be empty in aggregation [%s]", name);
    }
    boolean hasOtherBucket = otherBucket != null ? otherBucket : otherKey != null;
    List<String> keys = new ArrayList<>(filtersByKey.keySet());
    if (hasOtherBucket && !keys.isEmpty()) {
      keys.add(Objects.requireNonNullElse(otherKey, "_other_"));
    }
    return children -> new Aggregation.Filters(name, filters, keys, hasOtherBucket, children);
  }

  private Aggregation.ValueSet readValueSet() {
    return cursor.isArray()
        ? new Aggregation.ValueSet.Listed(cursor.readArray(() -> Scalar.read(cursor)))
        : new Aggregation.ValueSet.Matching(cursor.readString());
  }

  private Builder readTerms(String name) {
    Options options = new Options();
    options.minDocCount = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "size" -> options.size = cursor.readInt(1, MAX_TERMS_SIZE);
        case "min_doc_count" -> options.minDocCount = cursor.readInt(0, Integer.MAX_VALUE);
        case "order" -> options.order = BucketOrderParser.readCriteria(cursor);
        case "include" -> options.include = readValueSet();
        case "exclude" -> options.exclude = readValueSet();
        case "show_term_doc_count_error" -> cursor.readConstant("false");
        // These tune OpenSearch's approximation or its speed. Counts here are always exact.
        case "shard_size", "execution_hint", "collect_mode" -> cursor.skipValue();
        case "shard_min_doc_count" -> {
          cursor.readInt(0, Integer.MAX_VALUE);
        }
        case "_lowest" -> {
          if (!queryParser.isDerived()) {
            throw rejectField("terms", key);
          }
          options.readsLowestValue = cursor.readBoolean();
        }
        default -> readValueOption(options, "terms", key);
      }
    }
    return children ->
        new Aggregation.Terms(
            name,
            options.requireField("terms"),
            options.size,
            options.minDocCount,
            BucketOrderParser.resolveOrder(options.order, new BucketOrder.Count(true), children),
            options.missing,
            options.include,
            options.exclude,
            options.readsLowestValue,
            children);
  }

  private Builder readPercentiles(String name) {
    Options options = new Options();
    options.keyed = true;
    List<Double> percents = List.of(1.0, 5.0, 25.0, 50.0, 75.0, 95.0, 99.0);
    String method = "tdigest";
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "percents" ->
            percents = cursor.readList(cursor::readDouble).stream().sorted().distinct().toList();
        case "keyed" -> options.keyed = cursor.readBoolean();
        // These select OpenSearch's approximation, and the type that its clients expect.
        case "tdigest", "hdr" -> {
          method = key;
          cursor.skipValue();
        }
        default -> readValueOption(options, "percentiles", key);
      }
    }
    if (percents.isEmpty()
        || percents.size() > MAX_PERCENT_COUNT
        || percents.getFirst() < 0
        || percents.getLast() > 100) {
      throw createError(
          "[percents] of [%s] must have 1 to %d numbers from 0 to 100, got %.200s",
          name, MAX_PERCENT_COUNT, percents);
    }
    Aggregation percentiles =
        new Aggregation.Percentiles(
            name,
            options.requireField("percentiles"),
            percents,
            options.keyed,
            options.missing,
            method + "_percentiles");
    return _ -> percentiles;
  }

  private Builder readHistogram(String name) {
    Options options = new Options();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "interval" -> options.interval = cursor.readDouble();
        case "offset" -> options.offset = cursor.readDouble();
        case "min_doc_count" -> options.minDocCount = cursor.readInt(0, Integer.MAX_VALUE);
        case "extended_bounds" -> options.extendedBounds = readBounds(options.extendedBounds);
        case "order" -> options.order = BucketOrderParser.readCriteria(cursor);
        case "keyed" -> options.keyed = cursor.readBoolean();
        default -> readValueOption(options, "histogram", key);
      }
    }
    double interval = require(options.interval, "histogram", "interval");
    if (interval <= 0) {
      throw createError("[interval] of [%s] must be greater than 0, got [%s]", name, interval);
    }
    return children ->
        new Aggregation.Histogram(
            name,
            options.requireField("histogram"),
            interval,
            options.offset,
            options.minDocCount,
            options.extendedBounds.min(),
            options.extendedBounds.max(),
            BucketOrderParser.resolveOrder(options.order, new BucketOrder.Key(false), children),
            options.keyed,
            options.missing,
            children);
  }

  private Bounds readBounds(Bounds defaults) {
    double min = defaults.min();
    double max = defaults.max();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "min" -> min = cursor.readDouble();
        case "max" -> max = cursor.readDouble();
        default -> throw rejectField("extended_bounds", key);
      }
    }
    if (Double.isFinite(min) && Double.isFinite(max) && min > max) {
      throw createError("[extended_bounds] has min [%s] greater than max [%s]", min, max);
    }
    return new Bounds(min, max);
  }
}
