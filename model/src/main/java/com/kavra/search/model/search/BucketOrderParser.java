package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;

import com.google.common.primitives.Doubles;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.search.Aggregation.MetricType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
    BucketOrder order = findMetric(path, List.of(), children, criterion.descending());
    if (order == null) {
      throw createError(
          "[order] must name _count, _key or a value of a metric sub-aggregation, got [%s]", path);
    }
    return order;
  }

  /**
   * Resolves {@code path} below the single-bucket aggregations at {@code parentIndexes}. If it is
   * ambiguous, a direct child wins over other values, and those over a statistic.
   */
  private static @Nullable BucketOrder findMetric(
      String path, List<Integer> parentIndexes, List<Aggregation> children, boolean descending) {
    BucketOrder valueOrder = null;
    BucketOrder statisticOrder = null;
    for (int index = 0; index < children.size(); index++) {
      Aggregation child = children.get(index);
      if (!path.startsWith(child.name())) {
        continue;
      }
      String suffix = path.substring(child.name().length());
      List<Integer> indexes = Stream.concat(parentIndexes.stream(), Stream.of(index)).toList();
      MetricType value = findValue(child, suffix.replaceFirst("^\\[(\\w+)]$", ".$1"));
      if (value != null) {
        if (parentIndexes.isEmpty() && isDirectPath(child, suffix)) {
          return new BucketOrder.Metric(indexes, value, descending);
        }
        if (valueOrder == null) {
          valueOrder = new BucketOrder.Metric(indexes, value, descending);
        }
      }
      BucketOrder.Statistic statistic =
          findStatistic(child, suffix.replaceFirst("^\\[(.+)]$", ".$1"));
      if (statistic != null && statisticOrder == null) {
        // Like an average, a statistic has no value for an empty bucket.
        statisticOrder = new BucketOrder.Metric(indexes, MetricType.AVG, descending, statistic);
      }
      if (child instanceof Aggregation.SingleBucket && suffix.startsWith(">")) {
        return findMetric(suffix.substring(1), indexes, child.subAggregations(), descending);
      }
    }
    return valueOrder != null ? valueOrder : statisticOrder;
  }

  /** A count's suffix is removed from the path before it is compared with the name. */
  private static boolean isDirectPath(Aggregation aggregation, String suffix) {
    return suffix.isEmpty()
        ? aggregation instanceof Aggregation.Metric
            || Stream.of(".value", ".doc_count").noneMatch(aggregation.name()::endsWith)
        : !suffix.startsWith("[");
  }

  private static @Nullable MetricType findValue(Aggregation aggregation, String suffix) {
    if (aggregation instanceof Aggregation.Metric metric) {
      if (metric.type() == MetricType.STATS || metric.type() == MetricType.EXTENDED_STATS) {
        return findStatsValue(suffix);
      }
      return suffix.isEmpty() || suffix.equals(".value") ? metric.type() : null;
    }
    boolean hasCount =
        aggregation instanceof Aggregation.Cardinality
            || aggregation instanceof Aggregation.SingleBucket;
    return hasCount && List.of("", ".value", ".doc_count", ">_count").contains(suffix)
        ? MetricType.VALUE_COUNT
        : null;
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

  private static BucketOrder.@Nullable Statistic findStatistic(
      Aggregation aggregation, String suffix) {
    if (aggregation instanceof Aggregation.Percentiles percentiles && suffix.startsWith(".")) {
      Double percent = Doubles.tryParse(suffix.substring(1));
      return percent != null && percentiles.percents().contains(percent)
          ? new BucketOrder.Percentile(percent, percentiles.usesNearestRank())
          : null;
    }
    if (!(aggregation instanceof Aggregation.Metric metric)
        || metric.type() != MetricType.EXTENDED_STATS) {
      return null;
    }
    if (suffix.equals(".sum_of_squares")) {
      return new BucketOrder.SumOfSquares();
    }
    boolean isSample = suffix.endsWith("_sampling");
    return switch (suffix.replaceFirst("_(population|sampling)$", "")) {
      case ".variance", ".std_deviation" -> new BucketOrder.Variance(isSample);
      case ".std_upper" -> new BucketOrder.DeviationBound(metric.sigma(), isSample);
      case ".std_lower" -> new BucketOrder.DeviationBound(-metric.sigma(), isSample);
      default -> null;
    };
  }
}
