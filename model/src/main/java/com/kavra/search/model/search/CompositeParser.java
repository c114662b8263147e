package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.query.Scalar;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses one {@code composite} aggregation. An instance collects its options. */
final class CompositeParser {
  private static final String TYPE = "composite";
  private static final int MAX_SOURCE_COUNT = 16;

  private enum MissingOrder {
    DEFAULT,
    FIRST,
    LAST
  }

  private final JsonCursor cursor;
  private final Map<String, @Nullable Scalar> afterKeysBySource = new HashMap<>();
  private List<CompositeSource> sources = List.of();
  private int size = 10;

  /** Reads the options. */
  CompositeParser(JsonCursor cursor) {
    this.cursor = cursor;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "sources" -> sources = cursor.readList(this::readSource);
        case "size" -> size = cursor.readInt(1, AggregationParser.MAX_TERMS_SIZE);
        case "after" -> {
          for (String name = cursor.firstField(); name != null; name = cursor.nextField()) {
            afterKeysBySource.put(name, cursor.isNull() ? null : Scalar.read(cursor));
          }
        }
        default -> throw rejectField(TYPE, key);
      }
    }
  }

  /**
   * Throws a 400 if a composite aggregation lies below {@code parent}, and that has several
   * buckets.
   */
  static void checkParent(Aggregation parent) {
    if (!(parent instanceof Aggregation.SingleBucket) && hasCompositeDescendant(parent)) {
      throw createError(
          "[composite] aggregation cannot be used with a parent aggregation that has several buckets, such as [%s]",
          parent.name());
    }
  }

  Aggregation buildAggregation(String name, List<Aggregation> children) {
    List<String> names = sources.stream().map(CompositeSource::name).toList();
    if (names.isEmpty()
        || names.size() > MAX_SOURCE_COUNT
        || Set.copyOf(names).size() < names.size()) {
      throw createError(
          "[sources] of [%s] must have 1 to %d distinct names, got %.200s",
          name, MAX_SOURCE_COUNT, names);
    }
    List<@Nullable Scalar> after = new ArrayList<>();
    if (!afterKeysBySource.isEmpty()) {
      if (!afterKeysBySource.keySet().equals(Set.copyOf(names))) {
        throw createError(
            "[after] of [%s] must have the keys %.200s, got %.200s",
            name, names, afterKeysBySource.keySet());
      }
      names.forEach(source -> after.add(afterKeysBySource.get(source)));
    }
    return new Aggregation.Composite(name, sources, size, after, children);
  }

  private static boolean hasCompositeDescendant(Aggregation parent) {
    return parent.subAggregations().stream()
        .anyMatch(child -> child instanceof Aggregation.Composite || hasCompositeDescendant(child));
  }

  private CompositeSource readSource() {
    String name = require(cursor.firstField(), "sources", "a name");
    String type = require(cursor.firstField(), name, "a type");
    CompositeSource source = readSourceOptions(name, type);
    boolean hasOneType = cursor.nextField() == null;
    if (!hasOneType || cursor.nextField() != null) {
      throw createError("source [%s] must be an object with one name and one type", name);
    }
    return source;
  }

  private CompositeSource readSourceOptions(String name, String type) {
    String field = null;
    Double interval = null;
    boolean descending = false;
    boolean hasMissingBucket = false;
    MissingOrder missingOrder = MissingOrder.DEFAULT;
    DateHistogramParser dates = new DateHistogramParser(cursor);
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "field" -> field = cursor.readString();
        case "order" -> descending = cursor.readChoice("asc", "desc");
        case "missing_bucket" -> hasMissingBucket = cursor.readBoolean();
        case "missing_order" -> missingOrder = cursor.readEnum(MissingOrder.values());
        default -> {
          if (type.equals("histogram") && key.equals("interval")) {
            interval = cursor.readDouble();
            if (interval <= 0) {
              throw cursor.rejectValue("greater than 0");
            }
          } else if (!type.equals("date_histogram") || !dates.tryReadKeyOption(key)) {
            throw rejectField(type, key);
          }
        }
      }
    }
    CompositeSource.Grouping grouping =
        switch (type) {
          case "terms" -> new CompositeSource.Grouping.Terms();
          case "histogram" ->
              new CompositeSource.Grouping.Histogram(require(interval, type, "interval"));
          case "date_histogram" -> dates.buildGrouping();
          default -> throw rejectField("sources", type);
        };
    return new CompositeSource(
        name,
        require(field, name, "field"),
        grouping,
        descending,
        hasMissingBucket,
        missingOrder == MissingOrder.DEFAULT ? !descending : missingOrder == MissingOrder.FIRST);
  }
}
