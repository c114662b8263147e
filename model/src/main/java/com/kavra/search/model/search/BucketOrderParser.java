package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.search.Aggregation.MetricType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the {@code order} of a bucket aggregation and resolves its paths. */
final class BucketOrderParser {
  private static final int MAX_CRITERION_COUNT = 16;

  /** A criterion as written, before the sub-aggregations that it may name are known. */
  record Criterion(String path, boolean descending) {}

  private BucketOrderParser() {}

  static List<Criterion> readCriteria(JsonCursor cursor) {
    List<Criterion> criteria = cursor.readList(() -> readCriterion(cursor));
    if (criteria.size() > MAX_CRITERION_COUNT) {
      throw createError(
          "[order] may have at most %d criteria, got %d", MAX_CRITERION_COUNT, criteria.size());
    }
    return criteria;
  }

  private static Criterion readCriterion(JsonCursor cursor) {
    String path = JsonCursor.require(cursor.firstField(), "order", "a criterion");
    Criterion criterion = new Criterion(path, cursor.readChoice("asc", "desc"));
    String otherPath = cursor.nextField();
    if (otherPath != null) {
      throw createError("[order] has [%s] and [%s] in one object; use an array", path, otherPath);
    }
    return criterion;
  }

  /** Returns a total order: criteria after the key are dropped, and the key breaks ties. */
  static List<BucketOrder> resolveOrder(
      List<Criterion> criteria, BucketOrder defaultOrder, List<Aggregation> children) {
    List<BucketOrder> requested =
        criteria.isEmpty()
            ? List.of(defaultOrder)
            : criteria.stream().map(criterion -> resolveCriterion(criterion, children)).toList();
    List<BucketOrder> order = new ArrayList<>();
    for (BucketOrder criterion : requested) {
      order.add(criterion);
      if (criterion instanceof BucketOrder.Key) {
        return order;
      }
    }
    order.add(new BucketOrder.Key(false));
    return order;
  }

  private static BucketOrder resolveCriterion(Criterion criterion, List<Aggregation> children) {
    String path = criterion.path();
    if (path.equals("_count")) {
      return new BucketOrder.Count(criterion.descending());
    }
    if (path.equals("_key") || path.equals("_term") || path.equals("_time")) {
      return new BucketOrder.Key(criterion.descending());
    }
    for (int index = 0; index < children.size(); index++) {
      Aggregation child = children.get(index);
      if ((child instanceof Aggregation.Cardinality || child instanceof Aggregation.SingleBucket)
          && path.replaceFirst("(\\.value|\\.doc_count|>_count)$", "").equals(child.name())) {
        return new BucketOrder.Metric(index, MetricType.VALUE_COUNT, criterion.descending());
      }
      if (children.get(index) instanceof Aggregation.Metric metric
          && path.startsWith(metric.name())) {
        String suffix = path.substring(metric.name().length());
        MetricType value =
            metric.type() == MetricType.STATS || metric.type() == MetricType.EXTENDED_STATS
                ? findStatsValue(suffix)
                : suffix.isEmpty() || suffix.equals(".value") ? metric.type() : null;
        if (value != null) {
          return new BucketOrder.Metric(index, value, criterion.descending());
        }
      }
    }
    throw createError(
        "[order] must name _count, _key or a value of a metric sub-aggregation, got [%s]", path);
  }

  private static @Nullable MetricType findStatsValue(String suffix) {
    return switch (suffix) {
      case ".min" -> MetricType.MIN;
      case ".max" -> MetricType.MAX;
      case ".sum" -> MetricType.SUM;
      case ".avg" -> MetricType.AVG;
      case ".count" -> MetricType.VALUE_COUNT;
      default -> null;
    };
  }
}
